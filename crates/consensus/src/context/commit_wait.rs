//! R14: for how long this node has been waiting for a commit.
//!
//! Heartbeats, votes and acknowledgements are only signs of progress, and a member that is half broken can give them for ever.
//! So whatever must not go on without end is timed by this clock, which only a commit stops. It runs on through campaigns and
//! changes of leader, and so does what it knows of who has failed meanwhile.

use crate::{Index, Member, Members, Time};

#[derive(Default)]
pub struct CommitWait {
    awaited: Option<(Index, Time)>,
    /// The peers whose connections have broken during this wait.
    broken: Members,
    /// The last two that have led during it, the earlier first.
    leaders: [Option<Member>; 2],
}

impl CommitWait {
    /// The node wants the log committed up to `wanted`.
    pub fn observe(&mut self, commit: Index, wanted: Index, now: Time) {
        match &mut self.awaited {
            Some((index, _)) if commit < wanted.min(*index) => *index = wanted.min(*index),
            // The link that has just broken may be the reason.
            None if commit < wanted => self.awaited = Some((wanted, now)),
            _ => {
                *self = CommitWait {
                    awaited: (commit < wanted).then_some((wanted, now)),
                    ..CommitWait::default()
                }
            }
        }
    }

    pub fn note_broken_link(&mut self, peer: Member) {
        self.broken = self.broken.with(peer);
    }

    pub fn note_leader(&mut self, leader: Member) {
        if self.leaders[1] != Some(leader) {
            self.leaders = [self.leaders[1], Some(leader)];
        }
    }

    /// Those of `peers` that have lost a connection or led in vain, as far as the rest `are_enough`. If many have, the fault is not theirs.
    pub fn failing(&self, peers: Members, are_enough: impl Fn(Members) -> bool) -> Members {
        let with_leaders = self.broken.union(self.leaders.into_iter().flatten().collect());
        let rest = [with_leaders, self.broken].map(|failed| peers.except(failed));
        peers.except(rest.into_iter().find(|&rest| are_enough(rest)).unwrap_or(peers))
    }

    /// The entry that is waited for.
    pub fn index(&self) -> Option<Index> {
        self.awaited.map(|(index, _)| index)
    }

    /// When the wait began. It is `now` if there is none.
    pub fn since(&self, now: Time) -> Time {
        self.awaited.map_or(now, |(_, since)| since)
    }
}
