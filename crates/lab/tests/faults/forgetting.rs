//! A majority that plain Raft would trust has lost acknowledged writes, and must not go on without them.

use crate::story::{Landmark, Story, WINDOW};
use anyhow::{Result, ensure};
use caulk_lab::cluster::Link;
use caulk_lab::disk::Remains;
use caulk_lab::disk::damage::{Backup, Files, Harm, Spot};

fn expect_forgotten(story: &Story, node: usize, value: &[u8]) -> Result<()> {
    ensure!(story[node].locate(Files::Segments, value)?.is_empty(), "the disk was to forget the write");
    Ok(())
}

#[test]
fn three_that_forgot_their_newest_writes_do_not_elect_among_themselves() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    let value = story.clients.write(a)?;
    story.forgetful_power_loss(&[a, b, c], WINDOW, Remains::Nothing)?;
    [a, b, c].iter().try_for_each(|&node| expect_forgotten(&story, node, &value))?;
    story.finish_needing_the_survivors([a, b, c], [d, e])
}

/// In plain Raft the three would have acknowledged writes that then exist nowhere.
#[test]
fn three_that_are_left_alone_for_less_than_the_window_may_forget_it_all() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    story.cut_off(&[d, e]);
    std::thread::sleep(WINDOW / 2);
    story.forgetful_power_loss(&[a, b, c], WINDOW, Remains::Nothing)?;
    story.heal();
    story.start(&[a, b, c])?;
    story.expect_writes("their return")?;
    story.finish()
}

/// The three have their permits, and take writes. Their disks then drop the last second, which the two never saw.
#[test]
fn three_that_went_on_alone_and_drop_their_last_second_lose_nothing() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    story.cut_off(&[d, e]);
    story.expect_writes("two were cut off")?;
    let value = story.clients.write(a)?;
    story.forgetful_power_loss(&[a, b, c], WINDOW / 2, Remains::Nothing)?;
    for node in [a, b, c] {
        ensure!(
            !story[node].locate(Files::Segments, &value)?.is_empty(),
            "an acknowledged write was dropped"
        );
    }
    story.heal();
    story.start(&[a, b, c])?;
    story.expect_writes("their return")?;
    story.finish()
}

/// Two lag while three take writes. Two of those three crash, and `spoil` ends the third, which then returns
/// with only the laggards. It is given a write that they lack, and a copy from before it.
fn returns_with_only_the_laggards(
    spoil: impl Fn(&mut Story, usize, &Landmark, &Backup) -> Result<()>,
) -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    let backup = story[c].back_up()?;
    story.cut_off(&[d, e]);
    story.expect_writes("two were cut off")?;
    let landmark = story.landmark(&[a, b, c])?;
    story.crash(&[a, b, c]);
    spoil(&mut story, c, &landmark, &backup)?;
    story.heal();
    story.start(&[c])?;
    story.expect_waiting(&[c], &[a, b])?;
    story.start(&[a, b])?;
    story.expect_writes("the other two returned")?;
    story.finish()
}

#[test]
fn damaged_after_a_crash_among_laggards() -> Result<()> {
    returns_with_only_the_laggards(|story, node, landmark, _| story.flip(&[node], landmark))
}

#[test]
fn damaged_after_a_power_loss_among_laggards() -> Result<()> {
    returns_with_only_the_laggards(|story, node, landmark, _| {
        story.power_loss(&[node])?;
        story.flip(&[node], landmark)
    })
}

#[test]
fn wiped_among_laggards() -> Result<()> {
    returns_with_only_the_laggards(|story, node, _, _| {
        story.power_loss(&[node])?;
        story[node].wipe()
    })
}

#[test]
fn wiped_with_its_memo_left_among_laggards() -> Result<()> {
    returns_with_only_the_laggards(|story, node, _, _| story[node].wipe())
}

/// What the three acknowledged has aged, and stays. But the node cannot know that it has forgotten nothing else.
#[test]
fn with_dropped_fsyncs_among_laggards() -> Result<()> {
    returns_with_only_the_laggards(|story, node, landmark, _| {
        story.forgetful_power_loss(&[node], WINDOW, Remains::Nothing)?;
        story.spot(node, landmark).map(drop)
    })
}

#[test]
fn restored_from_a_copy_among_laggards() -> Result<()> {
    returns_with_only_the_laggards(|story, node, _, backup| {
        story.power_loss(&[node])?;
        story[node].restore(backup)
    })
}

#[test]
fn restored_from_a_copy_with_its_memo_left_among_laggards() -> Result<()> {
    returns_with_only_the_laggards(|story, node, _, backup| story[node].restore(backup))
}

/// But for the one entry, these three would elect at once, as in `all_five_crash_and_three_return`.
#[test]
fn nodes_with_known_damage_neither_vote_nor_stand() -> Result<()> {
    let mut story = Story::begin()?;
    let all @ [a, _, c, d, e] = story.cast()?;
    let landmark = story.landmark(&all)?;
    story.crash(&all);
    story.flip(&[c, d, e], &landmark)?;
    story.start(&[c, d, e])?;
    story.expect_refusal(&[c, d, e], "damage", |status| !status.damage.is_empty())?;
    story.expect_no_votes(&[c, d, e])?;
    story.start(&[a])?;
    story.expect_writes("an intact copy returned")?;
    story.finish()
}

/// Two whole nodes ask for its vote all the while, and could not win without it.
#[test]
fn a_node_gives_no_vote_while_its_repair_lasts() -> Result<()> {
    // Slices that cross the slow link in time, so that it stays proven and only its holes keep it from voting.
    let mut story = Story::begin_with(5, &["--io-unit-bytes", "16KiB"])?;
    let all @ [_, _, c, d, e] = story.cast()?;
    story.write_segments(3)?;
    // It stops first, so that the others' logs are no reason to refuse them.
    story.crash(&[c]);
    story.landmark(&[d, e])?;
    story.crash(&all);
    for (file, _) in Files::Segments.on(&story[c].disk()?)?.into_iter().take(4) {
        story[c].harm(&Harm::Remove, &Spot { file, offset: 0 })?;
    }
    story.set_border(&[c], Link::Slow { bytes_per_second: 40_000 });
    story.start(&[c, d, e])?;
    story.expect_refusal(&[c], "damage", |status| !status.damage.is_empty())?;
    story.expect_no_votes(&[c])?;
    story.heal();
    story.expect_writes("the repair had sped up")?;
    story.finish()
}
