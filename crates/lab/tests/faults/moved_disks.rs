//! R6: what a machine remembers of a member, once the member's disk is gone or has been elsewhere.

use crate::forced_recovery::{accept_loss, wait_for_state};
use crate::loss::expect_lost;
use crate::story::Story;
use anyhow::Result;
use caulk_lab::cluster::Link;
use caulk_node::State;
use std::path::PathBuf;

/// Crashes a member and starts its disk on another machine, at the same address. Returns the memory of the
/// machine that it left, which keeps its power.
fn move_disk(story: &mut Story, node: usize) -> Result<PathBuf> {
    story.crash(&[node]);
    let elsewhere = story[node].run_dir.with_added_extension("elsewhere");
    let left = std::mem::replace(&mut story[node].run_dir, elsewhere);
    story.start(&[node])?;
    Ok(left)
}

/// Only the `holders` and `moved` have the newest writes, and all are wiped. `moved` returns to a machine that
/// remembers it from before those writes. To believe that memory would be to go on without them.
fn expect_no_new_history(mut story: Story, holders: &[usize], moved: usize, memory: PathBuf) -> Result<()> {
    let all = [holders, &[moved]].concat();
    story.crash(&all);
    story.power_loss(holders)?;
    story.wipe(&all)?;
    story[moved].run_dir = memory;
    story.heal();
    story.start(&all)?;
    story.expect_refusal(&story.all(), "a loss", |status| status.state == State::Lost)?;
    story.end()
}

#[test]
fn a_disk_that_moves_under_load_and_moves_back_loses_nothing() -> Result<()> {
    let mut story = Story::begin()?;
    let [leader, ..] = story.cast::<5>()?;
    let memory = move_disk(&mut story, leader)?;
    story.wait_until_whole()?;
    story.write_segments(1)?;
    story.crash(&[leader]);
    story[leader].run_dir = memory;
    story.finish()
}

#[test]
fn a_wiped_member_does_not_believe_the_machine_that_it_had_left() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    let memory = move_disk(&mut story, c)?;
    story.wait_until_whole()?;
    story.cut_off(&[d, e]);
    story.expect_writes("two were cut off")?;
    story.landmark(&[a, b, c])?;
    expect_no_new_history(story, &[a, b], c, memory)
}

/// The one that keeps its disk never hears from it on the second machine. Three must (R12).
#[test]
fn nor_if_those_who_saw_it_leave_are_wiped_too() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    story.set_links(&[c], &[d, e], Link::Cut);
    story.set_links(&[d, e], &[c], Link::Cut);
    let memory = move_disk(&mut story, c)?;
    wait_for_state(&story, &[c], State::Waiting)?;
    story.set_links(&[c], &[d], Link::Open);
    story.set_links(&[d], &[c], Link::Open);
    story.wait_until_serving(&[c])?;
    story.cut_off(&[d, e]);
    story.expect_writes("two were cut off")?;
    story.landmark(&[a, b, c])?;
    expect_no_new_history(story, &[a, b, d], c, memory)
}

/// It goes to a second machine, wiped back to the first, and wiped to the second again.
#[test]
fn nor_after_going_to_and_fro_among_three_members() -> Result<()> {
    let mut story = Story::begin_with(3, &[])?;
    let [a, b, c] = story.cast()?;
    let first = move_disk(&mut story, c)?;
    story.wait_until_whole()?;
    story.crash(&[c]);
    story[c].wipe()?;
    let second = std::mem::replace(&mut story[c].run_dir, first);
    story.start(&[c])?;
    story.wait_until_whole()?;
    story.cut_off(&[b]);
    story.expect_writes("one was cut off")?;
    story.landmark(&[a, c])?;
    expect_no_new_history(story, &[a], c, second)
}

/// Their memos may be stale, so the cluster must report a possible loss and wait for an operator.
fn wipe_three_and_recover(story: &mut Story, three: &[usize]) -> Result<()> {
    story.crash(three);
    story.wipe(three)?;
    story.start(three)?;
    expect_lost(story, |loss| !loss.certain)?;
    accept_loss(story)?;
    story.expect_writes("recover")
}

/// The clients go on calling throughout, and every write that was acknowledged must be there in the end.
#[test]
fn three_disks_wiped_on_machines_that_kept_their_power_wait_for_recover() -> Result<()> {
    let mut story = Story::begin()?;
    let [_, _, c, d, e] = story.cast()?;
    wipe_three_and_recover(&mut story, &[c, d, e])?;
    story.finish_after_a_loss()
}

#[test]
fn three_disks_wiped_under_running_nodes() -> Result<()> {
    let mut story = Story::begin()?;
    let [_, _, c, d, e] = story.cast()?;
    // Paused, or the first could be mended before the last is reached.
    [c, d, e].iter().for_each(|&node| story[node].pause());
    story.wipe(&[c, d, e])?;
    [c, d, e].iter().for_each(|&node| story[node].resume());
    story.write_segments(3)?;
    story.finish()
}

#[test]
fn three_disks_wiped_again_and_again() -> Result<()> {
    let mut story = Story::begin()?;
    for round in 0..3 {
        // The leader is spared, so that no wiped node had an entry of which there is no other copy.
        let [_, followers @ ..] = story.cast::<5>()?;
        wipe_three_and_recover(&mut story, &followers[round / 2..][..3])?;
    }
    story.finish_after_a_loss()
}

/// The runbook has an operator try another directory, and keep the first. The machine's memory of the first is
/// then out of date.
#[test]
fn a_member_that_returns_to_its_first_directory_is_not_believed() -> Result<()> {
    let mut story = Story::begin_with(3, &[])?;
    let [a, b, c] = story.cast()?;
    story.crash(&[c]);
    let second = story[c].data_dir.with_added_extension("second");
    let first = std::mem::replace(&mut story[c].data_dir, second);
    story.start(&[c])?;
    story.wait_until_whole()?;
    story.crash(&[b]);
    story.landmark(&[a, c])?;
    story.crash(&[a, c]);
    story[c].data_dir = first;
    story.start(&[b, c])?;
    story.expect_waiting(&[c], &[a])?;
    story.start(&[a])?;
    story.expect_writes("the third returned")?;
    story.finish()
}

/// A reboots without its mount, and is refilled on the empty directory. To believe its real disk afterwards would be to
/// go on with the two laggards, and without the 200 writes.
#[test]
fn a_disk_that_is_mounted_again_does_not_roll_history_back() -> Result<()> {
    let mut story = Story::begin()?;
    let [b, a, c, d, e] = story.cast()?;
    story.power_loss(&[a])?;
    let empty = story[a].data_dir.with_added_extension("unmounted");
    let real = std::mem::replace(&mut story[a].data_dir, empty);
    story.start(&[a])?;
    story.wait_until_whole()?;

    story.crash(&[d, e]);
    story.expect_writes("two went down")?;
    story.clients.write_many_through(a, 200)?;
    story.crash(&[b, c]);
    story.power_loss(&[a])?;
    story[a].data_dir = real;
    story.start(&[a, d, e])?;
    story.expect_refusal(&[a, d, e], "no leader", |status| !status.takes_writes)?;
    story.start(&[b, c])?;
    story.expect_writes("those with the writes returned")?;
    story.finish()
}

/// L61. Either disk could have the only copy of a write.
#[test]
fn after_a_blackout_each_disk_is_awaited_until_it_is_mounted_or_given_up() -> Result<()> {
    let mut story = Story::begin()?;
    let all @ [_, _, _, late, gone] = story.cast()?;
    story.power_loss_then_resume(&all)?;
    story[gone].wipe()?;
    let empty = story[late].data_dir.with_added_extension("unmounted");
    let real = std::mem::replace(&mut story[late].data_dir, empty);
    story.start(&all)?;
    story.expect_waiting(&all, &[late, gone])?;
    story.crash(&[late]);
    story[late].data_dir = real;
    story.start(&[late])?;
    story.expect_waiting(&all, &[gone])?;
    accept_loss(&story)?;
    story.expect_writes("recover")?;
    story.finish_after_a_loss()
}
