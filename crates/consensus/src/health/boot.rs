//! R1 and R6: the boot table, which decides how far a node believes its own disk when it starts.
//!
//! Storage reports what it found, and judges none of it. All of the weighing is here, and it is a pure function.

use crate::evidence::Evidence;
use crate::{
    AckBound, Chain, Config, EntryId, Found, HardState, Memo, MemoFile, MemoMatch, Metadata, Term, Trios,
};

/// The first row that applies decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Row {
    /// The disk was last used at another address. Unproven, with all permits.
    Displaced,
    /// The memo is of this disk, and says that the node was unproven. It still is.
    StillRecovering,
    /// The memo is of this disk, so only the process died. Proven; what the disk lacks of the memo's chain is a hole.
    KeptPower,
    /// No copy of the metadata can be read. Unproven, with all permits.
    NoMetadata,
    /// The memo is of another disk, or the files are copies. Unproven, with all permits.
    OtherDisk,
    /// `--fsync-window 0` declares the disk honest, and it is whole. Proven.
    HonestDisk,
    /// There is no memo, so the machine may have lost power. Unproven, with the permits that the disk shows.
    LostPower,
}

impl Row {
    /// For the operator's log.
    pub fn reason(self) -> &'static str {
        match self {
            Row::Displaced => "its disk was last used at another address",
            Row::StillRecovering => "it had not finished recovering",
            Row::KeptPower => "its memo shows that the machine kept its power",
            Row::NoMetadata => "no copy of its metadata can be read",
            Row::OtherDisk => "this is not the disk that it last ran on",
            Row::HonestDisk => "its disk is whole and is declared honest",
            Row::LostPower => "it may have lost power",
        }
    }
}

/// Where a node starts.
pub struct Start {
    pub row: Row,
    /// The chain that it answers for and its trim point, if it is proven.
    pub proven: Option<(Chain, EntryId)>,
    /// What counts if it is not.
    pub evidence: Evidence,
    pub hard_state: HardState,
    /// The term that the machine remembers of another disk.
    pub remembered_term: Term,
    /// The history up to `evidence.written_at_least`.
    pub synced_to: Chain,
    pub trim: EntryId,
    pub commit: EntryId,
}

pub fn weigh(config: &Config, found: &Found, remembered: MemoMatch) -> Start {
    let metadata = found.record.clone().unwrap_or_else(|| stand_in_metadata(found, &remembered));
    let remembered = doubt_memo(remembered, found);
    let is_displaced = config.is_displaced(&metadata.hard_state.seats);
    // Nothing shows that the member has made promises anywhere but in this metadata.
    let is_last_word =
        found.record.is_some() && !found.copied && !is_displaced && remembered.of_another_disk().is_none();
    // With no metadata, the log that was trimmed would look lost. An entry that names a trim point may never have been
    // committed, but its leader wrote it only above a majority's checkpoint (R9).
    let trim = if found.record.is_some() { metadata.trim } else { found.trim };
    let (acked_at_most, bound_to_save) = ack_bounds(config, found, &metadata, &remembered);
    let remembered_term = remembered.of_another_disk().map_or(Term::default(), |kept| kept.term);

    let (row, memo) = match remembered {
        _ if is_displaced => (Row::Displaced, None),
        MemoMatch::ThisDisk(MemoFile { memo: None, .. }) => (Row::StillRecovering, None),
        MemoMatch::ThisDisk(kept) => (Row::KeptPower, kept.memo),
        _ if found.record.is_none() => (Row::NoMetadata, None),
        _ if !is_last_word => (Row::OtherDisk, None),
        _ => match honest_memo(config, found, &metadata, trim, acked_at_most) {
            Some(memo) => (Row::HonestDisk, Some(memo)),
            None => (Row::LostPower, None),
        },
    };
    assert_eq!(memo.is_some(), matches!(row, Row::KeptPower | Row::HonestDisk));
    let (hard_state, proven) = match memo {
        Some(memo) => (memo.hard_state, Some((memo.chain, memo.trim))),
        None if is_last_word => (metadata.hard_state, None),
        None => (HardState { permits: Trios::ALL, ..metadata.hard_state }, None),
    };
    let evidence = Evidence {
        written_at_least: metadata.synced_to.end(),
        acked_at_most,
        bound_to_save,
        refilling: metadata.refilling,
        term_may_be_old: found.term_may_be_old,
    };
    let Metadata { synced_to, commit, .. } = metadata;
    Start { row, proven, evidence, hard_state, remembered_term, synced_to, trim, commit }
}

/// The run id is not enough. A copy has that of its original, which may have run elsewhere since the memo was written.
fn doubt_memo(remembered: MemoMatch, found: &Found) -> MemoMatch {
    let is_doubtful = |memo: &Memo| found.copied || !accounts_for(memo, found);
    match remembered {
        MemoMatch::ThisDisk(kept) if kept.memo.as_ref().is_some_and(is_doubtful) => {
            MemoMatch::AnotherDisk(kept)
        }
        remembered => remembered,
    }
}

/// For a disk with no metadata. If it is damaged rather than wiped, the memo's end counts as written: the node did
/// finish writing that entry, and may be the only one left that can say so.
fn stand_in_metadata(found: &Found, remembered: &MemoMatch) -> Metadata {
    let has_some_of =
        |memo: &Memo| found.holdings.ranges().iter().any(|range| memo.chain.overlap(range).is_some());
    // With no metadata, a disk counts as moved just if the metadata's files are still there.
    match remembered.memo_of_another_disk() {
        Some(memo) if found.moved || has_some_of(memo) => {
            Metadata { synced_to: memo.chain.clone(), ..Metadata::founding(&[]) }
        }
        _ => Metadata::founding(&[]),
    }
}

/// The most that this node may have acknowledged, and how much of that is to be saved: what the next boot could not work
/// out again from the metadata and the log's tail.
fn ack_bounds(
    config: &Config,
    found: &Found,
    metadata: &Metadata,
    remembered: &MemoMatch,
) -> (AckBound, AckBound) {
    let remembered_end = remembered.memo_of_another_disk().map(|memo| AckBound::of(memo.chain.end()));
    // That the other disk was empty, as when a mount is missing, says nothing of this one.
    let left = found.other_disks_head.filter(|&bound| bound != AckBound::OPEN_ENDED);
    let to_save = metadata.head.max(remembered_end).max(left).unwrap_or_default();
    let bound = found.head.max(AckBound::of(metadata.synced_to.end())).max(to_save);
    let needs_its_term = config.fsync_window.is_zero() && config.size > 1;
    match found.record {
        Some(_) => (bound, to_save),
        None if needs_its_term && remembered_end.is_none() => (AckBound::OPEN_ENDED, AckBound::OPEN_ENDED),
        None => (bound, bound),
    }
}

/// A commit beyond the memo's chain shows that the files are not all as this node left them. That calls for a recovery,
/// not for R7's halt.
fn accounts_for(memo: &Memo, found: &Found) -> bool {
    let checkpoints = found.checkpoints.iter().map(|checkpoint| checkpoint.at);
    let is_given_up =
        |entry| memo.hard_state.forced_recovery.as_ref().is_some_and(|forced| !forced.admits(entry));
    let mut commits = checkpoints.chain(found.record.as_ref().map(|metadata| metadata.commit));
    commits.all(|commit| memo.chain.allows(commit) || is_given_up(commit))
}

/// With W = 0 a disk forgets nothing silently. So one that holds all that the node can have written is as good as a memo.
fn honest_memo(
    config: &Config,
    found: &Found,
    metadata: &Metadata,
    trim: EntryId,
    bound: AckBound,
) -> Option<Memo> {
    let chain = Chain::piece_together(trim, found.holdings.ranges().iter().copied());
    let is_whole = metadata.head.is_none()
        && chain.contains(metadata.synced_to.end())
        && AckBound::of(chain.end()) >= bound;
    let memo = Memo { hard_state: metadata.hard_state.clone(), chain, trim };
    (config.fsync_window.is_zero() && is_whole && accounts_for(&memo, found)).then_some(memo)
}
