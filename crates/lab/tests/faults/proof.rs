//! By default a cluster goes on after a blackout only with proof that no write is missing, or on a person's word.

use crate::forced_recovery::{accept_loss, compaction_for_a_watch_from, read, recover};
use crate::revisions::{events_at, events_from};
use crate::story::{EVENTUALLY, LONG_ENOUGH, Story, WINDOW};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, caulk, poll};
use caulk_lab::disk::Remains;
use caulk_lab::grpc::Failure;
use caulk_node::LossCause;
use caulk_server::proto::etcdserverpb::PutRequest;
use serde_json::Value;
use tonic::Code;

fn put(story: &Story) -> Result<i64> {
    let request = PutRequest { key: "k".into(), ..Default::default() };
    Ok(story[0].call(&request)??.header.context("no header")?.revision)
}

fn expect_a_want_of_proof(story: &Story) -> Result<()> {
    story.expect_refusal(&story.all(), "a want of proof", |status| {
        status.loss.as_ref().is_some_and(|loss| loss.cause == LossCause::Unproven && !loss.certain)
    })
}

/// Returns once the first node has applied the gap that follows `kept`.
fn go_on(story: &Story, kept: i64) -> Result<()> {
    ensure!(accept_loss(story)?.contains("The history is kept"));
    story.wait_for(&story.all(), "a gap", PROMISED_RECOVERY, |status| status.revision > kept).map(drop)
}

#[test]
fn an_honest_blackout_needs_one_command_and_keeps_the_history() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let (all, kept) = (story.all(), put(&story)?);
    story.power_loss(&all)?;
    story.start(&all)?;
    expect_a_want_of_proof(&story)?;
    let said = String::from_utf8(caulk(["status", "--endpoints", &story.endpoints().join(",")])?.stdout)?;
    ensure!(said.contains("no loss is known") && said.contains("`caulk recover --accept-loss`"), "{said}");
    let plan = serde_json::from_str::<Value>(&recover(&story, &["--json"])?.1)?["plan"].take();
    ensure!(plan["gives_up_writes"] == false && plan["may_give_up_writes"] == true, "{plan}");
    // A client that has reconnected must not be told to give its watch up.
    let endpoint = story[0].endpoint();
    let watch = std::thread::spawn(move || {
        let is_passing = |error: &anyhow::Error| {
            error.downcast_ref::<Failure>().is_some_and(|failure| failure.code() == Some(Code::Unavailable))
        };
        let attempt =
            || Some(events_at(&endpoint, kept + 1, 1)).filter(|it| !it.as_ref().is_err_and(is_passing));
        poll(EVENTUALLY, attempt).context("the watch never went on")?
    });
    // To look changes nothing.
    expect_a_want_of_proof(&story)?;

    go_on(&story, kept)?;
    let new = put(&story)?;
    ensure!(
        watch.join().expect("it does not panic")? == [new] && events_from(&story, kept, 2)? == [kept, new]
    );
    ensure!(read(&story, 0, kept)?.kvs.iter().any(|kv| kv.mod_revision == kept));
    story.end()
}

/// K1.
#[test]
fn a_write_that_all_five_dropped_is_reported_and_its_watcher_is_told() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let (all, kept) = (story.all(), put(&story)?);
    std::thread::sleep(LONG_ENOUGH);
    let lost = put(&story)?;
    story.forgetful_power_loss(&all, WINDOW, Remains::Nothing)?;
    story.start(&all)?;
    expect_a_want_of_proof(&story)?;

    go_on(&story, lost)?;
    let new = put(&story)?;
    ensure!(compaction_for_a_watch_from(&story, lost + 1)? == new - 1);
    ensure!(events_from(&story, kept + 1, 1)? == [new]);
    story.end()
}

#[test]
fn three_voters_need_no_person_after_a_clean_shutdown_or_a_crash() -> Result<()> {
    let mut story = Story::begin_with(3, &[])?;
    let all = story.all();
    all.iter().for_each(|&node| _ = story[node].stop());
    story.power_loss(&all)?;
    story.start(&all)?;
    story.expect_writes("a clean shutdown")?;
    story.wait_until_whole()?;
    story.crash(&all);
    story.start(&all)?;
    story.expect_writes("a crash of all")?;
    story.finish()
}

#[test]
fn the_cluster_resumes_only_once_every_voter_is_told_to() -> Result<()> {
    let mut story = Story::begin_idle(3, &[])?;
    let (all, kept) = (story.all(), put(&story)?);
    story.power_loss_then_resume(&all)?;
    story[2].resumes = false;
    story.start(&all)?;
    expect_a_want_of_proof(&story)?;
    story.power_loss_then_resume(&[2])?;
    story.start(&[2])?;
    story.wait_for(&all, "a gap", PROMISED_RECOVERY, |status| status.revision > kept)?;
    story.end()
}
