//! A move comes to an end although a person, or a blackout, has come in between.

use super::five_machines;
use super::trial::{FILE, Trial, WAIT};
use anyhow::{Context, Result};
use caulk_lab::cluster::{BACKGROUND, poll};
use caulk_lab::grpc::{Pool, Request};
use caulk_server::proto::etcdserverpb::{
    Member, MemberAddRequest, MemberListRequest, MemberPromoteRequest, MemberRemoveRequest,
};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(60);

/// The lock has the member on m5 move to m6, and nothing has been applied.
fn planned_move() -> Result<Trial> {
    let trial = Trial::found(&five_machines("cell"))?;
    trial.caulk(0, &format!("fleet status {WAIT}"))?;
    trial.plan(&(five_machines("cell").replace("m5", "m[5-6]") + "retire: {m5: dead}\n"), "off m5 (dead)")?;
    Ok(trial)
}

/// Sends the request that `next` makes of the list of members, until it makes none.
fn amend<R: Request>(trial: &Trial, next: impl Fn(&[Member]) -> Option<R>) -> Result<()> {
    let members = trial.members()?.remove("cell").context("no cluster")?;
    let (dial, (_, url)) = (trial.dial(&members)?, members.iter().find(|it| it.0 == "m1").context("no m1")?);
    let is_done = async || {
        let pool = Pool::of_one_with(&dial, url, PATIENCE, BACKGROUND.handle()).ok()?;
        let listed = pool.call(&MemberListRequest { linearizable: true }).await.ok()?;
        let Some(request) = next(&listed.members) else { return Some(()) };
        _ = pool.call(&request).await;
        None
    };
    poll(PATIENCE, || BACKGROUND.block_on(is_done())).context("the members did not change")
}

#[test]
fn a_move_ends_although_the_old_member_was_removed_by_hand() -> Result<()> {
    let trial = &planned_move()?;
    trial.order("power-off m5")?;
    amend(trial, |members| {
        members.iter().find(|it| it.name == "m5").map(|it| MemberRemoveRequest { id: it.id })
    })?;
    trial.says(0, &format!("fleet apply {WAIT}"), "moved 1 member")?;
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")
}

#[test]
fn a_learner_that_has_no_name_yet_is_named_by_its_machine_after_a_blackout() -> Result<()> {
    let trial = &planned_move()?;
    trial.order("power-off m6")?;
    let members = trial.members()?.remove("cell").context("no cluster")?;
    let address = members.iter().find(|it| it.0 == "m6").context("no m6")?.1.replace(":30000", ":30001");
    let add = || MemberAddRequest { peer_ur_ls: vec![address.clone()], is_learner: true };
    amend(trial, |members| (members.len() == 5).then(add))?;
    trial.order("power-off m[1-5]")?;
    trial.order("power-on m[1-4]")?;
    trial.comes_to_say(3, "fleet recover", "waiting for m6.")?;
    trial.comes_to_say(3, "fleet recover --without m6", "1 cluster can be recovered").map(drop)
}

/// H1301. A move from m3 to m4 has stopped after the promotion, and the next plan has m5 replace both.
#[test]
fn a_move_that_was_left_half_done_is_undone_if_its_newcomer_is_drained() -> Result<()> {
    let file = |machines: &str, retired: &str| {
        let racks = format!("racks:\n  r1: m1.example\n  r2: m2.example\n  r3: {machines}.example\nmachine:");
        let rest = FILE.split_once("machine:").map_or("", |(_, rest)| rest);
        racks
            + &rest.replace("  cell-", "#").replace("small: {voters: 3", "cell: {voters: 3, keepers: 0")
            + retired
    };
    let trial = &Trial::found(&file("m3", ""))?;
    trial.plan(&file("m[3-4]", "retire: {m3: drain}\n"), "1 member to move")?;
    let members = trial.members()?.remove("cell").context("no cluster")?;
    let address = members.iter().find(|it| it.0 == "m4").context("no m4")?.1.replace(":30000", ":30001");
    let add = || MemberAddRequest { peer_ur_ls: vec![address.clone()], is_learner: true };
    amend(trial, |members| (members.len() == 3).then(add))?;
    amend(trial, |members| {
        members.iter().find(|it| it.is_learner).map(|it| MemberPromoteRequest { id: it.id })
    })?;

    trial.plan(&file("m[3-5]", "retire: {m3: drain, m4: drain}\n"), "Wrote")?;
    trial.says(0, &format!("fleet apply {WAIT}"), "moved 1 member")?;
    trial.says(0, &format!("fleet status {WAIT}"), "All is well")
}
