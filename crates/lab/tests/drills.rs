//! The benchmarks and the rack outage at a small size: their checks must hold. Nothing here judges speed.

use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Link, Options, program};
use caulk_lab::usage::Usage;
use caulk_staging::{Need, can_stage};
use rustix::process::geteuid;
use serde_json::Value;
use std::process::{Command, Stdio};

fn lab(args: &str) -> Result<Value> {
    let (succeeded, printed, report) = lab_whether_it_succeeds(args)?;
    ensure!(succeeded, "caulk-lab {args}\n{printed}");
    Ok(report)
}

fn lab_whether_it_succeeds(args: &str) -> Result<(bool, String, Value)> {
    outcome(&mut program("caulk-lab")?, args)
}

fn outcome(lab: &mut Command, args: &str) -> Result<(bool, String, Value)> {
    let output = lab.args(args.split(' ')).arg("--json").stderr(Stdio::inherit()).output()?;
    let printed = String::from_utf8(output.stdout)?;
    let report = serde_json::from_str(printed.lines().last().context("it printed nothing")?)?;
    Ok((output.status.success(), printed, report))
}

#[test]
fn the_demo_runs_to_its_end() -> Result<()> {
    lab("demo").map(drop)
}

#[test]
fn every_mix_of_the_benchmark_gets_right_answers() -> Result<()> {
    let cluster = Cluster::found(&Options::default())?;
    let endpoints = cluster.endpoints().join(",");
    for load in [
        "--clients 50",
        "--rate 100 --mix read-heavy",
        "--rate 100 --mix watchers",
        "--rate 20 --mix large-values",
    ] {
        let report = lab(&format!("bench --endpoints {endpoints} --keys 1000 --seconds 2 {load}"))?;
        assert_eq!(report["wrong_answers"], 0);
        assert!(["writes_per_s", "p50_ms", "p99_ms"].iter().all(|key| report[key].as_f64() > Some(0.0)));
    }
    Ok(())
}

#[test]
fn far_past_saturation_load_is_shed_in_bounded_memory() -> Result<()> {
    let cluster = Cluster::found(&Options { links: true, ..Options::default() })?;
    let (all, follower) = (cluster.all(), (cluster.wait_for_leader()? + 1) % 5);
    cluster.set_links(&all, &all, Link::Slow { bytes_per_second: 20_000_000 });
    // A gigabyte, offered ten times as fast as the links carry it.
    let load = "--mix large-values --keys 1000 --rate 3000 --seconds 5 --warm-up-seconds 0";
    let report = lab(&format!("bench --endpoints {} {load}", cluster[follower].endpoint()))?;
    assert!(report["failures"]["etcdserver: too many requests"].as_u64() > Some(0), "{report}");
    let peak = Usage::of_all(cluster.pids())?.peak_memory_bytes;
    assert!(peak < 512 << 20, "a node took {peak} bytes");
    Ok(())
}

/// H187. A page has 1 MB. One that scans the log since its revision reads 60.
#[test]
fn a_page_at_an_old_revision_reads_little_of_the_log() -> Result<()> {
    let report = lab("old-pages --keys 30000 --uniform --duration 4s")?;
    assert_eq!(report["wrong_pages"], 0);
    assert!(report["read_bytes_per_page"].as_u64().is_some_and(|bytes| bytes < 20_000_000), "{report}");
    Ok(())
}

/// H188. Only the first page of each list is counted, which is all that a slow disk gets to.
#[test]
fn lists_that_begin_together_share_their_reads_of_the_log() -> Result<()> {
    let report = lab("old-pages --keys 30000 --uniform --duration 0s")?;
    assert_eq!(report["wrong_pages"], 0);
    assert!(report["read_bytes_per_page"].as_u64().is_some_and(|bytes| bytes < 20_000_000), "{report}");
    Ok(())
}

#[test]
fn thousands_of_watchers_of_one_prefix_are_each_shown_every_write() -> Result<()> {
    let report = lab("fan-out --nodes 1 --connections 10 --streams 20 --watches 15 --rate 50 --duration 1s")?;
    assert_eq!((&report["events"], &report["wrong_watchers"]), (&150_000.into(), &0.into()));
    Ok(())
}

#[test]
fn comparisons_can_be_merged_and_plotted() -> Result<()> {
    let (dir, caulk) = (tempfile::tempdir()?, program("caulk")?);
    let compare = "compare --scenarios leader-killed --runs 1 --seconds 3 --rate 100 --only caulk,baseline";
    let report = lab(&format!("{compare} --baseline {}", caulk.get_program().display()))?;
    let saved = dir.path().join("runs.json");
    std::fs::write(&saved, format!("a table\n{report}\n{report}\n"))?;
    let merged = lab(&format!("compare-merge {} --plots {}", saved.display(), dir.path().display()))?;
    let gaps = &merged["figures"]["leader-killed"]["gap_ms"];
    assert!(["caulk", "baseline"].iter().all(|system| gaps[system].as_array().map(Vec::len) == Some(2)));
    assert!(std::fs::read_to_string(dir.path().join("advantage.svg"))?.contains("leader-killed"));
    Ok(())
}

/// Its exit code also says whether the gaps were within their limits, which is not for a test to judge.
#[test]
fn the_failover_benchmark_gets_right_answers() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    let scenarios = "leaders-rack-silent,one-returns-damaged,leader-returns-damaged,partitions,busy-machine";
    let small = "--runs 1 --rate 200 --watch 1s --partitions 12+13+14 --busy-clusters 1 --busy-for 1s";
    let (_, printed, report) = lab_whether_it_succeeds(&format!("failover --scenarios {scenarios} {small}"))?;
    assert_eq!(
        ["wrong_answers", "lost_writes", "watchers_behind"].map(|key| &report[key]),
        [0, 0, 0],
        "{printed}"
    );
    let lengths = [&report["cases"], &report["busy_machine"]["clusters"], &report["problems"]];
    assert_eq!(lengths.map(|list| list.as_array().map(Vec::len)), [Some(4), Some(1), Some(0)], "{printed}");
    Ok(())
}

/// Nor is it for a test to judge the latency.
#[test]
fn the_benchmark_of_a_slow_machine_gets_right_answers() -> Result<()> {
    let args = "slow-machine --slow leader --thefts 50%/30ms --runs 1 --rate 200 --seconds 6";
    let (_, printed, report) = lab_whether_it_succeeds(args)?;
    assert_eq!(
        ["wrong_answers", "lost_writes", "watchers_behind"].map(|key| &report[key]),
        [0, 0, 0],
        "{printed}"
    );
    assert_eq!(report["runs"].as_array().map(Vec::len), Some(1), "{printed}");
    Ok(())
}

#[test]
fn the_failover_benchmark_gets_right_answers_with_power_safe_keepers() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    let args = "failover --cures power-safe --scenarios rack-silent --runs 1 --rate 200 --watch 1s";
    let (_, printed, report) = lab_whether_it_succeeds(args)?;
    assert_eq!(
        ["wrong_answers", "lost_writes", "watchers_behind"].map(|key| &report[key]),
        [0, 0, 0],
        "{printed}"
    );
    let lengths = ["cases", "problems"].map(|key| report[key].as_array().map(Vec::len));
    assert_eq!(lengths, [Some(1), Some(0)], "{printed}");
    Ok(())
}

#[test]
fn the_failover_benchmark_gets_right_answers_with_keepers() -> Result<()> {
    let args = "failover --scenarios keeper-cost --runs 1 --rate 200 --watch 1s";
    let (_, printed, report) = lab_whether_it_succeeds(args)?;
    assert_eq!(
        ["wrong_answers", "lost_writes", "watchers_behind"].map(|key| &report[key]),
        [0, 0, 0],
        "{printed}"
    );
    let lengths = ["keeper_costs", "problems"].map(|key| report[key].as_array().map(Vec::len));
    assert_eq!(lengths, [Some(1), Some(0)], "{printed}");
    Ok(())
}

/// As above, the length of the gaps is not judged.
#[test]
fn no_call_fails_while_a_cluster_grows_moves_and_shrinks() -> Result<()> {
    let (_, printed, report) = lab_whether_it_succeeds("change-members --rate 200 --keys 1000")?;
    let counts = ["failed_calls", "wrong_answers", "lost_writes", "watchers_behind"].map(|key| &report[key]);
    assert_eq!(counts, [0, 0, 0, 0], "{printed}");
    Ok(())
}

#[test]
fn after_a_rack_outage_only_the_cluster_that_lost_an_entry_refuses() -> Result<()> {
    let page = tempfile::NamedTempFile::new()?;
    let drill = "rack-outage --no-labels --clusters 4 --log-size 8MB --rate 100 --doomed 1 --patience 60s --lasting 3s --report";
    let report = lab(&format!("{drill} {}", page.path().display()))?;
    assert_eq!([&report["clusters"], &report["correct_refusals"]], [4, 1]);
    assert_eq!([&report["lost_writes"], &report["needless_refusals"]], [0, 0]);
    assert!(std::fs::read_to_string(page.path())?.contains("<svg"));
    Ok(())
}

#[test]
fn one_returning_node_that_lacks_three_segments_is_enough() -> Result<()> {
    let report = lab(
        "rack-outage --no-labels --clusters 2 --log-size 8MB --rate 100 --worst-case --bystander --bystander-limit 0 --patience 60s --lasting 3s",
    )?;
    assert_eq!(
        [&report["lost_writes"], &report["needless_refusals"], &report["correct_refusals"]],
        [0, 0, 0]
    );
    Ok(())
}

/// Runs a small rack outage with labels and a silent cut, in which no write may be lost and no cluster left waiting.
fn fleet_outage(flags: &str) -> Result<Value> {
    let report = lab(&format!("rack-outage --log-size 8MB --rate 100 --patience 60s --lasting 3s {flags}"))?;
    assert_eq!([&report["lost_writes"], &report["needless_refusals"], &report["violations"]], [0, 0, 0]);
    Ok(report)
}

#[test]
fn members_that_were_killed_paused_or_cut_off_return_and_lose_nothing() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    for fault in ["kill", "pause", "cut-off"] {
        let report = fleet_outage(&format!("--clusters 1 --down 2 --dark 10s --fault {fault}"))?;
        let members = report["returning_members"].as_array().context("no members")?;
        assert!(members.len() == 2 && members.iter().all(|it| it["ready_s"].is_f64()), "{report}");
        // Only the writes of a trio take so long.
        assert!(report["busy_clusters"][0]["dark_p99_ms"].as_f64() >= Some(2000.0), "{report}");
    }
    Ok(())
}

#[test]
fn after_a_silent_outage_of_a_labelled_rack_only_the_cluster_that_lost_an_entry_refuses() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    let report = fleet_outage("--clusters 4 --doomed 1")?;
    assert_eq!(report["correct_refusals"], 1);
    assert_eq!([&report["never_watched"], &report["p99_cut_short"]], [0, 0]);
    for figure in ["usual_p99_ms", "next_p99_ms", "slowest_watches_s", "slowest_whole_s"] {
        assert!(report[figure].as_f64() > Some(0.0), "{figure} was not measured: {report}");
    }
    Ok(())
}

fn rows<'a>(report: &'a Value, list: &str) -> impl Iterator<Item = &'a Value> {
    report[list].as_array().expect("a list").iter()
}

#[test]
fn clusters_that_keep_a_majority_write_in_the_dark_and_each_member_is_timed() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    let report = fleet_outage("--clusters 3 --down 3,2,1 --dark 20s --damage wiped --private-shares")?;
    assert_eq!(["3", "2", "1"].map(|down| &report["with_down"][down]["recoveries"]), [1, 1, 1]);
    let wrote =
        rows(&report, "busy_clusters").map(|writes| writes["dark_writes_per_s"].as_f64() > Some(10.0));
    assert_eq!(Vec::from_iter(wrote), [false, true, true], "{report}");
    let members = || rows(&report, "returning_members");
    assert_eq!(Vec::from_iter(members().map(|member| &member["down"])), [3, 3, 3, 2, 2, 1]);
    assert_eq!(members().filter(|member| member["wiped"] == true).count(), 3);
    for milestone in ["acknowledges_s", "votes_s", "ready_s", "verified_s"] {
        assert!(members().all(|member| member[milestone].is_number()), "{milestone}: {report}");
    }
    Ok(())
}

#[test]
fn on_one_disk_that_slows_lost_segments_are_fetched_and_the_trace_shows_who_read() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    let report =
        fleet_outage("--clusters 1 --damage lost-segments --fill-like-load --disk 200MB,100MB@1s --trace")?;
    let fetched = rows(&report, "returning_members").filter_map(|member| member["fetched_bytes"].as_u64());
    // Five segments of 512 KiB.
    assert!(fetched.sum::<u64>() >= 5 << 19, "{report}");
    let samples = || rows(&report["traces"][0], "samples");
    for purpose in ["own-log write", "own-log sync", "own-metadata write", "serve read"] {
        assert!(samples().any(|sample| sample["disk"][purpose][0].as_f64() > Some(0.0)), "no {purpose}");
    }
    assert!(samples().any(|sample| sample["cpu"]["survivors"].as_f64() > Some(0.0)));
    let first_write = rows(&report["breakdown"], "phases").find(|phase| phase["name"] == "first write");
    assert!(first_write.is_some_and(|phase| phase["machines"][2].as_f64() > Some(0.0)), "{report}");
    Ok(())
}

/// Only one member of each rack returns, but for the doomed cluster's.
#[test]
fn three_and_their_keepers_take_writes_unless_an_entry_is_lost() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    let report = fleet_outage("--clusters 3 --keepers 2 --worst-case --doomed 1")?;
    assert_eq!([&report["keepers"], &report["correct_refusals"]], [2, 1]);
    assert_eq!(report["with_three_running"]["recoveries"], 2);
    Ok(())
}

/// Two of these clusters have only one survivor, and one of the two has only two members that return.
#[test]
fn members_that_were_down_already_leave_no_cluster_waiting() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    let report = fleet_outage("--clusters 8 --already-down 20")?;
    assert_eq!([&report["members_already_down"], &report["correct_refusals"]], [5, 0]);
    Ok(())
}

/// Three of these switches die over 5 s early: time enough for a rack without labels to go on alone.
#[test]
fn a_rack_whose_switch_dies_first_and_whose_disks_all_forget_loses_no_write() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    assert_eq!(fleet_outage("--clusters 6 --switch-first 8s --all-drop-fsyncs")?["correct_refusals"], 0);
    Ok(())
}

/// A rack takes permits only after 10 s alone, so the test above never sees it commit. These switches die up to 22 s
/// early, and what those racks acknowledge must have aged first.
#[test]
fn a_rack_that_has_gone_on_alone_and_whose_disks_all_forget_loses_no_write() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    assert_eq!(fleet_outage("--clusters 8 --switch-first 25s --all-drop-fsyncs")?["correct_refusals"], 0);
    Ok(())
}

/// These racks go on alone after 3 s.
#[test]
fn without_labels_the_same_outage_loses_no_write() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    let report = fleet_outage("--no-labels --clusters 6 --switch-first 12s --all-drop-fsyncs")?;
    assert_eq!(report["correct_refusals"], 0);
    Ok(())
}

/// The disks forget far more than the nodes were told. That shows that the judge of the tests above can see a lost write.
#[test]
fn with_too_short_a_window_the_same_outage_loses_writes_and_the_drill_fails() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    // A drill that fails keeps its logs.
    let dir = tempfile::tempdir()?;
    let flags = format!("--clusters 6 --switch-first 8s --all-drop-fsyncs --dir {}", dir.path().display());
    let drill =
        format!("rack-outage --no-labels --log-size 8MB --rate 100 --patience 60s --lasting 3s {flags}");
    let (succeeded, printed, report) =
        outcome(program("caulk-lab")?.env("CAULK_FSYNC_WINDOW", "100ms"), &drill)?;
    ensure!(!succeeded && report["lost_writes"].as_u64() > Some(0), "{printed}");
    Ok(())
}

/// Where the kernel allows socket filters to anybody, the drill must hold all the same.
#[test]
fn a_drill_that_cannot_silence_a_link_says_so_and_blames_no_cluster() -> Result<()> {
    let mut lab = Command::new("setpriv");
    lab.args(geteuid().is_root().then_some("--bounding-set=-all")).arg(program("caulk-lab")?.get_program());
    let dir = tempfile::tempdir()?;
    lab.args(
        "rack-outage --clusters 2 --log-size 1MB --rate 100 --patience 60s --lasting 3s --dir".split(' '),
    )
    .arg(dir.path());
    let output = lab.output()?;
    let [report, said] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(
        output.status.success() || report.is_empty() && said.contains("was not staged"),
        "{report}{said}"
    );
    Ok(())
}

#[test]
fn the_cost_of_each_load_is_measured_on_checked_answers() -> Result<()> {
    let report =
        lab("cost --loads waiting:2,fleet:2 --rate 200 --seconds 5 --tls --values json --threads 2")?;
    assert_eq!([0, 1].map(|row| &report["rows"][row]["load"]), ["waiting:2", "fleet:2"]);
    assert_eq!(report["wrong_answers"], 0);
    Ok(())
}

#[test]
fn every_service_is_timed_on_checked_answers() -> Result<()> {
    let report = lab("services --clients 3 --seconds 1")?;
    assert_eq!([0, 11].map(|row| &report["rows"][row]["service"]), ["put", "log-read"]);
    Ok(())
}

/// By reads of the disk, which a busy machine does not add to.
#[test]
fn watches_and_tails_that_need_the_log_share_their_reads_of_it() -> Result<()> {
    let figure = |args: &str, name: &str| {
        lab(&format!("cliffs {args}"))?["rows"][0]["figures"][name].as_f64().context("a figure is missing")
    };
    assert!(figure("previous-values", "events_per_read")? > 6.0);
    assert!(figure("resumed-watches", "file_read_mb")? < 800.0);
    // There are a thousand appends.
    assert!(figure("tails --size 300", "file_reads")? < 10_000.0);
    Ok(())
}

/// Their cures are guarded by counts beside the code. Here every answer must be right.
#[test]
fn puts_are_right_over_far_links_and_under_a_light_load() -> Result<()> {
    lab("cliffs far-members light-load --size 20").map(drop)
}
