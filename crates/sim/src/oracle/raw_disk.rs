//! A disk as a reader would find it, looked at without disturbing its fault injector.

use super::format;
use crate::disk::MemoryDisk;
use crate::host::Host;
use crate::setup::BLOCK_BYTES;
use caulk_consensus::{EntryId, Offset};
use caulk_storage::{ClusterId, Disk, Inspection};
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

/// Stands for a byte that is missing or cannot be read.
const NOTHING: u8 = 0xDB;

pub fn visit(host: &Host, mut visitor: impl FnMut(&str, &[u8])) {
    let unreadable = host.state().unreadable.clone();
    host.disk.visit(|name, inode, bytes| {
        let mut bytes = Cow::Borrowed(bytes);
        for &(_, block) in unreadable.iter().filter(|&&(file, _)| file == inode) {
            bytes
                .to_mut()
                .iter_mut()
                .skip(block as usize)
                .take(BLOCK_BYTES as usize)
                .for_each(|byte| *byte = NOTHING);
        }
        visitor(name, &bytes);
    });
}

/// The log's bytes, from whichever segments hold them.
pub fn read_log(host: &Host, span: Range<Offset>) -> Vec<u8> {
    let mut log = vec![NOTHING; span.end.saturating_sub(span.start) as usize];
    let mut used = String::new();
    visit(host, |name, bytes| {
        let Some(segment) = format::segment(name).filter(|_| !format::are_rivals(name, &used)) else {
            return;
        };
        name.clone_into(&mut used);
        let start = span.start.max(segment.start);
        let end = span.end.min(segment.end).min(segment.start + bytes.len() as u64);
        if start < end {
            let from = |base: Offset| (start - base) as usize..(end - base) as usize;
            log[from(span.start)].copy_from_slice(&bytes[from(segment.start)]);
        }
    });
    log
}

/// The first word in `span` that shows itself to be unwritten, and is `wanted`.
pub fn first_blank(
    host: &Host,
    cluster: ClusterId,
    span: Range<Offset>,
    wanted: impl Fn(Offset) -> bool,
) -> Option<Offset> {
    let mut segments = Vec::new();
    host.disk.visit(|name, _, _| {
        let blank = |it: Range<Offset>| (format::fill_place(name, it.start), format::recycled_from(name), it);
        segments.extend(format::segment(name).map(blank));
    });
    let log = read_log(host, span.start..span.end.next_multiple_of(BLOCK_BYTES));
    let place = |at: Offset| (at - span.start) as usize;
    span.clone().step_by(8).find(|&at| {
        let segment = segments.iter().find(|(.., segment)| segment.contains(&at));
        let filled_as = segment.map_or(at, |(origin, _, segment)| origin + (at - segment.start));
        let was_at = segment.and_then(|(_, from, segment)| Some((*from)? + at - segment.start));
        let bytes = &log[place(at)..place((at + 1).next_multiple_of(BLOCK_BYTES))];
        format::is_blank(cluster, filled_as, was_at, bytes) && wanted(at)
    })
}

/// From the start of the first segment to the end of the last.
pub fn extent(host: &Host) -> Range<Offset> {
    let mut extent: Option<Range<Offset>> = None;
    host.disk.visit(|name, _, _| {
        if let Some(segment) = format::segment(name) {
            extent = Some(extent.as_ref().map_or(segment.start, |extent| extent.start)..segment.end);
        }
    });
    extent.unwrap_or_default()
}

pub fn inspect(host: &Host) -> Inspection {
    inspect_files(host, |_| true)
}

/// `None` if no copy of the metadata can be read.
pub fn synced_to(host: &Host) -> Option<EntryId> {
    metadata(host).synced_to
}

pub fn metadata(host: &Host) -> Inspection {
    inspect_files(host, |name| name.starts_with("meta-"))
}

/// A file's inode and first bytes. Those of the metadata have a hash of the rest, so they change when it is written.
pub type Fingerprint = (u64, Vec<u8>);

fn fingerprint(inode: u64, bytes: &[u8]) -> Fingerprint {
    (inode, bytes.iter().take(64).copied().collect())
}

pub fn metadata_fingerprints(host: &Host) -> Vec<Fingerprint> {
    let mut found = Vec::new();
    host.disk.visit(|name, inode, bytes| {
        found.extend(name.starts_with("meta-").then(|| fingerprint(inode, bytes)))
    });
    found
}

/// The metadata, without the files that are among `copied`.
pub fn metadata_in_place(host: &Host, copied: &[Fingerprint]) -> Inspection {
    let mut names = Vec::new();
    host.disk.visit(|name, inode, bytes| {
        if name.starts_with("meta-") && !copied.contains(&fingerprint(inode, bytes)) {
            names.push(name.to_owned());
        }
    });
    inspect_files(host, |name| names.iter().any(|wanted| wanted == name))
}

fn inspect_files(host: &Host, is_wanted: impl Fn(&str) -> bool) -> Inspection {
    let copy = MemoryDisk::new(BLOCK_BYTES);
    visit(host, |name, bytes| {
        if is_wanted(name) {
            copy.create(name).and_then(|file| file.write(0, bytes)).expect("memory does not fail");
        }
    });
    match caulk_storage::inspect(Arc::new(copy), crate::setup::NEW_PROGRAM) {
        // The node refuses such files too, and that ends the run.
        Err(_) if host.state().is_forged => Inspection::default(),
        inspection => inspection.expect("no fault makes a file look as if it were of a later version"),
    }
}
