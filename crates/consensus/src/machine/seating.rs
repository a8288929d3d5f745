//! R7 in the machine: admitting the holder of a seat, and moving a seat to a newcomer who knocks.

use super::leader::Leadership;
use super::{Consensus, Role};
use crate::message::{Body, Note};
use crate::seats::{Admission, Moves};
use crate::{Event, Member, Message, Seats, Time};

impl Consensus {
    /// R7: a node at `address` says that it is `member`, and has no seat. It gets one if the holder is gone.
    pub fn handle_knock(&mut self, now: Time, member: Member, address: &str) {
        self.now = now;
        let silence = self.config.election_timeout * 2;
        // A lone knock may be an old message, from a machine that has been replaced since.
        let earlier =
            self.peers[member].knock.take().filter(|(from, _, at)| from == address && now < *at + silence);
        let since = earlier.map_or(now, |(_, since, _)| since);
        self.peers[member].knock = Some((address.into(), since, now));
        if !self.seats.is_elsewhere(member, address) || now < since + self.config.election_timeout {
            return;
        }
        if let Some((leader, _)) = self.leader().filter(|&(leader, _)| leader != self.config.me) {
            // The newcomer knows only the addresses that it was given, which may be those of the founding.
            if self.seats.moved_to(leader).is_some() {
                self.note(leader, Note::Knock { member, address: address.into() });
            }
            return;
        }
        let vacant = |leadership: &Leadership| {
            leadership.since() + silence <= now
                && self.peers[member].seat_used_at.is_none_or(|at| at + silence <= now)
        };
        if self.seats.barred(self.config.peers()).is_empty() && self.leadership().is_some_and(vacant) {
            self.raise_seats(vec![(member, self.seats.barred_for(member, address))]);
            // The newcomer is given its time to speak before anyone can take the seat from it.
            self.peers[member].seat_used_at = Some(now);
        }
    }

    /// R7: whether the sender has the seat of the member that it speaks for.
    pub(super) fn admit(&mut self, from: Member, message: &Message) -> bool {
        if let Body::Note(Note::Seats(seats)) = &message.body {
            self.raise_seats(seats.clone());
        }
        let mut admission = self.seats.admission(from, &message.claim);
        if admission != Admission::Admit || !self.seats.is_known(from) {
            self.raise_seats(Seats::claimed(&message.claim).map(|seat| (from, seat)).into_iter().collect());
            admission = self.seats.admission(from, &message.claim);
        }
        match admission {
            Admission::Inform if !matches!(message.body, Body::Note(Note::Seats(_))) => {
                self.note(from, Note::Seats(self.seats.all(self.config.everyone())));
            }
            Admission::Knock => self.handle_knock(self.now, from, &message.claim.address),
            _ => {}
        }
        admission == Admission::Admit
    }

    pub(super) fn raise_seats(&mut self, seats: Moves) {
        for (member, seat) in seats {
            // A machine that has been replaced keeps its old claim, and is refused. With none it would knock.
            if member == self.config.me && self.seats.takes_away(member, &self.config.address, &seat) {
                continue;
            }
            let moved_before = self.seats.moved_to(member).map(String::from);
            let changes_hands = self.seats.changes_hands(member, &seat);
            if !self.config.everyone().contains(member) || !self.seats.raise(member, seat) {
                continue;
            }
            self.out.save();
            if member == self.config.me && changes_hands {
                self.on_own_seat_moved();
            }
            let Some(address) = self.seats.moved_to(member) else { continue };
            if moved_before.as_deref() != Some(address) {
                self.out.tell(Event::Moved { member, address: address.into() });
            }
            // Whatever the old holder said is void.
            self.new_round();
            if let Role::Leader(leadership) = &mut self.role {
                leadership.restart_moves();
            }
        }
    }
}
