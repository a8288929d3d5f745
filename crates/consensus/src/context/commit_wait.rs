//! R14: for how long this node has been waiting for a commit.
//!
//! Heartbeats, votes and acknowledgements are only signs of progress, and a member that is half broken can give them for ever.
//! So whatever must not go on without end is timed by this clock, which only a commit stops. It runs on through campaigns and
//! changes of leader.

use crate::{Index, Time};

#[derive(Default)]
pub struct CommitWait(Option<(Index, Time)>);

impl CommitWait {
    /// The node wants the log committed up to `wanted`.
    pub fn observe(&mut self, commit: Index, wanted: Index, now: Time) {
        let awaited = self.0.map(|(index, since)| (index.min(wanted), since));
        self.0 = awaited.into_iter().chain([(wanted, now)]).find(|&(index, _)| commit < index);
    }

    /// The entry that is waited for.
    pub fn index(&self) -> Option<Index> {
        self.0.map(|(index, _)| index)
    }

    /// When the wait began. It is `now` if there is none.
    pub fn since(&self, now: Time) -> Time {
        self.0.map_or(now, |(_, since)| since)
    }
}
