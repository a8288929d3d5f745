//! The log is trimmed all the time, so the state rests on checkpoints, and repairs race the trimming.

use crate::loss::expect_lost;
use crate::story::{EVENTUALLY, Story, contents};
use anyhow::{Context, Result, bail, ensure};
use caulk_lab::cluster::{Link, poll};
use caulk_lab::disk::damage::{Files, Harm, Spot};
use caulk_lab::grpc::{Pool, WatchStream};
use caulk_node::{State, Status};
use caulk_server::proto::etcdserverpb::{PutRequest, WatchCreateRequest};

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
    story.power_loss_then_resume(&all)?;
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
    story.power_loss_then_resume(&all)?;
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

/// W1541. A client resumes after the last message that it got.
#[test]
fn quiet_watches_resume_after_a_clean_stop_although_the_log_has_moved_on() -> Result<()> {
    let flags = ["--retain-bytes", "2MiB", "--watch-progress-notify-interval", "1h"];
    let mut story = Story::begin_idle(3, &flags)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let pool = |node: usize| Pool::of_one(&story[node].endpoint(), EVENTUALLY, runtime.handle());
    let (stopped, other) = (pool(0)?, pool(1)?);
    let watch = |start_revision, progress_notify| WatchCreateRequest {
        key: "quiet".into(),
        start_revision,
        progress_notify,
        ..Default::default()
    };
    let mut stream = runtime.block_on(WatchStream::open(&stopped, vec![watch(0, false), watch(0, true)]))?;
    let mut reached = [0; 2];
    let mut read = |stream: &mut WatchStream| {
        let (place, response) = runtime.block_on(stream.next()).ok()??;
        reached[place] = response.header?.revision;
        Some(())
    };
    read(&mut stream).and(read(&mut stream)).context("the watches were not confirmed")?;
    story.clients.write_many(100)?;
    let watched_from = story[0].status()?.last_index;
    // There is no steady load, so the log stands still from the stop until the watches have resumed.
    let is_trimmed = |node: usize| story[node].status().is_ok_and(|status| status.first_index > watched_from);
    poll(EVENTUALLY, || story.clients.write_many(2000).ok().filter(|_| is_trimmed(0) && is_trimmed(1)))
        .context("the log was not trimmed")?;
    std::thread::scope(|scope| {
        scope.spawn(|| while read(&mut stream).is_some() {});
        story[0].stop()
    });

    story[1].call(&PutRequest { key: "quiet".into(), ..Default::default() })??;
    for revision in reached {
        let mut stream = runtime.block_on(WatchStream::open(&other, vec![watch(revision + 1, false)]))?;
        let (_, answer) =
            runtime.block_on(async { stream.next().await.and(stream.next().await) })?.context("it ended")?;
        ensure!(answer.events.len() == 1, "the watch that had reached {revision} was told {answer:?}");
    }
    story.finish()
}

/// W1543.
#[test]
fn a_wiped_member_is_not_verified_while_it_lacks_the_log() -> Result<()> {
    let (mut story, _) = begin(&[])?;
    let [_, _, _, _, wiped] = story.cast()?;
    story.crash(&[wiped]);
    story.wipe(&[wiped])?;
    story.set_border(&[wiped], SLOW);
    story.start(&[wiped])?;
    let mut lacking = 0;
    let verified = poll(EVENTUALLY, || {
        let status = story[wiped].status().ok()?;
        lacking += usize::from(status.lacking_bytes > 0);
        if lacking == 20 {
            story.heal();
        }
        Some(status).filter(|status| status.verified)
    });
    let status = verified.context("it was never verified")?;
    ensure!(lacking > 0 && status.lacking_bytes == 0 && status.log_bytes > 0, "it is verified: {status:?}");
    story.heal();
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
