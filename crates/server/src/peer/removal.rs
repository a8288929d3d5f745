//! Whether this node has been removed, by its peers' word. Its own log may end before that entry.
//!
//! What a peer says later undoes nothing. It forgets a removal in time, and on an empty or earlier disk it even welcomes
//! the node. Only a leader shows that the node is a member again.

use caulk_node::Status;
use std::cell::Cell;

/// The term and index at which the newest log ends, of the peers that have said so since this node last had a leader. After a
/// forced recovery, that need not be the longest.
#[derive(Default)]
pub(super) struct Removal(Cell<Option<(u32, u64)>>);

impl Removal {
    pub fn hear(&self, log_end: (u32, u64)) {
        self.0.update(|known| known.max(Some(log_end)));
    }

    /// Whether it stands. `is_taken_back` if the node knows that it was once removed and added again, which a peer that is
    /// behind has missed.
    pub fn review(&self, status: &Status, is_taken_back: bool) -> bool {
        let is_outdated = |log_end| is_taken_back && log_end < (status.commit_term, status.commit_index);
        self.0.update(|known| known.filter(|&log_end| status.leader.is_none() && !is_outdated(log_end)));
        self.0.get().is_some()
    }
}

#[test]
fn a_member_that_was_added_again_believes_only_a_peer_that_is_not_behind() {
    let (removal, status) =
        (Removal::default(), Status { commit_term: 2, commit_index: 9, ..Status::default() });
    let stands = |(log_end, is_taken_back)| {
        removal.hear(log_end);
        removal.review(&status, is_taken_back)
    };
    let words = [((2, 8), true), ((2, 8), false), ((2, 9), true), ((2, 8), true)];
    assert_eq!(words.map(stands), [false, true, true, true]);
}

#[test]
fn a_peer_whose_log_a_forced_recovery_has_shortened_is_not_behind() {
    let (removal, status) =
        (Removal::default(), Status { commit_term: 2, commit_index: 109, ..Status::default() });
    removal.hear((9_000_000, 12));
    assert!(removal.review(&status, true));
}
