//! Moves leaders. Elections and restarts know nothing of ranks, and heap leaders on a few machines.

use super::census::{Seen, see};
use super::holds;
use super::work::{Hindrance, Work};
use crate::status::Condition;
use caulk_fleet::{Lock, Member};
use caulk_server::proto::etcdserverpb::{MoveLeaderRequest, maintenance_client::MaintenanceClient};

/// Has the member of rank 1 lead, unless it is held or its cluster is in trouble. Returns whether the leader has changed.
pub async fn follow_ranks(work: &Work<'_>, lock: &Lock, name: &String) -> Result<bool, Hindrance> {
    // A cluster that has just been founded or changed needs a moment, and nobody's help.
    let is_settling =
        |seen: &Seen| seen.report.condition == Condition::Degraded && seen.report.advice.is_empty();
    let attempt = async || {
        let seen = see(&work.asker, lock, name).await;
        if is_settling(&seen) && seen.leader().is_some_and(|(leader, _)| leader.rank != 1) {
            return Err(Hindrance::for_now("a member is catching up, so the leader stays where it is"));
        }
        match seen.better_leader() {
            Some(member) if holds::list(work, &seen).await?.iter().all(|hold| hold.of != member) => {
                hand_over(work, &seen, member).await.map(|()| true)
            }
            _ => Ok(false),
        }
    };
    work.patiently(attempt).await
}

pub async fn hand_over(work: &Work<'_>, seen: &Seen<'_>, to: &Member) -> Result<(), Hindrance> {
    let transfer = async |session, target_id| {
        MaintenanceClient::new(session).move_leader(MoveLeaderRequest { target_id }).await.map(drop)
    };
    Ok(work.call_about(seen, to, transfer).await?)
}
