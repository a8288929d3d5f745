//! A member moves to a new machine only when an administrator says so, and the old machine never counts again.

use crate::story::{LONG_ENOUGH, Story};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, poll};
use caulk_lab::disk::damage::Files;
use caulk_node::State;

#[test]
fn a_replaced_machine_that_is_still_alive_does_not_count() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    story.cut_off(&[e]);
    let mut old = story.move_member(e)?;
    story.wait_until_serving(&[e])?;
    story.landmark(&[a, b, c, d, e])?;

    // With the old machine there would be three.
    story.crash(&[a, b, e]);
    story.heal();
    story.expect_refusal(&[c, d], "no quorum", |status| !status.takes_writes)?;

    // The move is remembered by nodes whose command line still names the old address.
    story.crash(&[c, d]);
    story.start(&[c, d])?;
    story.expect_refusal(&[c, d], "no quorum", |status| !status.takes_writes)?;
    story.start(&[e])?;
    story.expect_writes("the new machine returned")?;
    old.check_alive()?;
    drop(old);
    story.finish()
}

#[test]
fn a_machine_that_only_has_a_members_name_is_not_let_in_even_when_that_member_is_down() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    std::thread::sleep(LONG_ENOUGH);
    let mut old = story.replace(e)?;
    story.start(&[e])?;
    std::thread::sleep(LONG_ENOUGH);
    ensure!(story[e].status()?.state == State::Blank, "it has taken the place of a member that answers");
    let newest = *story.landmark(&[a, b, c, d])?.indexes.end();
    let is_led = || old.status().ok().filter(|status| status.commit_index >= newest);
    poll(PROMISED_RECOVERY, is_led).context("the first machine is no longer led")?;

    old.crash();
    std::thread::sleep(2 * LONG_ENOUGH);
    ensure!(story[e].status()?.state == State::Blank, "it has taken the place of a member that is down");
    story.take_over_from(old.peer_address, e)?;
    story.wait_until_serving(&[e])?;
    story.landmark(&[a, b, c, d, e])?;
    story.finish()
}

/// In the end no address is left that the cluster was founded with, and the leader has moved too.
#[test]
fn all_five_machines_are_replaced_one_by_one() -> Result<()> {
    let mut story = Story::begin()?;
    for node in story.cast::<5>()? {
        drop(story.move_member(node)?);
        story.wait_until_whole()?;
        story.expect_writes("a replacement")?;
    }
    story.finish()
}

#[test]
fn a_member_that_was_removed_while_down_is_refused_when_it_returns_with_its_disk() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    story.crash(&[e]);
    story.remove_member(story[e].peer_address)?;
    let secret = story.landmark(&[a, b, c, d])?;
    // From here on the story's nodes are numbered differently from its clients' endpoints.
    let mut removed = story.take_machine(e);
    let [a, b] = [a, b].map(|node| node - usize::from(node > e));

    removed.start()?;
    let knows = || removed.status().ok().filter(|status| status.removed);
    poll(PROMISED_RECOVERY, knows).with_context(|| format!("it is not told: {}", removed.describe()))?;
    ensure!(!removed.is_ready());
    // Three of the old five would be a majority, but two of the four are none.
    story.crash(&[a, b]);
    story.expect_refusal(&story.all_but(&[a, b]), "no quorum", |status| !status.takes_writes)?;
    ensure!(removed.locate(Files::Segments, &secret.value)?.is_empty(), "it was sent a later write");
    drop(removed);
    story.finish()
}

/// Each machine gets an empty disk in turn. If `/readyz` passed before it counted, the two failures that follow would
/// leave no majority that could ever admit it.
#[test]
fn a_rolling_replacement_of_disks_can_trust_readyz() -> Result<()> {
    let mut story = Story::begin()?;
    let order = story.cast::<5>()?;
    for (turn, node) in order.into_iter().enumerate() {
        story.power_loss(&[node])?;
        story[node].wipe()?;
        story.start(&[node])?;
        poll(PROMISED_RECOVERY, || story[node].is_ready().then_some(())).context("it is never ready")?;
        let others = [order[(turn + 1) % 5], order[(turn + 2) % 5]];
        story.crash(&others);
        story.expect_writes("two failed just after a node was ready")?;
        story.start(&others)?;
        let all_ready = || order.iter().all(|&node| story[node].is_ready()).then_some(());
        poll(PROMISED_RECOVERY, all_ready).context("not all are ready again")?;
    }
    story.finish()
}
