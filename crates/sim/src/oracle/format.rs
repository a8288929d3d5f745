//! What the oracle reads of `docs/internals/format.md`: enough to name what was written, and to find it again.

use crate::setup::BLOCK_BYTES;
use bytes::Bytes;
use caulk_consensus::{Batch, Configuration, EntryId, EntryRange, Hash, Index, LeaderId, Offset, Rng, Term};
use caulk_storage::{ClusterId, Entry, HEADER_BYTES, Header};
use std::ops::Range;
use std::sync::Arc;

pub const CHECKPOINT: &str = "checkpoint-";
/// An envelope's hash, magic and length.
const ENVELOPE_HEAD_BYTES: usize = 32;

/// The part of the log that a file holds, if it is a segment.
pub fn segment(name: &str) -> Option<Range<Offset>> {
    let hex = |digits: &str| u64::from_str_radix(digits, 16).ok();
    let (start, rest) = name.strip_prefix("log-")?.split_once('-')?;
    let (start, length) = (hex(start)?, hex(rest.split_once('-')?.0)?);
    Some(start..start + length)
}

/// The id of the directory that a file was made in, if it is a segment. The name of a recycled or carried one goes on after that.
pub fn directory(name: &str) -> Option<&str> {
    segment(name).and(name.split('-').nth(4)?.get(..16))
}

/// Whether two files are for the same segment of one directory. A disk can forget that one was renamed, and keep the other.
/// A node uses the first by name, and each start copies into that what only the other has.
pub fn are_rivals(name: &str, other: &str) -> bool {
    segment(name).is_some() && name.split('-').take(5).eq(other.split('-').take(5))
}

/// The entry that a file is the state after, if it is a checkpoint.
pub fn checkpoint(name: &str) -> Option<Index> {
    name.strip_prefix(CHECKPOINT)?.parse().ok().map(Index)
}

/// The id that a header claims, and the length of header and payload, if it names `parent` as its parent.
pub fn header(parent: EntryId, header: &[u8]) -> Option<(EntryId, u64)> {
    let number =
        |span: Range<usize>| header[span].iter().rfold(0, |number, &byte| number << 8 | u64::from(byte));
    let id = EntryId {
        leader_id: LeaderId { term: Term(number(28..32) as u32), nonce: number(32..40) },
        index: Index(number(40..48)),
        end: parent.end + number(24..28),
        hash: Hash(header[4..20].try_into().ok()?),
    };
    let bytes = HEADER_BYTES as u64 + number(20..24) % (1 << 29);
    let is_child = header[48..64] == parent.hash.0 && id.index.0 == parent.index.0 + 1;
    (is_child && parent.end + bytes <= id.end && id.end - parent.end < 1 << 20).then_some((id, bytes))
}

/// With the configuration that it states, if any. `None` if the write that made these bytes was cut short.
pub fn entry(
    cluster: ClusterId,
    run: EntryRange,
    header_and_payload: &[u8],
) -> Option<(Entry, Option<Arc<Configuration>>)> {
    let mut bytes = header_and_payload.to_vec();
    bytes.resize(run.bytes() as usize, 0);
    let batch = Batch { range: run, bytes: Bytes::from(bytes), configurations: Vec::new() };
    let entry = caulk_storage::verify(cluster, &batch).then(|| caulk_storage::entries(&batch).next())??;
    Some((entry, caulk_storage::configurations(&batch).pop().map(|logged| logged.configuration)))
}

/// If the entry at `start` began a leader's write: a bit for each voter that had acknowledged the log, up to so many bytes before it.
pub fn stamp(cluster: ClusterId, start: Offset, header: &[u8]) -> Option<(u64, Offset)> {
    let field = Header::read(cluster, start, header)?.time;
    let (places, code) = (field >> 52 & 0x1f, field >> 57);
    let units = if code < 4 { code } else { (4 + code % 4) << (code / 4 - 1) };
    (field & 1 == 1).then_some((places, units * 512))
}

/// What unwritten space holds.
pub fn fill(cluster: ClusterId, at: Offset) -> [u8; 8] {
    Rng::scramble((cluster.0 >> 64) as u64 ^ at).to_le_bytes()
}

/// The offset whose fill a segment has at `at`.
pub fn fill_place(name: &str, at: Offset) -> Offset {
    let origin = name.split_once("-as-").and_then(|(_, origin)| u64::from_str_radix(origin, 16).ok());
    origin.zip(segment(name)).map_or(at, |(origin, segment)| origin + (at - segment.start))
}

/// Where in the log a segment's file began before it was recycled.
pub fn recycled_from(name: &str) -> Option<Offset> {
    u64::from_str_radix(name.split('-').nth(5)?, 16).ok()
}

/// Whether `bytes`, which run to the end of a block, begin with the fill of `at`, or with the header or
/// milestone that lay at `was_at` before their segment was recycled.
pub fn is_blank(cluster: ClusterId, at: Offset, was_at: Option<Offset>, bytes: &[u8]) -> bool {
    bytes.starts_with(&fill(cluster, at))
        || was_at.is_some_and(|at| {
            Header::read(cluster, at, bytes).is_some()
                || at.is_multiple_of(BLOCK_BYTES) && bytes.starts_with(&fill(cluster, at + 1))
        })
}

/// The parts of a whole checkpoint that can each come from another node: its chunks, and its manifest.
pub fn pieces(file: &[u8], block_bytes: usize) -> Vec<Range<usize>> {
    let inside = |envelope: usize| &file[envelope + ENVELOPE_HEAD_BYTES..];
    let manifest: usize = postcard::from_bytes(inside(file.len() - block_bytes)).expect("a pointer");
    let (_, chunks): (EntryId, Vec<(usize, u32, Hash)>) =
        postcard::from_bytes(inside(manifest)).expect("a manifest");
    let edges: Vec<_> = chunks.iter().map(|&(offset, ..)| offset).chain([manifest, file.len()]).collect();
    edges.windows(2).map(|edges| edges[0]..edges[1]).collect()
}
