//! How far one call's change of members may have got.

use caulk_consensus::{LeaderId, Time};

#[derive(Default)]
pub(in crate::service::calls) struct ChangeProgress {
    /// On the node that took the call: its attempts, but for those of which their leadership has said that they had no effect.
    pub asked: Vec<(u32, LeaderId)>,
    /// On the leader: this leadership has begun it.
    pub is_begun: bool,
    /// On the leader: it may have been made while this call was not here to see that.
    pub is_inherited: bool,
    /// On the leader: when it last had to wait for another change.
    pub held_up_at: Option<Time>,
}

impl ChangeProgress {
    pub fn may_have_begun(&self) -> bool {
        self.is_begun || self.is_inherited
    }

    /// Returns whether the latest attempt went to another leadership, which may be holding it for lack of this news.
    pub fn handle_not_executed(&mut self, attempt: u32) -> bool {
        let Some(&(_, by)) = self.asked.iter().find(|(each, _)| *each == attempt) else { return false };
        self.asked.retain(|&(each, leader_id)| leader_id != by || each > attempt);
        self.asked.last().is_some_and(|&(_, latest)| latest != by)
    }
}
