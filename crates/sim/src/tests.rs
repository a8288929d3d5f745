//! The share of the simulator that every test run makes. `docs/internals/testing.md` has the long runs.

use super::{Args, Climate, Detail, WithKeepers, ceilings, run, run_seed};
use caulk_node::AfterBlackout::{self, Report, Resume};
use std::io::Write;

fn simulate(climate: Climate, first_seed: u64, seeds: u64) -> super::Report {
    simulate_with(WithKeepers::Never, climate, first_seed, seeds)
}

/// Where blackouts are dealt, the cluster is told to resume. It must then tell each sign of a loss from its absence, and a run goes on
/// after its first blackout. The default has tests of its own, below.
fn simulate_with(keepers: WithKeepers, climate: Climate, first_seed: u64, seeds: u64) -> super::Report {
    let has_blackouts = !matches!(climate, Climate::Drill | Climate::Unruly | Climate::Rack);
    simulate_under(if has_blackouts { Resume } else { Report }, keepers, climate, first_seed, seeds)
}

fn simulate_under(
    after_blackout: AfterBlackout,
    keepers: WithKeepers,
    climate: Climate,
    first_seed: u64,
    seeds: u64,
) -> super::Report {
    let report = run(&Args {
        keepers,
        after_blackout,
        climate,
        seeds,
        first_seed,
        crashes: None,
        fail_fast: true,
        trace: Detail::Off,
        threads: None,
    });
    assert!(report.held(), "{:?}\n{report}", report.failures);
    ceilings::check_open_bugs(&report);
    report
}

/// Any change redraws the seeds, and a rare kind may then be missed. So the run goes on, under the same checks, until all are reached.
/// One that takes over five times the seeds is no longer tested enough.
fn reach(report: &super::Report, kinds: &[&str]) {
    let mut missing = Vec::from_iter(kinds.iter().filter(|&kind| !report.tally.contains_key(kind)));
    let step = report.seeds.div_ceil(5);
    for first_seed in (report.seeds..report.seeds * 5).step_by(step as usize) {
        if !missing.is_empty() {
            let super::Report { after_blackout, keepers, climate, .. } = *report;
            let more = simulate_under(after_blackout, keepers, climate, report.first_seed + first_seed, step);
            missing.retain(|&kind| !more.tally.contains_key(kind));
        }
    }
    assert!(missing.is_empty(), "there were no {missing:?}");
}

#[test]
#[should_panic = "there were no [\"unicorns\"]"]
fn a_run_goes_on_for_a_kind_that_it_has_missed_but_not_for_ever() {
    let mut report = simulate(Climate::Drill, 0, 1);
    report.tally.clear();
    reach(&report, &["crashes", "unicorns"]);
}

#[test]
fn fixed_seeds_keep_the_promises_and_reach_every_kind_of_fault() {
    let report = simulate(Climate::Usual, 0, 1500);
    ceilings::check(&report);
    let kinds = [
        "ambushes",
        "answers checked after a forced recovery",
        "blackouts after which disks were mounted late",
        "blackouts that dropped blocks out of order",
        "changes of members asked for",
        "runs of replace",
        "checks that a bare healthy majority resumes",
        "checks that a follower recovers without an election",
        "checks that a wiped majority waits for recover, which keeps every commit",
        "checks that a member rejoins on an empty directory, and then on its old one",
        "checks that a transfer outruns trimming",
        "checks that an election ends over slow links",
        "checks that an outage ends with one member away",
        "checks that two survivors and one more resume",
        "cold states compared",
        "crashes between two calls to the disk",
        "disks moved",
        "disks wiped",
        "forced recoveries at new addresses",
        "histories by which clients were judged afresh",
        "earlier directories mounted again",
        "faults to the disk of a running node",
        "images that peers could recognise",
        "index files damaged or deleted",
        "leases ended",
        "old programs that refused",
        "older copies put back",
        "older index files put back",
        "power losses of a cold node",
        "power losses in a recycled segment that tore a write",
        "power losses that tore a write",
        "power losses that undid a sync",
        "rack outages just after the rack had run alone",
        "reads of values that a command waited for",
        "runs that ended with other voters",
        "seeds that must survive a power loss of all",
        "seeds with five members and no fsync window",
        "seeds with five members and strict recovery",
        "seeds with one member",
        "seeds with three members",
        "trims",
        "upgrades finalized",
        "warm states compared",
        "watch events checked",
        "wipes of a quorum whose members had moved",
    ];
    reach(&report, &kinds);
    assert!(report.correct_refusals > 0);
}

#[test]
fn fixed_seeds_of_the_harsh_climate_keep_the_promises() {
    let report = simulate(Climate::Harsh, 0, 100);
    ceilings::check(&report);
    reach(&report, &["forced recoveries"]);
    ceilings::check(&simulate_with_keepers(Climate::Harsh, 40, &["forced recoveries"]));
}

#[test]
fn fixed_seeds_lose_no_write_to_a_rack_outage() {
    let report = simulate(Climate::Rack, 0, 200);
    ceilings::check(&report);
    assert_eq!(report.excused_lost_writes, 0);
    reach(
        &report,
        &[
            "power losses in a recycled segment that tore a write",
            "power losses that undid a sync",
            "racks whose switch died before their power",
            "disks wiped",
            "older copies put back",
        ],
    );
}

#[test]
fn the_drills_outage_needs_no_person_loses_no_write_and_skips_no_revision() {
    let report = simulate(Climate::Drill, 0, 300);
    assert_eq!(report.tally["drills after which all five were whole"], 300);
    reach(&report, &["disks wiped", "synced writes torn", "drills that resumed with members down already"]);
}

#[test]
fn blackouts_that_tear_a_batch_cause_no_refusal() {
    let report = simulate(Climate::Blackout, 0, 100);
    assert_eq!(report.excused + report.correct_refusals, 0, "{report}");
    reach(&report, &["power losses in a recycled segment that tore a write"]);
}

#[test]
fn three_healthy_members_serve_whatever_the_other_two_do() {
    let report = simulate(Climate::Unruly, 0, 100);
    reach(
        &report,
        &["healthy trios inside one rack", "power losses that undid a sync", "writes that timed out"],
    );
}

fn simulate_with_keepers(climate: Climate, seeds: u64, kinds: &[&str]) -> super::Report {
    let report = simulate_with(WithKeepers::Always, climate, 0, seeds);
    reach(&report, kinds);
    report
}

#[test]
fn fixed_seeds_with_keepers_keep_the_promises() {
    let kinds = [
        "additions of a keeper asked for in an upgrade",
        "checks that dead keepers cost nothing but speed",
        "deposed leaders that still reached the keepers",
        "forced recoveries",
        "keepers damaged",
        "keepers moved to another rack",
        "keepers wiped",
        "outages of a majority that ran on keepers, and of no keeper",
        "outages of a majority that ran on keepers, and of one of two keepers",
        "recoveries behind the back of a leader that then reached the keepers",
        "removals of a keeper asked for",
        "runs that ended with other voters",
    ];
    ceilings::check(&simulate_with_keepers(Climate::Usual, 100, &kinds));
}

#[test]
fn fixed_seeds_with_keepers_lose_no_write_to_a_rack_outage() {
    let report =
        simulate_with_keepers(Climate::Rack, 40, &["entries committed with keepers", "keepers wiped"]);
    ceilings::check(&report);
    assert_eq!(report.excused_lost_writes, 0);
}

#[test]
fn the_drills_outage_needs_no_person_when_keepers_die_too() {
    let kinds = [
        "checks that a bare majority is quick with keepers",
        "checks that dead keepers cost nothing but speed",
        "rack outages that took one of two keepers too",
    ];
    let report = simulate_with_keepers(Climate::Drill, 40, &kinds);
    assert_eq!(report.tally["drills after which all five were whole"], 40);
}

#[test]
fn keepers_cost_no_write_in_a_blackout_and_hold_up_no_cluster_by_misbehaving() {
    simulate_with_keepers(Climate::Blackout, 20, &["power losses of a keeper"]);
    simulate_with_keepers(Climate::Unruly, 20, &["entries committed with keepers"]);
}

#[test]
fn with_power_safe_keepers_no_honest_blackout_needs_a_person() {
    let report = simulate_with(WithKeepers::PowerSafe, Climate::Blackout, 0, 30);
    reach(&report, &["staggered blackouts in which commits rested on keepers"]);
}

#[test]
fn a_false_declaration_costs_no_write_in_a_rack_outage() {
    let report = simulate_with(WithKeepers::FalselySafe, Climate::Rack, 0, 30);
    reach(&report, &["entries committed with keepers"]);
    assert_eq!(report.excused_lost_writes, 0);
}

#[test]
fn fixed_seeds_of_ragged_outages_lose_no_write_that_has_a_copy() {
    let report = simulate(Climate::Ragged, 0, 100);
    ceilings::check(&report);
    reach(&report, &["ragged blackouts", "ragged shutdowns"]);
}

#[test]
fn fixed_seeds_of_ragged_outages_with_keepers_lose_no_write_that_has_a_copy_or_rested_on_them() {
    let report =
        simulate_with_keepers(Climate::Ragged, 200, &["ragged blackouts while commits rested on keepers"]);
    ceilings::check(&report);
    let needless = report.tally.get("ragged shutdowns after which no keeper could vouch").unwrap_or(&0);
    assert!(needless * 8 <= report.tally["ragged shutdowns"], "{needless} clean shutdowns needed a person");
}

#[test]
fn a_blackout_that_leaves_a_sign_of_its_loss_is_reported() {
    let report = simulate(Climate::Aftermath, 0, 150);
    ceilings::check(&report);
    let kinds = [
        "blackouts after a forced recovery",
        "blackouts after a voter had gone dark",
        "blackouts just after a rack's return",
        "last copies destroyed while a loss was reported",
    ];
    reach(&report, &kinds);
    let kinds = ["lost writes that a keeper had to show afterwards"];
    ceilings::check(&simulate_with_keepers(Climate::Aftermath, 100, &kinds));
}

/// The oracle fails a seed that loses a write in silence, but for an old image, a false declaration or a lone voter.
#[test]
fn by_default_no_blackout_loses_a_write_in_silence() {
    let ragged = simulate_under(Report, WithKeepers::Sometimes, Climate::Ragged, 0, 150);
    ceilings::check(&ragged);
    reach(&ragged, &["ragged shutdowns", "forced recoveries that kept the history, and gave up a commit"]);
    ceilings::check(&simulate_under(Report, WithKeepers::Sometimes, Climate::Aftermath, 0, 100));
}

#[test]
fn by_default_mixed_faults_keep_the_promises() {
    let report = simulate_under(Report, WithKeepers::Sometimes, Climate::Usual, 0, 200);
    ceilings::check(&report);
    reach(&report, &["forced recoveries that kept the history", "clean stops"]);
}

/// They are new with each change of the code that they run, and the same wherever it runs. One that fails becomes a script.
#[test]
fn fresh_seeds_keep_the_promises() {
    let first_seed = fastrand::Rng::with_seed(caulk_staging::fresh_seed()).u64(1 << 32..1 << 48);
    // Past the harness's capture, so that it shows even if the run is cut short.
    _ = writeln!(std::io::stderr(), "caulk-lab sim --first-seed {first_seed} --seeds 500");
    simulate(Climate::Usual, first_seed, 500);
}

#[test]
fn a_seed_replays_exactly_and_tracing_changes_nothing() {
    for seed in 0..8 {
        let traced = run_seed(seed, Climate::Usual, WithKeepers::Sometimes, Resume, Detail::All);
        assert!(
            traced == run_seed(seed, Climate::Usual, WithKeepers::Sometimes, Resume, Detail::All),
            "seed {seed} went another way"
        );
        assert_eq!(
            traced.tally,
            run_seed(seed, Climate::Usual, WithKeepers::Sometimes, Resume, Detail::Off).tally
        );
    }
}

#[test]
fn nothing_is_promised_before_a_deferred_write_has_ended() {
    for (climate, seeds) in [(Climate::Usual, 0..16), (Climate::Blackout, 0..4)] {
        for seed in seeds {
            let stop = run_seed(seed, climate, WithKeepers::Sometimes, Resume, Detail::Off).stop;
            assert!(!stop.as_ref().is_some_and(crate::Stop::is_failure), "{climate:?} seed {seed}: {stop:?}");
        }
    }
}
