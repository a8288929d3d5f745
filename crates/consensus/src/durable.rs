//! What consensus keeps on disk and in the memo, and what it is told of them at boot.

use crate::{
    AckBound, Batch, Chain, Checkpoint, Configuration, Configurations, DatedEntry, EntryId, EntryRange,
    HardState, Holdings, Index, LoggedConfiguration, Offset, Skipped, Term, TermIndex, Unchained,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// All that a node keeps on disk besides its entries and checkpoints. It is written as one record, in several copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    /// Term, vote and records.
    pub hard_state: HardState,
    /// The history up to an entry whose sync had returned before this was written. Damage below it is never a torn write.
    pub synced_to: Chain,
    /// `synced_to` has been lowered ahead of a cut, and that may not have aged (R5).
    pub is_retracting: bool,
    /// The most that the node may have acknowledged. It is set from the moment that the node is unproven until its recovery
    /// ends, since refilling the log hides the evidence.
    pub acked_at_most: Option<AckBound>,
    /// The end of the target, once an unproven node has one. A gap in the log before that is one that the node has yet
    /// to fill, so a boot must not take it for a ruined entry of a later term.
    pub refilling: AckBound,
    /// The term came from a lone copy of the metadata, which may be out of date, or from none. So a garbled entry may be of
    /// any term, and the node may have forgotten an epoch that had aged. A target clears this.
    pub term_may_be_old: bool,
    /// A start could not read the copy that takes the lazy saves, which may have named later entries. A target clears this.
    pub synced_to_may_be_old: bool,
    /// Damage that was known when this was written is left out, and so is still known after a crash.
    pub holdings: Holdings,
    /// The places that the node has passed over, and has never held.
    pub skipped: Skipped,
    /// Every configuration in those entries that can still matter.
    pub configurations: Configurations,
    /// The trim point. No node need keep the entries up to here.
    pub trim: EntryId,
    /// The newest entry known to be committed.
    pub commit: EntryId,
    /// Oldest first.
    pub checkpoints: Vec<Checkpoint>,
    /// The highest commit beyond `synced_to` that the node has passed on to a client, so that a loss which that shows outlasts a reboot. It follows the record.
    #[serde(skip)]
    pub passed_on: TermIndex,
    /// The highest entry beyond `synced_to` that the node has seen to be owed when it needed a person. It takes no target short of that. This
    /// follows `passed_on`, which is never lower.
    #[serde(skip)]
    pub reported: TermIndex,
    /// An entry that the node had held for W when it was proven and saved its whole log as `synced_to`. So it outlived the power loss of
    /// any disk that has dropped something older (R5). From version 3, this follows `reported`.
    #[serde(skip)]
    pub outlived: TermIndex,
    /// The disk is on record for dropping syncs, or was when it last lost power, and the node has had no target since. To take it off the
    /// record brings no write back, so it must hide no loss. From version 3, this follows `outlived`.
    #[serde(skip)]
    pub is_blamed: bool,
    /// R9: how much longer things must age before anything is deleted on their strength. From version 5, this follows the incarnations.
    #[serde(skip)]
    pub waits: Waits,
}

/// R9: what was left of the waits before a deletion when the metadata was saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// Where the entry of each checkpoint ends that had been read back, and how long that had yet to age.
    pub checkpoints: Vec<(Offset, Duration)>,
    /// Where the log began that a full save listed, and how long that save had yet to age. Oldest first.
    pub saves: Vec<(Offset, Duration)>,
}

impl Metadata {
    /// Of a node that has promised nothing and knows of no members.
    pub fn blank() -> Metadata {
        Metadata {
            hard_state: HardState::default(),
            synced_to: Chain::at(EntryId::GENESIS),
            is_retracting: false,
            acked_at_most: None,
            refilling: AckBound::default(),
            term_may_be_old: false,
            synced_to_may_be_old: false,
            holdings: Holdings::default(),
            skipped: Skipped::default(),
            configurations: Configurations::default(),
            trim: EntryId::GENESIS,
            commit: EntryId::GENESIS,
            checkpoints: Vec::new(),
            passed_on: TermIndex::default(),
            reported: TermIndex::default(),
            outlived: TermIndex::default(),
            is_blamed: false,
            waits: Waits::default(),
        }
    }

    /// Whether this began with a start that found no metadata, and the node has had no target since. Its `synced_to` then says
    /// nothing of where the log's tail begins.
    pub fn is_stand_in(&self) -> bool {
        let has_had_a_target = self.hard_state.assumptions.is_some() || self.refilling != AckBound::default();
        self.term_may_be_old && self.acked_at_most > Some(AckBound::default()) && !has_had_a_target
    }

    /// What a member starts from when its cluster is founded.
    pub fn founding(configuration: Configuration) -> Metadata {
        let first = LoggedConfiguration { at: EntryId::GENESIS, configuration: configuration.into() };
        Metadata { configurations: Configurations::starting_with(first), ..Metadata::blank() }
    }
}

/// R6: what a proven node keeps in the machine's memory, so that a crash is not taken for a power loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    /// As of its last promise.
    pub hard_state: HardState,
    /// The history that it answers for.
    pub chain: Chain,
    /// Those of that history.
    pub configurations: Configurations,
    /// Its trim point.
    pub trim: EntryId,
}

/// All that a node leaves in the machine's memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemoFile {
    /// If the node is proven.
    pub memo: Option<Memo>,
    /// If not, the most that it may have acknowledged.
    pub acked_at_most: Option<AckBound>,
    /// However often its disk is wiped, a node that has seen a term is not one that `caulk init` may found afresh.
    pub term: Term,
    /// The highest entry that the machine remembers, though this disk may never have had it.
    pub remembered: TermIndex,
    /// The node has a leader, or had one when an earlier process ended and none since. From version 3, this follows the record.
    #[serde(skip)]
    pub is_led: bool,
    /// R5: the node was proven on a waiver, and still owes the witness's check. From version 4, this follows the incarnations, if it is set or more follows.
    #[serde(skip)]
    pub owes_check: bool,
}

/// A memo file that a boot found, and how it relates to the disk.
#[derive(Clone, Debug)]
pub struct FoundMemo {
    /// What it says.
    pub file: MemoFile,
    /// It was written by a node on a directory with this one's id.
    pub is_same_directory: bool,
    /// Its run id is the metadata's, so no other process has used these files since.
    pub is_same_run: bool,
    /// A sync failed, and only its bound is left.
    pub is_revoked: bool,
    /// These very files have since recovered on another machine, which may have cut their log's end for good.
    pub is_superseded: bool,
}

/// What storage found at boot. These are facts: `health::boot` weighs them.
#[derive(Clone, Debug)]
pub struct Found {
    /// `None` if no copy can be read.
    pub metadata: Option<Metadata>,
    /// `None` after a power loss.
    pub memo: Option<FoundMemo>,
    /// The copy of the metadata that takes every [`Write::SaveOneCopy`] cannot be read.
    pub lacks_last_save: bool,
    /// The metadata's files are copies of the ones that it was written to.
    pub copied: bool,
    /// The node has not been proven on this machine since the disk was on another, or may have been.
    pub moved: bool,
    /// The metadata has shown that, and was not merely unreadable.
    pub surely_moved: bool,
    /// A cluster is being founded on a directory that had tried to join it. Peers remember the incarnations of that time.
    pub is_refounded: bool,
    /// See [`Metadata::term_may_be_old`].
    pub term_may_be_old: bool,
    /// A copy of the metadata that was not read may be newer than those that were. A power loss could bring it back readable.
    pub may_hide_a_copy: bool,
    /// The read of such a copy failed, and the version has binding marks. A copy that was twice read as damaged does not count: a rack's
    /// outage often leaves those, and its return must not wait for them.
    pub may_hide_a_binding_mark: bool,
    /// Metadata that could not be read is kept, to be taken back. The save of a target removes it.
    pub has_unread_metadata: bool,
    /// The entries that are intact, as far as the boot has checked.
    pub holdings: Holdings,
    /// The part of the newest log that the boot has left for later. It is committed, so the bounds below do not depend on it. The node does not
    /// vote until it has been verified.
    pub unread: Option<Range<Offset>>,
    /// Intact entries that have no place among those.
    pub unchained: Unchained,
    /// Every configuration in an intact entry that the metadata does not list.
    pub configurations: Vec<LoggedConfiguration>,
    /// The highest entry that follows an intact one, and of which only the header is left. It shows `caulk recover` which
    /// branch a later leader went on from, so only a second look seeks it.
    pub ruined_next: Option<EntryRange>,
    /// How far the log goes on past `synced_to` before the first sign of an unfinished write.
    pub tail: AckBound,
    /// If the metadata may lack the node's term and a jump, and the log ends in ruined bytes.
    pub unnamed_tail: Option<crate::UnnamedTail>,
    /// An entry before `synced_to` that blank space follows. The disk has dropped the next, so nothing past this had aged.
    pub dropped_after: Option<EntryId>,
    /// The highest intact entry of which the dates in the log show that its leader had synced all before it.
    pub past_a_sync: Option<EntryRange>,
    /// What the entries that were read say of who acknowledged what.
    pub stamps: crate::SeenStamps,
    /// The log ends in a write of which only a part has landed.
    pub is_torn: bool,
    /// See [`Write::MarkDropsSyncs`].
    pub drops_syncs: bool,
    /// The highest entry anywhere that is corrupt rather than unfinished.
    pub corrupt: AckBound,
    /// Up to here no intact entry can have been overlooked.
    pub searched_to: Offset,
    /// The highest trim point that any entry read at boot names.
    pub trim: EntryId,
    /// The highest intact entry, of whatever history.
    pub newest: DatedEntry,
    /// Oldest first.
    pub checkpoints: Vec<Checkpoint>,
    /// Files of checkpoints that neither the metadata nor a manifest identifies. Their chunks may be intact.
    pub unnamed: Vec<Index>,
}

impl Found {
    /// An empty disk, as a member of a cluster that is being founded. It is proven, since it has never promised anything.
    pub fn founding(self, configuration: Configuration) -> Found {
        let mut metadata = Metadata::founding(configuration);
        // R12: the founder's incarnation must outrank those that the directory began while it tried to join, whatever the clock says.
        if let Some(joiner) = &self.metadata {
            metadata.hard_state.incarnations = joiner.hard_state.incarnations.clone();
        }
        let Metadata { hard_state, synced_to: chain, configurations, trim, .. } = metadata.clone();
        let file =
            MemoFile { memo: Some(Memo { hard_state, chain, configurations, trim }), ..MemoFile::default() };
        let memo = FoundMemo {
            file,
            is_same_directory: true,
            is_same_run: true,
            is_revoked: false,
            is_superseded: false,
        };
        Found {
            is_refounded: self.metadata.is_some(),
            metadata: Some(metadata),
            memo: Some(memo),
            moved: false,
            copied: false,
            ..self
        }
    }
}

impl Write {
    /// The entries that it puts into the log.
    pub fn batches(&self) -> &[Batch] {
        match self {
            Write::Put(batch) => std::slice::from_ref(batch),
            Write::Install { batches, .. } => batches,
            _ => &[],
        }
    }
}

/// For the disk, in order. Each `Save`, `SaveOneCopy` and `Memo` waits for all before it to be synced.
#[derive(Clone, Debug)]
pub enum Write {
    /// Put these entries at their place.
    Put(Batch),
    /// The same for the entries of one whole segment, which a synced file holds already.
    Install {
        /// The number by which storage knows that file.
        file: u64,
        /// In order.
        batches: Vec<Batch>,
    },
    /// Keep a copy of these entries, which are about to be cut or written over.
    SetAside(Vec<EntryRange>),
    /// These unchained entries are held from now on, so whatever lies in their padding must go.
    Claim(Vec<EntryRange>),
    /// If this block still cannot be read, make it writable, at the cost of all that is in it.
    GiveUp(Range<Offset>),
    /// The log now ends here, which may be further than before.
    Cut(Offset),
    /// Replace the memo file.
    Memo(Box<MemoFile>),
    /// Write the metadata so that it outlives the loss of any one copy.
    Save(Box<Metadata>),
    /// Write one copy, for no promise depends on it.
    SaveOneCopy {
        /// What to write.
        metadata: Box<Metadata>,
        /// W has passed since any other copy was written, so one of those may be brought up to date too.
        refresh: bool,
    },
    /// Entries that end at or before this offset may be deleted, once no copy of the metadata names them.
    DeleteLog(Offset),
    /// Those up to this offset can wait no longer. So write each copy that still names them, whether or not it rests.
    DeleteLogNow(Offset),
    /// Delete the checkpoint at this index.
    DeleteCheckpoint(Index),
    /// Record that this disk drops syncs, until a person says otherwise.
    MarkDropsSyncs,
}
