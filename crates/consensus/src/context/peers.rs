//! What this node has noticed of each peer. It is used for timing and for reports, and never counts towards a quorum.

use crate::{LeaderId, Loss, Member, PerMember, Time};

#[derive(Default)]
pub struct Peers(PerMember<Peer>);

#[derive(Default)]
struct Peer {
    /// Whether the connection to it is up, if that is known.
    link: Option<bool>,
    /// When it last spoke. A broken connection clears this.
    heard_at: Option<Time>,
    /// The newest of its choices of a trio, as leader, that this node has seen.
    trio_choice: (LeaderId, u32),
    /// A loss that it reports, and until when to believe that.
    loss: Option<(Loss, Time)>,
}

impl Peers {
    pub fn on_link(&mut self, peer: Member, up: bool) {
        self.0[peer].link = Some(up);
        self.0[peer].heard_at.take_if(|_| !up);
    }

    pub fn on_message(&mut self, peer: Member, now: Time) {
        self.0[peer].heard_at = Some(now);
    }

    pub fn is_linked(&self, peer: Member) -> bool {
        self.0[peer].link == Some(true)
    }

    /// Its connection broke, and it has said nothing since.
    pub fn is_disconnected(&self, peer: Member) -> bool {
        self.0[peer].link == Some(false) && self.0[peer].heard_at.is_none()
    }

    pub fn heard_at(&self, peer: Member) -> Option<Time> {
        self.0[peer].heard_at
    }

    /// Returns false if this leader has changed its choice since. Such a late append could ask again for a permit that
    /// has been dropped, which would hold up the next recovery.
    #[must_use]
    pub fn learn_trio_choice(&mut self, peer: Member, leader_id: LeaderId, number: u32) -> bool {
        let known = &mut self.0[peer].trio_choice;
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
        self.0.0.iter().filter_map(|peer| peer.loss).find(|&(_, until)| now < until).map(|(loss, _)| loss)
    }

    /// A target or a leader is newer evidence than a peer's report of loss. A report that still holds is repeated.
    pub fn forget_reported_losses(&mut self) {
        self.0.0.iter_mut().for_each(|peer| peer.loss = None);
    }
}
