//! R7: a member moves to a new machine, and the old machine, still alive, is never counted again.

use crate::story::{LONG_ENOUGH, Story};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, poll};
use caulk_node::State;

#[test]
fn a_replaced_machine_that_is_still_alive_does_not_count() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    story.cut_off(&[e]);
    let mut old = story.replace(e)?;
    story.start(&[e])?;
    let endpoint = story[e].endpoint();
    story.clients.add_endpoint(endpoint)?;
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

/// The newcomer's call makes its peers dial the member afresh, which must not pass for the member's silence.
#[test]
fn a_second_machine_waits_for_the_seat_while_the_first_answers() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    // A leader moves no one in its first two election timeouts.
    std::thread::sleep(LONG_ENOUGH);
    let old = story.replace(e)?;
    story.start(&[e])?;
    std::thread::sleep(LONG_ENOUGH);
    ensure!(story[e].status()?.state == State::Blank, "a member that answered has lost its seat");
    let newest = *story.landmark(&[a, b, c, d])?.indexes.end();
    let is_led = || old.status().ok().filter(|status| status.commit_index >= newest);
    poll(PROMISED_RECOVERY, is_led).context("the first machine is no longer led")?;

    drop(old);
    story.wait_until_serving(&[e])?;
    story.landmark(&[a, b, c, d, e])?;
    story.finish()
}

/// In the end no address is left that the cluster was founded with, and the leader has moved too.
#[test]
fn all_five_machines_are_replaced_one_by_one() -> Result<()> {
    let mut story = Story::begin()?;
    for node in story.cast::<5>()? {
        drop(story.replace(node)?);
        story.start(&[node])?;
        let endpoint = story[node].endpoint();
        story.clients.add_endpoint(endpoint)?;
        story.wait_until_whole()?;
        story.expect_writes("a replacement")?;
    }
    story.finish()
}
