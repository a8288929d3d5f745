//! What consensus keeps on disk and in the memo, and what it is told of them at boot.

use crate::{
    AckBound, Batch, Chain, Checkpoint, EntryId, EntryRange, HardState, Holdings, Index, Offset, Seats, Term,
    Unchained,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    pub hard_state: HardState,
    /// The history up to the *mark*: an entry whose sync had returned before this record was written.
    pub synced_to: Chain,
    /// Set from the moment a node is unproven until its recovery ends, since refilling hides the evidence.
    pub head: Option<AckBound>,
    /// The end of the target, once an unproven node has one. Up to there a gap is one that the node has yet to
    /// fill, and so no sign of an entry from any later term.
    pub refilling: AckBound,
    /// The term came from a lone copy of the metadata, so a garbled entry may be of any. Until there is a target.
    pub term_may_be_old: bool,
    /// Damage that was known when this was written is left out, and so is still known after a crash.
    pub holdings: Holdings,
    pub trim: EntryId,
    pub commit: EntryId,
    pub checkpoints: Vec<Checkpoint>,
}

impl Metadata {
    /// What a member starts from when its cluster is founded.
    pub fn founding(addresses: &[String]) -> Metadata {
        Metadata {
            hard_state: HardState { seats: Seats::founding(addresses), ..HardState::default() },
            synced_to: Chain::at(EntryId::GENESIS),
            head: None,
            refilling: AckBound::default(),
            term_may_be_old: false,
            holdings: Holdings::default(),
            trim: EntryId::GENESIS,
            commit: EntryId::GENESIS,
            checkpoints: Vec::new(),
        }
    }
}

/// R6: what a proven node keeps in the machine's memory, so that a crash is not taken for a power loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    pub hard_state: HardState,
    pub chain: Chain,
    pub trim: EntryId,
}

/// All that a node leaves in the machine's memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemoFile {
    /// If the node is proven.
    pub memo: Option<Memo>,
    /// If not, the most that it may have acknowledged.
    pub head: Option<AckBound>,
    /// However often its disk is wiped, a node that has seen a term is not one that `caulk init` may found afresh.
    pub term: Term,
}

/// What the machine remembers, and of which disk.
#[derive(Clone, Debug)]
pub enum MemoMatch {
    /// The machine has lost power, or a sync has failed.
    Nothing,
    /// This is the disk that the node last ran on, here.
    ThisDisk(MemoFile),
    /// The disk was wiped, swapped for an older copy, or has run elsewhere since.
    AnotherDisk(MemoFile),
}

impl MemoMatch {
    /// What is remembered, if it is not of this disk. It may be stale, so it can only be evidence of more, never of less.
    pub(crate) fn of_another_disk(&self) -> Option<&MemoFile> {
        if let MemoMatch::AnotherDisk(kept) = self { Some(kept) } else { None }
    }

    pub(crate) fn memo_of_another_disk(&self) -> Option<&Memo> {
        self.of_another_disk()?.memo.as_ref()
    }
}

/// What storage found at boot.
#[derive(Clone, Debug)]
pub struct Found {
    /// `None` if no copy of the metadata could be read.
    pub record: Option<Metadata>,
    /// The record's files are copies of the ones that it was written to.
    pub copied: bool,
    /// The node has not been proven on this machine since the disk was on another, or may have been.
    pub moved: bool,
    /// See [`Metadata::term_may_be_old`].
    pub term_may_be_old: bool,
    pub holdings: Holdings,
    pub unchained: Unchained,
    /// The highest entry that follows an intact one, and of which only the header is left. It shows a ruling which
    /// branch a later leader went on from, so only a second look seeks it.
    pub ruined_next: Option<EntryRange>,
    /// How far past the mark the log may have been acknowledged.
    pub head: AckBound,
    /// Up to here no intact entry can have been overlooked.
    pub searched_to: Offset,
    /// The highest trim point that any entry read at boot names.
    pub trim: EntryId,
    pub checkpoints: Vec<Checkpoint>,
    /// Files of checkpoints that neither the metadata nor a manifest identifies. Their chunks may be intact.
    pub unnamed: Vec<Index>,
    /// What the node left in the machine's memory, in mid-recovery on another disk. This one may be an older copy of that.
    pub other_disks_head: Option<AckBound>,
}

/// For the disk, in order. Each `Save`, `Mark` and `Remember` waits for all before it to be synced.
#[derive(Clone, Debug)]
pub enum Write {
    /// Put these entries at their place.
    Put(Batch),
    /// Keep a copy of these entries, which are about to be cut or written over.
    SetAside(Vec<EntryRange>),
    /// These leftovers are held from now on, so whatever lies in their padding must go.
    Claim(Vec<EntryRange>),
    /// If this block still cannot be read, make it writable, at the cost of all that is in it.
    GiveUp(Range<Offset>),
    /// The log now ends here, which may be further than before.
    Cut(Offset),
    Remember(Box<MemoFile>),
    /// Write the metadata so that it outlives the loss of any one copy.
    Save(Box<Metadata>),
    /// Write one copy, for nothing depends on it yet. With `refresh`, W has passed since any other was written,
    /// so one of those may be brought up to date.
    Mark {
        record: Box<Metadata>,
        refresh: bool,
    },
    /// Entries that end at or before this offset may be deleted, once no copy of the metadata names them.
    DeleteLog(Offset),
    DeleteCheckpoint(Index),
}
