//! Who may start the next job for a view.
//!
//! Reads, writes and answers that are rebuilt ask at different moments of a step, and some need more than a job. So whoever asks
//! first, or needs least, would always win. Instead one who is turned away gets a place in line, and what it waits for is kept
//! for it. Each address has one place for each kind of need, so a flood is ahead of others only once.

use crate::api::ClientAddress;
use caulk_consensus::Time;
use std::collections::VecDeque;

/// For each kind of asker. Others get a place as these are served.
const MOST_PLACES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Asker {
    Read,
    /// It asks only when a batch is made.
    Write,
    Rebuild,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Need {
    pub asker: Asker,
    pub address: Option<ClientAddress>,
    /// The one job that may work on a wide range.
    pub is_wide: bool,
    /// That no other job has a part of the pool.
    pub is_large: bool,
}

/// What jobs have left over, and then what those in line have.
#[derive(Clone, Copy)]
pub(super) struct Free {
    pub jobs: usize,
    pub wide: bool,
    pub pool: bool,
}

impl Free {
    fn meets(self, need: Need) -> bool {
        self.jobs > 0 && (self.wide || !need.is_wide) && (self.pool || !need.is_large)
    }

    fn beside(self, need: Need) -> Free {
        let jobs = self.jobs - usize::from(self.meets(need));
        Free { jobs, wide: self.wide && !need.is_wide, pool: self.pool && !need.is_large }
    }
}

/// Each place has the time by which its owner must have asked again.
#[derive(Default)]
pub(super) struct ViewTurns(VecDeque<(Need, Time)>);

impl ViewTurns {
    /// Whether it may start now, in which case it gives up its place. Otherwise it must ask again before `due`.
    pub fn take(&mut self, need: Need, free: Free, due: Time) -> bool {
        let place = self.0.iter().position(|&(other, _)| other == need);
        let ahead = self.0.iter().take(place.unwrap_or(usize::MAX));
        let may_start = ahead.fold(free, |free, &(other, _)| free.beside(other)).meets(need);
        match place {
            Some(at) if may_start => drop(self.0.remove(at)),
            Some(at) => self.0[at].1 = due,
            None if may_start => {}
            None if self.0.iter().filter(|(other, _)| other.asker == need.asker).count() < MOST_PLACES => {
                self.0.push_back((need, due))
            }
            None => {}
        }
        may_start
    }

    pub fn is_pool_awaited(&self) -> bool {
        self.0.iter().any(|(need, _)| need.is_large)
    }

    /// All but writes are about to ask again, unless they have gone, or have been served by another's view.
    pub fn expect_all(&mut self, now: Time) {
        self.0.iter_mut().filter(|(need, _)| need.asker != Asker::Write).for_each(|(_, due)| *due = now);
    }

    /// Returns whether any place has been given up.
    pub fn forget_absent(&mut self, now: Time) -> bool {
        let before = self.0.len();
        self.0.retain(|&(_, due)| now < due);
        self.0.len() < before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: Need = Need { asker: Asker::Write, address: None, is_wide: false, is_large: false };
    const LARGE: Need = Need { asker: Asker::Read, is_large: true, ..SMALL };

    fn free(jobs: usize, pool: bool) -> Free {
        Free { jobs, wide: true, pool }
    }

    #[test]
    fn what_one_waits_for_is_kept_for_it_and_the_rest_is_not() {
        let mut turns = ViewTurns::default();
        assert!(!turns.take(LARGE, free(1, false), Time::MAX) && turns.is_pool_awaited());
        assert!(turns.take(SMALL, free(1, false), Time::MAX));
        assert!(!turns.take(SMALL, free(1, true), Time::MAX));
        assert!(turns.take(LARGE, free(1, true), Time::MAX) && !turns.is_pool_awaited());
        assert!(!turns.take(LARGE, free(1, true), Time::MAX), "it is now behind the other");
    }

    #[test]
    fn one_who_does_not_come_loses_its_place() {
        let (mut turns, [now, due]) = (ViewTurns::default(), [1, 2].map(Time::from_secs));
        assert!(!turns.take(LARGE, free(0, true), due) && !turns.take(SMALL, free(0, true), due));
        assert!(!turns.forget_absent(now));
        turns.expect_all(now);
        assert!(turns.forget_absent(now) && !turns.take(LARGE, free(1, true), Time::MAX));
        assert!(turns.forget_absent(due) && turns.take(LARGE, free(1, true), Time::MAX));
    }
}
