//! Disks go wrong under nodes that keep running.

use crate::story::{EVENTUALLY, LONG_ENOUGH, Story, lying_disk};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::poll;
use caulk_lab::disk::Faults;
use caulk_lab::disk::damage::Harm;
use std::time::{Duration, Instant};

/// Harms old log on the node with this place in the cast, and returns the bytes that it fetched to mend that.
fn mended_with_no_client_error(place: usize, harm: Harm) -> Result<u64> {
    let story = Story::begin()?;
    let all = story.cast::<5>()?;
    let (node, landmark) = (all[place], story.landmark(&all)?);
    story.write_segments(2)?;
    let (errors, before) = (story.clients.progress().errors, story[node].status()?.counters);
    story[node].harm(&harm, &story.spot(node, &landmark)?)?;
    let start = Instant::now();
    poll(EVENTUALLY, || story.spot(node, &landmark).ok()).context("the damage was never mended")?;
    println!("{harm:?} on a running node was found and mended in {:.2?}", start.elapsed());
    story.wait_until_whole()?;
    let after = story[node].status()?.counters;
    ensure!(after.damage_found > before.damage_found, "{after:?}");
    // A call that the repair has stranded fails only when it times out.
    std::thread::sleep(2 * LONG_ENOUGH);
    let progress = story.clients.progress();
    ensure!(progress.errors == errors, "{} calls failed: {}", progress.errors - errors, progress.last_error);
    story.finish()?;
    Ok(after.bytes_fetched - before.bytes_fetched)
}

/// A disk that several members share can put one's block in another's file.
#[test]
fn another_members_bytes_in_the_metadata_never_make_the_process_exit() -> Result<()> {
    let mut story = Story::begin()?;
    let [_, a, b, c, _] = story.cast()?;
    story.crash(&[a, b, c]);
    let metadata = |node: usize, copy: usize| story[node].data_dir.join(format!("meta-{copy}"));
    for (node, copy) in [(a, 0), (a, 3), (b, 0), (b, 1), (b, 2), (b, 3)] {
        std::fs::write(metadata(node, copy), std::fs::read(metadata(c, copy))?)?;
    }
    let all_of_bs = [0, 1, 2, 3].map(|copy| metadata(b, copy));
    story.start(&[a, b, c])?;
    story.wait_until_serving(&[a, c])?;
    story.wait_for(&[b], "advice", EVENTUALLY, |status| status.detail.contains("move the meta-* files"))?;
    story[b].pause();
    all_of_bs.iter().try_for_each(std::fs::remove_file)?;
    story[b].resume();
    story.finish()
}

#[test]
fn a_flipped_bit_on_a_follower_costs_kilobytes() -> Result<()> {
    let fetched = mended_with_no_client_error(1, Harm::Flip(0))?;
    ensure!(fetched <= 64 << 10, "it fetched {fetched} bytes");
    Ok(())
}

#[test]
fn a_flipped_bit_on_the_leader() -> Result<()> {
    mended_with_no_client_error(0, Harm::Flip(0)).map(drop)
}

#[test]
fn a_zeroed_block_on_the_leader() -> Result<()> {
    mended_with_no_client_error(0, Harm::Zero).map(drop)
}

#[test]
fn a_segment_removed_under_the_leader() -> Result<()> {
    mended_with_no_client_error(0, Harm::Remove).map(drop)
}

/// The others go on without it, and it returns by itself when its disk does.
fn the_leaders_disk_fails(faults: Faults) -> Result<()> {
    let story = Story::begin()?;
    let [leader, ..] = story.cast::<5>()?;
    story[leader].steer(faults)?;
    std::thread::sleep(Duration::from_millis(100));
    story.expect_writes("the disk failed")?;
    std::thread::sleep(LONG_ENOUGH);
    story.expect_writes("it had kept failing")?;
    story[leader].steer(lying_disk())?;
    story.finish()
}

#[test]
fn the_leaders_syncs_fail() -> Result<()> {
    the_leaders_disk_fails(Faults { sync_errors: 1.0, ..Faults::default() })
}

#[test]
fn the_leaders_writes_and_reads_fail_now_and_then() -> Result<()> {
    the_leaders_disk_fails(Faults { read_errors: 0.05, write_errors: 0.05, ..Faults::default() })
}

#[test]
fn the_leaders_disk_hangs() -> Result<()> {
    the_leaders_disk_fails(Faults { stalled: true, ..Faults::default() })
}

#[test]
fn the_leaders_disk_alone_is_full() -> Result<()> {
    the_leaders_disk_fails(Faults { capacity: Some(0), ..Faults::default() })
}

#[test]
fn full_disks_refuse_writes_and_lose_nothing_until_there_is_room() -> Result<()> {
    let mut story = Story::begin()?;
    let all = story.cast::<5>()?;
    all.iter().try_for_each(|&node| story[node].steer(Faults { capacity: Some(0), ..lying_disk() }))?;
    for restarted in [false, true] {
        for node in all {
            let refusal = "etcdserver: mvcc: database space exceeded";
            let refused = || story.clients.write(node).err().filter(|error| error.to_string() == refusal);
            poll(EVENTUALLY, refused)
                .with_context(|| format!("a write got {:?}", story.clients.write(node)))?;
        }
        if !restarted {
            story.crash(&all);
            story.start(&all)?;
        }
    }
    all.iter().try_for_each(|&node| story[node].steer(lying_disk()))?;
    story.expect_writes("there was room")?;
    story.write_segments(2)?;
    story.finish()
}
