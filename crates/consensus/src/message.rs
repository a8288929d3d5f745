//! What nodes say to each other.
//!
//! There are two kinds of message. A *request* asks for a vote, an acknowledgement or an answer to a survey. Its reply
//! is counted towards something, so both carry R4's nonces. A *note* is either true whenever it arrives or only a hint,
//! and needs none.

use crate::answer::{Answer, Loss};
use crate::hard_state::Halt;
use crate::keeping::{Keep, Kept, Tail};
use crate::nonces::{ReceiverNonce, RecoveryId, RequestNonce};
use crate::records::{Attendance, Conditions};
use crate::testimony::{Stance, Testimony};
use crate::{
    AgedLogs, Batch, Chain, Configurations, DirectoryId, EntryId, ForcedRecovery, Index, Introduction,
    LeaderId, Log, Members, Offset, Spans, Term, TermIndex,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// One message between peers. To the caller it is opaque, apart from any entries that it carries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// The sender's era. Nodes of different eras only tell each other of their forced recoveries (R10).
    pub(crate) era: LeaderId,
    /// The sender's current term.
    pub(crate) term: Term,
    pub(crate) body: Body,
    /// It follows the message, if there is one (R12).
    #[serde(skip)]
    pub lineage: Option<Box<crate::Lineage>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Acted on only if `receiver` is the receiver's present nonce (R4).
    Request { round: RequestNonce, receiver: ReceiverNonce, request: Request },
    /// Counted only if `round` is still the asker's request nonce.
    Reply { round: RequestNonce, reply: Reply },
    /// The request had the wrong receiver nonce, and this is the right one.
    Stale(ReceiverNonce),
    /// Needs no nonces.
    Note(Note),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Raft's RequestVote, or a pre-vote.
    Vote(VoteRequest),
    /// Raft's AppendEntries.
    Append(Box<Append>),
    /// From the leader to a member that is not a voter, or whose directory is not on record.
    Learn(Box<Learn>),
    /// The leader is transferring its leadership, and asks this node to campaign at once. `is_slow` if that is
    /// because it finds itself slow (R14).
    TimeoutNow { trio: Option<Members>, is_slow: bool },
    /// R5: what do you hold, and what may you have promised? `loss` is the sender's verdict so far, so that serving
    /// nodes can report it too.
    Survey { recovery: RecoveryId, loss: Option<Loss> },
    /// From a candidate to a keeper, which syncs the message's term.
    KeepTerm,
    /// No longer sent. It keeps its place, so that the later ones keep theirs.
    Keep(Box<Keep>),
    /// From a leader to a keeper. The keeper's gate is to stay open for so long, and the leader's log ends there.
    KeepWithGate { keep: Box<Keep>, open_for: Duration, end: Offset },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VoteRequest {
    /// A pre-vote promises nothing.
    pub pre_vote: bool,
    /// The only directory that may answer (R12).
    pub directory: DirectoryId,
    /// The end of the candidate's log.
    pub last: TermIndex,
    pub fitness: Fitness,
    pub attendance: Attendance,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub leader_id: LeaderId,
    /// The only directory that may acknowledge it (R12).
    pub directory: DirectoryId,
    /// Raft's previous entry. The follower must have it in its chain.
    pub after: EntryId,
    pub payload: AppendPayload,
    pub commit: EntryId,
    /// The leader's trim point, which is committed (R9).
    pub trim: EntryId,
    pub attendance: Attendance,
    /// How often the leader has changed `attendance`, so that a late append cannot bring an old one back.
    pub attendance_changes: u32,
    /// R5, since version 4: the newest commit that a majority holds among the voters that serve. The name is from version 1.
    pub wide: Option<Index>,
    /// R14: if the next append does not come within this time, the leader has probably failed.
    pub silence: Duration,
    /// R14: for how long the leader has been waiting for a commit.
    pub waited: Duration,
    /// The receiver keeps up, and nobody has it on record as away.
    pub counts: bool,
    /// Echoed in the acknowledgement, to confirm reads.
    pub read_seq: u64,
    /// Echoed in a mismatch, so that the leader steps back only once for one gap.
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
    /// A heartbeat.
    Nothing,
    /// They follow `after`.
    Entries(Batch),
    /// What the follower needs next is trimmed, or commits cannot wait for it (R9). It is to take this committed chain,
    /// which ends at `after`, and fetch what it lacks of it.
    Jump(History),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// A vote or a pre-vote.
    Granted {
        pre_vote: bool,
        conditions: Conditions,
    },
    /// Neither is given. It is also the reply to an append of an old term.
    Denied {
        pre_vote: bool,
    },
    Ack(Box<Ack>),
    /// The append did not join the follower's chain, which is this.
    Mismatch {
        attempt: u32,
        chain: Chain,
    },
    /// To a survey.
    Answer(Box<Answer>),
    /// To `Learn`, and to an append that was meant for another directory. The sender has the log up to `holds`, without
    /// holes.
    Learner {
        own: Box<Introduction>,
        holds: Offset,
        /// Its disk is not full.
        has_room: bool,
    },
    /// An answer, and its [`Answer::aged_logs`] and [`Answer::last_saved`].
    AnswerWithAgedLogs(Box<Answer>, AgedLogs, Option<TermIndex>),
    /// As `Learner`, but the sender has yet to fetch older log that its checkpoint stands for (R9).
    LearnerWithoutHistory {
        own: Box<Introduction>,
        holds: Offset,
        has_room: bool,
    },
    /// To a pre-vote: the sender is damaged, and so has no vote. But it would acknowledge a leader's entries.
    WouldAcknowledge,
    /// To `KeepTerm` and `Keep`.
    Kept(Box<Kept>),
    /// From a keeper, to a survey.
    Tail(Box<Tail>),
    /// As `AnswerWithAgedLogs`, and its [`Answer::stamps`] and [`Answer::testimony`].
    AnswerWithStamps(Box<Answer>, AgedLogs, Option<TermIndex>, Box<crate::AckStamps>, Testimony),
    /// A tail, and its [`Tail::past`] and [`Tail::covers_all_runs`].
    TailWithRuns(Box<Tail>, crate::PastRuns, bool),
    /// As `Kept`, but it counts for no commit, since the keeper's gate has not been open for W.
    KeptBehindGate(Box<Kept>),
    /// Since version 4: from a keeper whose disk keeps every sync. It counts for commits up to this end, to which its gate has moved.
    KeptOnSafeDisk(Box<Kept>, TermIndex),
    /// Since version 4: as `TailWithRuns`, and its [`crate::PastRuns::moving`].
    TailOnSafeDisk(Box<Tail>, crate::PastRuns, bool, crate::MovingGates),
    /// Since version 5: as `TailOnSafeDisk`, and its [`Tail::directory`].
    TailOfDirectory(Box<Tail>, crate::PastRuns, bool, crate::MovingGates, DirectoryId),
    /// Since version 5: as `AnswerWithStamps`, and its [`Answer::stance`].
    AnswerWithStance(Box<Answer>, AgedLogs, Option<TermIndex>, Box<crate::AckStamps>, Testimony, Box<Stance>),
    /// Since version 5: an acknowledgement, and its [`Ack::may_lack_up_to`].
    AckWithHoles(Box<Ack>, Offset),
}

impl Body {
    /// Whether a [`crate::Lineage`] follows it.
    pub(crate) fn takes_a_lineage(&self) -> bool {
        match self {
            Body::Reply { reply, .. } => reply.is_an_answer(),
            _ => matches!(self, Body::Stale(_) | Body::Request { request: Request::Survey { .. }, .. }),
        }
    }
}

impl Reply {
    /// Whether it is a member's answer to a survey, in any of its forms.
    pub(crate) fn is_an_answer(&self) -> bool {
        use Reply::{Answer, AnswerWithAgedLogs, AnswerWithStamps, AnswerWithStance};
        matches!(self, Answer(_) | AnswerWithAgedLogs(..) | AnswerWithStamps(..) | AnswerWithStance(..))
    }
}

impl From<Ack> for Reply {
    fn from(ack: Ack) -> Reply {
        match ack.may_lack_up_to {
            0 => Reply::Ack(Box::new(ack)),
            end => Reply::AckWithHoles(Box::new(ack), end),
        }
    }
}

impl From<Tail> for Reply {
    fn from(mut tail: Tail) -> Reply {
        match (std::mem::take(&mut tail.past), tail.covers_all_runs) {
            (mut past, covers_all_runs) if let Some(directory) = tail.directory => {
                let moving = std::mem::take(&mut past.moving);
                Reply::TailOfDirectory(Box::new(tail), past, covers_all_runs, moving, directory)
            }
            (past, false) if past == Default::default() => Reply::Tail(Box::new(tail)),
            (mut past, covers_all_runs) if !past.moving.is_empty() => {
                let moving = std::mem::take(&mut past.moving);
                Reply::TailOnSafeDisk(Box::new(tail), past, covers_all_runs, moving)
            }
            (past, covers_all_runs) => Reply::TailWithRuns(Box::new(tail), past, covers_all_runs),
        }
    }
}

impl From<Answer> for Reply {
    fn from(mut answer: Answer) -> Reply {
        let last_saved = answer.last_saved.take();
        let (stamps, testimony) = (Box::new(std::mem::take(&mut answer.stamps)), answer.testimony);
        match std::mem::take(&mut answer.aged_logs) {
            logs if answer.stance != Stance::default() => {
                let stance = Box::new(std::mem::take(&mut answer.stance));
                Reply::AnswerWithStance(Box::new(answer), logs, last_saved, stamps, testimony, stance)
            }
            logs if !stamps.is_empty() || testimony != Testimony::default() => {
                Reply::AnswerWithStamps(Box::new(answer), logs, last_saved, stamps, testimony)
            }
            logs if logs.is_empty() => Reply::Answer(Box::new(answer)),
            logs => Reply::AnswerWithAgedLogs(Box::new(answer), logs, last_saved),
        }
    }
}

/// A follower's acknowledgement. Its fields are used together, and never mixed with another reply's (R3).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ack {
    pub directory: DirectoryId,
    /// The follower's chain is the leader's up to here, and is synced.
    pub upto: EntryId,
    /// As much of that as is beyond the reach of a power loss.
    pub aged: EntryId,
    /// So is the epoch of the follower's term.
    pub is_epoch_aged: bool,
    pub conditions: Conditions,
    pub read_seq: u64,
    /// Where the follower's log ends, if that is further than `upto`.
    pub further: Option<EntryId>,
    /// The follower's newest aged checkpoint.
    pub checkpoint: EntryId,
    pub fitness: Fitness,
    /// Its disk could take another segment, so a change of members may count on it.
    pub can_grow: bool,
    /// How long the follower has lately kept messages waiting, at worst (R14).
    pub usual_delay: Duration,
    /// R16: up to here, it may have skipped what it acknowledges. It is sent beside the rest, from version 5.
    #[serde(skip)]
    pub may_lack_up_to: Offset,
}

/// How good a leader a node would make. Higher is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fitness {
    pub serving: bool,
    /// Its disk is not full.
    pub has_room: bool,
    /// Its state is in memory, so it could answer clients at once.
    pub loaded: bool,
    /// It has fetched all that it skipped (R9), so it could read old revisions for them. Nor is its state cold.
    pub has_history: bool,
}

impl Fitness {
    /// With what depends on the log.
    pub fn with(self, log: &Log) -> Fitness {
        Fitness { serving: log.is_whole(), has_history: self.has_history && log.is_complete(), ..self }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// From the leader, when there is no append to carry the news.
    Commit(EntryId),
    /// The sender no longer leads, so nobody need wait for it.
    Resigned,
    /// The sender has no leader, and the newest configuration that it knows of is at this entry.
    KnowsMembersAt(TermIndex),
    /// In reply to that, from a node that knows of a newer one.
    Members(Configurations),
    /// To the leader: the sender's name or rack is not the one on record.
    Labels(Introduction),
    /// The sender has begun to serve or to acknowledge, or wants a sign of life (R14). So a candidate or a leader should ask it again.
    Serving,
    /// No longer sent. It keeps its place, so that the later ones keep theirs.
    Trio(Members),
    /// The sender has halted, and the receiver must too (R7, R10).
    Halt(Halt),
    /// The sender's last forced recovery, in reply to a message from another era.
    ForcedRecovery(Option<Box<ForcedRecovery>>),
    /// R2: asks for entries or chunks. `urgent` says that writes are waiting for the sender's repair.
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
    /// R14: the leader is about to write so many bytes after this offset, and will be silent meanwhile.
    LongWrite {
        after: Offset,
        bytes: u64,
    },
    /// R9: to the leader. Trimming has overtaken the sender, and will again if the log grows by more than this many bytes
    /// in an election timeout.
    SlowDown(u64),
    /// R9: the sender must fetch this many bytes of what it skipped, and of an unfinished checkpoint, before it votes, unless it is offered a
    /// newer checkpoint.
    FarBehind(u64),
    /// R5: from the leader.
    AgedLogs(AgedLogs),
    /// R5: to the leader. The metadata in this directory has named that commit for W.
    AgedMetadata(DirectoryId, TermIndex),
    /// R5: asks a witness to verify its own copy of some commits.
    Check(Check),
    /// R5: the sender has just found these intact on its disk, or knows them to be trimmed.
    Checked(RecoveryId, Spans),
    /// R10: as `ForcedRecovery`, with the sender's wall clock in microseconds since 1970.
    DatedForcedRecovery(Box<ForcedRecovery>, u64),
    /// R16: to the leader. The sender is about to stop, so the keepers' gates may have to be opened.
    Stopping,
    /// In reply: no write would be quicker if it waited.
    MayStop,
    /// R16, since version 4: to a keeper's new run. That earlier run had said that its gate was saved at this end.
    GateWasAt(crate::RunId, TermIndex),
    /// R16, since version 5: to a keeper, from a leader that cannot tell whether its entries lie in a voter's holes.
    KeepsAfterWhat,
    /// In reply: the log is committed up to this offset, and the keeper has none of that.
    KeepsAfter(Offset),
    /// R14, since version 5: the leader gives up its place because its link is slow. Whoever wins the election is its successor.
    MakesWay,
    /// R14, since version 5: the sender's machine has lately lost so many percent of the time.
    LosesTime(u8),
}

/// Which entries a node wants read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    /// Echoed, so that a reply to an earlier run counts for nothing.
    pub recovery: RecoveryId,
    /// A commit. The spans are of the history that leads there.
    pub upto: EntryId,
    pub spans: Spans,
}

/// What a repair asks a peer for (R2, R8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchRequest {
    /// Entries of the log.
    Entries {
        /// The leadership that appended them.
        leader_id: LeaderId,
        /// Every entry that touches these bytes of the log is wanted.
        span: Range<Offset>,
    },
    /// Part of a checkpoint.
    Chunks {
        /// Which checkpoint.
        at: EntryId,
        /// Which of its chunks.
        chunks: Range<u32>,
    },
    /// Asks for no data, only which checkpoints the peer has.
    AnyCheckpoint,
}

/// The first part of a [`FetchRequest`] that the peer holds intact.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FetchResponse {
    /// Entries of the log.
    Entries(Batch),
    /// Consecutive chunks of a checkpoint.
    Chunks {
        /// Which checkpoint.
        at: EntryId,
        /// The number of the first chunk.
        first: u32,
        /// Their bytes, which the receiver has yet to check.
        chunks: Vec<Bytes>,
    },
    /// Entries in the span that was asked for, but of a later leadership. They are sent besides the reply, so that a
    /// log of many short terms does not take a round trip for each.
    Sequel(Batch),
}

/// R9: what a node under repair asks its sources not to delete yet.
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
    /// About how large the newest is.
    pub checkpoint_bytes: u64,
}

/// What a message needs its sender's disk to hold.
#[derive(Clone, Copy, Debug)]
pub struct Reliance {
    /// This term, or a later one.
    pub term: Term,
    /// The log up to here.
    pub entry: Option<EntryId>,
    /// A vote in that term.
    pub is_vote: bool,
}

impl Message {
    /// For a checker. Only a voter's votes, appends and acknowledgements have one.
    pub fn reliance(&self) -> Option<Reliance> {
        let (entry, is_vote) = match &self.body {
            Body::Request { request: Request::Vote(VoteRequest { pre_vote: false, .. }), .. }
            | Body::Reply { reply: Reply::Granted { pre_vote: false, .. }, .. } => (None, true),
            Body::Request { request: Request::Append(_) | Request::KeepWithGate { .. }, .. } => {
                (self.batch().map(|batch| batch.range.last), false)
            }
            Body::Reply { reply: Reply::Ack(ack) | Reply::AckWithHoles(ack, _), .. } => {
                (Some(ack.upto), false)
            }
            _ => return None,
        };
        Some(Reliance { term: self.term, entry, is_vote })
    }

    /// The entries that it carries. The caller must verify them before consensus sees the message.
    pub fn batch(&self) -> Option<&Batch> {
        match &self.body {
            Body::Request { request: Request::Append(append), .. } => match &append.payload {
                AppendPayload::Entries(batch) => Some(batch),
                _ => None,
            },
            Body::Request { request: Request::Keep(keep) | Request::KeepWithGate { keep, .. }, .. } => {
                keep.entries.as_ref()
            }
            Body::Note(Note::Fetched(FetchResponse::Entries(batch) | FetchResponse::Sequel(batch))) => {
                Some(batch)
            }
            _ => None,
        }
    }

    /// Whether it shows that the sender also hears the receiver.
    pub fn is_reply(&self) -> bool {
        matches!(self.body, Body::Reply { .. })
    }

    /// Whether it is the reply of a keeper whose disk has failed, or is full.
    pub fn is_from_a_useless_keeper(&self) -> bool {
        let Body::Reply { reply, .. } = &self.body else { return false };
        matches!(reply, Reply::Kept(kept) | Reply::KeptBehindGate(kept) | Reply::KeptOnSafeDisk(kept, _) if !kept.takes_entries)
    }

    /// An entry that the sender has committed, if this is a leader's message that names one.
    pub fn commit(&self) -> Option<EntryId> {
        match &self.body {
            Body::Request { request: Request::Append(append), .. } => Some(append.commit),
            Body::Request { request: Request::Learn(learn), .. } => Some(learn.aged.as_ref()?.chain.end()),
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
            Body::Request { request: Request::Keep(keep) | Request::KeepWithGate { keep, .. }, .. } => {
                keep.entries.as_mut()
            }
            Body::Note(Note::Fetched(FetchResponse::Entries(batch) | FetchResponse::Sequel(batch))) => {
                Some(batch)
            }
            _ => None,
        }
    }

    /// Whether it is a survey or a fetch. To reply to those promises nothing.
    pub fn asks_what_is_held(&self) -> bool {
        matches!(
            self.body,
            Body::Request { request: Request::Survey { .. }, .. } | Body::Note(Note::Fetch { .. })
        )
    }

    /// Whether it is such a reply.
    pub fn tells_what_is_held(&self) -> bool {
        matches!(
            self.body,
            Body::Reply {
                reply: Reply::Answer(_)
                    | Reply::AnswerWithAgedLogs(..)
                    | Reply::AnswerWithStamps(..)
                    | Reply::AnswerWithStance(..)
                    | Reply::Tail(_)
                    | Reply::TailWithRuns(..)
                    | Reply::TailOnSafeDisk(..)
                    | Reply::TailOfDirectory(..),
                ..
            } | Body::Stale(_)
                | Body::Note(Note::Fetched(_) | Note::Refused { .. })
        )
    }

    /// Whether it is a repair's data, which may be large, and should not hold up other messages.
    pub fn is_bulk(&self) -> bool {
        matches!(self.body, Body::Note(Note::Fetched(_)))
    }

    /// R14: whether it should also go the way of those, since what is queued ahead of it may be the very reason for it.
    pub fn must_overtake(&self) -> bool {
        matches!(
            self.body,
            Body::Request { request: Request::TimeoutNow { is_slow: true, .. }, .. }
                | Body::Note(Note::MakesWay)
        )
    }

    /// Whether it is among the few that a node needs in order to ask a peer for help. None of them has a secret.
    pub(crate) fn only_asks(&self) -> bool {
        self.asks_what_is_held() || self.is_about_eras() || matches!(self.body, Body::Stale(_))
    }

    /// Whether it tells of the sender's last forced recovery, or that it has had none.
    pub(crate) fn is_about_eras(&self) -> bool {
        matches!(self.body, Body::Note(Note::ForcedRecovery(_) | Note::DatedForcedRecovery(..)))
    }

    /// That forced recovery, and the sender's wall clock if it gives that.
    pub(crate) fn forced_recovery(&self) -> Option<(&ForcedRecovery, Option<u64>)> {
        match &self.body {
            Body::Note(Note::ForcedRecovery(Some(forced))) => Some((forced, None)),
            Body::Note(Note::DatedForcedRecovery(forced, clock)) => Some((forced, Some(*clock))),
            _ => None,
        }
    }

    /// Whether it asks which checkpoints the receiver has.
    pub fn seeks_a_checkpoint(&self) -> bool {
        matches!(
            self.body,
            Body::Note(Note::Fetch { request: FetchRequest::AnyCheckpoint, .. } | Note::FarBehind(_))
        )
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
