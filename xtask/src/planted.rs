//! Shows that the simulator has teeth: each bug of `planted-bugs.toml` is put into a copy of the tree, and the
//! simulator that is built from that copy must fail. The product's own build never sees them.

use crate::{cargo, root, target_dir};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

#[derive(clap::Args)]
pub struct Args {
    /// Only the bugs with these names
    names: Vec<String>,
    /// Give up on a bug after this many simulated crashes
    #[arg(long, default_value_t = 5_000_000)]
    crashes: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// End with one line that holds the results as a JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Catalogue {
    bug: Vec<Bug>,
}

#[derive(Deserialize)]
struct Bug {
    name: String,
    edit: Vec<Edit>,
}

#[derive(Deserialize)]
struct Edit {
    file: String,
    find: String,
    replace: String,
}

/// The part of the simulator's report that matters here.
#[derive(Deserialize)]
struct Report {
    seeds: u64,
    crashes: u64,
    failures: Vec<Failure>,
}

#[derive(Deserialize, Serialize)]
struct Failure {
    seed: u64,
    what: String,
}

#[derive(Serialize)]
struct Hunt {
    name: String,
    crashes: u64,
    caught: Option<Failure>,
}

pub fn hunt_all(args: &Args) -> Result<()> {
    let mut bugs = catalogue()?;
    bugs.retain(|bug| args.names.is_empty() || args.names.contains(&bug.name));
    ensure!(bugs.len() >= args.names.len(), "planted-bugs.toml does not have all of {:?}", args.names);
    let workshop = target_dir().join("planted-bugs");
    let control = build(&workshop, None)?;
    let (mut hunts, mut seeds) = (Vec::new(), 0);
    for bug in &bugs {
        let program = build(&workshop, Some(bug))?;
        let mut report = simulate(&program, args.first_seed, u64::MAX, args.crashes)?;
        fs::remove_file(program)?;
        let hunt = Hunt { name: bug.name.clone(), crashes: report.crashes, caught: report.failures.pop() };
        seeds = seeds.max(hunt.caught.as_ref().map_or(0, |_| report.seeds));
        let Hunt { name, crashes, caught } = &hunt;
        match caught {
            Some(Failure { seed, what }) => {
                println!("{name:<32} caught after {crashes:>7} crashes, in seed {seed}: {what:.100}")
            }
            None => println!("{name:<32} NOT CAUGHT in {crashes} crashes"),
        }
        hunts.push(hunt);
    }
    // A simulator that fails anyway has caught nothing.
    let failures = simulate(&control, args.first_seed, seeds, u64::MAX)?.failures;
    ensure!(failures.is_empty(), "seed {} fails with no bug planted", failures[0].seed);
    let (planted, caught) = (hunts.len(), hunts.iter().filter(|hunt| hunt.caught.is_some()).count());
    println!("Caught {caught} of {planted}. With no bug planted, the same {seeds} seeds pass.");
    if args.json {
        println!("{}", serde_json::json!({ "planted": planted, "caught": caught, "bugs": hunts }));
    }
    ensure!(caught == planted, "not every bug was caught");
    Ok(())
}

fn catalogue() -> Result<Vec<Bug>> {
    Ok(toml::from_str::<Catalogue>(&fs::read_to_string(root().join("xtask/planted-bugs.toml"))?)?.bug)
}

/// Returns the program. The tree is copied once, with no bug, so that later edits to it do not come in between.
fn build(workshop: &Path, bug: Option<&Bug>) -> Result<PathBuf> {
    let (original, tree, target) =
        (workshop.join("original"), workshop.join("tree"), workshop.join("target"));
    for part in ["Cargo.toml", "Cargo.lock", "crates", "xtask"].map(Path::new) {
        if bug.is_none() {
            copy(root(), &original, part, None)?;
        }
        copy(&original, &tree, part, bug)?;
    }
    let mut build = cargo(["build", "--quiet", "--release", "--locked", "--package", "caulk-sim"]);
    build.current_dir(tree).env("CARGO_TARGET_DIR", &target).env("RUSTFLAGS", "--cap-lints allow");
    build.env("CARGO_PROFILE_RELEASE_INCREMENTAL", "true").env("CARGO_PROFILE_RELEASE_LTO", "off");
    build.env("CARGO_PROFILE_RELEASE_DEBUG", "false").env("CARGO_PROFILE_RELEASE_CODEGEN_UNITS", "256");
    let name = bug.map_or("no-bug", |bug| &bug.name);
    ensure!(build.status()?.success(), "{name} does not build");
    let program = workshop.join(format!("caulk-sim-{name}"));
    fs::copy(target.join("release/caulk-sim"), &program)?;
    Ok(program)
}

fn simulate(program: &Path, first_seed: u64, seeds: u64, crashes: u64) -> Result<Report> {
    let mut sim = Command::new(program);
    sim.args(["--json", "--fail-fast"]).stderr(Stdio::null());
    for (flag, number) in [("--first-seed", first_seed), ("--seeds", seeds), ("--crashes", crashes)] {
        sim.arg(flag).arg(number.to_string());
    }
    let output = String::from_utf8(sim.output()?.stdout)?;
    serde_json::from_str(output.lines().last().unwrap_or_default()).context("the simulator made no report")
}

/// Writes only what differs, so that cargo builds only that again.
fn copy(source: &Path, tree: &Path, path: &Path, bug: Option<&Bug>) -> Result<()> {
    let (from, to) = (source.join(path), tree.join(path));
    if from.is_dir() {
        fs::create_dir_all(&to)?;
        for stale in fs::read_dir(&to)?.flatten().filter(|entry| !from.join(entry.file_name()).exists()) {
            fs::remove_file(stale.path()).or_else(|_| fs::remove_dir_all(stale.path()))?;
        }
        return fs::read_dir(from)?
            .try_for_each(|entry| copy(source, tree, &path.join(entry?.file_name()), bug));
    }
    let mut bytes = fs::read(from)?;
    for edit in bug.iter().flat_map(|bug| &bug.edit).filter(|edit| Path::new(&edit.file) == path) {
        bytes = edit.apply(&String::from_utf8(bytes)?)?.into_bytes();
    }
    if fs::read(&to).ok().as_ref() != Some(&bytes) {
        fs::create_dir_all(tree)?;
        fs::write(to, bytes)?;
    }
    Ok(())
}

impl Edit {
    fn apply(&self, source: &str) -> Result<String> {
        let count = source.matches(&self.find).count();
        ensure!(
            count == 1,
            "{} has this {count} times, so planted-bugs.toml is out of date:\n{}",
            self.file,
            self.find
        );
        Ok(source.replace(&self.find, &self.replace))
    }
}

#[test]
fn every_bug_can_still_be_planted() -> Result<()> {
    for edit in catalogue()?.iter().flat_map(|bug| &bug.edit) {
        edit.apply(&fs::read_to_string(root().join(&edit.file))?)?;
    }
    Ok(())
}
