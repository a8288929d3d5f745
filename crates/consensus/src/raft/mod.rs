//! Raft's three roles, and the transitions between them.
//!
//! This is Raft with pre-vote, read index and leadership transfer. It differs in its quorums (`crate::quorum`), and in
//! that only a serving node has a [`Role`] at all, so that a damaged one has no way to vote or to campaign. Every node
//! has a [`Follower`], because even a damaged one wants to know where to forward its clients.

mod desertion;
mod election;
mod follower;
mod leader;

pub(crate) use follower::{Follower, accept_append};
pub use leader::{Backlog, MOST_HELD_BYTES};
pub(crate) use leader::{Leader, note_broken_link};

use crate::context::Context;
use crate::hard_state::Vote;
use crate::keeping::Passage;
use crate::message::{Note, Reply, VoteRequest};
use crate::records::Promise;
use crate::{Event, LeaderId, Member, Members, Run, Term, Time};
use election::{Ballot, Campaign, Outcome};
use leader::Learner;

pub(crate) enum Role {
    Follower,
    Candidate(Box<Campaign>),
    Leader(Box<Leader>),
}

/// The `role` of `/status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoleName {
    /// Also a node that is only asking for pre-votes, and any that is not serving.
    Follower,
    /// It has raised its term and asked for votes.
    Candidate,
    /// It has won them.
    Leader,
}

impl Role {
    pub fn name(&self) -> RoleName {
        match self {
            Role::Leader(_) => RoleName::Leader,
            Role::Candidate(campaign) if campaign.ballot() == Ballot::Vote => RoleName::Candidate,
            _ => RoleName::Follower,
        }
    }

    /// The leadership that it has lost its majority in, and may yet go on with.
    pub fn kept_leadership(&self) -> Option<LeaderId> {
        if let Role::Candidate(campaign) = self { campaign.kept.map(|kept| kept.id) } else { None }
    }

    /// The trio that it asks for.
    pub fn trio(&self) -> Option<Members> {
        match self {
            Role::Follower => None,
            Role::Candidate(campaign) => campaign.trio,
            Role::Leader(leader) => leader.trio(),
        }
    }

    /// Interrupts a campaign for pre-votes, and returns it.
    pub fn take_pre_vote(&mut self) -> Option<Role> {
        let Role::Candidate(campaign) = self else { return None };
        // Another has won the same term, which disks that forget can bring about (R4).
        campaign.kept = None;
        (campaign.ballot() == Ballot::PreVote).then(|| std::mem::replace(self, Role::Follower))
    }

    pub fn deadline(&self, follower: &Follower, cx: &Context) -> Time {
        match self {
            Role::Follower => follower.campaign_at(),
            Role::Candidate(campaign) => campaign.deadline(),
            Role::Leader(leader) => leader.deadline(cx),
        }
    }

    pub fn advance(&mut self, follower: &mut Follower, cx: &mut Context) {
        match self {
            Role::Follower if !cx.is_voter() || cx.has_just_had_a_slow_link() => {
                follower.wait_as_bystander(cx)
            }
            Role::Follower => {
                if let Some(trio_from) = follower.gives_up(cx) {
                    self.campaign(Ballot::PreVote, None, trio_from, follower, cx);
                }
            }
            Role::Candidate(campaign) => {
                let outcome = campaign.advance(cx);
                self.act_on(outcome, follower, cx);
            }
            Role::Leader(leader) => {
                if leader.advance(cx).is_err() {
                    let kept = leader.keep_term(cx);
                    self.resign("it has not heard from a majority", follower, cx);
                    if kept.is_some() {
                        follower.stop();
                        let mut campaign = Campaign::begin(Ballot::PreVote, None, None, cx.now, cx);
                        campaign.kept = kept;
                        *self = Role::Candidate(Box::new(campaign));
                    } else {
                        follower.campaign_soon(cx);
                    }
                }
            }
        }
    }

    /// Becomes a follower that waits a full election timeout for a leader.
    pub fn step_down(&mut self, why: &'static str, follower: &mut Follower, cx: &mut Context) {
        if let Role::Leader(_) = std::mem::replace(self, Role::Follower) {
            cx.out.tell(Event::SteppedDown { why });
        }
        follower.follow_nobody(cx);
    }

    /// Gives up leading or campaigning. A leader says so, which spares its followers their timeout.
    pub fn resign(&mut self, why: &'static str, follower: &mut Follower, cx: &mut Context) {
        if let Role::Leader(_) = self {
            cx.note_to_all(Note::Resigned);
        }
        if !matches!(self, Role::Follower) {
            self.step_down(why, follower, cx);
        }
    }

    /// R4: a new round has begun.
    pub fn forget_replies(&mut self) {
        match self {
            Role::Follower => {}
            Role::Candidate(campaign) => campaign.forget_votes(),
            Role::Leader(leader) => leader.forget_acks(),
        }
    }

    /// Has the next `advance` repeat to `peers` whatever this node wants of them.
    pub fn ask_again(&mut self, peers: Members, cx: &Context) {
        match self {
            Role::Follower => {}
            Role::Candidate(campaign) => campaign.ask_now(cx),
            Role::Leader(leader) => leader.ask_again(peers, cx),
        }
    }

    /// Raises the term and asks for real votes: a pre-vote has carried, or the leader has sent `TimeoutNow`.
    pub fn begin_election(&mut self, trio: Option<Members>, follower: &mut Follower, cx: &mut Context) {
        let Some(term) = cx.term().0.checked_add(1).map(Term) else { return };
        cx.hard.raise_term(term);
        cx.vote_for(cx.config.me);
        cx.out.tell(Event::Campaigns(term));
        self.campaign(Ballot::Vote, trio, cx.now, follower, cx);
    }

    pub fn on_vote_request(
        &mut self,
        from: Member,
        term: Term,
        request: VoteRequest,
        follower: &mut Follower,
        cx: &mut Context,
    ) -> Reply {
        let VoteRequest { pre_vote, last, fitness, attendance, .. } = request;
        if pre_vote {
            follower.on_pre_vote(from, cx);
        }
        let has_live_leader = match self {
            Role::Leader(_) => true,
            Role::Candidate(campaign) if campaign.awaits_ageing(cx) => true,
            _ => follower.has_live_leader(cx) || follower.backs_another_than(from, cx),
        };
        if term < cx.term() || pre_vote && (has_live_leader || follower.passes_over(from, cx)) {
            return Reply::Denied { pre_vote };
        }
        if !pre_vote && term > cx.term() {
            self.step_down("a higher term has begun", follower, cx);
            cx.hard.raise_term(term);
        }
        if last < cx.log.end().term_index() {
            // The candidate may be unable to win without this vote, so somebody with a better log had better campaign.
            follower.campaign_for_lagging_peer(cx);
            return Reply::Denied { pre_vote };
        }
        if pre_vote {
            if let Role::Candidate(campaign) = self {
                campaign.note_rival(from, last, fitness, follower.has_followed(from, term));
            }
            return Reply::Granted { pre_vote, conditions: cx.conditions(attendance, Promise::PreVote) };
        }
        match cx.hard.vote() {
            Vote::Free => {
                assert!(!matches!(self, Role::Leader(_)), "a leader has voted for itself");
                cx.vote_for(from);
                cx.out.tell(Event::Voted { term, candidate: from });
                if follower.leader().is_none() {
                    self.step_down("it voted", follower, cx);
                }
            }
            Vote::For(candidate) if candidate == from => {}
            Vote::For(_) | Vote::Spent => return Reply::Denied { pre_vote },
        }
        let is_slow = cx.lag.allowance(cx.now) > cx.config.election_timeout;
        if is_slow || cx.votes_must_age(attendance.roster.trio) {
            follower.back(from, cx);
        }
        Reply::Granted { pre_vote, conditions: cx.conditions(attendance, Promise::Vote) }
    }

    /// A reply of the current round to a vote request or an append.
    pub fn on_reply(
        &mut self,
        from: Member,
        term: Term,
        reply: Reply,
        follower: &mut Follower,
        cx: &mut Context,
    ) {
        match (&mut *self, reply) {
            (Role::Follower, _) => {}
            // A learner's term promises nothing, so it deposes nobody.
            (Role::Leader(leader), Reply::Learner { own, holds, has_room }) => {
                leader.on_learner(from, Learner { own: *own, holds, has_room, has_history: true }, cx)
            }
            (Role::Leader(leader), Reply::LearnerWithoutHistory { own, holds, has_room }) => {
                leader.on_learner(from, Learner { own: *own, holds, has_room, has_history: false }, cx)
            }
            (_, Reply::Learner { .. } | Reply::LearnerWithoutHistory { .. }) => {}
            _ if term > cx.term() => {
                // The term is then its successor's, whose request for a vote is on its way.
                let is_handing_over = matches!(self, Role::Leader(leader) if leader.is_handing_over());
                self.resign("a peer has a higher term", follower, cx);
                follower.follow_nobody(cx);
                cx.hard.raise_term(term);
                if !is_handing_over {
                    follower.campaign_soon(cx);
                }
            }
            (Role::Candidate(campaign), Reply::Granted { pre_vote, conditions }) => {
                let outcome = campaign.on_granted(from, Ballot::of(pre_vote), conditions, cx);
                self.act_on(outcome, follower, cx);
            }
            (Role::Candidate(campaign), Reply::Denied { pre_vote }) => {
                campaign.on_denied(from, Ballot::of(pre_vote), cx);
            }
            (Role::Candidate(campaign), Reply::WouldAcknowledge) => {
                let outcome = campaign.on_would_acknowledge(from, cx);
                self.act_on(outcome, follower, cx);
            }
            (Role::Candidate(campaign), Reply::Kept(kept)) if kept.takes_entries => {
                let outcome = campaign.on_keeper(Run { keeper: from, id: kept.run }, term, cx);
                self.act_on(outcome, follower, cx);
            }
            (Role::Leader(leader), Reply::Ack(ack)) => leader.on_ack(from, *ack, cx),
            (Role::Leader(leader), Reply::Kept(kept)) => leader.on_kept(from, *kept, Passage::Open, cx),
            (Role::Leader(leader), Reply::KeptBehindGate(kept)) => {
                leader.on_kept(from, *kept, Passage::Shut, cx)
            }
            (Role::Leader(leader), Reply::KeptOnSafeDisk(kept, end)) => {
                leader.on_kept(from, *kept, Passage::MovedTo(end), cx)
            }
            (Role::Leader(leader), Reply::Mismatch { attempt, chain }) => {
                leader.on_mismatch(from, attempt, &chain, cx);
            }
            _ => {}
        }
    }

    fn campaign(
        &mut self,
        ballot: Ballot,
        trio: Option<Members>,
        trio_from: Time,
        follower: &mut Follower,
        cx: &mut Context,
    ) {
        assert!(cx.log.may_serve(), "promise 4: a damaged node never campaigns");
        if ballot == Ballot::Vote || !follower.follows_stuck_leader(cx.now) {
            follower.stop();
        }
        let previous = if let Role::Candidate(previous) = self { Some(&**previous) } else { None };
        let mut campaign = Campaign::begin(ballot, trio, previous, trio_from, cx);
        let outcome = campaign.advance(cx);
        *self = Role::Candidate(Box::new(campaign));
        self.act_on(outcome, follower, cx);
    }

    fn act_on(&mut self, outcome: Outcome, follower: &mut Follower, cx: &mut Context) {
        match outcome {
            Outcome::Undecided => {}
            // Grants go stale, so a campaign that has not carried starts again from nothing.
            Outcome::TimedOut => self.campaign(Ballot::PreVote, None, cx.now, follower, cx),
            Outcome::PreVoteCarried { trio } => self.begin_election(trio, follower, cx),
            Outcome::Elected { voters, trio } => {
                cx.out.tell(Event::Elected { term: cx.term(), voters });
                *self = Role::Leader(Box::new(Leader::new(voters, trio, cx)));
            }
            Outcome::Resumed { kept, voters, ends_an_outage } => {
                cx.out.tell(Event::Resumed { term: cx.term(), voters });
                *self = Role::Leader(Box::new(Leader::resume(kept, voters, ends_an_outage, cx)));
            }
        }
    }
}
