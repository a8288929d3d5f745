//! K1: beside a power-safe keeper, a write survives though every voter's disk drops it.

use crate::story::{EVENTUALLY, Story, WINDOW};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::poll;
use caulk_lab::disk::damage::Files;
use caulk_lab::disk::{PowerLoss, Remains, Rng, wall_clock};
use caulk_node::{State, Status};

/// The story, and the keeper that is its backstop.
fn begin() -> Result<(Story, usize)> {
    let mut story = Story::begin_idle_with_keepers(&["--fsync-window", "5s"])?;
    let keeper = story.keepers()[0];
    story.crash(&[keeper]);
    story[keeper].args.push("--power-safe-disk".into());
    story.start(&[keeper])?;
    expect_backstop(&story, true)?;
    Ok((story, keeper))
}

fn expect_backstop(story: &Story, has_one: bool) -> Result<()> {
    let says_so = || {
        let leader = &story[story.leader()?];
        let is_exported = leader.metrics(["caulk_has_backstop"]).ok()? == [f64::from(u8::from(has_one))];
        (is_exported && leader.status().ok()?.has_backstop() == Some(has_one)).then_some(())
    };
    poll(EVENTUALLY, says_so).with_context(|| format!("no leader says {has_one}\n{}", story.describe()))
}

#[test]
fn a_quiet_cluster_whose_disks_all_go_back_to_one_instant_keeps_its_last_write() -> Result<()> {
    let (mut story, keeper) = begin()?;
    let (voters, everyone) = (story.all(), story.everyone());
    // The write must be so young that a disk may drop it, however busy this machine is.
    let young_write = || {
        let before = wall_clock();
        let value = story.clients.write(voters[0]).ok()?;
        let is_backed = story[story.leader()?].status().ok()?.has_backstop() == Some(true);
        (is_backed && wall_clock() - before < WINDOW / 2).then_some((before, value))
    };
    let (before, value) = poll(EVENTUALLY, young_write).context("no write is taken")?;
    story.crash(&everyone);
    let at = wall_clock();
    for &node in &everyone {
        let forget = if node == keeper { Default::default() } else { at - before };
        story[node].lose_power(PowerLoss { at, forget, remains: Remains::Nothing }, &mut Rng::new())?;
    }
    for &voter in &voters {
        ensure!(story[voter].locate(Files::Any, &value)?.is_empty(), "the disk was to drop the write");
    }
    story.start(&voters)?;
    story.wait_for(&voters, "a wait", EVENTUALLY, |status: &Status| status.state == State::Waiting)?;
    story.start(&everyone[voters.len()..])?;
    story.wait_until_whole()?;
    ensure!(!story[voters[0]].locate(Files::Segments, &value)?.is_empty(), "the write is gone");
    story.clients.start();
    story.expect_writes("the keepers' return")?;
    story.finish()
}

#[test]
fn writes_go_on_without_a_dead_backstop_and_the_operator_is_told() -> Result<()> {
    let (mut story, keeper) = begin()?;
    story.clients.start();
    story.crash(&[keeper]);
    story.expect_writes("the backstop's crash")?;
    expect_backstop(&story, false)?;
    story.start(&[keeper])?;
    expect_backstop(&story, true)?;
    story.finish()
}
