//! The log is trimmed all the time, so the state rests on checkpoints, and repairs race the trimming.

use crate::loss::expect_lost;
use crate::story::{EVENTUALLY, Story, contents};
use anyhow::{Context, Result, bail, ensure};
use caulk_lab::cluster::Link;
use caulk_lab::disk::damage::{Files, Harm, Spot};
use caulk_node::{State, Status};

/// With the values' usual size, a state of some megabytes: several times the log that is retained.
const BULK_WRITES: usize = 40_000;
/// That state fills 34.
const SEGMENTS_UNTIL_TRIMMED: usize = 100;
/// On each link, a little more than the load writes.
const SLOW: Link = Link::Slow { bytes_per_second: 1_500_000 };

/// Under load, with a large state. Returns values from all over it, which are no longer in any log.
pub fn begin(flags: &[&str]) -> Result<(Story, Vec<Vec<u8>>)> {
    let mut story = Story::begin_idle(5, &[&["--retain-bytes", "2MiB"], flags].concat())?;
    let values = story.clients.write_many(BULK_WRITES)?;
    let written = story[story.wait_for_leader()?].status()?.last_index;
    story.clients.start();
    wait_until_trimmed(&story, &story.all(), written)?;
    Ok((story, values.into_iter().skip(BULK_WRITES / 4).step_by(BULK_WRITES / 8).collect()))
}

/// The next checkpoint is due when the log has grown by about the state's size, however long the load takes to write that.
fn wait_until_trimmed(story: &Story, nodes: &[usize], index: u64) -> Result<()> {
    for written in 0..SEGMENTS_UNTIL_TRIMMED {
        story.write_segments(1)?;
        if nodes.iter().all(|&node| story[node].status().is_ok_and(|status| status.first_index > index)) {
            println!("trimmed after {written} segments");
            return Ok(());
        }
    }
    bail!("entry {index} was not trimmed within {SEGMENTS_UNTIL_TRIMMED} segments")
}

pub fn flip_in_checkpoints(story: &Story, node: usize, value: &[u8]) -> Result<()> {
    let spots = story[node].locate(Files::Checkpoints, value)?;
    ensure!(!spots.is_empty(), "no checkpoint of {} holds the value", story[node].name);
    spots.iter().try_for_each(|spot| story[node].harm(&Harm::Flip(1), spot))
}

#[test]
fn a_different_chunk_of_the_checkpoint_damaged_on_each_of_five() -> Result<()> {
    let (mut story, values) = begin(&[])?;
    let all = story.cast::<5>()?;
    story.power_loss(&all)?;
    all.iter().try_for_each(|&node| flip_in_checkpoints(&story, node, &values[node]))?;
    story.start(&all)?;
    story.expect_writes("their return")?;
    story.finish()
}

#[test]
fn three_return_without_their_checkpoints() -> Result<()> {
    let (mut story, _) = begin(&[])?;
    let [a, b, c, _, _] = story.cast()?;
    story.power_loss(&[a, b, c])?;
    for node in [a, b, c] {
        for (file, _) in Files::Checkpoints.on(&story[node].disk()?)? {
            story[node].harm(&Harm::Remove, &Spot { file, offset: 0 })?;
        }
    }
    story.start(&[a, b, c])?;
    story.expect_writes("their return")?;
    story.finish()
}

#[test]
fn the_same_chunk_ruined_on_all_five_is_a_loss() -> Result<()> {
    let (mut story, values) = begin(&[])?;
    let all = story.cast::<5>()?;
    story.power_loss(&all)?;
    all.iter().try_for_each(|&node| flip_in_checkpoints(&story, node, &values[0]))?;
    story.start(&all)?;
    expect_lost(&story, |_| true)?;
    story.end()
}

/// A follower is wiped and refilled over slow links. `midway` is given it and the node that has sent it most.
fn transfer(flags: &[&str], midway: impl Fn(&mut Story, usize, usize) -> Result<()>) -> Result<()> {
    let (mut story, _) = begin(flags)?;
    let [.., receiver] = story.cast::<5>()?;
    story.power_loss(&[receiver])?;
    story[receiver].wipe()?;
    story.set_border(&[receiver], SLOW);
    story.start(&[receiver])?;
    story.wait_for(&[receiver], "a first megabyte", EVENTUALLY, |status| {
        status.counters.bytes_fetched > 1 << 20
    })?;
    let served = |&node: &usize| story[node].status().map_or(0, |status| status.counters.bytes_served);
    let source = story.all_but(&[receiver]).into_iter().max_by_key(served).context("no peers")?;
    midway(&mut story, receiver, source)?;
    story.expect_writes("the middle of the transfer")?;
    let done = |status: &Status| status.state == State::Serving && status.loaded && status.damage.is_empty();
    println!("the transfer ended {:.2?} later", story.wait_for(&[receiver], "serving", EVENTUALLY, done)?);
    story.finish()
}

#[test]
fn a_transfer_over_slow_links_finishes_and_its_receiver_forwards_writes_meanwhile() -> Result<()> {
    transfer(&[], |story, receiver, _| Ok(story.clients.write(receiver).map(drop)?))
}

#[test]
fn a_transfer_finishes_although_its_pins_lapse() -> Result<()> {
    transfer(&["--pin-bytes", "512KiB"], |story, receiver, source| {
        story.set_border(&[receiver], Link::Stalled);
        let end = story[source].status()?.last_index;
        wait_until_trimmed(story, &[source], end)?;
        story.set_border(&[receiver], SLOW);
        Ok(())
    })
}

#[test]
fn a_transfer_outlives_its_source() -> Result<()> {
    transfer(&[], |story, _, source| story.power_loss(&[source]))
}

#[test]
fn a_transfer_outlives_its_receivers_power_loss() -> Result<()> {
    transfer(&[], |story, receiver, _| {
        story.power_loss(&[receiver])?;
        story.start(&[receiver])
    })
}

#[test]
fn a_repair_over_slow_links_finishes_although_its_entries_are_trimmed() -> Result<()> {
    let (mut story, _) = begin(&[])?;
    let [.., node] = story.cast::<5>()?;
    story.crash(&[node]);
    for (file, _) in Files::Segments.on(&story[node].disk()?)? {
        story[node].harm(&Harm::Remove, &Spot { file, offset: 0 })?;
    }
    story.set_border(&[node], SLOW);
    story.start(&[node])?;
    story
        .wait_for(&[node], "serving", EVENTUALLY, |status| status.state == State::Serving && status.loaded)?;
    story.finish()
}

#[test]
fn a_dead_peer_does_not_stop_the_trimming_and_catches_up_afterwards() -> Result<()> {
    let (mut story, _) = begin(&[])?;
    let [a, b, c, d, dead] = story.cast()?;
    story.crash(&[dead]);
    for _ in 0..2 {
        let end = story[a].status()?.last_index;
        wait_until_trimmed(&story, &[a, b, c, d], end)?;
    }
    story.finish()
}

/// Every other story ends with a clean `caulk inspect`, which means something only if it can fail.
#[test]
fn inspect_finds_a_flipped_bit_or_a_missing_file_of_any_kind_and_changes_nothing() -> Result<()> {
    let (mut story, _) = begin(&[])?;
    let all @ [.., node] = story.cast::<5>()?;
    let landmark = story.landmark(&all)?;
    story[node].stop();
    let whole = story[node].back_up()?;
    let newest = |files: Files| -> Result<Spot> {
        Ok(Spot { file: files.on(&story[node].disk()?)?.pop().context("no such file")?.0, offset: 100 })
    };
    for spot in [story.spot(node, &landmark)?, newest(Files::Metadata)?, newest(Files::Checkpoints)?] {
        for harm in [Harm::Flip(0), Harm::Remove] {
            story[node].restore(&whole)?;
            story[node].inspect()?;
            story[node].harm(&harm, &spot)?;
            let before = contents(&story[node].data_dir)?;
            ensure!(story[node].inspect().is_err(), "it missed {harm:?} at {spot}");
            ensure!(contents(&story[node].data_dir)? == before, "it changed the files");
        }
    }
    story.finish()
}
