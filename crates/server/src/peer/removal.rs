//! Whether this node has been removed, by its peers' word. Its own log may end before that entry.
//!
//! What a peer says later undoes nothing. It forgets a removal in time, and on an empty or earlier disk it even welcomes
//! the node. Only a leader shows that the node is a member again.

use caulk_node::Status;
use std::cell::Cell;

/// The longest log of a peer that has said so, since this node last had a leader.
#[derive(Default)]
pub(super) struct Removal(Cell<Option<u64>>);

impl Removal {
    pub fn hear(&self, last_index: u64) {
        self.0.update(|known| known.max(Some(last_index)));
    }

    /// Whether it stands. `is_taken_back` if the node knows that it was once removed and added again, which a peer that is
    /// behind has missed.
    pub fn review(&self, status: &Status, is_taken_back: bool) -> bool {
        let is_outdated = |last_index| is_taken_back && last_index < status.commit_index;
        self.0
            .update(|known| known.filter(|&last_index| status.leader.is_none() && !is_outdated(last_index)));
        self.0.get().is_some()
    }
}

#[test]
fn a_member_that_was_added_again_believes_only_a_peer_that_is_not_behind() {
    let (removal, status) = (Removal::default(), Status { commit_index: 9, ..Status::default() });
    let stands = |(last_index, is_taken_back)| {
        removal.hear(last_index);
        removal.review(&status, is_taken_back)
    };
    assert_eq!([(8, true), (8, false), (9, true), (8, true)].map(stands), [false, true, true, true]);
}
