//! Following: who leads, when to give up on it, and taking its entries.

use crate::context::Context;
use crate::hard_state::Halt;
use crate::message::{Ack, Append, AppendPayload, Note, Reply};
use crate::repair::Repair;
use crate::{Batch, EntryRange, LeaderId, Member, Time};
use std::time::Duration;

/// Raft's election timer. It is stopped while the node campaigns or leads.
pub struct Follower {
    /// The leader, which is never this node, and when it was last heard.
    leader: Option<(Member, LeaderId, Time)>,
    /// When to forget the leader and, if serving, to campaign.
    until: Time,
}

impl Follower {
    pub fn stopped() -> Follower {
        Follower { leader: None, until: Time::MAX }
    }

    pub fn stop(&mut self) {
        *self = Follower::stopped();
    }

    pub fn leader(&self) -> Option<(Member, LeaderId)> {
        self.leader.map(|(leader, leader_id, _)| (leader, leader_id))
    }

    pub fn has_live_leader(&self, cx: &Context) -> bool {
        self.leader.is_some_and(|(.., heard_at)| cx.now < heard_at + cx.patience())
    }

    pub fn deadline(&self) -> Time {
        self.until
    }

    /// Returns true once, when the timer runs out.
    pub fn times_out(&mut self, now: Time) -> bool {
        let is_due = self.until <= now;
        if is_due {
            self.stop();
        }
        is_due
    }

    pub fn follow(&mut self, leader: Member, leader_id: LeaderId, cx: &mut Context) {
        assert_ne!(leader, cx.config.me);
        *self = Follower { leader: Some((leader, leader_id, cx.now)), until: cx.election_deadline() };
    }

    /// Waits a full election timeout for a leader.
    pub fn follow_nobody(&mut self, cx: &mut Context) {
        *self = Follower { leader: None, until: cx.election_deadline() };
    }

    /// If there is no leader, campaigns without waiting for a timeout.
    pub fn campaign_soon(&mut self, cx: &mut Context) {
        let delay = cx.rng.up_to(cx.config.heartbeat_interval / 2);
        self.campaign_within(delay, cx);
    }

    pub fn campaign_within(&mut self, delay: Duration, cx: &Context) {
        // Voting does not wait for the state to load, but those who have it get a head start.
        let is_fit = cx.fitness.loaded && cx.fitness.has_room || cx.config.size == 1;
        let handicap = if is_fit { Duration::ZERO } else { cx.config.heartbeat_interval };
        if self.leader.is_none() {
            self.until = self.until.min(cx.now + delay + handicap);
        }
    }

    /// This node has begun to serve. If there is no leader, those who were serving already are told, and campaign first.
    /// Where saving a term is slow, a second pre-vote would carry before the first candidate had asked for a vote, and
    /// the two would depose each other.
    pub fn on_serving(&mut self, has_leader: bool, cx: &mut Context) {
        let delay = cx.rng.up_to(cx.config.heartbeat_interval / 2);
        self.campaign_within(delay + cx.lag.allowance(cx.now) / 2, cx);
        if !has_leader {
            cx.note_to_all(Note::Serving);
        }
    }

    /// `peer` is known to be down, or has resigned. If it led, the others campaign in turn, so as not to split the vote.
    pub fn on_peer_gone(&mut self, peer: Member, cx: &Context) {
        if self.leader.take_if(|(leader, ..)| *leader == peer).is_some() {
            let turn = (cx.config.me.position() + cx.config.size - peer.position() - 1) % cx.config.size;
            self.campaign_within(cx.config.heartbeat_interval / 8 * turn as u32, cx);
        }
    }
}

/// Raft's AppendEntries, for a proven node that has accepted the sender as its leader.
///
/// A log with holes takes entries too: it knows which entries belong in them, and so can still be matched.
pub fn accept_append(append: Append, repair: &mut Repair, cx: &mut Context) -> Result<Option<Reply>, Halt> {
    if !cx.log.chain().contains(append.after) {
        return Ok(Some(Reply::Mismatch { attempt: append.attempt, chain: cx.log.chain().clone() }));
    }
    let upto = match append.payload {
        AppendPayload::Entries(batch) if batch.range.after == append.after => {
            let last = batch.range.last;
            if !take_entries(batch, repair, cx)? {
                return Ok(None);
            }
            last
        }
        _ => append.after,
    };
    assert!(cx.log.chain().contains(upto), "a node acknowledges only what is in its chain");
    cx.learn_commit(if append.commit.end < upto.end { append.commit } else { upto });
    cx.learn_trim(append.trim);
    cx.release_permits(append.trio, append.on_four);
    Ok(Some(Reply::Ack(Ack {
        upto,
        permit: cx.use_permit(append.trio, upto.index),
        read_seq: append.read_seq,
        further: Some(cx.log.end()).filter(|&end| end != upto),
        checkpoint: cx.log.aged_checkpoint(),
        fitness: cx.fitness.serving(cx.log.is_whole()),
    })))
}

/// Returns false if the entries cannot be written yet, because they would destroy a block that cannot be read.
fn take_entries(batch: Batch, repair: &mut Repair, cx: &mut Context) -> Result<bool, Halt> {
    let EntryRange { after, last } = batch.range;
    repair.fill_holes(&batch, cx);
    let shared = cx.log.chain().overlap(&batch.range).map_or(after, |known| known.last);
    let Some(new) = batch.within(&EntryRange { after: shared, last }) else { return Ok(true) };
    if shared != cx.log.end() {
        // As in Raft, the leader's entries replace those that conflict with them.
        let kept = cx.log.chain().up_to(shared);
        cx.check_keeps_commit(&kept)?;
        cx.answer_for(kept, cx.log.trim(), None);
        cx.cut(|_| false);
    }
    if cx.log.unreadable().bars(&new.range) {
        return Ok(false);
    }
    cx.append(new);
    Ok(true)
}
