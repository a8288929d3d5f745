//! What consensus asks of its node besides writes and messages, and what it has to tell.

use crate::{Grounds, Identity, Loss, Member, Members, Offset, Run, Term, Want};
use bytes::Bytes;

/// Slow work. Each is answered by the `handle_*` call that it names, in any order.
#[derive(Clone, Debug)]
pub enum Task {
    /// Read about `bytes` of the entries after `after`, for a follower. `handle_catch_up`.
    CatchUp { peer: Member, after: Identity, bytes: u64, urgent: bool },
    /// Read the first part of `want` that is held, for a peer's repair, and the reigns that follow it
    /// up to `until`. `handle_served`.
    Serve { peer: Member, want: Want, until: Offset, urgent: bool },
    /// Wait until the machine's budget allows a fetch of `bytes`. `handle_allowance`.
    Allowance { peer: Member, bytes: u64 },
    /// Check and write pieces of a checkpoint that `peer` sent. `handle_stored`.
    Store { peer: Member, at: Identity, first: u32, pieces: Vec<Bytes> },
    /// Read a checkpoint back. `handle_verified`.
    Verify(Identity),
    /// Read all of a checkpoint, having first stored the manifest if one is given. `handle_searched`.
    Search { at: Identity, manifest: Option<Bytes> },
}

/// Decisions, for the operator's log and the counters.
#[derive(Clone, Debug)]
pub enum Event {
    Booted {
        proven: bool,
        why: &'static str,
    },
    Stood(Term),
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
    Damaged(Run),
    CheckpointDamaged {
        at: Identity,
        pieces: u64,
    },
    /// No known damage is left.
    Repaired,
    Surveying,
    Waiting(Members),
    Lost(Loss),
    Decided {
        target: Identity,
        grounds: Grounds,
    },
    Recovered(Identity),
    Jumped {
        from: Identity,
        to: Identity,
    },
    Transferring(Identity),
    Moved {
        member: Member,
        address: String,
    },
    Ruled {
        kept: Identity,
    },
}
