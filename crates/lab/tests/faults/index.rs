//! Nodes start from their indexes under load, and read their values afterwards.

use crate::story::{EVENTUALLY, Story};
use crate::trimming::flip_in_checkpoints;
use anyhow::{Context, Result, ensure};
use caulk_lab::disk::damage::{Files, Harm, Spot};

/// With the values' usual size, a state that is large enough to have an index.
const BULK_WRITES: usize = 120_000;

/// Under load, once every node has a checkpoint of the state and an index. Returns one value of that checkpoint.
fn begin() -> Result<(Story, Vec<u8>)> {
    let mut story = Story::begin_idle(5, &["--retain-bytes", "32MiB"])?;
    let mut values = story.clients.write_many(BULK_WRITES)?;
    story.clients.start();
    story.wait_for(&story.all(), "a checkpoint", EVENTUALLY, |status| status.checkpoint_index > 1000)?;
    story.write_segments(3)?;
    Ok((story, values.swap_remove(0)))
}

fn starts_from_index(story: &Story, node: usize) -> Result<u64> {
    story.wait_for(&[node], "its values", EVENTUALLY, |status| status.loaded)?;
    Ok(story[node].status()?.counters.starts_from_index)
}

#[test]
fn all_five_lose_power_and_two_have_bad_indexes_and_one_a_bad_value() -> Result<()> {
    let (mut story, value) = begin()?;
    let all @ [a, b, c, d, _] = story.cast::<5>()?;
    story.power_loss_then_resume(&all)?;
    for (node, harm) in [(a, Harm::Flip(1)), (b, Harm::Remove)] {
        let files = Files::Indexes.on(&story[node].disk()?)?;
        files.first().context("it has no index")?;
        for (file, _) in files {
            story[node].harm(&harm, &Spot { file, offset: 100 })?;
        }
    }
    flip_in_checkpoints(&story, c, &value)?;
    story.start(&all)?;
    story.expect_writes("their return")?;
    let starts =
        [starts_from_index(&story, a)?, starts_from_index(&story, b)?, starts_from_index(&story, d)?];
    ensure!(starts == [0, 0, 1], "they started from their indexes {starts:?} times");
    story.finish()
}
