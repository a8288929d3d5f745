//! The project's chores: `cargo xtask --help`.

mod alerts;
mod audit;
mod bug_tests;
mod dist;
mod kubernetes;
mod lint;
mod nextest;
mod notices;
mod package;
mod pipeline;
mod planted;
mod released;
mod results;
mod schedule;
mod tools;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use schedule::Stage;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

const NEXT_VERSION: &str = "--features=caulk/next-version";

#[derive(Parser)]
#[command(name = "cargo xtask")]
enum Task {
    /// Fetch what the tests need, build both programs, and run every test
    Test(pipeline::Args),
    /// Run one stage of `test --all` again, on what the earlier ones have left
    Stage { stage: Stage },
    /// Check the promises from outside, on real processes that fail under load. See audit/README.md
    Audit {
        /// quick, full, ci, self-test, list, or the names of scenarios
        #[arg(default_value = "quick")]
        words: Vec<String>,
    },
    /// Check formatting, clippy's lints, the core crates' rustdoc, the Python, and our dependencies' licences and duplicates
    Lint,
    /// Put known bugs into a copy of the tree, one at a time, and see that the simulator or a named test catches each
    PlantedBugs(planted::Args),
    /// Stage the bugs of bug-tests/ on real processes, and see that the open ones still show, and the fixed ones do not
    BugTests(bug_tests::Args),
    /// Build target/release/caulk-next, the second program of the test of upgrades
    NextVersion,
    /// Build target/release/caulk-0.3 and caulk-0.4, the last releases, from the repository's history
    Released,
    /// Write the fixtures of the unreleased version of the formats afresh
    Fixtures,
    /// Run the simulator's fixed seeds, and set each excuse's ceiling by how many it covers
    Ceilings,
    /// Check and test deploy/alerts.yml with Debian's promtool
    Alerts,
    /// Build the program that we ship into target/dist, with its archive, its Debian package and a caulk-lab
    Dist,
    /// The same, and then run the tests on real processes against those very programs
    DistTest,
}

/// An error is printed without a backtrace, which would only show where a stage was started.
fn main() -> ExitCode {
    let result = carry_out(Task::parse()).inspect_err(|error| eprintln!("Error: {error:#}"));
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn carry_out(task: Task) -> Result<()> {
    match task {
        Task::Test(args) => pipeline::run(&args),
        Task::Stage { stage } => run_stage(stage),
        Task::Audit { words } => audit::build_and_run(&words),
        Task::Lint => lint::all(),
        Task::PlantedBugs(args) => planted::hunt_all(&args),
        Task::BugTests(args) => bug_tests::run_all(&args),
        Task::NextVersion => build_next_version(&target_dir().join("release")),
        Task::Released => released::build(&target_dir().join("release")),
        Task::Fixtures => write_fixtures(),
        Task::Ceilings => write_ceilings(),
        Task::Alerts => alerts::check(),
        Task::Dist => build_and_pack().map(drop),
        Task::DistTest => test_dist(),
    }
}

fn run_stage(stage: Stage) -> Result<()> {
    let programs = target_dir().join("release");
    match stage {
        Stage::System => tools::everything_from_debian(),
        Stage::Nextest => tools::cargo_nextest().map(drop),
        Stage::Python => tools::python_packages().map(drop),
        Stage::Conda => tools::kubernetes().map(drop),
        Stage::Build => build(),
        Stage::List => nextest::list(),
        Stage::NextVersion => build_next_version(&programs),
        Stage::Released => released::build(&programs),
        Stage::LintRust => lint::rust(),
        Stage::LintPython => lint::python(),
        Stage::Dependencies => lint::dependencies(),
        Stage::Fuzz => build_fuzz_targets(),
        Stage::Alerts => alerts::check(),
        Stage::Doctests => run(cargo(["test", "--quiet", "--release", "--locked", "--workspace", "--doc"])),
        Stage::Quick => nextest::quick(),
        Stage::Deterministic => nextest::deterministic(),
        Stage::LongSeeds => nextest::long_seeds(),
        Stage::Processes => nextest::processes(),
        Stage::Hostile => nextest::hostile(),
        Stage::Audit => audit::run(&["ci".into()]),
        Stage::BugTests => bug_tests::run_fixed(programs, bug_tests::Part::TwoThirds),
        Stage::BugTestsRest => bug_tests::run_fixed(programs, bug_tests::Part::Rest),
        Stage::Kubernetes => kubernetes::run(&programs),
    }
}

/// Everything is built once, in release mode, for the tests run whole clusters. Assertions and overflow checks
/// stay on there.
fn build() -> Result<()> {
    run(cargo(["build", "--release", "--locked", "--workspace", "--all-targets"]))
}

/// As `cargo fuzz` would, but neither optimised nor instrumented, and with the workspace's versions of the crates.
fn build_fuzz_targets() -> Result<()> {
    std::fs::copy(root().join("Cargo.lock"), root().join("fuzz/Cargo.lock"))?;
    let mut build = cargo(["build", "--quiet", "--manifest-path=fuzz/Cargo.toml", "--target-dir"]);
    build.arg(target_dir().join("fuzz"));
    build.env("RUSTFLAGS", "--cfg fuzzing").env("CARGO_PROFILE_DEV_DEBUG", "false");
    run(build)
}

fn build_and_pack() -> Result<PathBuf> {
    let out = dist::build()?;
    package::pack(&out).map(|()| out)
}

/// The fault tests that make a disk fail or forget, which only `caulk-lab node` can do.
const NEED_THE_FAULTY_DISK: &[&str] = &[
    "backstops::a_quiet_cluster_whose_disks_all_go_back_to_one_instant_keeps_its_last_write",
    "changes::",
    "damaged_outages::forgotten_syncs_never_tear_every_copy_of_the_metadata",
    "damaged_outages::torn_tails",
    "dropping_disks::a_blackout_that_takes_a_rack_back_into_its_recovery_is_reported",
    "forced_recovery::no_log_is_given_up_unasked_for_a_checkpoint_that_the_others_cannot_store",
    "forgetting::three_that_are_left_alone_for_less_than_the_window_may_forget_it_all",
    "forgetting::three_that_forgot_their_newest_writes_do_not_elect_among_themselves",
    "forgetting::three_that_went_on_alone_and_drop_their_last_second_lose_nothing",
    "forgetting::with_dropped_fsyncs_among_laggards",
    "keepers::three_that_ran_on_keepers_and_forgot_their_newest_writes_get_them_back",
    "loss::only_a_receipt_reveals_a_write_that_all_five_forgot",
    "outages::a_single_member_trusts_its_disk",
    "revisions::revisions_that_all_five_disks_dropped_are_not_used_again",
    "running_damage::full_disks_refuse_writes_and_lose_nothing_until_there_is_room",
    "running_damage::the_leaders_disk_alone_is_full",
    "running_damage::the_leaders_disk_hangs",
    "running_damage::the_leaders_syncs_fail",
    "running_damage::the_leaders_writes_and_reads_fail_now_and_then",
    "slowness::a_member_with_slow_syncs_keeps_up_with_its_clients",
];

/// The usual tests run programs that are optimised differently, and Rust 1.95 with fat LTO has been seen to
/// miscompile safe code. So a release is tested as it is built. The fault tests run first on `caulk` itself,
/// where they can. Then every test on real processes runs as usual: the fault tests on `caulk-lab node`, and most
/// others on `caulk`.
fn test_dist() -> Result<()> {
    let out = build_and_pack()?;
    build_next_version(&out)?;
    released::build(&out)?;
    let mut on_caulk = nextest::on_programs(&out)?;
    on_caulk.args(["--test=faults", "--"]).env("CAULK_TEST_PLAIN_DISK", "1");
    on_caulk.args(NEED_THE_FAULTY_DISK.iter().flat_map(|name| ["--skip", name]));
    let mut as_usual = nextest::on_programs(&out)?;
    as_usual.args(["--filterset", "package(caulk-lab) & kind(test)"]);
    let results = [run(on_caulk), run(as_usual)];
    results.into_iter().collect()
}

/// Puts `caulk-next` in the folder `programs`. To save time it shares the usual build's libraries, and so takes the usual
/// program's place until the second build puts that back.
fn build_next_version(programs: &Path) -> Result<()> {
    // With any test among the targets, the libraries have the same features as in the usual build.
    run(cargo([
        "build",
        "--release",
        "--locked",
        "--workspace",
        "--bin=caulk",
        "--test=tidy",
        NEXT_VERSION,
    ]))?;
    std::fs::rename(target_dir().join("release/caulk"), programs.join("caulk-next"))?;
    build()
}

fn write_fixtures() -> Result<()> {
    let mut test = cargo(["test", "--release", "--locked", "--workspace", "--tests", "_as_ever"]);
    test.env("UPDATE_FIXTURES", "1");
    run(test)
}

fn write_ceilings() -> Result<()> {
    let mut test = cargo(["test", "--quiet", "--release", "--locked", "--package=caulk-sim", "--lib", "--"]);
    test.args(["tests::fixed_seeds_", "tests::by_default_", "tests::a_blackout_that_leaves"])
        .env("UPDATE_CEILINGS", "1");
    run(test)
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask lies in the workspace")
}

/// This program is `debug/xtask` in it, wherever cargo has been told to put it.
fn target_dir() -> PathBuf {
    let program = std::env::current_exe().expect("a program knows its path");
    program.ancestors().nth(2).expect("cargo built this program").into()
}

fn cargo<const N: usize>(args: [&str; N]) -> Command {
    let mut command = in_workspace(env!("CARGO"));
    command.args(args);
    command
}

fn in_workspace(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    command.current_dir(root());
    // After an edit to consensus, this cuts the simulator's next build from 285 CPU seconds to under 20, for a gigabyte of disk. The
    // code is a little slower, so it is not in the profile, where users' builds would get it. `.ci/run` and `dist` turn it off.
    if std::env::var_os("CARGO_INCREMENTAL").is_none() {
        command.env("CARGO_INCREMENTAL", "1");
    }
    // `cargo run` sets these for this program. Some build scripts watch them, and would run again.
    let ours = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(ours)) {
        command.env_remove(name);
    }
    command
}

fn run(mut command: Command) -> Result<()> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    eprintln!("$ {line}");
    let status = command.status().with_context(|| format!("cannot run {line}"))?;
    ensure!(status.success(), "{line} failed: {status}");
    Ok(())
}

fn printed(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
