//! Whether this node has been removed, by its peers' word. Its own log may end before that entry.
//!
//! What a peer says later undoes nothing. It forgets a removal in time, and on an empty or earlier disk it even welcomes
//! the node. Only a leader shows that the node is a member again.

use caulk_node::Status;
use std::cell::Cell;

#[derive(Default)]
pub(super) struct Removal {
    /// The term and index at which the newest log ends, of the peers that have said so since this node last had a leader. After a
    /// forced recovery, that need not be the longest.
    said: Cell<Option<(u32, u64)>>,
    /// The same for those that have lately said that they have no such member.
    denied: Cell<Option<(u32, u64)>>,
}

impl Removal {
    pub fn hear(&self, log_end: (u32, u64)) {
        self.said.update(|known| known.max(Some(log_end)));
    }

    pub fn hear_of_no_member(&self, log_end: (u32, u64)) {
        self.denied.update(|known| known.max(Some(log_end)));
    }

    /// A peer that has no such member may have missed its addition, or forgotten its removal. It is the second if this node
    /// `is_listed` in its own log, and the peer's goes beyond this node's commit.
    pub fn weigh_denials(&self, status: &Status, is_listed: bool) {
        let commit = (status.commit_term, status.commit_index);
        if let Some(log_end) = self.denied.take().filter(|&end| is_listed && commit.1 > 0 && commit < end) {
            self.hear(log_end);
        }
    }

    /// Whether it stands. `is_taken_back` if the node knows that it was once removed and added again, which a peer that is
    /// behind has missed.
    pub fn review(&self, status: &Status, is_taken_back: bool) -> bool {
        let is_outdated = |log_end| is_taken_back && log_end < (status.commit_term, status.commit_index);
        self.said.update(|known| known.filter(|&log_end| status.leader.is_none() && !is_outdated(log_end)));
        self.said.get().is_some()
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

#[test]
fn a_peer_that_is_ahead_and_has_no_such_member_has_forgotten_its_removal() {
    let stands = |(commit_index, log_end, is_listed)| {
        let (removal, status) =
            (Removal::default(), Status { commit_term: 2, commit_index, ..Status::default() });
        removal.hear_of_no_member(log_end);
        removal.weigh_denials(&status, is_listed);
        removal.review(&status, false)
    };
    let words = [(9, (2, 60), true), (9, (2, 8), true), (9, (2, 60), false), (0, (2, 60), true)];
    assert_eq!(words.map(stands), [true, false, false, false]);
}
