//! The metadata: term, vote, records, `synced_to`, and a list of what the log holds. There are four copies, each in a
//! file of its own.
//!
//! The copies are written one after another, so a power loss on an honest disk tears at most one. But a disk that
//! drops syncs can tear every copy that was written in its last W. So one copy *rests* through each save, and is a
//! little out of date.
//!
//! That is safe because peers can tell a recovering node its term and its log. They cannot tell it its *records*: in which
//! quorums it may have been counted. So a copy may rest only if its records would mislead nobody, should it
//! be the only one to survive.

use crate::envelope::{self, Purpose};
use crate::failure::{Failure, sync_file, sync_names};
use crate::saved::Saved;
use crate::scan::file_length;
use crate::{ClusterId, Disk, File, Origin, reserve, subvolume};
use caulk_consensus::{AckBound, DirectoryId, Metadata, Offset, Records, Version};
use serde::{Deserialize, Serialize};
use std::io;

pub const COPIES: usize = 4;
/// The copy that never rests. It alone takes the frequent updates of `synced_to`.
pub const BUSY: usize = 3;
/// Stands for no machine, so that a restart does not make a disk that has just been moved look at home (R6).
const IN_TRANSIT: u64 = 0;
/// The same, for a disk that only may have moved, since a start could read no copy.
const MAYBE_IN_TRANSIT: u64 = u64::MAX;

/// See [`caulk_consensus::Found::surely_moved`].
pub fn names_another_machine(copies: &[Copy], machine: u64) -> bool {
    let newest = copies.iter().max_by_key(|copy| copy.stored.sequence);
    newest.is_some_and(|copy| ![machine, MAYBE_IN_TRANSIT].contains(&copy.stored.machine))
}

/// A clone has its original's [`crate::Memory::machine`], so the copies that name it mean another.
pub fn take_for_moved(copies: &mut [Copy]) {
    copies.iter_mut().for_each(|copy| copy.stored.machine = IN_TRANSIT);
}

/// The node that uses a directory. The default is nobody, which admits any node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// Its `--name`.
    pub name: String,
    /// Its advertised peer address.
    pub address: String,
}

impl Owner {
    /// Whether `node` may use what this owner left. A node may be renamed, or moved to another address, but one that
    /// differs in both is another member.
    pub(crate) fn admits(&self, node: &Owner) -> bool {
        self.name.is_empty()
            || self.name == node.name
            || !self.address.is_empty() && self.address == node.address
    }
}

/// What one copy holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MetadataFile {
    pub cluster: ClusterId,
    pub owner: Owner,
    /// `None` only if it was opened by a caller that had no id to give it.
    pub directory: Option<DirectoryId>,
    /// Of the copies that can be read, the one with the highest counts.
    pub sequence: u64,
    /// Drawn at each start, and kept in the memo too (R6).
    pub run_id: u64,
    /// Where the disk is at home. After a move it is [`IN_TRANSIT`] until the node is proven again.
    pub machine: u64,
    /// The file that this was written to. If it is found in another, the directory is a copy, and may be an old one
    /// (R3).
    pub origin: Origin,
    /// Authentication has been on. The marker says the same, but may be deleted.
    pub is_guarded: bool,
    pub metadata: Metadata,
}

/// A copy that could be read.
pub struct Copy {
    pub number: usize,
    /// Its envelope's.
    pub version: Version,
    pub stored: MetadataFile,
    /// It is not in the file that it was written to.
    pub copied: bool,
    /// Something follows it in its file, which does not make it less true.
    pub overlong: bool,
    length: u64,
}

impl Copy {
    fn is_sound(&self) -> bool {
        !self.copied && !self.overlong && self.stored.directory.is_some()
    }
}

/// If all the `copies` are older than what had been `saved`, they were put back. Fewer are just writes that the disk has misplaced.
pub fn expose_old(copies: &mut [Copy], saved: Saved) {
    if copies.iter().all(|copy| copy.stored.sequence < saved.0) {
        copies.iter_mut().for_each(|copy| copy.copied = true);
    }
}

pub fn name(copy: usize) -> String {
    format!("meta-{copy}")
}

/// `None` if the copy is missing, damaged or unreadable.
pub fn read(disk: &dyn Disk, copy: usize) -> Option<Copy> {
    try_read(disk, copy).ok()?
}

/// `None` if the copy is missing or damaged. An error may pass, so this tries twice.
pub fn try_read(disk: &dyn Disk, copy: usize) -> io::Result<Option<Copy>> {
    match read_once(disk, copy) {
        Ok(None) | Err(_) => read_once(disk, copy),
        found => found,
    }
}

fn read_once(disk: &dyn Disk, copy: usize) -> io::Result<Option<Copy>> {
    let file = match disk.open(&name(copy)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    let Some(found) = read_file(disk, &*file, copy)? else { return Ok(None) };
    let overlong = match file.read(found.length, &mut [0]) {
        Ok(read) => read > 0,
        Err(_) => disk.list().is_ok_and(|files| file_length(&files, &name(copy)) > Some(found.length)),
    };
    Ok(Some(Copy { overlong, ..found }))
}

/// This does not look beyond the envelope.
pub fn read_file(disk: &dyn Disk, file: &dyn File, copy: usize) -> io::Result<Option<Copy>> {
    let bytes = envelope::read(file, 0, disk.block_bytes())?.unwrap_or_default();
    let opened = envelope::open_with_rest::<MetadataFile>(Purpose::MetadataFile { copy }, &bytes);
    let Some((version, mut stored, rest)) = opened else { return Ok(None) };
    let (following, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    (stored.metadata.hard_state.aged_logs, stored.metadata.passed_on) = following;
    let (reported, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    let (outlived, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    (stored.metadata.reported, stored.metadata.outlived) = (reported, outlived);
    let (later, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    (stored.metadata.is_blamed, stored.metadata.hard_state.incarnations) = later;
    let (waits, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    stored.metadata.waits = waits;
    stored.metadata.hard_state.resumptions = postcard::from_bytes(rest).unwrap_or_default();
    let copied = !file.origin()?.may_be(stored.origin) || subvolume::is_elsewhere(disk, stored.directory)?;
    Ok(Some(Copy { number: copy, version, stored, copied, overlong: false, length: bytes.len() as u64 }))
}

/// Writes the copies, and knows what each holds.
pub struct Writer {
    /// What was last written. Its `sequence` is at least that of every copy.
    stored: MetadataFile,
    /// What is in each copy, if it is known to be intact and synced. After a `save`, the records of each may stand for the newest.
    copies: [Option<Summary>; COPIES],
    /// False if the disk is trusted. A node then does not ask its peers for its term and vote, so every copy needs
    /// them.
    rests_one: bool,
    machine: u64,
    /// What each copy's envelope says when it is next written.
    version: Version,
    /// `stored.metadata` is the node's own.
    has_saved: bool,
    marked: Saved,
    /// Metadata as old as `marked` could deny a promise.
    is_mark_due: bool,
}

struct Summary {
    sequence: u64,
    records: Records,
    is_lone: bool,
    log_start: Offset,
    /// The length of the file, whose name is known to be durable.
    length: u64,
}

impl Summary {
    fn of(stored: &MetadataFile, length: u64) -> Summary {
        let MetadataFile { sequence, metadata, .. } = stored;
        // A boot reads on from `synced_to` to learn where the log ended, unless the node is open-ended anyway. A learner
        // always is, and its `synced_to` never moves.
        let starts = metadata.holdings.ranges().map(|range| range.after.end);
        let listed_from = starts.fold(metadata.trim.end, Offset::min);
        let log_start = if metadata.acked_at_most == Some(AckBound::OPEN_ENDED) {
            listed_from
        } else if metadata.refilling != AckBound::default() {
            // Nor does that of a node which never finishes its recovery. But its target has saved what the old end showed.
            listed_from.max(metadata.synced_to.start().end)
        } else {
            metadata.synced_to.start().end
        };
        Summary {
            sequence: *sequence,
            records: metadata.hard_state.records.clone(),
            is_lone: is_lone(metadata),
            log_start,
            length,
        }
    }

    fn may_stand_for(&self, metadata: &Metadata) -> bool {
        self.records.may_stand_for(&metadata.hard_state.records) && !self.is_outgrown_by(metadata)
    }

    /// R11: a node that is left with this copy would lead alone, and ask nobody.
    fn is_outgrown_by(&self, metadata: &Metadata) -> bool {
        self.is_lone && !is_lone(metadata)
    }
}

/// A last field, which takes no bytes unless it is wanted.
pub(crate) struct OnlyIf<T>(pub bool, pub T);

impl<T: Serialize> Serialize for OnlyIf<T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0 { self.1.serialize(serializer) } else { serializer.serialize_unit() }
    }
}

fn is_lone(metadata: &Metadata) -> bool {
    metadata.configurations.newest().is_some_and(|newest| newest.configuration.is_lone())
}

impl Writer {
    /// `stored.metadata` is never written: `save` comes first, and replaces it.
    pub fn new(
        mut stored: MetadataFile,
        found: &[Copy],
        marked: Saved,
        moved: bool,
        rests_one: bool,
    ) -> Writer {
        stored.sequence = stored.sequence.max(marked.0);
        let (machine, mut copies) = (stored.machine, [const { None }; COPIES]);
        if moved {
            // Every copy counts as unknown, so none will rest. One that kept its run id would let the other machine's
            // memo vouch for this disk.
            stored.machine =
                if names_another_machine(found, machine) { IN_TRANSIT } else { MAYBE_IN_TRANSIT };
        } else {
            for copy in
                found.iter().filter(|copy| copy.is_sound() && copy.stored.directory == stored.directory)
            {
                copies[copy.number] = Some(Summary::of(&copy.stored, copy.length));
            }
        }
        // The last run may have ended before it came to that.
        let is_mark_due =
            copies.iter().flatten().any(|copy| !Records::default().may_stand_for(&copy.records));
        Writer {
            stored,
            copies,
            rests_one,
            machine,
            version: Version::FIRST,
            has_saved: false,
            marked,
            is_mark_due,
        }
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// Writes the same metadata again, in an envelope of this version. The resting copies follow in their turn: consensus
    /// does not know of this save, and may be about to refresh the one that it would leave alone.
    pub fn raise_version(&mut self, disk: &dyn Disk, version: Version) -> Result<(), Failure> {
        self.version = version;
        self.save_again(disk)
    }

    /// The same, to say from now on that authentication has been on.
    pub fn guard(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        if std::mem::replace(&mut self.stored.is_guarded, true) { Ok(()) } else { self.save_again(disk) }
    }

    pub fn is_guarded(&self) -> bool {
        self.stored.is_guarded
    }

    fn save_again(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        if self.has_saved { self.save_lazily(disk, self.stored.metadata.clone(), false) } else { Ok(()) }
    }

    /// Writes every copy but the one that rests. The damaged and the oldest go first, so that the newest intact copy
    /// is the last to be put at risk.
    pub fn save(&mut self, disk: &dyn Disk, metadata: Metadata) -> Result<(), Failure> {
        let may_rest =
            |copy: &usize| self.copies[*copy].as_ref().is_some_and(|it| it.may_stand_for(&metadata));
        let resting = self.oldest_first().into_iter().filter(|&copy| copy != BUSY).find(may_rest);
        let resting = resting.filter(|_| self.rests_one);
        self.is_mark_due |= self.copies.iter().flatten().any(|copy| !copy.may_stand_for(&metadata));
        self.set(metadata);
        self.oldest_first()
            .into_iter()
            .filter(|&copy| Some(copy) != resting)
            .try_for_each(|copy| self.write(disk, copy))?;
        let is_safe =
            |copy: &Option<Summary>| copy.as_ref().is_some_and(|it| it.may_stand_for(&self.stored.metadata));
        assert!(self.copies.iter().all(is_safe), "a copy that survived alone would deny a promise");
        Ok(())
    }

    /// For a change that no promise rests on, such as a newer `synced_to`: writes one copy. With `refresh`, the copy
    /// that has rested longest is brought up to date too.
    pub fn save_lazily(&mut self, disk: &dyn Disk, metadata: Metadata, refresh: bool) -> Result<(), Failure> {
        if !metadata.hard_state.promises_the_same(&self.stored.metadata.hard_state) {
            return self.save(disk, metadata);
        }
        if self.copies.iter().flatten().any(|copy| copy.is_outgrown_by(&metadata)) {
            return self.save(disk, metadata);
        }
        if refresh && self.is_mark_due && metadata.acked_at_most.is_none() {
            self.mark(disk)?;
        }
        self.set(metadata);
        let oldest = self.oldest_first().into_iter().find(|&copy| copy != BUSY).filter(|_| refresh);
        oldest.into_iter().chain([BUSY]).try_for_each(|copy| self.write(disk, copy))
    }

    /// Before a refresh, every copy has aged but the busy one, and that was written with the newest of the others.
    fn mark(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        let oldest = self.copies.iter().map(|copy| copy.as_ref().map(|known| Saved(known.sequence))).min();
        let Some(saved) = oldest.flatten().filter(|&saved| saved > self.marked) else { return Ok(()) };
        match saved.mark(disk, self.marked) {
            Ok(()) => (self.marked, self.is_mark_due) = (saved, false),
            Err(failure) if failure.is_disk_full() => {}
            Err(failure) => return Err(failure),
        }
        Ok(())
    }

    pub fn last_written(&self) -> (Origin, u64) {
        (self.stored.origin, self.stored.sequence)
    }

    /// No copy names any entry before this offset, so the log before it can be deleted whichever copy survives.
    pub fn log_start(&self) -> Offset {
        self.copies.iter().flatten().map(|copy| copy.log_start).min().unwrap_or(0)
    }

    /// Brings every copy up to date that would keep `log_start` below `end`.
    pub fn refresh_below(&mut self, disk: &dyn Disk, end: Offset) -> Result<(), Failure> {
        assert!(self.has_saved, "there is nothing to write yet");
        let end = end.min(self.next_log_start());
        let is_behind = |&copy: &usize| self.copies[copy].as_ref().is_some_and(|it| it.log_start < end);
        let behind = Vec::from_iter(self.oldest_first().into_iter().filter(is_behind));
        behind.into_iter().try_for_each(|copy| self.write(disk, copy))
    }

    /// What `log_start` will be once every copy is up to date.
    pub fn next_log_start(&self) -> Offset {
        Summary::of(&self.stored, 0).log_start
    }

    /// Whether the newest configuration that was saved has only one voter.
    pub fn is_lone(&self) -> bool {
        is_lone(&self.stored.metadata)
    }

    /// Writes the copies again if their files have all gone.
    pub fn restore(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        let files = disk.list()?;
        if self.has_saved && (0..COPIES).all(|copy| file_length(&files, &name(copy)).is_none()) {
            self.scrub(disk)?;
        }
        Ok(())
    }

    /// Reads the copies back and rewrites the bad ones. Returns how many those were.
    pub fn scrub(&mut self, disk: &dyn Disk) -> Result<usize, Failure> {
        let sound = |copy: &Copy| {
            copy.is_sound()
                && self.copies[copy.number]
                    .as_ref()
                    .is_some_and(|known| known.sequence == copy.stored.sequence)
        };
        let bad: Vec<usize> =
            (0..COPIES).filter(|&copy| !read(disk, copy).as_ref().is_some_and(sound)).collect();
        for &copy in &bad {
            self.copies[copy] = None;
            self.write(disk, copy)?;
        }
        Ok(bad.len())
    }

    fn set(&mut self, metadata: Metadata) {
        if metadata.acked_at_most.is_none() {
            self.stored.machine = self.machine;
        }
        (self.stored.metadata, self.has_saved) = (metadata, true);
        self.stored.sequence += 1;
        assert!(
            self.copies.iter().flatten().all(|copy| copy.sequence < self.stored.sequence),
            "an old copy would win"
        );
    }

    fn oldest_first(&self) -> [usize; COPIES] {
        let mut order = std::array::from_fn(|copy| copy);
        order.sort_by_key(|&copy| self.copies[copy].as_ref().map(|known| known.sequence));
        order
    }

    /// The record, and then the fields that version 1 has no place for.
    fn content(&self) -> impl Serialize {
        let Metadata { hard_state, passed_on, reported, outlived, is_blamed, .. } = &self.stored.metadata;
        let later = (outlived, is_blamed, &hard_state.incarnations);
        let waits = OnlyIf(self.version >= Version::FIFTH, &self.stored.metadata.waits);
        let resumptions = OnlyIf(!hard_state.resumptions.is_empty(), &hard_state.resumptions);
        (&self.stored, &hard_state.aged_logs, passed_on, reported, later, waits, resumptions)
    }

    fn write(&mut self, disk: &dyn Disk, copy: usize) -> Result<(), Failure> {
        let mut before = self.copies[copy].take().map(|known| known.length);
        let file = match disk.open(&name(copy)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                before = None;
                disk.create(&name(copy))
            }
            opened => opened,
        }?;
        self.stored.origin = file.origin()?;
        let sealed =
            |length| envelope::seal_at(self.version, Purpose::MetadataFile { copy }, &self.content(), length);
        // The file is half a block longer than it need be, so that the metadata can still grow when the disk is full.
        let (needed, block) = (envelope::unpadded_length(&self.content()), disk.block_bytes());
        let mut length = (needed + block / 2).next_multiple_of(block);
        while let Err(failure) = file.write(0, &sealed(length)).map_err(Failure::Write) {
            let growth = length.saturating_sub(before.unwrap_or(0));
            if !failure.is_disk_full() || growth == 0 {
                return Err(failure);
            } else if let Some(old) = before.filter(|&old| needed <= old) {
                // The failed write may have made the file longer.
                file.set_len(old)?;
                length = old;
            } else if !reserve::give_up(disk, growth)? {
                return Err(failure);
            }
        }
        if before != Some(length) {
            file.set_len(length)?;
        }
        sync_file(&*file)?;
        if before.is_none() {
            sync_names(disk)?;
        }
        self.copies[copy] = Some(Summary::of(&self.stored, length));
        Ok(())
    }
}
