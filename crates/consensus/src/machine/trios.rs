//! R3 in the machine: recording permits, dropping them, and seeing to it that they stay dropped.

use super::Consensus;
use crate::message::Note;
use crate::permits::{Drops, Serial, Trios};
use crate::{Index, Member, Members, TermIndex, Time};

/// A shorter repair is over too soon to be worth the syncs of a permit that may not be needed.
const LONG_REPAIR_SLICES: u64 = 4;

/// Permits that were dropped so lately that the disk could forget it.
pub struct FreshDrop {
    trios: Trios,
    serial: Serial,
    /// The peers that are known to remember it.
    heard: Members,
    repeat_at: Time,
    until: Time,
}

impl Consensus {
    /// The permits that could bar this node from recovering if it lost power now. One that was dropped counts until
    /// a node outside its trio remembers that.
    pub fn permits(&self) -> impl Iterator<Item = Members> {
        let (me, has_trios, held) = (self.config.me, self.config.has_trios(), self.permits.held());
        let fresh = self.fresh_drop.as_ref().filter(|fresh| self.now < fresh.until);
        let (dropped, heard) = fresh.map(|fresh| (fresh.trios, fresh.heard)).unwrap_or_default();
        let bars = move |trio: Members| held.contains(trio) || heard.except(trio).is_empty();
        held.union(dropped).iter().filter(move |&trio| has_trios && trio.contains(me) && bars(trio))
    }

    /// R3: records a permit for `trio`. Returns it if it is aged, for a promise that reaches `upto`.
    pub(super) fn use_permit(&mut self, trio: Option<Members>, upto: Index) -> Option<Members> {
        let trio = self.aged_permit(trio)?;
        self.permits.owe(TermIndex { term: self.term, index: upto });
        Some(trio)
    }

    pub(super) fn aged_permit(&mut self, trio: Option<Members>) -> Option<Members> {
        let trio = trio.filter(|trio| trio.len() == 3 && trio.contains(self.config.me))?;
        if self.permits.record(trio, &mut self.rng) {
            self.out.save();
        }
        self.permits.is_aged(trio, self.now).then_some(trio)
    }

    /// R3: once four nodes hold all that was promised under a permit, no trio hides anything.
    pub(super) fn release_permits(&mut self, trio: Option<Members>, wide: Option<Index>) {
        let (now, held) = (self.now, self.permits.held());
        self.fresh_drop.take_if(|fresh| fresh.until <= now);
        if let (None, Some(index)) = (trio, wide)
            && self.permits.release(TermIndex { term: self.term, index })
        {
            self.out.save();
            self.permits.take_serials().for_each(|serial| _ = self.drops[self.config.me].learn(serial));
            self.fresh_drop = Some(FreshDrop {
                trios: self.fresh_drop.as_ref().map_or(held, |earlier| earlier.trios.union(held)),
                serial: self.permits.serial(),
                heard: Members::default(),
                repeat_at: now,
                // W runs from a sync that has yet to be made.
                until: now + self.config.fsync_window * 2,
            });
        }
        if let Some(fresh) = self.fresh_drop.as_mut().filter(|fresh| fresh.repeat_at <= now) {
            fresh.repeat_at = now + self.config.heartbeat_interval;
            let unheard = self.config.peers().except(fresh.heard);
            self.tell_of_own_drops(unheard, true);
        }
    }

    /// This node has a long repair before it, after which it and the two `witnesses` may be all there is. A permit
    /// promises nothing until it is used, and ages by being on disk, whatever the state of the log.
    pub(super) fn foresee_trio(&mut self, witnesses: Members) {
        let trio = witnesses.with(self.config.me);
        let is_long = self.lacking_bytes() > LONG_REPAIR_SLICES * self.config.io_unit_bytes;
        if self.config.has_trios() && trio.len() == 3 && is_long && self.leader().is_none() {
            self.aged_permit(Some(trio));
            witnesses.iter().for_each(|peer| self.note(peer, Note::Trio(trio)));
        }
    }

    pub(super) fn on_trio_foreseen(&mut self, trio: Members) {
        if self.is_serving() && self.leader().is_none() {
            self.aged_permit(Some(trio));
        }
    }

    pub(super) fn tell_of_own_drops(&mut self, peers: Members, confirm: bool) {
        self.tell_of_drops(peers, self.config.me, self.drops[self.config.me].newest(), confirm);
    }

    pub(super) fn remind_of_drops(&mut self, member: Member) {
        self.tell_of_drops(Members::default().with(member), member, self.drops[member].clone(), false);
    }

    fn tell_of_drops(&mut self, peers: Members, member: Member, drops: Drops, confirm: bool) {
        for peer in peers.iter().filter(|_| !drops.is_empty()) {
            self.note(peer, Note::Dropped { member, drops: drops.clone(), confirm });
        }
    }

    pub(super) fn on_dropped(&mut self, from: Member, member: Member, drops: Drops, confirm: bool) {
        if member == self.config.me {
            return drops.iter().for_each(|serial| self.on_own_drop(from, serial));
        } else if !self.config.peers().contains(member) {
            return;
        }
        let news = drops.iter().filter(|&serial| self.drops[member].learn(serial)).count();
        if confirm {
            self.remind_of_drops(member);
        }
        // A leader is in touch with one at least of the two that the trio left out, as the member may not be.
        if news > 0 && from == member && self.leadership().is_some() {
            self.tell_of_drops(self.config.peers().without(member), member, drops, false);
        }
    }

    fn on_own_drop(&mut self, remembered_by: Member, serial: Serial) {
        if let Some(fresh) = self.fresh_drop.as_mut().filter(|fresh| fresh.serial == serial) {
            fresh.heard = fresh.heard.with(remembered_by);
        }
        if self.permits.release_again(serial) {
            self.out.save();
        }
    }
}
