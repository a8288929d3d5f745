//! Runs the tests that are written in Rust, each as a process of its own, through cargo-nextest.

use crate::schedule::{CORE, DETERMINISTIC, HOSTILE, LONG_SEEDS, OF_A_RELEASE, SLOW, processes_at_once};
use crate::{cores, in_workspace, released, run, target_dir, tools};
use anyhow::Result;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

const BUILD: [&str; 3] = ["--release", "--locked", "--workspace"];

/// Notes where the built tests are, so that a stage can run them while cargo is busy with another build.
pub fn list() -> Result<()> {
    let mut list = nextest("list")?;
    list.args(BUILD).args(["--list-type=binaries-only", "--message-format=json"]);
    list.stdout(File::create(listing())?);
    run(list)
}

pub fn quick() -> Result<()> {
    let mut tests = queue(cores())?;
    tests.args(["--release", "--locked"]).args(CORE.map(|package| format!("--package={package}")));
    tests.args(["--filterset", &format!("not ({SLOW})")]);
    run(tests)
}

pub fn deterministic() -> Result<()> {
    run(listed(&format!("({DETERMINISTIC}) - ({LONG_SEEDS})"), cores())?)
}

pub fn long_seeds() -> Result<()> {
    run(listed(LONG_SEEDS, cores())?)
}

pub fn processes() -> Result<()> {
    let unbuilt = if released::is_beyond_the_history() { OF_A_RELEASE } else { "none()" };
    let filter = format!("not ({DETERMINISTIC} | {HOSTILE} | {unbuilt})");
    let mut tests = listed(&filter, processes_at_once(cores()))?;
    tests.env("CAULK_TEST_PYTHON", tools::python_packages()?);
    run(tests)
}

pub fn hostile() -> Result<()> {
    run(listed(HOSTILE, cores())?)
}

/// Builds the tests too. Those that start `caulk` or `caulk-lab` will take them from the folder `programs`.
pub fn on_programs(programs: &Path) -> Result<Command> {
    let mut tests = queue(processes_at_once(cores()))?;
    tests.args(BUILD).env("CAULK_TEST_BIN", programs).env("CAULK_TEST_PYTHON", tools::python_packages()?);
    Ok(tests)
}

fn listed(filter: &str, at_once: usize) -> Result<Command> {
    let mut tests = queue(at_once)?;
    tests.args(["--filterset", filter, "--binaries-metadata"]).arg(listing());
    Ok(tests)
}

fn queue(at_once: usize) -> Result<Command> {
    const THREADS: &str = "NEXTEST_TEST_THREADS";
    const SEED: &str = "PROPTEST_RNG_SEED";
    let mut tests = nextest("run")?;
    tests.env(SEED, std::env::var(SEED).unwrap_or_else(|_| caulk_staging::fresh_seed().to_string()));
    tests.env(THREADS, std::env::var(THREADS).unwrap_or(at_once.to_string()));
    tests.env("PATH", tools::path_with_sbin());
    Ok(tests)
}

fn nextest(subcommand: &str) -> Result<Command> {
    let mut command = in_workspace(tools::cargo_nextest()?);
    command.args(["nextest", subcommand]);
    Ok(command)
}

fn listing() -> PathBuf {
    target_dir().join("built-tests.json")
}
