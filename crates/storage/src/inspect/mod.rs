//! `caulk inspect`: makes the checks of a boot and of the scrubber on a stopped node's files, and changes nothing.

mod keeper;

use crate::checkpoint::{self, Checkpoints};
use crate::cursor::Cursor;
use crate::disk::open_with_retry;
use crate::identify;
use crate::index::Indexes;
use crate::metadata::{self, COPIES, Copy};
use crate::scan::{self, Depth, Scan};
use crate::segments::{self, Segments};
use crate::tail::Case;
use crate::writer::REPAIR_JOURNAL;
use crate::{ClusterId, Disk, version};
use crate::{renamed::Renamed, split};
use caulk_consensus::{
    AckBound, Chain, Checkpoint, EntryId, EntryRange, LoggedConfiguration, Members, Metadata, Version,
    Versions,
};
use serde::Serialize;
use std::io;
use std::sync::Arc;

/// What a stopped node's files hold.
#[derive(Debug, Default, Serialize)]
pub struct Inspection {
    /// The member that the metadata names.
    pub name: Option<String>,
    /// The directory is a keeper's. Its `segments` are then its shelves.
    pub is_keeper: bool,
    /// The directory's id, in hexadecimal, if it has one.
    pub directory: Option<String>,
    /// The version that the directory is at.
    pub version: Version,
    /// The term in the metadata, if any copy can be read.
    pub term: Option<u32>,
    /// The metadata records a vote in that term.
    #[serde(skip)]
    pub has_voted: bool,
    /// The first entry that is intact.
    pub first_index: u64,
    /// The end of the log: `synced_to`, or the last entry that follows it without a gap.
    pub last_index: u64,
    /// The newest entry that the metadata records as synced.
    #[serde(skip)]
    pub synced_to: Option<EntryId>,
    /// The trim point in that metadata.
    #[serde(skip)]
    pub trim: Option<EntryId>,
    /// The newest entry that it records as committed.
    #[serde(skip)]
    pub commit: Option<EntryId>,
    /// The `acked_at_most` that a node in mid-recovery has saved.
    #[serde(skip)]
    pub saved_bound: Option<AckBound>,
    /// That recovery is a move to another machine (R12).
    #[serde(skip)]
    pub is_moving: bool,
    /// The metadata says that its term may be out of date.
    #[serde(skip)]
    pub term_may_be_old: bool,
    /// The newest that the log states.
    #[serde(skip)]
    pub configuration: Option<LoggedConfiguration>,
    /// How many copies of the metadata can be read.
    #[serde(skip)]
    pub metadata_copies: usize,
    /// How many files the log has.
    pub segments: usize,
    /// How many checkpoints there are, whole or not.
    pub checkpoints: usize,
    /// How much was read and checked.
    pub bytes_verified: u64,
    /// Remarks that are not damage.
    pub notes: Vec<String>,
    /// Empty if the files are whole.
    pub damage: Vec<String>,
}

/// Verifies every byte that a node would rely on. Fails if the files cannot be listed or opened, or are of a later version than
/// those `supported`.
pub fn inspect(disk: Arc<dyn Disk>, supported: Versions) -> io::Result<Inspection> {
    let files = disk.list()?;
    if crate::keeper_names::is_a_keepers(&files) {
        return keeper::inspect(&*disk, &files, supported);
    }
    let is_read =
        |name: &str| ["meta-", "log-", checkpoint::PREFIX].iter().any(|ours| name.starts_with(ours));
    for (name, _) in files.iter().filter(|(name, _)| is_read(name)) {
        // A file that this user may not open is not thereby damaged.
        open_with_retry(&*disk, name)
            .map_err(|error| io::Error::new(error.kind(), format!("{name}: {error}")))?;
    }
    let mut report = Inspection::default();
    let copies = report.read_metadata(&*disk, &files);
    let cluster = identify::cluster(&files, &copies);
    version::refuse_later(&*disk, &files, &copies, cluster, supported).map_err(io::Error::other)?;
    let owner = identify::owner(&copies);
    let (readable, mut copies) =
        (copies.len(), identify::own_copies(copies, cluster, &owner).unwrap_or_default());
    if copies.len() < readable {
        report.damage.push("some of the metadata is another member's, or another cluster's".into());
    }
    if scan::file_length(&files, identify::PACKED_BACKUP).is_some() {
        let notes = vec!["it holds a backup from `caulk restore`, which the next start unpacks".into()];
        return Ok(Inspection { notes, ..Inspection::default() });
    }
    let Some(cluster) = cluster.or_else(|| checkpoint::cluster(&disk, &files)) else {
        report.damage = vec!["the directory holds no cluster's data".into()];
        return Ok(report);
    };
    let directory = identify::directory(&files, cluster, &mut copies);
    report.directory = directory.map(|id| format!("{:016x}", id.0));
    if directory.is_some() && identify::is_copy(&copies) {
        report
            .notes
            .push("these files are copies, so a start gives them a new id, which must be admitted".into());
    }
    let mut named =
        files.iter().filter_map(|(name, _)| segments::parse_name(name)).map(|name| name.directory);
    let directory = directory.or(named.clone().next()).unwrap_or(identify::NO_DIRECTORY);
    if named.any(|other| other != directory) {
        report.notes.push(
            "some segments have another directory's name, and were not read; a start takes them in".into(),
        );
    }
    report.metadata_copies = copies.len();
    report.version = copies.iter().map(|copy| copy.version).fold(version::marked(&files), Version::max);
    let metadata =
        copies.into_iter().max_by_key(|copy| copy.stored.sequence).map(|copy| copy.stored.metadata);
    report.name = Some(owner.name).filter(|name| !name.is_empty());
    report.term = metadata.as_ref().map(|metadata| metadata.hard_state.term.0);
    report.has_voted = metadata.as_ref().is_some_and(|metadata| metadata.hard_state.has_voted());
    report.trim = metadata.as_ref().map(|metadata| metadata.trim);
    report.synced_to = metadata.as_ref().map(|metadata| metadata.synced_to.end());
    report.commit = metadata.as_ref().map(|metadata| metadata.commit);
    report.saved_bound = metadata.as_ref().and_then(|metadata| metadata.acked_at_most);
    report.term_may_be_old = metadata.as_ref().is_some_and(|metadata| metadata.term_may_be_old);
    if report.saved_bound.is_some() {
        report.is_moving = metadata.iter().any(|it| it.hard_state.incarnations.has_moved(directory));
        report.notes.push("the node had not finished recovering".into());
    }
    metadata.iter().for_each(|metadata| report.notes.extend(describe_rosters(metadata)));
    if scan::file_length(&files, REPAIR_JOURNAL).is_some_and(|length| length > 0) {
        report.notes.push("a repair was interrupted; the next start finishes it".into());
    }
    let mut segments = Segments::new(Arc::new(Renamed::new(disk.clone())), cluster, directory, &files);
    let was_split = split::finish(&mut segments, &files).map_err(io::Error::other)?;
    let files = if was_split { segments.disk.list()? } else { files };
    let term = metadata.as_ref().map(|metadata| metadata.hard_state.term);
    let scan = scan::scan(&segments, metadata.as_ref(), term, &files, Depth::FULL);
    report.check_log(&segments, &files, metadata.as_ref(), &scan);
    report.configuration = scan.configurations.into_iter().max_by_key(|it| it.at.term_index());
    report.note_indexes(&Indexes { disk: disk.clone(), cluster });
    report.check_checkpoints(disk, cluster, &files, metadata.as_ref());
    Ok(report)
}

impl Inspection {
    fn read_metadata(&mut self, disk: &dyn Disk, files: &[(String, u64)]) -> Vec<Copy> {
        let mut copies = Vec::new();
        for (number, name) in (0..COPIES).map(|number| (number, metadata::name(number))) {
            let copy = metadata::read(disk, number);
            match (&copy, scan::file_length(files, &name)) {
                (Some(copy), Some(length)) if !copy.overlong => self.bytes_verified += length,
                (_, None) => self.damage.push(format!("{name} is missing")),
                _ => self.damage.push(format!("{name} is damaged")),
            }
            copies.extend(copy);
        }
        if copies.iter().any(|copy| copy.copied) {
            self.notes.push("these files are a copy; the node will recover before it votes".into());
        }
        copies
    }

    fn check_log(
        &mut self,
        segments: &Segments,
        files: &[(String, u64)],
        metadata: Option<&Metadata>,
        scan: &Scan,
    ) {
        let first = scan.holdings.first().map_or(EntryId::GENESIS, |range| range.after);
        let (synced_to, trim) =
            metadata.map_or((first, first), |metadata| (metadata.synced_to.end(), metadata.trim));
        // A learner's `synced_to` never moves, so a trim leaves it behind.
        let from = if synced_to.end < trim.end { trim } else { synced_to };
        let end = Chain::piece_together(from, scan.holdings.ranges().copied()).end();
        (self.first_index, self.last_index) = (first.index.0 + 1, end.index.0);
        self.segments = segments.all().count();
        self.bytes_verified += segments.all().map(|segment| segment.end - segment.start).sum::<u64>();

        let owed = metadata
            .filter(|metadata| metadata.synced_to.contains(trim))
            .map(|r| r.synced_to.starting_at(trim));
        let forced_recovery = metadata.and_then(|metadata| metadata.hard_state.forced_recovery.as_ref());
        let gaps = forced_recovery.map(|it| it.gaps.clone()).unwrap_or_default();
        let unheld = owed.iter().flat_map(|chain| scan.holdings.lacking(chain));
        let mut holes = Vec::from_iter(unheld.flat_map(|range| gaps.lacking_in(range)));
        let is_skipped = |hole: &mut EntryRange| metadata.is_some_and(|it| it.skipped.covers(&hole.span()));
        for hole in holes.extract_if(.., is_skipped) {
            let (first, last) = (hole.after.index.0 + 1, hole.last.index.0);
            self.notes.push(format!("entries {first} to {last} were missed, and are yet to be fetched"));
        }
        holes.extend(
            scan.findings
                .holes
                .iter()
                .filter(|hole| hole.last.end <= trim.end || hole.after.end >= synced_to.end),
        );
        self.damage.extend(holes.iter().map(|hole| match (hole.after.index.0 + 1, hole.last.index.0) {
            (first, last) if first == last => format!("entry {first} is damaged or missing"),
            (first, last) => format!("entries {first} to {last} are damaged or missing"),
        }));
        for bad in &scan.findings.bad_padding {
            self.damage.push(format!("the padding at log offset {} is damaged", bad.padding.start));
        }
        let rest = Cursor::not_blank(segments, end.end..segments.end(), u64::MAX);
        if scan.tail.cases.iter().any(|case| matches!(case, Case::Corrupt | Case::Garbled | Case::Endless)) {
            self.damage
                .push(format!("the log is damaged after entry {}; more may have followed", end.index.0));
        } else if let Some(unfinished) = rest.first() {
            self.damage.push(format!(
                "an unfinished write or unexpected bytes lie at log offset {}",
                unfinished.start
            ));
        }
        for segment in segments.all() {
            let name = segments.name(&segment);
            if scan::file_length(files, &name).is_some_and(|length| length > segment.end - segment.start) {
                self.damage.push(format!("{name} is too long"));
            }
        }
    }

    /// A bad one is no damage, since no start depends on it.
    fn note_indexes(&mut self, indexes: &Indexes) {
        for (name, length) in indexes.list() {
            let sections = indexes.read(&name, |_| true, &mut |_| {});
            if sections.last().is_none_or(|last| last.end.bytes() < length) {
                self.notes
                    .push(format!("{name} is not whole, so the next start may take longer; nothing is lost"));
            }
        }
    }

    fn check_checkpoints(
        &mut self,
        disk: Arc<dyn Disk>,
        cluster: ClusterId,
        files: &[(String, u64)],
        metadata: Option<&Metadata>,
    ) {
        let checkpoints = Checkpoints::new(disk, cluster);
        let is_on_its_way = |listed: &&Checkpoint| {
            listed.lacking().is_some()
                && metadata.is_some_and(|it| it.skipped.is_fetching_checkpoint(listed.at.end))
        };
        let listed = || metadata.iter().flat_map(|metadata| &metadata.checkpoints);
        let on_their_way = Vec::from_iter(listed().filter(is_on_its_way).map(|it| checkpoint::name(it.at)));
        self.notes.extend(on_their_way.iter().map(|name| format!("{name} was still being fetched")));
        let is_owed = |name: &String| name.starts_with(checkpoint::PREFIX) && !on_their_way.contains(name);
        for (name, length) in files.iter().filter(|(name, _)| is_owed(name)) {
            self.checkpoints += 1;
            self.bytes_verified += length;
            match checkpoints
                .identify(name, *length)
                .map(|at| checkpoints.verify(at, 0, u64::MAX, &mut |_| {}).0)
            {
                Some(bad) if bad.is_empty() => {}
                Some(bad) => self.damage.push(format!("{name} has {} damaged chunks", bad.count())),
                None => self.damage.push(format!("the manifest of {name} is damaged")),
            }
        }
        for name in listed().map(|listed| checkpoint::name(listed.at)).filter(is_owed) {
            if scan::file_length(files, &name).is_none() {
                self.damage.push(format!("{name} is missing"));
            }
        }
    }
}

/// Whatever in them could make a recovery wait, or spare it that.
fn describe_rosters(metadata: &Metadata) -> Vec<String> {
    let records = &metadata.hard_state.records;
    let members = metadata.configurations.newest().map_or(&[][..], |logged| logged.configuration.members());
    let names = |these: Members| {
        let listed = members.iter().filter(|info| these.contains(info.member()));
        Vec::from_iter(listed.map(|info| info.name.as_str())).join(", ")
    };
    let void = records.is_void().then(|| "its records are void, and deny no quorum".into());
    let trio = records.rosters().last().and_then(|roster| roster.trio);
    let trio = trio.map(|trio| format!("its roster lets {} commit alone", names(trio)));
    let away = Some(records.away()).filter(|away| !away.is_empty());
    let away = away.map(|away| format!("it has {} on record as away", names(away)));
    [void, trio, away].into_iter().flatten().collect()
}
