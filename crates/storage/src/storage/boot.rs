//! Opens a node's files, whatever state they are in, and reports what was found.
//!
//! The only writes are those that are right whatever the cluster decides: finishing an interrupted repair, zeroing
//! padding, and syncing what a crashed process left. Nothing is cut here, not even a torn tail.

use super::{Effort, Settings, Storage, forget_on_failed_sync};
use crate::checkpoint::{self, Checkpoints};
use crate::failure::Failure;
use crate::identify::{self, Refusal};
use crate::memo::StoredMemo;
use crate::metadata::{self, COPIES, Copy, MetadataFile};
use crate::scan::{self, Depth, Scan};
use crate::segments::{Segments, TEMPORARY};
use crate::writer::Writer;
use crate::{ClusterId, Disk, HEADER_BYTES, Memory};
use caulk_consensus::{
    Checkpoint, ChunkSet, EntryRange, Found, Index, MemoMatch, Metadata, Offset, Rng, Stage,
};
use std::sync::Arc;

/// Why a directory was not opened. Damage is not among the reasons: it is reported in the [`Boot`].
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It is not this node's to use.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A call to the disk failed. Trying again may work.
    #[error(transparent)]
    Disk(#[from] Failure),
}

/// An opened directory, and what was found in it.
pub struct Boot {
    /// Ready for consensus's writes.
    pub storage: Storage,
    /// What the disk holds.
    pub found: Found,
    /// What the machine's memory holds.
    pub remembered: MemoMatch,
    /// Entries that the metadata listed, and that are not intact.
    pub damage: Vec<EntryRange>,
    /// How many copies of the metadata and stretches of padding were bad. Repairing those needs no peer.
    pub local_damage: usize,
    /// How much of the log was read.
    pub bytes_read: u64,
    /// Every entry that is held from here on was read.
    pub checked_from: Offset,
}

impl Storage {
    /// Opens a directory. Returns `None`, and changes nothing, if neither the disk nor the memo knows of a cluster
    /// and none is given to `join`.
    pub fn open(
        disk: Arc<dyn Disk>,
        memory: &mut dyn Memory,
        mut settings: Settings,
        seed: u64,
        join: Option<ClusterId>,
    ) -> Result<Option<Boot>, OpenError> {
        assert!(disk.block_bytes().is_power_of_two() && disk.block_bytes() >= HEADER_BYTES as u64);
        settings.segment_bytes = settings.segment_bytes.max(1).next_multiple_of(disk.block_bytes());
        let files = disk.list().map_err(Failure::Write)?;
        let copies: Vec<Copy> = (0..COPIES).filter_map(|copy| metadata::read(&*disk, copy)).collect();
        let memo = StoredMemo::load(memory, &settings.member);
        let cluster = identify::cluster(&files, &copies);
        identify::check_format(&*disk, &files, &copies, cluster)?;
        let copies = identify::own_copies(copies, cluster, &settings.member)?;
        let mut lists = copies.iter().map(|copy| &copy.stored.members);
        if let Some(members) = lists.find(|&members| !members.is_empty() && *members != settings.members) {
            return Err(Refusal::OtherMembers { members: members.clone() }.into());
        }
        let Some(cluster) = cluster.or(memo.as_ref().map(|memo| memo.cluster)).or(join) else {
            return Ok(None);
        };
        let memo = memo.filter(|memo| memo.cluster == cluster);
        let member = settings.member.clone();
        let opened =
            Storage::boot(Segments::new(disk, cluster, &files), memory, settings, seed, &files, copies, memo);
        Ok(Some(opened.map_err(|failure| forget_on_failed_sync(failure, memory, &member))?))
    }

    /// The cluster that a disk says it is of. This only reads, so it can succeed where `open` fails.
    pub fn cluster_of(disk: &dyn Disk, member: &str) -> Option<ClusterId> {
        let copies: Vec<Copy> = (0..COPIES).filter_map(|copy| metadata::read(disk, copy)).collect();
        let cluster = identify::cluster(&disk.list().ok()?, &copies);
        identify::own_copies(copies, cluster, member).ok().and(cluster)
    }

    fn boot(
        segments: Segments,
        memory: &dyn Memory,
        settings: Settings,
        seed: u64,
        files: &[(String, u64)],
        copies: Vec<Copy>,
        memo: Option<StoredMemo>,
    ) -> Result<Boot, Failure> {
        let bad_copies = if copies.is_empty() { 0 } else { COPIES - copies.len() };
        let newest = newest(&copies);
        let last_run_id = newest.map(|copy| copy.stored.run_id);
        let moved = has_moved(files, &copies, memory);
        let copied = newest.is_some_and(|copy| copy.copied);
        let memo = memo.map(|memo| memo.unless_superseded(&copies, newest));
        let memo_bound = memo.as_ref().and_then(|memo| memo.kept.head);
        // A copy has its original's run id.
        let is_same_disk = !copied && memo.as_ref().is_some_and(|memo| memo.is_of(last_run_id));
        let memo = memo.filter(|memo| !memo.revoked);
        let remembered = memo.map_or(MemoMatch::Nothing, |memo| memo.about(last_run_id));
        let metadata = newest.map(|copy| &copy.stored.metadata);

        let mut storage = Storage::new(segments.clone(), memory, settings, seed, files, &copies, moved);
        storage.memo_file.previous_run_id =
            last_run_id.filter(|_| !matches!(remembered, MemoMatch::AnotherDisk(_)));
        // A copy that is left alone may be the one that rested through the last elections.
        let term_may_be_old = copies.len() == 1 && storage.settings.may_lie
            || metadata.is_some_and(|metadata| metadata.term_may_be_old);
        let scan = storage.scan_log(&segments, files, metadata, term_may_be_old)?;

        // Where a disk may drop a write, fill does not prove that nothing after it was acknowledged. A lone
        // member has nobody to tell it that from a tear, and would refuse after an honest power loss.
        let trusts_gaps = !storage.settings.may_lie || storage.settings.members.len() == 1;
        if trusts_gaps {
            storage.empty_old_spares(files)?;
        }
        let acked_at_most =
            if trusts_gaps { scan.tail.acked_at_most } else { scan.tail.acked_at_most.max(scan.corrupt) };
        // A log that is half refilled looks garbled, but a node acknowledges nothing while it recovers.
        let acked_at_most = memo_bound
            .filter(|_| is_same_disk && !moved)
            .map_or(acked_at_most, |left| acked_at_most.min(left));
        let listed = metadata.map_or(&[][..], |metadata| &metadata.checkpoints);
        let (checkpoints, unnamed) = storage.find_checkpoints(files, listed);
        let is_second_look = storage.settings.effort == Effort::SecondLook;
        let found = Found {
            ruined_next: is_second_look.then(|| scan.ruined_next(&segments)).flatten(),
            copied,
            moved,
            term_may_be_old,
            holdings: scan.holdings,
            unchained: scan.unchained,
            head: acked_at_most,
            searched_to: scan.searched_to,
            trim: scan.findings.trim,
            checkpoints,
            unnamed,
            // A disk that comes from another machine is not older than what was left here.
            other_disks_head: memo_bound.filter(|_| copied || !is_same_disk && !moved),
            record: metadata.cloned(),
        };
        let (damage, local_damage) = (scan.findings.holes, bad_copies + scan.findings.bad_padding.len());
        Ok(Boot {
            storage,
            found,
            remembered,
            damage,
            local_damage,
            bytes_read: segments.bytes_read(),
            checked_from: scan.checked_from,
        })
    }

    /// Begins a new run, and touches no file.
    fn new(
        segments: Segments,
        memory: &dyn Memory,
        settings: Settings,
        seed: u64,
        files: &[(String, u64)],
        copies: &[Copy],
        moved: bool,
    ) -> Storage {
        let (disk, cluster, mut rng) = (segments.disk.clone(), segments.cluster, Rng::new(seed));
        let (run_id, member) = (rng.draw(), settings.member.clone());
        let stored = MetadataFile {
            cluster,
            member: member.clone(),
            members: settings.members.clone(),
            sequence: newest(copies).map_or(0, |copy| copy.stored.sequence),
            run_id,
            machine: memory.machine(),
            origin: Default::default(),
            metadata: Metadata::founding(&[]),
        };
        let names = files.iter().map(|(name, _)| name.clone());
        Storage {
            log: Writer::new(segments, settings.segment_bytes, rng.draw()),
            metadata: metadata::Writer::new(stored, copies, moved, settings.may_lie),
            checkpoints: Checkpoints::new(disk, cluster),
            memo_file: StoredMemo {
                cluster,
                member,
                run_id,
                previous_run_id: None,
                written: Default::default(),
                kept: Default::default(),
                revoked: false,
            },
            retired: names.filter(|name| name.starts_with(TEMPORARY)).collect(),
            bytes_set_aside: 0,
            deletable_to: 0,
            settings,
        }
    }

    /// A spare that an earlier run left has the same fill as a segment to come. If the disk misplaced a block of it
    /// there, an entry would look as if it had never been written.
    fn empty_old_spares(&self, files: &[(String, u64)]) -> Result<(), Failure> {
        let sizes = 1..=self.settings.segment_bytes;
        let mut spares =
            files.iter().filter(|(name, length)| name.starts_with(TEMPORARY) && sizes.contains(length));
        spares.try_for_each(|(name, _)| self.log.empty(name))
    }

    /// Finishes what a crash interrupted, finds the entries, and makes what it found durable.
    fn scan_log(
        &mut self,
        segments: &Segments,
        files: &[(String, u64)],
        metadata: Option<&Metadata>,
        term_may_be_old: bool,
    ) -> Result<Scan, Failure> {
        self.log.replay_journal()?;
        self.restore_lengths(files)?;
        let io_unit = self.settings.io_unit_bytes;
        let quick = Depth { newest_bytes: 8 * io_unit, fill_bytes: io_unit };
        let depth = match self.settings.effort {
            // With no metadata, the tail begins after the last entry that is found, and what it shows is saved for
            // good. So the search must miss nothing.
            Effort::Quick if metadata.is_some() => quick,
            Effort::Quick | Effort::SecondLook => Depth { fill_bytes: Depth::FULL.fill_bytes, ..quick },
            Effort::Full => Depth::FULL,
        };
        let term = metadata.filter(|_| !term_may_be_old).map(|metadata| metadata.hard_state.term);
        let scan = scan::scan(segments, metadata, term, files, depth);
        self.log.found_written_to(scan.written_to);
        let mut unlisted = scan.unlisted.iter().chain(scan.unchained.ranges());
        unlisted.try_for_each(|range| self.log.distrust(range.span()))?;
        self.restore_padding(&scan.findings)?;
        self.log.sync()?;
        Ok(scan)
    }

    /// Truncates segments that are too long. A second look also extends those that are too short, now that their
    /// damage is known: what was cut off may have been zeros, and an entry may then be whole again.
    fn restore_lengths(&mut self, files: &[(String, u64)]) -> Result<(), Failure> {
        let (segments, lengthen) = (&self.log.segments, self.settings.effort == Effort::SecondLook);
        for segment in segments.all() {
            let (name, length) = (segments.name(&segment), segment.end - segment.start);
            if scan::file_length(files, &name)
                .is_some_and(|actual| actual > length || actual < length && lengthen)
            {
                segments.disk.open(&name)?.set_len(length)?;
            }
        }
        Ok(())
    }

    /// Only the manifests are read. A file that the metadata does not list is read back before it counts.
    /// Also returns [`Found::unnamed`].
    fn find_checkpoints(
        &self,
        files: &[(String, u64)],
        listed: &[Checkpoint],
    ) -> (Vec<Checkpoint>, Vec<Index>) {
        let (mut found, mut unnamed) = (Vec::<Checkpoint>::new(), Vec::new());
        for (name, length) in files.iter().filter(|(name, _)| name.starts_with(checkpoint::PREFIX)) {
            let known = listed.iter().find(|checkpoint| checkpoint::name(checkpoint.at) == *name);
            match (self.checkpoints.identify(name, *length), known) {
                (Some(at), Some(known)) if at == known.at => found.push(self.reconsider(known)),
                (Some(at), None) => found.push(Checkpoint { at, stage: Stage::Written }),
                (None, None) => unnamed.extend(checkpoint::parse_name(name)),
                (_, Some(_)) => {}
            }
        }
        let unreadable: Vec<_> =
            listed.iter().filter(|listed| found.iter().all(|found| found.at != listed.at)).collect();
        found.extend(
            unreadable
                .iter()
                .map(|listed| Checkpoint { at: listed.at, stage: Stage::Lacking(ChunkSet::all()) }),
        );
        found.sort_by_key(|checkpoint| checkpoint.at.end);
        (found, unnamed)
    }

    /// On a second look, reads again the chunks that the metadata lists as bad. A read error may have passed.
    fn reconsider(&self, known: &Checkpoint) -> Checkpoint {
        let Some(lacking) = known.lacking().filter(|_| self.settings.effort != Effort::Quick) else {
            return known.clone();
        };
        let mut bad = ChunkSet::default();
        if lacking.contains(0) {
            bad = self.checkpoints.verify(known.at, 0, u64::MAX, &mut |_| {}).0;
        } else {
            let lacked = lacking.ranges().iter().cloned().flatten();
            lacked
                .filter(|&number| self.checkpoints.is_bad(known.at, number))
                .for_each(|number| bad.insert(number));
        }
        Checkpoint { at: known.at, stage: if bad.is_empty() { Stage::Written } else { Stage::Lacking(bad) } }
    }
}

fn newest(copies: &[Copy]) -> Option<&Copy> {
    copies.iter().max_by_key(|copy| copy.stored.sequence)
}

/// Metadata that cannot be read may name another machine, and a power loss could bring it back readable.
fn has_moved(files: &[(String, u64)], copies: &[Copy], memory: &dyn Memory) -> bool {
    match newest(copies) {
        Some(copy) => copy.stored.machine != memory.machine(),
        None => (0..COPIES).any(|copy| scan::file_length(files, &metadata::name(copy)).is_some()),
    }
}
