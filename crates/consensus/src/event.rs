//! What consensus asks of its node besides writes and messages, and what it has to tell.

use crate::{Configuration, EntryId, EntryRange, FetchRequest, Grounds, Loss, Member, Members, Offset, Term};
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

/// Slow work. Each is answered by the `handle_*` call that it names, in any order.
#[derive(Clone, Debug)]
pub enum Task {
    /// Read about `bytes` of the entries after `after`, for a follower. `handle_catch_up`.
    CatchUp { peer: Member, after: EntryId, bytes: u64, urgent: bool },
    /// Read the first part of `request` that is held, for a peer's repair, and the reigns that follow it
    /// up to `until`. `handle_served`.
    Serve { peer: Member, request: FetchRequest, until: Offset, urgent: bool },
    /// Wait until the machine's budget allows a fetch of `bytes`. `handle_allowance`.
    Allowance { peer: Member, bytes: u64 },
    /// Check and write pieces of a checkpoint that `peer` sent. `handle_stored`.
    Store { peer: Member, at: EntryId, first: u32, chunks: Vec<Bytes> },
    /// Read a checkpoint back. `handle_verified`.
    Verify(EntryId),
    /// Read all of a checkpoint, having first stored the manifest if one is given. `handle_searched`.
    Search { at: EntryId, manifest: Option<Bytes> },
}

/// Decisions, for the operator's log and the counters.
#[derive(Clone, Debug)]
pub enum Event {
    Booted {
        proven: bool,
        why: &'static str,
    },
    Campaigns(Term),
    /// The leader has been silent for longer than it said that it would be (R14).
    Suspects(Member),
    Voted {
        term: Term,
        candidate: Member,
    },
    Elected {
        term: Term,
        voters: Members,
    },
    Follows {
        term: Term,
        leader: Member,
    },
    SteppedDown {
        why: &'static str,
    },
    TrioChanged(Option<Members>),
    Damaged(EntryRange),
    CheckpointDamaged {
        at: EntryId,
        chunks: u64,
    },
    /// No known damage is left.
    Repaired,
    Surveying,
    Waiting(Members),
    Lost(Loss),
    Decided {
        target: EntryId,
        grounds: Grounds,
    },
    Recovered(EntryId),
    Jumped {
        from: EntryId,
        to: EntryId,
    },
    Transferring(EntryId),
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
    /// These three held permits to commit alone, and have all lost power since. Nothing shows whether their disks dropped
    /// their last commits. Rack labels would have prevented that (R13).
    MayHaveLostWrites(Members),
    EnteredEra {
        kept: EntryId,
    },
}
