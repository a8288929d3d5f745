//! The revision never falls, even after a blackout that drops writes, or a second `caulk recover` whose disks have forgotten the first.

use crate::forced_recovery::{
    accept_loss, compaction_for_a_watch_from, lost, read, recover, take_step, wait_for_state,
};
use crate::story::{EVENTUALLY, LONG_ENOUGH, Story, WINDOW};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::BACKGROUND;
use caulk_lab::disk::Remains;
use caulk_lab::grpc::{Pool, WatchStream};
use caulk_node::{Plan, RecoverError, RecoverStep, State};
use caulk_server::proto::etcdserverpb::{PutRequest, WatchCreateRequest};

/// Makes some writes, and returns the revision that a client has then seen.
fn use_some_revisions(story: &Story, nodes: &[usize]) -> Result<i64> {
    story.wait_until_serving(nodes)?;
    story.clients.write_many_through(nodes[0], 200)?;
    story.landmark(nodes)?;
    Ok(story[story.wait_for_leader()?].status()?.revision)
}

/// Recovers again. A client that has seen revision `seen` must see a higher one, and its watch must be cancelled.
fn expect_a_recovery_above(story: Story, seen: i64) -> Result<()> {
    wait_for_state(&story, &story.all(), State::Lost)?;
    accept_loss(&story)?;
    story.wait_until_serving(&story.all())?;
    story.landmark(&story.all())?;
    let revision = read(&story, 0, 0)?.header.context("no header")?.revision;
    ensure!(revision > seen && revision < 1 << 53, "the revision went from {seen} to {revision}");
    ensure!(compaction_for_a_watch_from(&story, seen + 1)? > seen + 1);
    story.end()
}

#[test]
fn two_miss_the_first_recovery_and_the_other_three_lose_their_disks() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let all @ [a, b, c, _, _] = story.cast()?;
    let ruined = story.landmark(&all)?;
    story.landmark(&all)?;
    story.power_loss_then_resume(&all)?;
    story.flip(&all, &ruined)?;
    story.start(&[a, b, c])?;
    wait_for_state(&story, &[a, b, c], State::Waiting)?;
    accept_loss(&story)?;
    let seen = use_some_revisions(&story, &[a, b, c])?;

    story.power_loss(&[a, b, c])?;
    story.wipe(&[a, b, c])?;
    story.start(&all)?;
    expect_a_recovery_above(story, seen)
}

#[test]
fn all_five_lose_their_metadata_and_an_early_entry_between_two_recoveries() -> Result<()> {
    let (mut story, [early, ..]) = lost()?;
    let all = story.all();
    accept_loss(&story)?;
    let seen = use_some_revisions(&story, &all)?;

    story.power_loss_then_resume(&all)?;
    story.flip(&all, &early)?;
    all.iter().try_for_each(|&node| story[node].ruin_metadata(&mut fastrand::Rng::with_seed(0)))?;
    story.start(&all)?;
    expect_a_recovery_above(story, seen)
}

/// The revisions of the first `count` events for the key "k".
pub fn events_from(story: &Story, start_revision: i64, count: usize) -> Result<Vec<i64>> {
    events_at(&story[0].endpoint(), start_revision, count)
}

pub fn events_at(endpoint: &str, start_revision: i64, count: usize) -> Result<Vec<i64>> {
    let create = WatchCreateRequest { key: "k".into(), start_revision, ..Default::default() };
    BACKGROUND.block_on(async {
        let pool = Pool::connect(endpoint, EVENTUALLY).await?;
        let (mut stream, mut revisions) = (WatchStream::open(&pool, vec![create]).await?, Vec::new());
        while revisions.len() < count {
            let (_, response) = pool.in_time(stream.next()).await?.context("the stream ended")?;
            ensure!(!response.canceled, "{response:?}");
            revisions.extend(response.events.iter().flat_map(|event| &event.kv).map(|kv| kv.mod_revision));
        }
        Ok(revisions)
    })
}

#[test]
fn revisions_that_all_five_disks_dropped_are_not_used_again() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let all = story.all();
    let put = |story: &Story| -> Result<i64> {
        let request = PutRequest { key: "k".into(), ..Default::default() };
        Ok(story[0].call(&request)??.header.context("no header")?.revision)
    };
    let kept = put(&story)?;
    std::thread::sleep(LONG_ENOUGH);
    let lost = put(&story)?;
    story.resume_after_blackouts();
    story.forgetful_power_loss(&all, WINDOW, Remains::Nothing)?;
    story.start(&all)?;
    story.wait_for(&all, "a higher revision", EVENTUALLY, |status| status.revision > lost)?;
    let new = put(&story)?;
    for _from in ["memory", "the log"] {
        ensure!(compaction_for_a_watch_from(&story, lost + 1)? == new - 1);
        ensure!(read(&story, 0, lost).is_err_and(|error| error.to_string().contains("compacted")));
        ensure!(read(&story, 0, kept)?.kvs.iter().any(|kv| kv.mod_revision == kept));
        ensure!(events_from(&story, kept + 1, 1)? == [new] && events_from(&story, kept, 2)? == [kept, new]);
        let seen =
            ["watch", "command"].map(|by| format!(r#"caulk_skipped_revisions_seen_total{{by="{by}"}}"#));
        ensure!(
            story[0].metrics([&seen[0], &seen[1], "caulk_revision_gap_end"])? == [1.0, 1.0, (new - 1) as f64]
        );
        story.crash(&[0]);
        story.start(&[0])?;
        story.wait_until_whole()?;
    }
    ensure!(std::fs::read_to_string(&story[0].log)?.contains(&format!("a client has seen revision {lost}")));
    story.end()
}

/// The minimum is far ahead of the clock, so the second recovery has only the metadata to go by.
#[test]
fn an_operators_minimum_is_obeyed_and_remembered() -> Result<()> {
    let (mut story, [early, ..]) = lost()?;
    let (all, minimum) = (story.all(), 8_000_000_000_000_000_i64);
    let (succeeded, printed) = recover(&story, &["--accept-loss", "--min-revision", &minimum.to_string()])?;
    ensure!(succeeded && printed.contains("not taken from the clock"), "{printed}");
    let seen = use_some_revisions(&story, &all)?;
    ensure!(seen > minimum);

    story.power_loss_then_resume(&all)?;
    story.flip(&all, &early)?;
    story.start(&all)?;
    expect_a_recovery_above(story, seen)
}

/// As a time in nanoseconds is.
#[test]
fn a_minimum_that_the_store_cannot_hold_is_refused() -> Result<()> {
    let (story, _) = lost()?;
    let (all, minimum) = (story.all(), 1_800_000_000_000_000_000_u64);
    let (succeeded, printed) = recover(&story, &["--accept-loss", "--min-revision", &minimum.to_string()])?;
    ensure!(!succeeded && printed.contains("is not in"), "{printed}");

    // The members do not rely on the command for that.
    let plan = Plan::new(&take_step(&story, &all, &RecoverStep::Ask)?, 1)?.above(minimum);
    take_step(&story, &all, &plan.fence())?;
    let refusal = take_step(&story, &all, &RecoverStep::Apply(plan.recovery.forced_recovery)).err();
    ensure!(matches!(refusal.context("it was applied")?.downcast()?, RecoverError::RevisionTooHigh(_)));
    expect_a_recovery_above(story, 0)
}

#[test]
fn a_backup_outlasts_those_after_a_recovery_and_its_restore_goes_on_above_them() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let (all, dir) = (story.all(), story.dir().join("backups").display().to_string());
    let caulk = |line: String| -> Result<()> {
        let output = caulk_lab::cluster::program("caulk")?.args(line.split(' ')).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    };
    let take = format!("backup take --keep 1 --dir {dir} --endpoints {}", story.endpoints().join(","));
    let ruined = story.landmark(&all)?;
    story.landmark(&all)?;
    caulk(take.clone())?;
    let good = std::fs::read_dir(&dir)?.next().context("no backup")??.path();
    story.power_loss_then_resume(&all)?;
    story.flip(&all, &ruined)?;
    story.start(&all)?;
    wait_for_state(&story, &all, State::Lost)?;
    accept_loss(&story)?;
    let seen = use_some_revisions(&story, &all)?;
    caulk(take)?;
    ensure!(good.exists(), "the only backup of the writes that were given up has been deleted");

    story.power_loss_then_resume(&all)?;
    story.wipe(&all)?;
    for node in all.iter().map(|&node| &story[node]) {
        caulk(format!("restore {} --data-dir {}", good.display(), node.data_dir.display()))?;
    }
    story.start(&all)?;
    story.wait_until_serving(&all)?;
    story.landmark(&all)?;
    ensure!(compaction_for_a_watch_from(&story, seen + 1)? > seen + 1);
    story.end()
}

#[test]
fn a_reader_that_resumes_by_index_alone_is_refused_after_a_recovery() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let (all, endpoint) = (story.all(), story[0].endpoint());
    let log = |words: &str| -> Result<String> {
        let mut command = caulk_lab::cluster::program("caulk")?;
        let output = command.args(["log", "--endpoints", &endpoint]).args(words.split(' ')).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim().into())
    };
    let index = |receipt: &str| receipt.split(':').next().unwrap_or_default().parse::<u64>();
    let kept = log("append kept")?;
    let ruined = story.landmark(&all)?;
    let next = index(&log("append given-up")?)? + 1;
    story.landmark(&all)?;
    log(&format!("read --from {next}"))?;
    story.power_loss_then_resume(&all)?;
    story.flip(&all, &ruined)?;
    story.start(&all)?;
    wait_for_state(&story, &all, State::Lost)?;
    accept_loss(&story)?;
    story.wait_until_serving(&all)?;
    let new = log("append new")?;

    let refusal = log(&format!("read --from {next}")).err().context("it was not told")?;
    ensure!(refusal.to_string().contains("an index alone"), "{refusal}");
    ensure!(log("read --raw")?.ends_with("new"));
    ensure!(log(&format!("read --raw --after {kept}"))? == "new");
    ensure!(log(&format!("read --raw --from {} --after {new}", index(&new)?))? == "new");
    story.end()
}
