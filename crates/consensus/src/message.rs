//! What nodes say to each other.

use crate::answer::{Answer, Loss};
use crate::hard_state::Halt;
use crate::nonces::{ReceiverNonce, RecoveryId, RequestNonce};
use crate::quorum::Conditions;
use crate::{
    Batch, Chain, Configurations, DirectoryId, EntryId, ForcedRecovery, Index, Introduction, LeaderId,
    Member, Members, Offset, Term, TermIndex,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) era: LeaderId,
    pub(crate) term: Term,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Acted on only if `receiver` is the receiver's (R4).
    Request { round: RequestNonce, receiver: ReceiverNonce, request: Request },
    /// Counted only if `round` is still the asker's.
    Reply { round: RequestNonce, reply: Reply },
    /// The request's stamp was wrong, and this is the right one.
    Stale(ReceiverNonce),
    /// True whenever it arrives, or only a hint: needs no stamp.
    Note(Note),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Vote(VoteRequest),
    Append(Box<Append>),
    /// From the leader to a member that is not a voter, or whose directory is not on record.
    Learn(Box<Learn>),
    /// The leader asks this node to stand at once.
    TimeoutNow {
        trio: Option<Members>,
    },
    /// `loss` is the sender's verdict so far, so that serving nodes can report it too.
    Survey {
        recovery: RecoveryId,
        loss: Option<Loss>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VoteRequest {
    /// A pre-vote promises nothing.
    pub pre_vote: bool,
    /// The only directory that may answer (R12).
    pub directory: DirectoryId,
    pub last: TermIndex,
    pub fitness: Fitness,
    pub attendance: Attendance,
}

/// R3: what a leader or a candidate says of who takes part. Its voters keep their records by this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attendance {
    /// The trio that it wants permits for.
    pub trio: Option<Members>,
    /// The voters that it does not hear serving.
    pub silent: Members,
    /// The one of those without whom the other four have gone on for a while.
    pub away: Option<Member>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub leader_id: LeaderId,
    /// The only directory that may acknowledge it (R12).
    pub directory: DirectoryId,
    pub after: EntryId,
    pub payload: AppendPayload,
    pub commit: EntryId,
    pub trim: EntryId,
    pub attendance: Attendance,
    /// How often the leader has changed that.
    pub attendance_changes: u32,
    /// The newest entry of this leader that a quorum without permits holds.
    pub wide: Option<Index>,
    /// R14: if the next append does not come within this time, the leader has probably failed.
    pub silence: Duration,
    /// The receiver keeps up, and nobody has it on record as away.
    pub counts: bool,
    /// Echoed, to confirm reads.
    pub read_seq: u64,
    /// Echoed, so that the leader rewinds once for one gap.
    pub attempt: u32,
}

/// R11: a learner could keep a term that all the voters forget, and its log would later outrank their commits. So it is
/// given only history that has aged on a majority, and fetches that as it would repair holes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Learn {
    pub leader_id: LeaderId,
    /// `None` until an entry of this leader has aged.
    pub aged: Option<History>,
}

/// Committed history, named without its entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub chain: Chain,
    pub trim: EntryId,
    /// They include the one in force at the chain's end.
    pub configurations: Configurations,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AppendPayload {
    Nothing,
    /// They follow `after`.
    Entries(Batch),
    /// What the follower needs next is trimmed. This committed chain ends at `after`: take it, holes and all.
    Jump(History),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Granted {
        pre_vote: bool,
        conditions: Conditions,
    },
    Denied {
        pre_vote: bool,
    },
    Ack(Box<Ack>),
    /// The append did not join the follower's chain, which is this.
    Mismatch {
        attempt: u32,
        chain: Chain,
    },
    Answer(Box<Answer>),
    /// To `Learn`, and to an append that was meant for another directory. The sender can serve up to `holds`.
    Learner {
        own: Box<Introduction>,
        holds: Offset,
    },
}

/// Its fields are used together, and never mixed with another reply's (R3).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ack {
    pub directory: DirectoryId,
    pub upto: EntryId,
    /// As much of that as is beyond the reach of a power loss.
    pub aged: EntryId,
    pub conditions: Conditions,
    pub read_seq: u64,
    /// Where the follower's log ends, if that is further than `upto`.
    pub further: Option<EntryId>,
    /// The follower's newest aged checkpoint.
    pub checkpoint: EntryId,
    pub fitness: Fitness,
}

/// How good a leader a node would make. Higher is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fitness {
    pub serving: bool,
    pub has_room: bool,
    pub loaded: bool,
}

impl Fitness {
    pub fn serving(self, serving: bool) -> Fitness {
        Fitness { serving, ..self }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    Commit(EntryId),
    /// The sender no longer leads, so nobody need wait for it.
    Resigned,
    /// The sender has no leader, and the newest configuration that it knows of is at this entry.
    KnowsMembersAt(TermIndex),
    /// In reply, from one who knows of a newer.
    Members(Configurations),
    /// To the leader: the sender's name or rack is not the one on record.
    Labels(Introduction),
    /// The sender has begun to serve and knows of no leader, so a candidate should ask it again.
    Serving,
    /// R3: the sender is repairing, and will need this trio afterwards. Its permits can age meanwhile.
    Trio(Members),
    Halt(Halt),
    /// The sender's ruling, in reply to a message from another era.
    ForcedRecovery(Option<Box<ForcedRecovery>>),
    /// `urgent` says that the sender knows of no leader.
    Fetch {
        request: FetchRequest,
        pin: Pin,
        urgent: bool,
    },
    Fetched(FetchResponse),
    /// The sender has none of `request`, but says what it does have.
    Refused {
        request: FetchRequest,
        offer: Option<Offer>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchRequest {
    /// The entries of `leader_id` that touch `span`.
    Entries {
        leader_id: LeaderId,
        span: Range<Offset>,
    },
    Chunks {
        at: EntryId,
        chunks: Range<u32>,
    },
    /// Only an offer.
    AnyCheckpoint,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FetchResponse {
    Entries(Batch),
    Chunks {
        at: EntryId,
        first: u32,
        chunks: Vec<Bytes>,
    },
    /// Entries of a later reign than the one asked for, within the same span. They are not the reply.
    Sequel(Batch),
}

/// What a node asks its sources not to delete yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub log_after: EntryId,
    pub checkpoint: Option<EntryId>,
}

/// Committed history, and the checkpoints in it that the sender has whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub history: History,
    pub checkpoints: Vec<EntryId>,
}

impl Message {
    /// The entries that it carries. The caller must verify them before consensus sees the message.
    pub fn batch(&self) -> Option<&Batch> {
        match &self.body {
            Body::Request { request: Request::Append(append), .. } => match &append.payload {
                AppendPayload::Entries(batch) => Some(batch),
                _ => None,
            },
            Body::Note(Note::Fetched(FetchResponse::Entries(batch) | FetchResponse::Sequel(batch))) => {
                Some(batch)
            }
            _ => None,
        }
    }

    /// The sender's leadership, if this is an append of `era`.
    pub fn leader_id(&self, era: LeaderId) -> Option<LeaderId> {
        match &self.body {
            Body::Request { request: Request::Append(append), .. } if self.era == era => {
                Some(append.leader_id)
            }
            Body::Request { request: Request::Learn(learn), .. } if self.era == era => Some(learn.leader_id),
            _ => None,
        }
    }

    /// As `batch`, so that the caller can fill in its configurations.
    pub fn batch_mut(&mut self) -> Option<&mut Batch> {
        match &mut self.body {
            Body::Request { request: Request::Append(append), .. } => match &mut append.payload {
                AppendPayload::Entries(batch) => Some(batch),
                _ => None,
            },
            Body::Note(Note::Fetched(FetchResponse::Entries(batch) | FetchResponse::Sequel(batch))) => {
                Some(batch)
            }
            _ => None,
        }
    }

    /// Whether it may be large and in no hurry.
    pub fn is_bulk(&self) -> bool {
        matches!(self.body, Body::Note(Note::Fetched(_)))
    }

    /// Where this append's entries would go.
    pub fn appends(&self) -> Option<Range<Offset>> {
        self.batch().filter(|_| !self.is_bulk()).map(|batch| batch.range.span())
    }

    /// Turns an append into a heartbeat, for a disk that has no room for it.
    pub fn drop_entries(&mut self) {
        if let Body::Request { request: Request::Append(append), .. } = &mut self.body {
            append.payload = AppendPayload::Nothing;
        }
    }
}

impl FetchRequest {
    pub(crate) fn overlaps(&self, other: &FetchRequest) -> bool {
        match (self, other) {
            (FetchRequest::Entries { span: a, .. }, FetchRequest::Entries { span: b, .. }) => {
                a.start < b.end && b.start < a.end
            }
            (FetchRequest::Chunks { at, chunks: a }, FetchRequest::Chunks { at: other, chunks: b }) => {
                at == other && a.start < b.end && b.start < a.end
            }
            _ => self == other,
        }
    }
}
