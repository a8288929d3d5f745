//! Elections: a poll that promises nothing, then the vote, each on R3's quorums.

use super::{Consensus, Following, Role};
use crate::durable::Vote;
use crate::message::{Canvass, Fitness, Note, Reply, Request};
use crate::permits::is_quorum;
use crate::{Event, Index, Member, Members, PerMember, Term, TermIndex, Time};
use std::cmp::Reverse;
use std::time::Duration;

const MAX_SETBACKS: u32 = 4;

/// Decides which of two rival candidates goes first: the better log, then the fitter, then the lower member.
type Merit = (TermIndex, Fitness, Reverse<Member>);

pub struct Campaign {
    /// A poll asks who would vote. It spares a working leader, and gives permits their time to age.
    poll: bool,
    trio: Option<Members>,
    granted: Members,
    /// The aged permit that came with each grant.
    permits: PerMember<Option<Members>>,
    denied: Members,
    /// The best rival that is polling too. Both would carry and then split the vote, so the lesser waits; but not for
    /// ever, since the rival may be unable to reach a quorum. The wait begins when this one could have stood.
    rival: Option<Merit>,
    carried_at: Option<Time>,
    /// Since when just three have been willing, through all the polls in a row that have found so.
    three_since: Option<Time>,
    /// How many real votes in a row have come to nothing. Each makes the next try slower.
    setbacks: u32,
    began_at: Time,
    ends_at: Time,
    ask_at: Time,
    /// Starts short: a peer that denies a poll may be about to notice that the leader is gone.
    ask_every: Duration,
}

impl Campaign {
    pub fn is_poll(&self) -> bool {
        self.poll
    }

    pub fn deadline(&self) -> Time {
        self.ask_at.min(self.ends_at)
    }

    pub fn forget_votes(&mut self) {
        (self.granted, self.permits, self.denied) = Default::default();
    }

    pub fn ask_at(&mut self, at: Time) {
        self.ask_at = at;
    }
}

impl Consensus {
    pub(super) fn advance_follower(&mut self) {
        if let Role::Follower(following) = &mut self.role
            && following.until <= self.now
        {
            *following = Following { leader: None, until: Time::MAX };
            if self.is_serving() {
                self.campaign(true, None);
            }
        }
    }

    /// Becomes a follower that waits a full election timeout for a leader.
    pub(super) fn follow_nobody(&mut self, why: &'static str) {
        if let Role::Leader(_) = self.role {
            self.out.tell(Event::SteppedDown { why });
        }
        self.role = Role::Follower(Following { leader: None, until: self.election_deadline() });
    }

    /// Gives up leading or standing, and spares the followers their timeout.
    pub(super) fn resign(&mut self, why: &'static str) {
        if let Role::Leader(_) = self.role {
            self.config.peers().iter().for_each(|peer| self.note(peer, Note::Resigned));
        }
        if !matches!(self.role, Role::Follower(_)) {
            self.follow_nobody(why);
        }
    }

    pub(super) fn election_deadline(&mut self) -> Time {
        let patience = self.patience();
        self.now + patience + self.rng.up_to(patience / 2)
    }

    /// If this node follows nobody, it stands without waiting for a timeout.
    pub(super) fn stand_soon(&mut self) {
        let delay = self.rng.up_to(self.config.heartbeat_interval / 2);
        self.stand_within(delay);
    }

    /// Those who were serving already are told, and poll first. Where saving a term is slow, a second poll would carry
    /// before the first candidate had asked for a vote, and the two would depose each other.
    pub(super) fn begin_to_serve(&mut self) {
        let delay = self.rng.up_to(self.config.heartbeat_interval / 2);
        self.stand_within(delay + self.strain.patience(self.now) / 2);
        if self.leader().is_none() {
            self.config.peers().iter().for_each(|peer| self.note(peer, Note::Serving));
        }
    }

    pub(super) fn ask_for_votes(&mut self) {
        if let Role::Candidate(campaign) = &mut self.role {
            (campaign.ask_at, campaign.ask_every) = (self.now, self.config.heartbeat_interval / 4);
        }
    }

    fn stand_within(&mut self, delay: Duration) {
        // Voting does not wait for the state to load, but those who have it get a head start.
        let fit = self.fitness.loaded && self.fitness.has_room || self.config.size == 1;
        let handicap = if fit { Duration::ZERO } else { self.config.heartbeat_interval };
        if let Role::Follower(Following { leader: None, until }) = &mut self.role {
            *until = (*until).min(self.now + delay + handicap);
        }
    }

    /// `peer` is known to be down or to have resigned. If it led, the others stand in turn.
    pub(super) fn on_leader_gone(&mut self, peer: Member) {
        if let Role::Follower(following) = &mut self.role
            && following.leader.take_if(|(leader, ..)| *leader == peer).is_some()
        {
            let turn =
                (self.config.me.position() + self.config.size - peer.position() - 1) % self.config.size;
            self.stand_within(self.config.heartbeat_interval / 8 * turn as u32);
        }
    }

    /// Begins the real vote.
    pub(super) fn stand(&mut self, trio: Option<Members>) {
        let Some(term) = self.term.0.checked_add(1).map(Term) else { return };
        (self.term, self.vote) = (term, Vote::For(self.config.me));
        self.out.save();
        self.out.tell(Event::Stood(term));
        self.campaign(false, trio);
    }

    fn setbacks(&self) -> u32 {
        match &self.role {
            Role::Candidate(campaign) => (campaign.setbacks + u32::from(!campaign.poll)).min(MAX_SETBACKS),
            _ => 0,
        }
    }

    fn campaign(&mut self, poll: bool, trio: Option<Members>) {
        assert!(self.is_serving(), "promise 4");
        let setbacks = self.setbacks();
        let three_since = match &self.role {
            Role::Candidate(last) if last.poll && last.granted.len() == 2 => last.three_since,
            _ => None,
        };
        let patience = self.config.election_timeout * (setbacks + if poll { 2 } else { 0 });
        self.role = Role::Candidate(Campaign {
            poll,
            trio,
            granted: Members::default(),
            permits: PerMember::default(),
            denied: Members::default(),
            rival: None,
            carried_at: None,
            three_since,
            setbacks,
            began_at: self.now,
            ends_at: self.election_deadline() + patience,
            ask_at: self.now,
            ask_every: self.config.heartbeat_interval / 16,
        });
        self.new_round();
        self.advance_campaign();
    }

    pub(super) fn advance_campaign(&mut self) {
        let (now, config, patience) = (self.now, &self.config, self.patience());
        let beat = self.beat();
        let Role::Candidate(campaign) = &mut self.role else { return };
        if campaign.ends_at <= now {
            // Grants go stale, so a poll that has not carried starts again from nothing.
            return self.campaign(true, None);
        }
        if now < campaign.ask_at {
            return;
        }
        // Two survivors may poll for hours. Those whom they wait for will say when they serve.
        let is_short = campaign.granted.len() + campaign.denied.len() + 1 < config.majority();
        let longest = if campaign.poll && is_short { config.election_timeout / 2 } else { beat / 2 };
        campaign.ask_at = now + campaign.ask_every.min(longest).max(self.strain.delay(now) / 2);
        campaign.ask_every = (campaign.ask_every * 2).min(longest);

        // A permit can cost its holder a later recovery, so first give a fourth node time to reply, and one
        // that has a better log time to win.
        let willing = campaign.granted.with(config.me);
        if campaign.poll && config.has_trios() && willing.len() == 3 {
            let three_since = *campaign.three_since.get_or_insert(now);
            let soonest = campaign.began_at + config.heartbeat_interval;
            let ask_at = match config.everyone().except(willing) {
                _ if !campaign.denied.is_empty() => campaign.began_at + patience,
                rest if rest.iter().all(|peer| self.peers[peer].link != Some(true)) => soonest,
                _ => soonest.max(three_since + self.strain.patience(now) / 2),
            };
            if ask_at <= now {
                campaign.trio = Some(willing);
            }
        }
        let (poll, trio) = (campaign.poll, campaign.trio);
        let canvass = Canvass { poll, trio, last: self.log.end().term_index(), fitness: self.own_fitness() };
        config.peers().iter().for_each(|peer| self.request(peer, Request::Vote(canvass)));
        self.count_votes();
    }

    pub(super) fn on_vote(&mut self, from: Member, term: Term, canvass: Canvass) -> Reply {
        let Canvass { poll, last, fitness, trio } = canvass;
        if term < self.term || poll && self.has_live_leader() {
            return Reply::Denied { poll };
        }
        if !poll {
            self.raise_term(term);
        }
        if last < self.log.end().term_index() {
            // The candidate may need this very vote, so somebody with a better log had better stand.
            self.stand_within(Duration::ZERO);
            return Reply::Denied { poll };
        }
        if poll {
            if let Role::Candidate(campaign) = &mut self.role {
                campaign.rival = campaign.rival.max(Some((last, fitness, Reverse(from))));
            }
            return Reply::Granted { poll, permit: self.aged_permit(trio) };
        }
        match self.vote {
            Vote::Free => {
                self.vote = Vote::For(from);
                self.out.save();
                self.out.tell(Event::Voted { term, candidate: from });
                if self.leader().is_none() {
                    self.follow_nobody("it voted");
                }
            }
            Vote::For(candidate) if candidate == from => {}
            Vote::For(_) | Vote::Spent => return Reply::Denied { poll },
        }
        Reply::Granted { poll, permit: self.use_permit(trio, Index(0)) }
    }

    fn has_live_leader(&self) -> bool {
        match self.role {
            Role::Follower(Following { leader: Some((.., heard_at)), .. }) => {
                self.now < heard_at + self.patience()
            }
            Role::Leader(_) => true,
            _ => false,
        }
    }

    pub(super) fn on_granted(&mut self, from: Member, poll: bool, permit: Option<Members>) {
        let beat = self.beat();
        if let Role::Candidate(campaign) = &mut self.role
            && campaign.poll == poll
        {
            campaign.granted = campaign.granted.with(from);
            if campaign.granted.len() + 1 >= self.config.majority() {
                campaign.ask_at = campaign.ask_at.min(self.now + beat / 2);
            }
            campaign.denied = campaign.denied.without(from);
            campaign.permits[from] = permit;
            self.count_votes();
        }
    }

    pub(super) fn on_denied(&mut self, from: Member, poll: bool) {
        if let Role::Candidate(campaign) = &mut self.role
            && campaign.poll == poll
            && !campaign.denied.contains(from)
        {
            campaign.denied = campaign.denied.with(from);
            if poll {
                campaign.granted = campaign.granted.without(from);
            } else {
                // Probably a split vote. If the others win it, their leader will end the next poll.
                let beat = self.config.heartbeat_interval.max(self.strain.patience(self.now) / 4);
                let retry = beat / 4 + self.rng.up_to(beat * (1 << campaign.setbacks));
                campaign.ends_at = campaign.ends_at.min(self.now + retry);
            }
        }
    }

    /// Whether a poll that has carried should wait for a rival. This node's merit may have risen since it heard of
    /// that one, who then waits for it in turn.
    fn yields(&mut self) -> bool {
        let (now, patience) = (self.now, self.patience());
        let own = (self.log.end().term_index(), self.own_fitness(), Reverse(self.config.me));
        let Role::Candidate(campaign) = &mut self.role else { return false };
        let until = *campaign.carried_at.get_or_insert(now) + patience;
        campaign.ends_at = campaign.ends_at.max(until + self.config.election_timeout);
        campaign.rival > Some(own) && now < until
    }

    fn count_votes(&mut self) {
        let Role::Candidate(Campaign { poll, trio, granted, ref permits, .. }) = self.role else { return };
        let mut permits = permits.clone();
        permits[self.config.me] = if poll { self.aged_permit(trio) } else { self.use_permit(trio, Index(0)) };
        let voters = granted.with(self.config.me);
        match (is_quorum(&self.config, voters, |voter| permits[voter]), poll) {
            (false, _) => {}
            (true, true) if self.yields() => {}
            (true, true) => self.stand(trio.filter(|_| voters.len() == 3)),
            (true, false) => self.take_office(voters, trio),
        }
    }
}
