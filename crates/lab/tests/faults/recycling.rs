//! Power cuts once the log goes into recycled segments, whose unwritten space is old entries and not the fill.

use crate::loss::expect_lost;
use crate::story::{EVENTUALLY, Story};
use anyhow::{Context, Result};
use caulk_lab::cluster::poll;

const SHORT_LOG: [&str; 2] = ["--retain-bytes", "2MiB"];

fn all_are_recycling(story: &Story) -> bool {
    story.all().into_iter().all(|node| story[node].is_recycling().unwrap_or(false))
}

#[test]
fn all_five_lose_power_in_recycled_segments() -> Result<()> {
    let mut story = Story::begin_with(5, &SHORT_LOG)?;
    let all = story.cast::<5>()?;
    for _ in 0..3 {
        poll(EVENTUALLY, || all_are_recycling(&story).then_some(())).context("nothing is recycled")?;
        story.power_loss_then_resume(&all)?;
        story.start(&all)?;
        story.expect_writes("their return")?;
    }
    story.finish()
}

#[test]
fn the_very_last_entry_ruined_in_five_recycled_segments_is_not_taken_for_a_torn_write() -> Result<()> {
    let mut story = Story::begin_idle(5, &SHORT_LOG)?;
    let all = story.cast::<5>()?;
    let write_until_recycling = || story.clients.write_many(200).ok().filter(|_| all_are_recycling(&story));
    poll(EVENTUALLY, write_until_recycling).context("nothing is recycled")?;
    let landmark = story.landmark(&all)?;
    story.power_loss_then_resume(&all)?;
    story.flip(&all, &landmark)?;
    story.start(&all)?;
    expect_lost(&story, |loss| landmark.indexes.contains(&loss.first))?;
    story.end()
}
