//! Nodes come back from an outage with damaged, old or empty disks, and every write still has a copy.

use crate::story::{Landmark, Story, WINDOW, contents};
use anyhow::{Context, Result};
use caulk_lab::cluster::PROMISED_RECOVERY;
use caulk_lab::disk::damage::{Files, Harm, Spot};
use caulk_lab::disk::{Remains, Rng};
use caulk_node::State;
use std::time::Duration;

/// Two writes, a few segments apart. The newer is one of the last before the outage.
struct Marks {
    old: Landmark,
    new: Landmark,
}

/// Three lose power and each is harmed. The first time they return together; the second time one comes alone.
fn outage_with(harm: impl Fn(&Story, usize, &Marks) -> Result<()>) -> Result<()> {
    let mut story = Story::begin()?;
    for returning in [3, 1] {
        let all @ [a, b, c, _, _] = story.cast()?;
        let rack = [a, b, c];
        let old = story.landmark(&all)?;
        story.write_segments(2)?;
        let marks = Marks { old, new: story.landmark(&all)? };
        story.power_loss(&rack)?;
        rack.iter().try_for_each(|&node| harm(&story, node, &marks))?;
        story.start(&rack[..returning])?;
        story.expect_writes(&format!("{returning} returned"))?;
        story.start(&rack[returning..])?;
    }
    story.finish()
}

fn segments(story: &Story, node: usize) -> Result<Vec<Spot>> {
    let files = Files::Segments.on(&story[node].disk()?)?;
    Ok(files.into_iter().map(|(file, _)| Spot { file, offset: 0 }).collect())
}

#[test]
fn torn_tails() -> Result<()> {
    let mut story = Story::begin()?;
    for remains in [Remains::Prefix, Remains::Patchwork, Remains::Garbled] {
        let [a, b, c, _, _] = story.cast()?;
        story.forgetful_power_loss(&[a, b, c], Duration::from_millis(200), remains)?;
        story.start(&[a, b, c])?;
        story.expect_writes(&format!("tears of the kind {remains:?}"))?;
    }
    story.finish()
}

/// Or the node could not show that it held no permit, and one that returns alone would not be enough.
#[test]
fn forgotten_syncs_never_tear_every_copy_of_the_metadata() -> Result<()> {
    let mut story = Story::begin()?;
    for _ in 0..8 {
        let [a, b, c, _, _] = story.cast()?;
        std::thread::sleep(WINDOW * 3 / 2);
        story.forgetful_power_loss(&[a, b, c], WINDOW, Remains::Garbled)?;
        story.cut_off(&[a, b, c]);
        story.start(&[a, b, c])?;
        story.wait_for(&[a, b, c], "waiting", PROMISED_RECOVERY, |status| status.state == State::Waiting)?;
        story.wait_for(&[a, b, c], "no permits", Duration::ZERO, |status| status.permits.is_empty())?;
        story.heal();
    }
    story.finish()
}

#[test]
fn tails_cut_short() -> Result<()> {
    outage_with(|story, node, marks| story[node].harm(&Harm::Truncate, &story.spot(node, &marks.new)?))
}

#[test]
fn flipped_bits() -> Result<()> {
    outage_with(|story, node, marks| {
        story.flip(&[node], &marks.old)?;
        story.flip(&[node], &marks.new)?;
        let rng = &mut Rng::with_seed(node as u64);
        for _ in 0..8 {
            let spot = Files::Segments.spot(&story[node].disk()?, rng)?.context("no segments")?;
            story[node].harm(&Harm::Flip(rng.u8(..8)), &spot)?;
        }
        Ok(())
    })
}

#[test]
fn a_zeroed_block() -> Result<()> {
    outage_with(|story, node, marks| {
        story[node].harm(&Harm::Zero, &story.spot(node, if node % 2 == 0 { &marks.old } else { &marks.new })?)
    })
}

#[test]
fn a_misplaced_block() -> Result<()> {
    outage_with(|story, node, marks| {
        let mut spots = [story.spot(node, &marks.old)?, story.spot(node, &marks.new)?];
        spots.rotate_left(node % 2);
        story[node].harm(&Harm::Misplace(spots[0].clone()), &spots[1])
    })
}

#[test]
fn the_first_segment_missing() -> Result<()> {
    outage_with(|story, node, _| story[node].harm(&Harm::Remove, &segments(story, node)?[0]))
}

#[test]
fn a_middle_segment_missing() -> Result<()> {
    outage_with(|story, node, marks| story[node].harm(&Harm::Remove, &story.spot(node, &marks.old)?))
}

#[test]
fn the_last_segment_missing() -> Result<()> {
    outage_with(|story, node, _| {
        story[node].harm(&Harm::Remove, segments(story, node)?.last().context("none")?)
    })
}

#[test]
fn every_segment_missing_from_the_newest_writes_on() -> Result<()> {
    outage_with(|story, node, marks| {
        let newest = story.spot(node, &marks.new)?.file;
        let from_there = segments(story, node)?.into_iter().filter(|spot| spot.file >= newest);
        from_there.into_iter().try_for_each(|spot| story[node].harm(&Harm::Remove, &spot))
    })
}

#[test]
fn one_bad_copy_of_the_metadata() -> Result<()> {
    outage_with(|story, node, _| {
        let harm = [Harm::Flip(0), Harm::Zero, Harm::Remove][node % 3].clone();
        let copies = Files::Metadata.on(&story[node].disk()?)?;
        story[node].harm(&harm, &Spot { file: copies[node % copies.len()].0.clone(), offset: 20 })
    })
}

/// None of the three can show that it held no permit, so two of them and the survivors are not enough.
fn all_five_are_needed(mut story: Story, [a, b, c]: [usize; 3]) -> Result<()> {
    story.start(&[a, b])?;
    story.expect_waiting(&[a, b], &[c])?;
    story.start(&[c])?;
    story.expect_writes("all five answered")?;
    story.finish()
}

#[test]
fn every_copy_of_the_metadata_ruined_on_three() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, _, _] = story.cast()?;
    story.power_loss(&[a, b, c])?;
    for node in [a, b, c] {
        story[node].ruin_metadata(&mut Rng::with_seed(node as u64))?;
    }
    all_five_are_needed(story, [a, b, c])
}

/// Copies are other directories, and two cannot admit three. But the two have every write.
#[test]
fn older_copies_of_three_directories() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, _, _] = story.cast()?;
    let backups = [(a, story[a].back_up()?), (b, story[b].back_up()?), (c, story[c].back_up()?)];
    story.write_segments(2)?;
    story.power_loss(&[a, b, c])?;
    backups.iter().try_for_each(|(node, backup)| story[*node].restore(backup))?;
    story.start(&[a, b])?;
    story.expect_waiting(&[a, b], &[c])?;
    story.start(&[c])?;
    crate::forced_recovery::wait_for_state(&story, &[a, b, c], State::Lost)?;
    crate::forced_recovery::accept_loss(&story)?;
    story.finish_after_a_loss()
}

/// Written into the same files, older images are recognised by the other two (L62). Nothing then shows that the three
/// never went on alone, so a loss is reported. It was none, and `recover` keeps every write.
#[test]
fn older_images_of_three_disks() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    story.crash(&[a, b, c]);
    let images: Vec<_> =
        [a, b, c].iter().map(|&node| contents(&story[node].data_dir)).collect::<Result<_>>()?;
    story.start(&[a, b, c])?;
    story.cast::<5>()?;
    story.write_segments(2)?;
    // Until that has aged, and the other two have heard so.
    std::thread::sleep(crate::story::WINDOW * 3);
    story.power_loss(&[a, b, c])?;
    for (node, image) in [a, b, c].into_iter().zip(images) {
        let mut newer = contents(&story[node].data_dir)?.into_keys().filter(|path| !image.contains_key(path));
        newer.try_for_each(std::fs::remove_file)?;
        image.iter().try_for_each(|(path, bytes)| std::fs::write(path, bytes))?;
    }
    story.cut_off(&[d, e]);
    story.start(&[a, b, c])?;
    story.expect_waiting(&[a, b, c], &[d, e])?;
    story.heal();
    crate::loss::expect_lost(&story, |loss| !loss.certain)?;
    crate::forced_recovery::accept_loss(&story)?;
    story.expect_writes("recover")?;
    story.finish_after_a_loss()
}

#[test]
fn two_of_the_three_wiped() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, _, _] = story.cast()?;
    story.power_loss(&[a, b, c])?;
    story[a].wipe()?;
    story[b].wipe()?;
    all_five_are_needed(story, [a, b, c])
}

#[test]
fn a_wiped_node_cannot_be_the_only_one_to_join_two_survivors() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, _, _] = story.cast()?;
    story.power_loss(&[a, b, c])?;
    story[a].wipe()?;
    story.start(&[a])?;
    story.expect_waiting(&[a], &[b, c])?;
    story.start(&[b])?;
    story.expect_writes("a whole disk returned")?;
    story.wait_until_serving(&[a])?;
    story.finish()
}

/// Harms all five while they are down: once after a crash, and once after a power loss.
fn all_five_down_with(harm: impl Fn(&Story, &[Landmark]) -> Result<()>) -> Result<()> {
    let mut story = Story::begin()?;
    for lose_power in [false, true] {
        let all = story.cast::<5>()?;
        let landmarks: Vec<_> = all.iter().map(|_| story.landmark(&all)).collect::<Result<_>>()?;
        story.crash(&all);
        if lose_power {
            story.power_loss_then_resume(&all)?;
        }
        harm(&story, &landmarks)?;
        story.start(&all)?;
        story.expect_writes(if lose_power { "the power loss" } else { "the crash" })?;
    }
    story.finish()
}

#[test]
fn all_five_damaged_in_different_entries() -> Result<()> {
    all_five_down_with(|story, landmarks| (0..5).try_for_each(|node| story.flip(&[node], &landmarks[node])))
}

#[test]
fn the_only_intact_copy_is_on_a_node_that_is_itself_damaged() -> Result<()> {
    all_five_down_with(|story, landmarks| {
        story.flip(&[0, 1, 2, 3], &landmarks[3])?;
        story.flip(&[4], &landmarks[1])
    })
}
