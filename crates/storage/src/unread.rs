//! Keeps metadata that a start has given up as unreadable, in case the errors pass after all.
//!
//! Bad blocks are cured only by a write, so a node cannot wait for them for ever. But it need not write over these very files.
//! They get other names, and new ones take theirs. They are true until the node has a target, and are removed before that is saved.

use crate::failure::{Failure, sync_file, sync_names};
use crate::memo::StoredMemo;
use crate::metadata::{self, BUSY, COPIES, Copy};
use crate::scan::file_length;
use crate::segments::{Segments, TEMPORARY};
use crate::{Disk, identify};
use caulk_consensus::{Metadata, Skipped, Version};

/// The name of such a file goes on with the number of the copy, and the run ids that the memo then allowed, if there was one.
pub const PREFIX: &str = "unread-meta-";

/// The names of the files that are kept.
#[derive(Default)]
pub struct UnreadMetadata(Vec<String>);

impl UnreadMetadata {
    /// For a start that may write. It could read `copies`, and not those that `failed`. The `memo` is of this directory.
    pub fn keep(
        disk: &dyn Disk,
        files: &[(String, u64)],
        copies: &[Copy],
        failed: &[usize],
        memo: Option<&StoredMemo>,
    ) -> Result<UnreadMetadata, Failure> {
        let names = files.iter().map(|(name, _)| name.clone()).filter(|name| name.starts_with(PREFIX));
        let (mut kept, runs) = (UnreadMetadata(names.collect()), memo.map(run_ids).unwrap_or_default());
        let is_vouched_for = memo.is_some_and(|memo| kept.0.iter().all(|name| memo.unread.contains(name)));
        // A disk may forget their removal, or be put back to a time before it.
        let is_true = match copies.iter().map(|copy| &copy.stored).max_by_key(|stored| stored.sequence) {
            Some(newest) => {
                newest.metadata.term_may_be_old
                    && !identify::is_copy(copies)
                    && (is_vouched_for || memo.is_none_or(|memo| memo.is_of(newest.run_id)))
            }
            None => is_vouched_for || kept.0.iter().all(|name| name.ends_with(&runs)),
        };
        if !is_true {
            kept.remove(disk)?;
        }
        for &copy in failed.iter().filter(|_| copies.is_empty()) {
            let name = format!("{PREFIX}{copy}");
            if !kept.0.iter().any(|kept| kept.starts_with(&name)) {
                match replace(disk, files, copy, &(name.clone() + &runs)) {
                    Ok(()) => kept.0.push(name + &runs),
                    // The first save then writes over it, which is the only way on if its blocks are bad.
                    Err(failure) if failure.is_disk_full() => {}
                    Err(failure) => return Err(failure),
                }
            }
        }
        Ok(kept)
    }

    pub fn names(&self) -> &[String] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn remove(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        if self.is_empty() {
            return Ok(());
        }
        self.0.drain(..).try_for_each(|name| disk.remove(&name))?;
        sync_names(disk)
    }

    /// The newest metadata, once two copies can be read, if a start would have believed it of this directory.
    pub fn read(&self, segments: &Segments, version: Version) -> Option<Metadata> {
        let disk = &*segments.disk;
        let read = |name: &String| {
            let copy = (0..COPIES).find(|copy| name.starts_with(&format!("{PREFIX}{copy}")))?;
            metadata::read_file(disk, &*disk.open(name).ok()?, copy).ok()?
        };
        let copies = Vec::from_iter(self.0.iter().filter_map(read));
        let is_own = |copy: &Copy| {
            !copy.copied
                && copy.version <= version
                && (copy.stored.cluster, copy.stored.directory)
                    == (segments.cluster, Some(segments.directory))
        };
        let is_believed = copies.len() >= 2 && copies.iter().all(is_own);
        let has_last_save = copies.iter().any(|copy| copy.number == BUSY);
        let may_hide_a_copy = copies.len() < self.0.len();
        let mut newest =
            copies.into_iter().max_by_key(|copy| copy.stored.sequence).filter(|_| is_believed)?.stored;
        // The next start finds four good copies. So what a start concludes from those that it lacks must be saved with them.
        if !has_last_save {
            // R9: what older metadata calls skipped may have been fetched since, and lost.
            newest.metadata.skipped = Skipped::default();
            newest.metadata.synced_to_may_be_old = true;
        }
        if may_hide_a_copy {
            newest.metadata.hard_state.records.allow_for_a_hidden_mark(version >= Version::FIFTH);
        }
        let is_of_last_run = |name: &String| !name.contains(RUN) || name.contains(&run_id(newest.run_id));
        self.0.iter().all(is_of_last_run).then_some(newest.metadata)
    }
}

const RUN: &str = "-run-";

fn run_id(id: u64) -> String {
    format!("{RUN}{id:016x}")
}

fn run_ids(memo: &StoredMemo) -> String {
    [memo.run_id].into_iter().chain(memo.previous_run_id).map(run_id).collect()
}

/// The new file is as long as the old, so that there is room for the metadata, and a start takes it for damaged.
fn replace(disk: &dyn Disk, files: &[(String, u64)], copy: usize, kept_as: &str) -> Result<(), Failure> {
    let (name, temporary) = (metadata::name(copy), format!("{TEMPORARY}metadata"));
    let length = file_length(files, &name).unwrap_or(0).next_multiple_of(disk.block_bytes());
    let new = disk.create(&temporary)?;
    new.write(0, &vec![0; length as usize])?;
    sync_file(&*new)?;
    disk.rename(&name, kept_as)?;
    Ok(disk.rename(&temporary, &name)?)
}
