//! What consensus asks of its node besides writes and messages, and what it has to tell.

use crate::{
    Configuration, EntryId, EntryRange, FetchRequest, Grounds, Index, Loss, Member, Members, Offset, Spans,
    Term,
};
use bytes::Bytes;
use std::sync::Arc;

/// News of the connection to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// It has been made.
    Up,
    /// The peer's machine closed, reset or refused it.
    Closed,
    /// It timed out, or the peer cannot be reached.
    Lost,
}

/// Names the chunks of one reply, while they are being stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkReply {
    /// The peer that sent them.
    pub peer: Member,
    /// Which checkpoint.
    pub at: EntryId,
    /// The number of the first chunk.
    pub first: u32,
}

/// Slow work, for another thread. Each is answered by the method of [`crate::Consensus`] that it names, in any order.
#[derive(Clone, Debug)]
pub enum Task {
    /// Read entries for a follower that is behind. Answer with `handle_catch_up`.
    CatchUp {
        /// The follower.
        peer: Member,
        /// Start after this entry.
        after: EntryId,
        /// Read about this much.
        bytes: u64,
        /// Writes are waiting for it, so the machine's budget should put it first.
        urgent: bool,
    },
    /// Read entries or chunks for a peer's repair. Answer with `handle_served`.
    Serve {
        /// The peer that asked.
        peer: Member,
        /// Read the first part of this that is held.
        request: FetchRequest,
        /// Also read the entries of later leaderships that follow that part, up to this offset.
        until: Offset,
        /// Writes are waiting for it, so the machine's budget should put it first.
        urgent: bool,
    },
    /// Verify the held entries that touch these spans, for a peer that lacks them. Answer with `handle_checked`.
    Check(Spans),
    /// Wait until the machine's budget allows a fetch. Answer with `handle_allowance`.
    Allowance {
        /// The peer that will be asked.
        peer: Member,
        /// About how much it will send.
        bytes: u64,
    },
    /// Check and write chunks of a checkpoint. Answer with `handle_stored`.
    Store {
        /// Which they are.
        reply: ChunkReply,
        /// Their bytes.
        chunks: Vec<Bytes>,
    },
    /// Read a checkpoint back. Answer with `handle_verified`.
    Verify(EntryId),
    /// Find out which chunks of a checkpoint this disk has, for `caulk recover`. Answer with `handle_searched`.
    Search {
        /// Which checkpoint.
        at: EntryId,
        /// A manifest from another member, to be stored first.
        manifest: Option<Bytes>,
    },
}

/// Decisions, for the operator's log and the counters.
#[derive(Clone, Debug)]
pub enum Event {
    /// The boot table has been applied (R6).
    Booted {
        /// Whether the node starts as proven.
        proven: bool,
        /// The reason, in words.
        why: &'static str,
    },
    /// This node has begun an election in this term.
    Campaigns(Term),
    /// The leader has been silent for longer than it said that it would be (R14).
    Suspects(Member),
    /// This leader has been slow for long, and is transferring its leadership (R14).
    MakesWay {
        /// A follower that is far quicker.
        to: Member,
        /// How long this node usually keeps a message waiting.
        delay: std::time::Duration,
    },
    /// This leader's machine keeps losing time, and it is transferring its leadership (R14).
    IsStarved {
        /// A follower whose machine loses far less.
        to: Member,
        /// The least that this one has lately lost.
        percent: u8,
    },
    /// This leader's own link has been slow for long, and it is transferring its leadership (R14).
    LinkIsSlow {
        /// The follower that lacks least.
        to: Member,
        /// How long that one takes to acknowledge an append.
        delay: std::time::Duration,
    },
    /// Another rack has fewer voters than this leader's, so it is transferring its leadership (R13).
    LeavesRack {
        /// A voter in such a rack.
        to: Member,
    },
    /// This leader spaces its batches out, so that this member can catch up (R9).
    SlowsWrites(Member),
    /// This node has given its vote.
    Voted {
        /// In this term.
        term: Term,
        /// To this member.
        candidate: Member,
    },
    /// This node leads.
    Elected {
        /// In this term.
        term: Term,
        /// By these votes, its own among them.
        voters: Members,
    },
    /// This node had lost its majority, and leads again with no election (R14).
    Resumed {
        /// The term that it has kept.
        term: Term,
        /// Those who are there, itself among them.
        voters: Members,
    },
    /// This node has heard from a new leader.
    Follows {
        /// The leader's term.
        term: Term,
        /// The leader.
        leader: Member,
    },
    /// This node no longer leads.
    SteppedDown {
        /// The reason, in words.
        why: &'static str,
    },
    /// This leader now asks for this trio, or with `None` has stopped asking (R3).
    TrioChanged(Option<Members>),
    /// These entries are not intact on this node's disk.
    Damaged(EntryRange),
    /// Nor is all of a checkpoint.
    CheckpointDamaged {
        /// Which checkpoint.
        at: EntryId,
        /// How many of its chunks are bad.
        chunks: u64,
    },
    /// No known damage is left.
    Repaired,
    /// No peer in reach has what a repair needs, so this node is asking whether it is needed at all (R5).
    Surveying,
    /// This node's disk lacks entries that it had acknowledged, for the first time.
    CaughtDropping,
    /// A survey can give no target until these members answer, or finish what they are doing.
    Waiting(Members),
    /// A recovery waits for the directories that are on record for these voters.
    Unmounted(Members),
    /// This disk lacks a commit that had aged on it.
    OldImage {
        /// The peer that says so.
        known_to: Member,
    },
    /// Another process has begun a recovery with this directory's id since this node was proven, so it no longer is.
    Superseded {
        /// The peer that says so.
        known_to: Member,
    },
    /// So many voters have lost power that a commit may have vanished without a trace.
    MayHaveDropped {
        /// The end of the log that is left.
        after: EntryId,
    },
    /// This node refuses to go on: a survey has found a loss, or it has halted.
    Lost(Loss),
    /// A survey has given a target.
    Decided {
        /// The target's last entry.
        target: EntryId,
        /// Why it has every commit.
        grounds: Grounds,
    },
    /// This node is proven.
    Recovered {
        /// Where its target ends.
        end: EntryId,
        /// It has yet to repair or to read some commits, and only acknowledges until it has.
        is_early: bool,
    },
    /// This node has taken a committed chain, because the log that would lead to it is trimmed (R9).
    Jumped {
        /// Where its chain ended before.
        from: EntryId,
        /// Where it ends now.
        to: EntryId,
    },
    /// This node has begun to fetch the checkpoint at this entry.
    Transferring(EntryId),
    /// An election may be waiting for this node, which lacks only what it missed. So it votes before it has fetched the state.
    ServesWithoutState,
    /// The result of [`crate::Consensus::peers`] has changed.
    PeersChanged,
    /// Another configuration is in force.
    Configured(Arc<Configuration>),
    /// This node is no longer counted together with that member (R3).
    Away(Member),
    /// It is again.
    Back(Member),
    /// This node follows the log as a learner: it is no voter, or its directory is not the one on record (R12).
    Learning,
    /// A forced recovery has taken effect on this node (R10).
    EnteredEra {
        /// The last entry that it kept of the old history.
        kept: EntryId,
    },
    /// This node missed that forced recovery, and gives up entries that its plan may not have shown.
    SetAsideUnseen {
        /// The first of them.
        first: Index,
        /// The last.
        last: Index,
        /// The last of them that it knows to have been committed.
        committed: Option<Index>,
    },
}
