//! The round in which the members change: one is removed and added again, with an outage in the middle of each.

use super::trial::{Change, Failure, Trial};
use crate::cluster::BACKGROUND;
use crate::grpc::{Pool, Request};
use anyhow::Result;
use caulk_server::proto::etcdserverpb::{MemberPromoteRequest, MemberRemoveRequest};
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The removed member is left running, and comes back with its disk or an empty one.
pub fn remove_and_add_again(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    let (node, address) = (order[0], trial.cluster[order[0]].peer_address);
    if let Ok(Some(member)) = trial.cluster.member(address) {
        interrupt(trial, order, MemberRemoveRequest { id: member.id })?;
    }
    trial.cluster.remove_member(address).map_err(Failure::NeedlessRefusal)?;
    trial.require_writes("a member was removed")?;
    trial.wait_and_check(500)?;

    trial.crash(&[node])?;
    if trial.rng.bool() {
        trial.cut_power(&[node], &[])?;
        trial.cluster[node].wipe()?;
        // A copy of its earlier directory would be another directory, and no longer an old image of this one.
        trial.backups.remove(&node);
    }
    trial.cluster.catch_up_as_learner(node).map_err(Failure::NeedlessRefusal)?;
    if let Ok(Some(member)) = trial.cluster.member(address) {
        // Until then it would only be refused for lagging.
        std::thread::sleep(2 * trial.window);
        interrupt(trial, order, MemberPromoteRequest { id: member.id })?;
    }
    if trial.round.was_recovered {
        // A forced recovery keeps only the voters.
        trial.cluster.catch_up_as_learner(node).map_err(Failure::NeedlessRefusal)?;
    }
    trial.cluster.promote(address).map_err(Failure::NeedlessRefusal)
}

/// Asks for a change, which takes a little over the fsync window, and has some nodes fail before or just after its
/// end. Any three disks of five may forget. Of three members one may, since two voters commit at once on both.
fn interrupt(trial: &mut Trial, order: &[usize], request: impl Request + 'static) -> Result<(), Failure> {
    let pool = Pool::of_one(&trial.cluster[order[1]].endpoint(), CALL_TIMEOUT, BACKGROUND.handle())?;
    let call = BACKGROUND.spawn(async move { drop(pool.call(&request).await) });
    trial.wait_and_check(trial.window.as_millis() as u64 * 5 / 4 + 100)?;
    let some: Vec<_> = order.iter().copied().filter(|_| trial.rng.u8(..3) > 0).collect();
    let counted = trial.cluster[order[0]].status().is_ok_and(|status| status.counts);
    trial.round.change = Some(Change { node: order[0], counted });
    trial.announce("an outage during a change of members");
    if trial.rng.bool() {
        trial.crash(&some)?;
    } else {
        let mut forgetful = order.to_vec();
        trial.rng.shuffle(&mut forgetful);
        forgetful.truncate(if order.len() == 5 { 3 } else { 1 });
        trial.cut_power(&some, &forgetful)?;
    }
    call.abort();
    order.iter().try_for_each(|&node| trial.bring_back(node))?;
    trial.require_writes("all were back from an outage during a change of members")?;
    trial.round.change = None;
    Ok(())
}
