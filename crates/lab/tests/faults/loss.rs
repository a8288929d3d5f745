//! Promise 2: when an acknowledged write is gone, or may be, the cluster stops and says so.

use crate::story::{EVENTUALLY, FLIP, LONG_ENOUGH, Landmark, Story, WINDOW};
use anyhow::{Result, ensure};
use caulk_lab::cluster::{Link, PROMISED_RECOVERY, caulk};
use caulk_lab::disk::Remains;
use caulk_node::{Loss, State, Status};
use caulk_server::proto::caulk::AppendRequest;
use tonic::Code;

fn is_lost(status: &Status, test: impl Fn(&Loss) -> bool) -> bool {
    status.state == State::Lost && status.loss.as_ref().is_some_and(test)
}

/// Every node reports such a loss, every write is answered `DATA_LOSS`, and `caulk status` fails.
pub fn expect_lost(story: &Story, test: impl Fn(&Loss) -> bool) -> Result<()> {
    story.expect_refusal(&story.all(), "lost", |status| is_lost(status, &test))?;
    for node in story.all() {
        let answer = story.clients.write(node);
        ensure!(
            answer.as_ref().is_err_and(|error| error.code() == Some(Code::DataLoss)),
            "a write got {answer:?}"
        );
    }
    ensure!(!caulk(["status", "--endpoints", &story.endpoints().join(",")])?.status.success());
    Ok(())
}

fn names(landmark: &Landmark) -> impl Fn(&Loss) -> bool {
    |loss| landmark.indexes.contains(&loss.first)
}

#[test]
fn an_entry_ruined_on_all_five_is_named_even_after_another_outage() -> Result<()> {
    let mut story = Story::begin()?;
    let all = story.cast::<5>()?;
    let landmark = story.landmark(&all)?;
    story.write_segments(1)?;
    story.crash(&all);
    story.flip(&all, &landmark)?;
    for _ in 0..2 {
        story.start(&all)?;
        expect_lost(&story, |loss| loss.certain && names(&landmark)(loss))?;
        story.power_loss_then_resume(&all)?;
    }
    story.end()
}

#[test]
fn the_very_last_entry_ruined_on_all_five_is_not_taken_for_a_torn_write() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let all = story.cast::<5>()?;
    let landmark = story.landmark(&all)?;
    story.power_loss_then_resume(&all)?;
    story.flip(&all, &landmark)?;
    story.start(&all)?;
    expect_lost(&story, names(&landmark))?;
    story.end()
}

#[test]
fn an_old_entry_that_rots_on_five_running_nodes_is_found_and_named() -> Result<()> {
    let mut story = Story::begin()?;
    let all = story.cast::<5>()?;
    let landmark = story.landmark(&all)?;
    story.write_segments(2)?;
    // Paused, or the first could be mended from the last before that is reached.
    all.iter().for_each(|&node| story[node].pause());
    story.flip(&all, &landmark)?;
    all.iter().for_each(|&node| story[node].resume());
    story.wait_for(&all, "lost", EVENTUALLY, |status| is_lost(status, names(&landmark)))?;
    expect_lost(&story, |loss| loss.certain && names(&landmark)(loss))?;
    story.end()
}

#[test]
fn three_that_lose_power_and_their_disks_are_a_loss_that_cannot_be_ruled_out() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, _, _] = story.cast()?;
    story.power_loss(&[a, b, c])?;
    story.wipe(&[a, b, c])?;
    story.start(&[a, b, c])?;
    expect_lost(&story, |loss| !loss.certain)?;
    story.end()
}

#[test]
fn five_wiped_disks_do_not_become_a_new_cluster() -> Result<()> {
    let mut story = Story::begin()?;
    let all = story.cast::<5>()?;
    story.crash(&all);
    story.wipe(&all)?;
    story.start(&all)?;
    story.expect_refusal(&all, "not serving", |status| status.state != State::Serving)?;
    story.power_loss_then_resume(&all)?;
    story.wipe(&all)?;
    story.start(&all)?;
    story.expect_refusal(&all, "blank", |status| status.state == State::Blank)?;
    story.end()
}

/// One of the stated limits: the cluster cannot know, and goes on.
#[test]
fn only_a_receipt_reveals_a_write_that_all_five_forgot() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let all @ [leader, ..] = story.cast::<5>()?;
    let append = |story: &Story, after| {
        let request = AppendRequest { data: "a record".into(), after };
        anyhow::Ok(story[leader].call(&request)?.map(|answer| answer.receipt))
    };
    let old = append(&story, None)??;
    std::thread::sleep(LONG_ENOUGH);
    let forgotten = append(&story, old.clone())??;
    story.resume_after_blackouts();
    story.forgetful_power_loss(&all, WINDOW, Remains::Nothing)?;
    story.start(&all)?;
    story.wait_for(&all, "a leader", PROMISED_RECOVERY, |status| status.leader.is_some())?;
    append(&story, old)??;
    let answer = append(&story, forgotten)?;
    ensure!(answer.as_ref().is_err_and(|error| error.code() == Some(Code::FailedPrecondition)), "{answer:?}");
    story.finish()
}

/// Only a leader that was cut off had the entry, so it was never acknowledged. But its mark says that it was
/// finished, and no one can know more until the entry can be read again.
#[test]
fn a_loss_that_has_been_mended_is_not_reported_again() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let all @ [leader, ..] = story.cast::<5>()?;
    let spot = story.ruin_an_entry_that_one_alone_has(leader)?;
    story.expect_refusal(&all, "perhaps lost", |status| is_lost(status, |loss| !loss.certain))?;

    story.power_loss(&[leader])?;
    story[leader].harm(&FLIP, &spot)?;
    story.start(&[leader])?;
    story.wait_until_whole()?;
    story.clients.start();
    story.expect_writes("the entry returned")?;
    story.set_links(&all, &all, Link::Cut);
    story.expect_refusal(&all, "no leader, and no loss", |status| {
        status.leader.is_none() && status.loss.is_none()
    })?;
    story.finish()
}
