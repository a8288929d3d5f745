//! R7: admitting the holder of a seat, and moving a seat to a newcomer who knocks.
//!
//! A replaced machine may still be alive behind a partition, so only one address at a time may speak for a member.
//! `crate::seats` has the two steps of a move.

use super::Consensus;
use crate::health::Recovery;
use crate::message::{Body, Note};
use crate::seats::{Admission, Moves};
use crate::{AckBound, Member, Message, PerMember, Seats, Time, Trios};

#[derive(Default)]
pub(super) struct Knocks {
    /// When each seat's holder last spoke. This outlasts a broken link, for a newcomer's call breaks the holder's.
    seat_used_at: PerMember<Option<Time>>,
    /// The address that is knocking for each seat, since when, and when it last did.
    knocks: PerMember<Option<(String, Time, Time)>>,
}

impl Knocks {
    pub fn on_seat_used(&mut self, member: Member, now: Time) {
        self.seat_used_at[member] = Some(now);
    }
}

impl Consensus {
    /// R7: a node at `address` says that it is `member`, and has no seat. It gets one if the holder is gone.
    pub fn handle_knock(&mut self, now: Time, member: Member, address: &str) {
        self.cx.now = now;
        let silence = self.cx.config.election_timeout * 2;
        // A lone knock may be an old message, from a machine that has been replaced since.
        let earlier =
            self.knocks.knocks[member].take().filter(|(from, _, at)| from == address && now < *at + silence);
        let since = earlier.map_or(now, |(_, since, _)| since);
        self.knocks.knocks[member] = Some((address.into(), since, now));
        if !self.seats().is_elsewhere(member, address) || now < since + self.cx.config.election_timeout {
            return;
        }
        if let Some((leader, _)) = self.follower.leader() {
            // The newcomer knows only the addresses that it was given, which may be those of the founding.
            if self.seats().moved_to(leader).is_some() {
                self.cx.note(leader, Note::Knock { member, address: address.into() });
            }
            return;
        }
        let is_vacant = self.health.leader().is_some_and(|leader| leader.since() + silence <= now)
            && self.knocks.seat_used_at[member].is_none_or(|at| at + silence <= now);
        if self.seats().barred(self.cx.config.peers()).is_empty() && is_vacant {
            self.raise_seats(vec![(member, self.seats().barred_for(member, address))]);
            // The newcomer is given its time to speak before anyone can take the seat from it.
            self.knocks.on_seat_used(member, now);
        }
    }

    /// R7: whether the sender has the seat of the member that it speaks for.
    pub(super) fn admit(&mut self, from: Member, message: &Message) -> bool {
        if let Body::Note(Note::Seats(seats)) = &message.body {
            self.raise_seats(seats.clone());
        }
        let mut admission = self.seats().admission(from, &message.claim);
        if admission != Admission::Admit || !self.seats().is_known(from) {
            self.raise_seats(Seats::claimed(&message.claim).map(|seat| (from, seat)).into_iter().collect());
            admission = self.seats().admission(from, &message.claim);
        }
        match admission {
            Admission::Inform if !matches!(message.body, Body::Note(Note::Seats(_))) => {
                self.cx.note(from, Note::Seats(self.seats().all(self.cx.config.everyone())));
            }
            Admission::Knock => self.handle_knock(self.cx.now, from, &message.claim.address),
            _ => {}
        }
        admission == Admission::Admit
    }

    pub(super) fn raise_seats(&mut self, seats: Moves) {
        for (member, seat) in seats {
            let is_own = member == self.cx.config.me;
            // A machine that has been replaced keeps its old claim, and is refused. With none it would knock.
            if is_own && self.seats().takes_away(member, &self.cx.config.address, &seat) {
                continue;
            }
            let changes_hands = self.seats().changes_hands(member, &seat);
            if !self.cx.raise_seat(member, seat) {
                continue;
            }
            if is_own && changes_hands {
                self.on_own_seat_moved();
            }
            if self.seats().moved_to(member).is_some() {
                // Whatever the old holder said is void.
                self.begin_round();
                if let Some(leader) = self.health.leader_mut() {
                    leader.restart_moves();
                }
            }
        }
    }

    /// R7: another machine may have made any promise for this member since this disk last spoke for it.
    fn on_own_seat_moved(&mut self) {
        self.recovery = Some(Recovery::begin(&mut self.cx));
        self.resign("its seat has moved");
        self.health.doubt(self.evidence().with_bound(AckBound::OPEN_ENDED));
        self.cx.hard.reset_permits(Trios::ALL);
        self.quiet_until = self.cx.now + self.cx.config.fsync_window;
        self.change_nonce();
    }
}
