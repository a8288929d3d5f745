//! What this node has noticed of each peer. It is used for timing and for reports, and never counts towards a quorum.

use crate::{LeaderId, Link, Loss, Member, Members, PerMember, Time, Versions};

#[derive(Default)]
pub struct Peers(PerMember<Peer>);

#[derive(Default)]
struct Peer {
    /// The last news of the connection to it.
    link: Option<Link>,
    /// When it last spoke. A broken connection clears this.
    heard_at: Option<Time>,
    /// When it last spoke while a commit was overdue.
    heard_late_at: Option<Time>,
    /// The newest of its statements of attendance, as leader, that this node has seen.
    attendance: (LeaderId, u32),
    /// A loss that it reports, and until when to believe that.
    loss: Option<(Loss, Time)>,
    /// What its program supported when it last spoke.
    versions: Option<Versions>,
    /// When the last roll call that it has answered began.
    answered_roll_of: Option<Time>,
}

impl Peers {
    /// Returns whether a connection has broken. A new one shows that too.
    pub fn on_link(&mut self, peer: Member, link: Link) -> bool {
        self.0[peer].heard_at.take_if(|_| link != Link::Up);
        self.0[peer].link.replace(link).is_some() || link != Link::Up
    }

    pub fn retain(&mut self, peers: Members) {
        self.0.retain(peers);
    }

    pub fn on_message(&mut self, peer: Member, is_overdue: bool, now: Time) {
        self.0[peer].heard_at = Some(now);
        if is_overdue {
            self.0[peer].heard_late_at = Some(now);
        }
    }

    /// It has replied in the present round, which began no earlier than the `roll_call`.
    pub fn on_reply(&mut self, peer: Member, roll_call: Option<Time>) {
        self.0[peer].answered_roll_of = roll_call;
    }

    /// Whether it has answered a request that was sent at that time or later.
    pub fn has_answered_since(&self, peer: Member, time: Time) -> bool {
        self.0[peer].answered_roll_of >= Some(time)
    }

    pub fn learn_versions(&mut self, peer: Member, versions: Versions) {
        self.0[peer].versions = Some(versions);
    }

    /// What its program supports, if it has spoken after `since` and is still connected. Otherwise it may run another now.
    pub fn versions(&self, peer: Member, since: Time) -> Option<Versions> {
        self.0[peer].versions.filter(|_| self.0[peer].heard_at.is_some_and(|at| at >= since))
    }

    pub fn is_linked(&self, peer: Member) -> bool {
        self.0[peer].link == Some(Link::Up)
    }

    /// Its connection broke, and it has said nothing since.
    pub fn is_disconnected(&self, peer: Member) -> bool {
        self.0[peer].link.is_some_and(|link| link != Link::Up) && self.0[peer].heard_at.is_none()
    }

    /// Its machine has closed or refused the connection. So the network works, and the process is gone.
    pub fn has_closed(&self, peer: Member) -> bool {
        self.is_disconnected(peer) && self.0[peer].link == Some(Link::Closed)
    }

    pub fn heard_late_at(&self, peer: Member) -> Option<Time> {
        self.0[peer].heard_late_at
    }

    pub fn heard_at(&self, peer: Member) -> Option<Time> {
        self.0[peer].heard_at
    }

    /// Returns false if this leader has changed its statement since. Such a late append could ask again for a roster that
    /// has been dropped, which would hold up the next recovery.
    #[must_use]
    pub fn learn_attendance(&mut self, peer: Member, leader_id: LeaderId, number: u32) -> bool {
        let known = &mut self.0[peer].attendance;
        let is_late = known.0 == leader_id && number < known.1;
        if !is_late {
            *known = (leader_id, number);
        }
        !is_late
    }

    pub fn report_loss(&mut self, peer: Member, loss: Option<Loss>, until: Time) {
        self.0[peer].loss = loss.map(|loss| (loss, until));
    }

    pub fn reported_loss(&self, now: Time) -> Option<Loss> {
        self.0.values().filter_map(|peer| peer.loss).find(|&(_, until)| now < until).map(|(loss, _)| loss)
    }

    /// A target or a leader is newer evidence than a peer's report of loss. A report that still holds is repeated.
    pub fn forget_reported_losses(&mut self) {
        self.0.values_mut().for_each(|peer| peer.loss = None);
    }
}
