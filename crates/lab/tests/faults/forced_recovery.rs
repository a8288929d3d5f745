//! R10: `caulk recover` gives up what it says that it will, and nothing else, and the cluster goes on.

use crate::story::{EVENTUALLY, Landmark, Story, lying_disk};
use crate::trimming;
use anyhow::{Context, Result, ensure};
use caulk_lab::clients::Clients;
use caulk_lab::cluster::{BACKGROUND, PROMISED_RECOVERY, caulk, poll};
use caulk_lab::disk::Faults;
use caulk_lab::disk::damage::{Files, Harm, Spot};
use caulk_lab::grpc::{Failure, Pool, WatchStream};
use caulk_node::{Plan, RecoverError, RecoverReply, RecoverStep, State};
use caulk_server::proto::etcdserverpb::{PutRequest, RangeRequest, RangeResponse, WatchCreateRequest};
use caulk_staging::{Need, can_stage};
use std::time::{Duration, Instant};
use tonic::Code;

/// Whether it succeeded, and all that it printed.
pub fn recover(story: &Story, flags: &[&str]) -> Result<(bool, String)> {
    let output = caulk(["recover", "--endpoints", &story.endpoints().join(",")].iter().chain(flags))?;
    Ok((output.status.success(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

pub fn accept_loss(story: &Story) -> Result<String> {
    let (succeeded, printed) = recover(story, &["--accept-loss"])?;
    ensure!(succeeded, "{printed}");
    println!("{printed}");
    Ok(printed)
}

pub fn wait_for_state(story: &Story, nodes: &[usize], state: State) -> Result<()> {
    story.wait_for(nodes, &format!("{state:?}"), EVENTUALLY, |status| status.state == state).map(drop)
}

/// Every key, as that node has them at `revision`.
pub fn read(story: &Story, node: usize, revision: i64) -> Result<RangeResponse> {
    let (key, range_end) = (vec![0].into(), vec![0].into());
    let request = RangeRequest { key, range_end, revision, serializable: true, ..Default::default() };
    Ok(story[node].call(&request)??)
}

/// Each of these nodes has the `kept` writes and not the `gone` ones, far ahead, with nothing before.
fn expect_history(story: &Story, nodes: &[usize], kept: &[&Landmark], gone: &[&Landmark]) -> Result<()> {
    story.wait_until_serving(nodes)?;
    // A node's own state may be behind until it has applied all that a leader holds, but never of the old era.
    for answer in nodes.iter().filter_map(|&node| read(story, node, 0).ok()) {
        let has = |landmark: &&Landmark| answer.kvs.iter().any(|kv| kv.value == landmark.value);
        ensure!(!gone.iter().any(has), "a node shows a write that the recovery gave up");
    }
    let end = story[story.wait_for_leader()?].status()?.last_index;
    story.wait_for(nodes, "applied", PROMISED_RECOVERY, |status| status.applied_index >= end)?;
    for &node in nodes {
        let answer = poll(PROMISED_RECOVERY, || read(story, node, 0).ok()).context("no answer")?;
        let has = |landmark: &&Landmark| answer.kvs.iter().any(|kv| kv.value == landmark.value);
        ensure!(kept.iter().all(has) && !gone.iter().any(has), "node {node} has the wrong writes");
        let header = answer.header.context("no header")?;
        ensure!(header.revision > 1_000_000_000 && header.raft_term >= 100_000, "{header:?}");
        let old = read(story, node, 2).err().and_then(|error| error.downcast::<Failure>().ok());
        ensure!(
            old.is_some_and(|failure| failure.code() == Some(Code::OutOfRange)),
            "old revisions can be read"
        );
    }
    Ok(())
}

/// The new era is an ordinary cluster: it takes writes, and keeps them through a power loss of all.
fn live_on(mut story: Story) -> Result<()> {
    story.clients = Clients::idle(&story, Duration::ZERO)?;
    let all = story.cast::<5>()?;
    let landmark = story.landmark(&all)?;
    story.power_loss_then_resume(&all)?;
    story.start(&all)?;
    expect_history(&story, &all, &[&landmark], &[])?;
    story.wait_until_whole()?;
    story.stop_and_inspect()?;
    story.end()
}

/// A story that has stopped for an entry with no copy, and the writes before, at and after that.
pub fn lost() -> Result<(Story, [Landmark; 3])> {
    let mut story = Story::begin()?;
    let all = story.cast::<5>()?;
    let landmarks = [story.landmark(&all)?, story.landmark(&all)?, story.landmark(&all)?];
    story.power_loss_then_resume(&all)?;
    story.flip(&all, &landmarks[1])?;
    story.start(&all)?;
    wait_for_state(&story, &all, State::Lost)?;
    Ok((story, landmarks))
}

#[test]
fn a_proven_loss_keeps_all_before_it_and_only_when_a_person_accepts() -> Result<()> {
    let (story, [before, ruined, after]) = lost()?;
    let loss = story[0].status()?.loss.context("no loss")?;
    let (succeeded, printed) = recover(&story, &[])?;
    ensure!(succeeded && printed.contains(&format!("up to entry {}.", loss.first - 1)), "{printed}");
    ensure!(printed.contains(&format!("Entries {} to", loss.first)), "{printed}");
    story.expect_refusal(&story.all(), "the same loss", |status| {
        status.loss.as_ref().is_some_and(|now| now.first == loss.first)
    })?;

    accept_loss(&story)?;
    story.expect_writes("recover")?;
    expect_history(&story, &story.all(), &[&before], &[&ruined, &after])?;
    live_on(story)
}

#[test]
fn a_script_reads_the_plan_and_accepts_it_by_name() -> Result<()> {
    let (mut story, [before, ruined, after]) = lost()?;
    let endpoints = story.endpoints().join(",");
    let run = |flags: &[&str], succeeds: bool, outcome: &str| -> Result<serde_json::Value> {
        let output = caulk(["recover", "--json", "--endpoints", &endpoints].iter().chain(flags))?;
        let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
        ensure!(output.status.success() == succeeds && report["outcome"] == outcome, "{report}");
        Ok(report)
    };
    let first = story[0].status()?.loss.context("no loss")?.first;
    let plan = run(&[], true, "planned")?["plan"].take();
    ensure!(plan["gives_up_writes"] == true && plan["given_up"]["first"] == first, "{plan}");
    ensure!(plan["touches"]["keys"][0].is_string(), "{plan}");
    let accept = ["--accept-loss", "--plan", plan["name"].as_str().context("no name")?];

    story.crash(&[4]);
    let changed = run(&accept, false, "refused")?;
    ensure!(changed["reason"] == "plan_changed" && changed["plan"]["absent"][0] == "n5", "{changed}");
    story.start(&[4])?;
    wait_for_state(&story, &story.all(), State::Lost)?;
    run(&accept, true, "recovered")?;
    ensure!(run(&accept, false, "refused")?["reason"] == "in_service");
    expect_history(&story, &story.all(), &[&before], &[&ruined, &after])?;

    story.wait_until_whole()?;
    story.clients = Clients::idle(&story, Duration::ZERO)?;
    story.power_loss(&[0, 1, 2])?;
    (0..3).try_for_each(|node| story[node].wipe())?;
    story.power_loss(&[3, 4])?;
    story.start(&[0, 1, 2, 3, 4])?;
    wait_for_state(&story, &story.all(), State::Lost)?;
    let plan = run(&[], true, "planned")?["plan"].take();
    ensure!(plan["gives_up_writes"] == false && plan["may_give_up_writes"] == true, "{plan}");
    Ok(())
}

#[test]
fn the_keys_that_are_given_up_are_listed_and_all_their_values_are_set_aside() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let all = story.cast::<5>()?;
    let value = |number: usize| format!("{number:02}").repeat(250_000);
    let put = |key: String, value: String| -> Result<()> {
        let request = PutRequest { key: key.into(), value: value.into(), ..Default::default() };
        Ok(story[0].call(&request)?.map(drop)?)
    };
    put("a-key-that-stays".into(), "kept".into())?;
    let ruined = story.landmark(&all)?;
    (0..40).try_for_each(|number| put(format!("given-up-{number:02}"), value(number)))?;
    story.landmark(&all)?;
    story.power_loss_then_resume(&all)?;
    story.flip(&all, &ruined)?;
    story.start(&all)?;
    wait_for_state(&story, &all, State::Lost)?;

    let (_, printed) = recover(&story, &["--all-keys"])?;
    ensure!(printed.matches("given-up-").count() >= 40 && !printed.contains("a-key-that-stays"), "{printed}");
    ensure!((0..40).all(|number| printed.contains(&format!("given-up-{number:02}"))), "{printed}");
    ensure!(accept_loss(&story)?.contains("--all-keys lists them"));
    for node in all {
        let output = caulk(["aside", "--data-dir", story[node].data_dir.to_str().context("not text")?])?;
        let printed = String::from_utf8(output.stdout)?;
        let has = |number| printed.contains(&format!("put\tgiven-up-{number:02}\t{}\n", value(number)));
        ensure!(output.status.success() && (0..40).all(has), "node {node} has not set all of them aside");
    }
    live_on(story)
}

/// Its memo names the cluster, so it is not blank, and yet it knows of no forced recovery.
#[test]
fn a_wiped_machine_at_a_new_address_is_admitted_after_a_recovery() -> Result<()> {
    let (mut story, _) = lost()?;
    accept_loss(&story)?;
    story.wait_until_serving(&story.all())?;
    story.crash(&[0]);
    story[0].wipe()?;
    let old = story.replace(0)?;
    (story[0].data_dir, story[0].run_dir) = (old.data_dir.clone(), old.run_dir.clone());
    story.take_over_from(old.peer_address, 0)?;
    story.wait_until_serving(&[0])?;
    story.end()
}

/// All five `stop`, and an entry is ruined on each. The first is then given an old copy of its files, and is left down.
fn lose_an_entry_and_find_a_copy(stop: fn(&mut Story, &[usize]) -> Result<()>) -> Result<Story> {
    let mut story = Story::begin_idle(5, &[])?;
    let all = story.cast::<5>()?;
    let ruined = story.landmark(&all)?;
    let copy = story[0].back_up()?;
    story.landmark(&all)?;
    stop(&mut story, &all)?;
    story.flip(&all, &ruined)?;
    story.start(&all)?;
    wait_for_state(&story, &all, State::Lost)?;
    story[0].stop();
    story[0].restore(&copy)?;
    Ok(story)
}

/// The runbook's first advice.
#[test]
fn an_old_copy_of_one_disk_ends_a_loss_with_no_recovery() -> Result<()> {
    let story = lose_an_entry_and_find_a_copy(|story, all| {
        story.crash(all);
        Ok(())
    })?;
    story.finish()
}

/// L61. The disk that the copy has replaced could have had the only copy of a later write.
#[test]
fn after_a_blackout_an_old_copy_ends_a_loss_and_recover_keeps_everything() -> Result<()> {
    let mut story = lose_an_entry_and_find_a_copy(|story, all| story.power_loss_then_resume(all))?;
    story.start(&[0])?;
    story.expect_waiting(&story.all(), &[0])?;
    accept_loss(&story)?;
    story.finish()
}

#[test]
fn a_cluster_that_serves_or_has_too_few_members_is_left_alone() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, _, _] = story.cast()?;
    for (down, words) in [(&[][..], "takes writes"), (&[a, b, c], "3 members must answer, not 2")] {
        story.crash(down);
        let (succeeded, printed) = recover(&story, &["--accept-loss"])?;
        ensure!(!succeeded && printed.contains(words), "{printed}");
    }
    // Three are healthy again, and only have to wait for their permits to age.
    story.start(&[a])?;
    story.wait_for(&[a], "an answer", PROMISED_RECOVERY, |status| status.proven)?;
    let (succeeded, printed) = recover(&story, &["--accept-loss"])?;
    ensure!(!succeeded && printed.contains("Nothing was changed"), "{printed}");
    story.finish()
}

#[test]
fn a_loss_that_cannot_be_ruled_out_keeps_all_that_the_survivors_have() -> Result<()> {
    let mut story = Story::begin()?;
    let all @ [a, b, c, _, _] = story.cast()?;
    let landmark = story.landmark(&all)?;
    story.power_loss(&[a, b, c])?;
    story.wipe(&[a, b, c])?;
    story.start(&[a, b, c])?;
    wait_for_state(&story, &all, State::Lost)?;
    let printed = accept_loss(&story)?;
    ensure!(printed.contains("No entry that any") && printed.contains("Maybe lost"), "{printed}");
    expect_history(&story, &all, &[&landmark], &[])?;
    live_on(story)
}

/// The clients go on calling through the refusal and the recovery, and their whole record must hold.
#[test]
fn a_recovery_on_a_loss_that_is_none_keeps_every_write_of_the_load() -> Result<()> {
    let mut story = Story::begin()?;
    let all @ [a, b, c, _, _] = story.cast()?;
    story.power_loss(&[a, b, c])?;
    story.wipe(&[a, b, c])?;
    story.start(&[a, b, c])?;
    wait_for_state(&story, &all, State::Lost)?;
    accept_loss(&story)?;
    story.finish_after_a_loss()
}

/// Only the leader, cut off, wrote the entry that is ruined.
#[test]
fn a_recovery_on_an_entry_that_was_never_acknowledged_keeps_every_write_of_the_load() -> Result<()> {
    let mut story = Story::begin()?;
    let all @ [leader, ..] = story.cast::<5>()?;
    story.ruin_an_entry_that_one_alone_has(leader)?;
    wait_for_state(&story, &all, State::Lost)?;
    accept_loss(&story)?;
    story.finish_after_a_loss()
}

#[test]
fn three_members_that_never_return_are_replaced_at_new_addresses() -> Result<()> {
    let mut story = Story::begin()?;
    let all @ [a, b, c, d, e] = story.cast()?;
    let landmark = story.landmark(&all)?;
    story.power_loss(&[a, b, c])?;
    let mut old = [story.replace(a)?, story.replace(b)?, story.replace(c)?];
    story.start(&[a, b, c])?;
    story.expect_refusal(&[d, e], "no leader", |status| status.leader.is_none())?;
    ensure!(accept_loss(&story)?.contains("Moved"));
    expect_history(&story, &all, &[&landmark], &[])?;

    // An old machine turns up after all, and is not let in.
    old[0].start()?;
    story.clients.write(d)?;
    std::thread::sleep(crate::story::LONG_ENOUGH);
    ensure!(old[0].status()?.state != State::Serving);
    drop(old);
    live_on(story)
}

/// Commits were on four, so the survivors hold every write between them, and the clients' whole record must hold.
#[test]
fn two_survivors_and_three_blank_machines_keep_every_write_of_the_load() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    story.crash_silently(&[a, b, c]);
    [a, b, c].into_iter().try_for_each(|node| story.replace_and_call(node).map(drop))?;
    story.start(&[a, b, c])?;
    story.expect_refusal(&[d, e], "no leader", |status| status.leader.is_none())?;
    accept_loss(&story)?;
    story.finish_after_a_loss()
}

#[test]
fn a_cluster_whose_addresses_have_all_changed_comes_back_with_every_write() -> Result<()> {
    let mut story = Story::begin()?;
    let all = story.cast::<5>()?;
    story.power_loss_then_resume(&all)?;
    for node in all {
        let old = story.replace_and_call(node)?;
        story[node].data_dir = old.data_dir.clone();
    }
    let peers = story.peers();
    all.iter().for_each(|&node| story[node].peers = peers.clone());
    story.start(&all)?;
    story.expect_refusal(&all, "no leader", |status| status.leader.is_none())?;
    accept_loss(&story)?;
    story.finish_after_a_loss()
}

#[test]
fn a_member_that_returns_with_more_of_the_old_history_sets_it_aside() -> Result<()> {
    let mut story = Story::begin()?;
    let all @ [a, b, c, d, e] = story.cast()?;
    let kept = story.landmark(&all)?;
    story.crash(&[d, e]);
    story.expect_writes("two crashed")?;
    let gone = story.landmark(&[a, b, c])?;
    story.power_loss(&[c])?;
    story.crash(&[a, b]);
    story[c].wipe()?;
    story.start(&[c, d, e])?;
    wait_for_state(&story, &[c], State::Waiting)?;
    let absent = format!("only {} and {} may hold", story[a.min(b)].name, story[a.max(b)].name);
    // The lab's proxies hang up for a node that has stopped, as they do for one that is cut off.
    let gone_voters = format!("--gone={},{}", story[a].name, story[b].name);
    let (succeeded, printed) = recover(&story, &["--accept-loss", &gone_voters])?;
    ensure!(succeeded && printed.contains(&absent), "{printed}");
    story.expect_writes("recover")?;

    story.start(&[a, b])?;
    story.wait_for(&[a, b], "entries set aside", PROMISED_RECOVERY, |s| s.counters.bytes_set_aside > 0)?;
    expect_history(&story, &all, &[&kept], &[&gone])?;
    live_on(story)
}

#[test]
fn rot_on_five_running_nodes_costs_no_write_for_the_state_is_kept_from_memory() -> Result<()> {
    let mut story = Story::begin()?;
    let all = story.cast::<5>()?;
    let (ruined, after) = (story.landmark(&all)?, story.landmark(&all)?);
    all.iter().for_each(|&node| story[node].pause());
    story.flip(&all, &ruined)?;
    all.iter().for_each(|&node| story[node].resume());
    wait_for_state(&story, &all, State::Lost)?;
    let printed = accept_loss(&story)?;
    ensure!(printed.contains("Unreadable") && printed.contains("No entry that any"), "{printed}");
    expect_history(&story, &all, &[&ruined, &after], &[])?;
    live_on(story)
}

#[test]
fn no_log_is_given_up_unasked_for_a_checkpoint_that_the_others_cannot_store() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let all @ [remembers, full @ ..] = story.cast::<5>()?;
    let (ruined, after) = (story.landmark(&all)?, story.landmark(&all)?);
    let end = story[story.wait_for_leader()?].status()?.last_index;
    story.wait_for(&[remembers], "applied", EVENTUALLY, |status| status.applied_index >= end)?;
    // Or it would write its state out before the plan has shown that no other disk has that.
    story[remembers].steer(Faults { capacity: Some(0), ..lying_disk() })?;
    story.power_loss(&full)?;
    story.flip(&all, &ruined)?;
    story.start(&full)?;
    wait_for_state(&story, &all, State::Lost)?;
    // The disks alone must not suffice. A lost node does not always list its damage, so the plan is asked.
    let gives_up = |(_, printed): &(bool, String)| printed.contains("Clients may have been told");
    let plan = || recover(&story, &["--without-memory"]).ok().filter(gives_up);
    let (_, printed) = poll(EVENTUALLY, plan).context("the disks alone have every write")?;
    ensure!(!printed.contains("Unreadable"), "{printed}");

    full.iter().try_for_each(|&node| story[node].steer(Faults { capacity: Some(0), ..lying_disk() }))?;
    story[remembers].steer(lying_disk())?;
    // A slow run may stop sooner, for another reason.
    let is_decided = |(succeeded, printed): &(bool, String)| {
        *succeeded || printed.contains("--accept-few-copies") || printed.contains("know what to keep")
    };
    let run = || recover(&story, &["--accept-loss", "--timeout=3s"]).ok().filter(is_decided);
    let (succeeded, printed) = poll(EVENTUALLY, run).context("it never got as far as the copying")?;
    ensure!(!succeeded && printed.contains("--accept-few-copies"), "{printed}");

    full.iter().try_for_each(|&node| story[node].steer(lying_disk()))?;
    accept_loss(&story)?;
    expect_history(&story, &all, &[&ruined, &after], &[])?;
    live_on(story)
}

#[test]
fn a_clean_stop_waits_until_the_last_copy_of_the_state_is_on_disk() -> Result<()> {
    let mut story = Story::begin_idle(3, &["--scrub-interval", "2s"])?;
    let all @ [remembers, others @ ..] = story.cast::<3>()?;
    let (ruined, after) = (story.landmark(&all)?, story.landmark(&all)?);
    story.wait_for(&[remembers], "applied", EVENTUALLY, |status| {
        status.applied_index >= *after.indexes.end()
    })?;
    story.crash(&others);
    story.flip(&all, &ruined)?;
    story.wait_for(&[remembers], "damage", EVENTUALLY, |status| !status.damage.is_empty())?;
    ensure!(story[remembers].stop().is_some_and(|exit| exit.success()), "it did not stop by itself");
    story.start(&all)?;
    wait_for_state(&story, &all, State::Lost)?;
    accept_loss(&story)?;
    expect_history(&story, &all, &[&ruined, &after], &[])?;
    story.end()
}

#[test]
fn the_last_copy_of_a_chunk_is_found_in_a_file_that_nothing_names() -> Result<()> {
    let (mut story, values) = trimming::begin(&[])?;
    let all @ [a, b, c, _, _] = story.cast()?;
    // A node deletes its log some time after it has heard of the trim.
    let is_gone =
        |node: usize| story[node].locate(Files::Segments, &values[0]).is_ok_and(|spots| spots.is_empty());
    poll(EVENTUALLY, || [a, b, c].into_iter().all(is_gone).then_some(()))
        .context("a log still holds the value")?;
    let landmark = story.landmark(&all)?;
    story.power_loss_then_resume(&all)?;
    [a, b].iter().try_for_each(|&node| trimming::flip_in_checkpoints(&story, node, &values[0]))?;
    for (file, length) in Files::Checkpoints.on(&story[c].disk()?)? {
        story[c].harm(&Harm::Truncate, &Spot { file, offset: length - 1 })?;
    }
    story[c].ruin_metadata(&mut fastrand::Rng::with_seed(0))?;
    story.start(&[a, b, c])?;
    wait_for_state(&story, &[a, b, c], State::Waiting)?;
    ensure!(accept_loss(&story)?.contains("Maybe kept"));
    expect_history(&story, &[a, b, c], &[&landmark], &[])?;
    ensure!(read(&story, a, 0)?.kvs.iter().any(|kv| kv.value == values[0]));
    story.start(&all[3..])?;
    live_on(story)
}

#[test]
fn a_watch_that_resumes_after_a_recovery_is_told_to_start_afresh() -> Result<()> {
    let (story, _) = lost()?;
    accept_loss(&story)?;
    let compacted = compaction_for_a_watch_from(&story, 2)?;
    ensure!(compacted > 1_000_000_000, "compacted at {compacted}");
    story.end()
}

/// Waits until a watch from that revision is cancelled, and returns the compaction that it is told of.
pub fn compaction_for_a_watch_from(story: &Story, start_revision: i64) -> Result<i64> {
    let create = WatchCreateRequest { key: "k".into(), start_revision, ..Default::default() };
    BACKGROUND.block_on(async {
        let pool = Pool::connect(&story[0].endpoint(), EVENTUALLY).await?;
        let mut stream = WatchStream::open(&pool, vec![create]).await?;
        loop {
            let (_, response) = pool.in_time(stream.next()).await?.context("the stream ended")?;
            if response.canceled {
                return anyhow::Ok(response.compact_revision);
            }
        }
    })
}

/// One step of a recover that is never finished.
pub fn take_step(story: &Story, nodes: &[usize], step: &RecoverStep) -> Result<Vec<RecoverReply>> {
    let ask = |&node: &usize| {
        let request = ureq::post(format!("{}/admin/recover", story[node].endpoint()));
        let answer = request.content_type("application/json").send(serde_json::to_string(step)?)?;
        let answer: Result<_, RecoverError> = serde_json::from_reader(answer.into_body().into_reader())?;
        Ok(answer?)
    };
    nodes.iter().map(ask).collect()
}

/// The first `fenced` members are fenced and the first `told` get the plan. Then the power fails.
fn interrupted(fenced: usize, told: usize) -> Result<()> {
    let (mut story, [before, ruined, after]) = lost()?;
    let all = story.all();
    let mut plan = Plan::new(&take_step(&story, &all, &RecoverStep::Ask)?, 1)?;
    let statements = take_step(&story, &all[..fenced], &plan.fence())?;
    if told > 0 {
        plan = plan.revise(&statements, false)?;
        let began = Instant::now();
        while let Some(step) = plan.next_step() {
            ensure!(began.elapsed() < PROMISED_RECOVERY, "the search does not end");
            plan = plan.revise(&take_step(&story, &all, &step)?, false)?;
        }
        // Paused, or they would hear of the plan from the others.
        all[told..].iter().for_each(|&node| story[node].pause());
        take_step(&story, &all[..told], &plan.apply(None))?;
    }
    story.power_loss_then_resume(&all)?;
    story.start(&all)?;
    // A plan that reached anyone is carried out with no more help.
    if told == 0 {
        wait_for_state(&story, &all, State::Lost)?;
        story.expect_refusal(&all[..fenced], "halted", |status| status.detail.contains("run it again"))?;
        accept_loss(&story)?;
    }
    story.expect_writes("an interrupted recover")?;
    expect_history(&story, &all, &[&before], &[&ruined, &after])?;
    live_on(story)
}

#[test]
fn interrupted_after_one_is_fenced() -> Result<()> {
    interrupted(1, 0)
}

#[test]
fn interrupted_after_all_are_fenced() -> Result<()> {
    interrupted(5, 0)
}

#[test]
fn interrupted_after_one_has_the_plan() -> Result<()> {
    interrupted(5, 1)
}

#[test]
fn interrupted_after_all_have_the_plan() -> Result<()> {
    interrupted(5, 5)
}
