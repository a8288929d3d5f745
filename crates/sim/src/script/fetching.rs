//! What a member's fetching and loading cost its disk, and a fault at each of their steps.

use super::Runner;
use super::args::{Args, Result};
use super::story::Story;
use crate::nodes::NodeId;

impl Story {
    /// What a node, or its jobs that are `named` so, have `read` and `written` since it started, and how much of the former was `unpaid`.
    /// It also counts those `jobs`, and the most that one wrote `at-once`.
    /// Each that is asked for is compared with that limit, and must be `over` another.
    pub fn moved(&self, member: NodeId, args: &Args) -> Result {
        let (job, least) = (args.get("named"), args.number("over")?);
        let bytes = self.world[member].moved.by(job);
        let unpaid = bytes.read.saturating_sub(bytes.paid);
        let mut findings = Vec::new();
        for (key, bytes, least) in [
            ("read", bytes.read, least),
            ("written", bytes.written, least),
            ("unpaid", unpaid, None),
            ("jobs", bytes.jobs, least),
            ("at-once", bytes.at_once, None),
        ] {
            findings.extend(args.number(key)?.map(|most| match least {
                Some(least) if (least..most).contains(&bytes) => format!("{least} to {most} {key}"),
                None if bytes < most => format!("under {most} {key}"),
                _ => format!("{bytes} {key}"),
            }));
        }
        Ok(format!("{member:?}, {}: {}", job.unwrap_or("in all"), findings.join(", ")))
    }
}

/// The oracle compares what n5 claims with what its disk has, at every step.
fn survives(before: &str, job: &str, fault: &str, after: &str) {
    let script = format!(
        "{before}\nhold-jobs n5 named={job}\nrestart n5\nuntil n5 held\n{fault}\nrelease-jobs n5\n{after}\nfill puts=3\nget n5 a\nverdict\n---\n"
    );
    let output =
        goldenscript::generate(&mut Runner(None), &script).unwrap_or_else(|it| panic!("{it}\n{script}"));
    assert!(
        output.ends_with("get a: 1\nall serve, and every disk holds every committed entry\n"),
        "{output}"
    );
}

/// Each change that n5 makes to its disk, from the start of a `job` until well after it, is the last in turn.
fn survives_each_step(before: &str, job: &str, calls: u32) {
    let kills = [
        "crash-after n5",
        "power-loss-after n5 remains=nothing",
        "power-loss-after n5 remains=garbled forget=1s",
    ];
    for (kill, calls) in kills.into_iter().flat_map(|kill| (0..calls).map(move |calls| (kill, calls))) {
        survives(
            before,
            job,
            &format!("{kill} calls={calls}"),
            "load pause=100ms\nuntil n5 down\nrestart n5\nwait 20s",
        );
    }
    survives(before, job, "disk-full n5", "wait 5s\nheal\nwait 30s");
    survives(before, job, "sync-fails n5 file=tmp-", "wait 5s\nheal\nwait 30s");
    survives(before, job, "rename-fails n5 file=tmp- to=log-", "wait 5s\nheal\nwait 30s");
    survives(before, job, "crash n1", "wait 10s\nrestart n1\nwait 10s");
}

const WITHOUT_LOG: &str = "cluster 5\nput a=1\nfill puts=40 bytes=1000\npower-loss n5\nwipe n5";
const WITHOUT_A_CHECKPOINT: &str =
    "cluster 5 retain=8000\nput a=1\nfill puts=80 keys=20\npower-loss n5\nwipe n5";

#[test]
fn a_fault_at_any_step_of_a_fetched_segment_costs_only_time() {
    survives_each_step(WITHOUT_LOG, "segment", 30);
    survives_each_step(&WITHOUT_LOG.replace("cluster 5", "cluster 5 deferred-writes"), "segment", 30);
}

#[test]
fn a_fault_at_any_step_of_a_repair_in_slices_costs_only_time() {
    let before = "cluster 5 deferred-writes segment=262144\npower-loss n5\nput a=1\nfill puts=40 bytes=1000\nload pause=50ms";
    survives_each_step(before, "fetch", 30);
}

#[test]
fn a_fault_at_any_step_of_a_fetched_checkpoint_costs_only_time() {
    survives_each_step(WITHOUT_A_CHECKPOINT, "store", 30);
    survives_each_step(WITHOUT_A_CHECKPOINT, "verify", 10);
}
