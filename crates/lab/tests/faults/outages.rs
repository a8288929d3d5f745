//! Nodes stop and come back, and their disks are honest.

use crate::story::Story;
use anyhow::{Result, ensure};
use caulk_lab::cluster::BACKGROUND;
use caulk_node::State;
use caulk_server::proto::etcdserverpb::kv_client::KvClient;
use caulk_server::proto::etcdserverpb::{PutRequest, RangeRequest};

fn three_lose_power_and_return(returning: usize) -> Result<()> {
    let mut story = Story::begin()?;
    let [leader, b, c, _, _] = story.cast()?;
    let rack = [b, leader, c];
    story.power_loss(&rack)?;
    story.start(&rack[..returning])?;
    story.expect_writes("their return")?;
    story.finish()
}

#[test]
fn three_lose_power_and_all_return() -> Result<()> {
    three_lose_power_and_return(3)
}

#[test]
fn three_lose_power_and_two_return() -> Result<()> {
    three_lose_power_and_return(2)
}

#[test]
fn three_lose_power_and_one_returns() -> Result<()> {
    three_lose_power_and_return(1)
}

#[test]
fn two_survivors_refuse_until_a_third_returns() -> Result<()> {
    let mut story = Story::begin()?;
    let [leader, b, c, d, e] = story.cast()?;
    story.power_loss(&[c, d, e])?;
    story.expect_refusal(&[leader, b], "no quorum", |status| !status.takes_writes)?;
    story.start(&[e])?;
    story.expect_writes("the third's return")?;
    story.finish()
}

#[test]
fn all_five_crash_and_three_return() -> Result<()> {
    let mut story = Story::begin()?;
    let all @ [_, _, c, d, e] = story.cast()?;
    story.crash(&all);
    story.start(&[c, d, e])?;
    story.expect_writes("their return")?;
    story.finish()
}

#[test]
fn all_five_lose_power_and_wait_for_the_fifth() -> Result<()> {
    let mut story = Story::begin()?;
    let all @ [a, b, c, d, e] = story.cast()?;
    story.power_loss_then_resume(&all)?;
    story.start(&[a, b, c, d])?;
    story.expect_waiting(&[a, b, c, d], &[e])?;
    story.start(&[e])?;
    story.expect_writes("the fifth's return")?;
    story.finish()
}

#[test]
fn with_disks_declared_honest_any_three_resume() -> Result<()> {
    let mut story = Story::begin_with(5, &["--fsync-window", "0"])?;
    let all @ [_, _, c, d, e] = story.cast()?;
    story.power_loss_then_resume(&all)?;
    story.start(&[c, d, e])?;
    story.expect_writes("their return")?;
    story.finish()
}

#[test]
fn strict_recovery_does_not_believe_two_survivors() -> Result<()> {
    let mut story = Story::begin_with(5, &["--strict-recovery"])?;
    let [a, b, c, _, _] = story.cast()?;
    story.power_loss(&[a, b, c])?;
    story.start(&[a])?;
    story.expect_waiting(&[a], &[b, c])?;
    story.start(&[b, c])?;
    story.expect_writes("all five answered")?;
    story.finish()
}

#[test]
fn a_paused_leader_is_replaced_and_serves_nothing_stale() -> Result<()> {
    let mut story = Story::begin()?;
    let [leader, ..] = story.cast::<5>()?;
    story[leader].pause();
    story.expect_writes("the pause")?;
    story[leader].resume();
    story.write_segments(1)?;
    story.finish()
}

#[test]
fn a_cut_off_member_serves_an_old_value_only_to_a_read_that_allows_it() -> Result<()> {
    let story = Story::begin_idle(5, &[])?;
    let [leader, alone, ..] = story.cast::<5>()?;
    let connect = |node: usize| BACKGROUND.block_on(KvClient::connect(story[node].endpoint()));
    let (mut writer, mut reader) = (connect(leader)?, connect(alone)?);
    let mut put = |value: &'static str| {
        BACKGROUND.block_on(writer.put(PutRequest {
            key: "k".into(),
            value: value.into(),
            ..Default::default()
        }))
    };
    let mut get = |serializable| {
        let range = reader.range(RangeRequest { key: "k".into(), serializable, ..Default::default() });
        BACKGROUND.block_on(range).map(|response| response.into_inner().kvs.pop().unwrap_or_default().value)
    };
    put("old")?;
    ensure!(get(false)? == "old");
    story.cut_off(&[alone]);
    put("new")?;
    let stale = get(false);
    ensure!(stale.is_err(), "a linearizable read got {stale:?}");
    ensure!(get(true)? == "old");
    story.finish()
}

#[test]
fn a_leader_cut_off_with_one_follower_is_replaced() -> Result<()> {
    let story = Story::begin()?;
    let [leader, b, ..] = story.cast::<5>()?;
    story.cut_off(&[leader, b]);
    story.expect_writes("the cut")?;
    story.write_segments(1)?;
    story.finish()
}

#[test]
fn of_three_members_one_that_lost_power_needs_both_peers() -> Result<()> {
    let mut story = Story::begin_with(3, &[])?;
    let [a, b, _] = story.cast()?;
    story.power_loss(&[a])?;
    story.expect_writes("the leader's end")?;
    story.crash(&[b]);
    story.start(&[a])?;
    story.expect_refusal(&[a], "waiting", |status| status.state == State::Waiting)?;
    story.start(&[b])?;
    story.expect_writes("all three answered")?;
    story.finish()
}

#[test]
fn a_single_member_trusts_its_disk() -> Result<()> {
    let mut story = Story::begin_with(1, &[])?;
    story.forgetful_power_loss(&[0], Default::default(), caulk_lab::disk::Remains::Patchwork)?;
    story.start(&[0])?;
    story.expect_writes("its return")?;
    story.finish()
}

#[test]
fn a_long_election_timeout_still_resumes_in_time() -> Result<()> {
    let mut story = Story::begin_with(5, &["--election-timeout", "5000"])?;
    let [leader, b, c, _, _] = story.cast()?;
    story.power_loss(&[leader, b, c])?;
    story.start(&[b])?;
    story.expect_writes("one returned")?;
    story.finish()
}
