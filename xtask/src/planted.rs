//! Shows that the tests can fail. Each bug of `planted-bugs.toml` is put into a copy of the tree, and the suite
//! that it names must fail when built from that copy, and pass without the bug. The product's own build never
//! sees these bugs.

use crate::{cargo, root, target_dir};
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::{fmt, fs};

#[derive(clap::Args)]
pub struct Args {
    /// Only the bugs with these names
    names: Vec<String>,
    /// Only one share of the bugs, to spread the work over machines: 1/3, 2/3 and 3/3 cover them all
    #[arg(long, value_name = "I/N", value_parser = parse_shard, default_value = "1/1")]
    shard: (usize, usize),
    /// Build with the crates that are already on this machine
    // Needs no network; there is no gain to measure. Off because the build fails if a crate is missing. Turn it on for
    // a machine that has no network. It has no journal entry.
    #[arg(long)]
    offline: bool,
    /// Give up on a bug after this many simulated crashes
    #[arg(long, default_value_t = 5_000_000)]
    crashes: u64,
    /// Give up on a bug after this long, since it may make its suite hang
    #[arg(long, default_value_t = 60)]
    minutes: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// For the simulator [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// End with one line that holds the results as a JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Catalogue {
    bug: Vec<Bug>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Bug {
    name: String,
    #[serde(default)]
    suite: Suite,
    edit: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    file: String,
    find: String,
    replace: String,
}

/// What must catch a bug.
#[derive(Clone, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(untagged, deny_unknown_fields)]
enum Suite {
    /// The tests whose names contain `filter`, in an integration test `target`, or else in the package's library.
    Tests { package: String, target: Option<String>, filter: String },
    /// Random seeds.
    Simulator { climate: Option<String> },
}

/// The part of the simulator's report that matters here.
#[derive(Deserialize)]
struct Report {
    seeds: u64,
    crashes: u64,
    failures: Vec<SeedFailure>,
}

#[derive(Deserialize)]
struct SeedFailure {
    seed: u64,
    what: String,
}

/// One run of a suite. The counts are zero unless that is the simulator.
#[derive(Default, Serialize)]
struct Run {
    seeds: u64,
    crashes: u64,
    failure: Option<String>,
}

#[derive(Serialize)]
struct Hunt {
    name: String,
    suite: String,
    #[serde(flatten)]
    run: Run,
}

pub fn hunt_all(args: &Args) -> Result<()> {
    let mut bugs = catalogue()?;
    bugs.retain(|bug| args.names.is_empty() || args.names.contains(&bug.name));
    ensure!(bugs.len() >= args.names.len(), "planted-bugs.toml does not have all of {:?}", args.names);
    let workshop = Workshop::new(args)?;
    let (mut hunts, mut controls) = (Vec::new(), BTreeMap::new());
    for bug in bugs.iter().skip(args.shard.0 - 1).step_by(args.shard.1) {
        let name = bug.name.clone();
        workshop.plant(Some(bug))?;
        let run = workshop.run(&bug.suite, u64::MAX).unwrap_or_else(|error| {
            eprintln!("{name}: {error:#}");
            Run::default()
        });
        if let Some(failure) = &run.failure {
            println!("{name:<40} caught by {failure:.160}");
            let seeds = controls.entry(&bug.suite).or_default();
            *seeds = run.seeds.max(*seeds);
        } else {
            println!("{name:<40} NOT CAUGHT by {}", bug.suite);
        }
        hunts.push(Hunt { name, suite: bug.suite.to_string(), run });
    }
    // A suite that fails anyway has caught nothing.
    workshop.plant(None)?;
    for (suite, seeds) in controls {
        if let Some(failure) = workshop.run(suite, seeds)?.failure {
            bail!("with no bug planted, there is a failure in {failure}");
        }
    }
    let (planted, caught) = (hunts.len(), hunts.iter().filter(|hunt| hunt.run.failure.is_some()).count());
    println!("Caught {caught} of {planted}. With no bug planted, the same seeds and tests pass.");
    if args.json {
        println!("{}", serde_json::json!({ "planted": planted, "caught": caught, "bugs": hunts }));
    }
    ensure!(caught == planted, "not every bug was caught");
    Ok(())
}

fn catalogue() -> Result<Vec<Bug>> {
    Ok(toml::from_str::<Catalogue>(&fs::read_to_string(root().join("xtask/planted-bugs.toml"))?)?.bug)
}

fn parse_shard(text: &str) -> Result<(usize, usize)> {
    let (share, shares) = text.split_once('/').context("expected I/N, such as 2/8")?;
    let (share, shares) = (share.parse()?, shares.parse()?);
    ensure!((1..=shares).contains(&share), "I must be from 1 to N");
    Ok((share, shares))
}

impl Default for Suite {
    fn default() -> Suite {
        Suite::Simulator { climate: None }
    }
}

impl fmt::Display for Suite {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Suite::Tests { package, filter, .. } => write!(f, "{package}'s tests of `{filter}`"),
            Suite::Simulator { climate: None } => write!(f, "the simulator"),
            Suite::Simulator { climate: Some(climate) } => write!(f, "the simulator ({climate})"),
        }
    }
}

/// A copy of the tree to plant bugs in, with a target directory of its own.
struct Workshop<'a> {
    args: &'a Args,
    /// The tree as it was at the start, so that edits during a long run do not come in between.
    original: PathBuf,
    tree: PathBuf,
    target: PathBuf,
}

/// All that building and testing need.
const PARTS: [&str; 5] = ["Cargo.toml", "Cargo.lock", "crates", "deploy", "xtask"];

impl Workshop<'_> {
    fn new(args: &Args) -> Result<Workshop<'_>> {
        let [original, tree, target] =
            ["original", "tree", "target"].map(|name| target_dir().join("planted-bugs").join(name));
        PARTS.iter().try_for_each(|part| copy(root(), &original, Path::new(part), None))?;
        Ok(Workshop { args, original, tree, target })
    }

    /// Takes the last bug out, and puts this one in.
    fn plant(&self, bug: Option<&Bug>) -> Result<()> {
        PARTS.iter().try_for_each(|part| copy(&self.original, &self.tree, Path::new(part), bug))
    }

    /// An error means that the suite could not be run, which is neither a pass nor a catch.
    fn run(&self, suite: &Suite, seeds: u64) -> Result<Run> {
        match suite {
            Suite::Tests { package, target, filter } => self.test(package, target.as_deref(), filter),
            Suite::Simulator { climate } => {
                let Report { seeds, crashes, mut failures } = self.simulate(climate.as_deref(), seeds)?;
                let describe = |SeedFailure { seed, what }| {
                    format!("{suite}, seed {seed}, after {crashes} crashes: {what}")
                };
                Ok(Run { seeds, crashes, failure: failures.pop().map(describe) })
            }
        }
    }

    fn simulate(&self, climate: Option<&str>, seeds: u64) -> Result<Report> {
        self.build(&["caulk-sim"])?;
        let mut sim = Command::new(self.target.join("release/caulk-sim"));
        sim.args(["--json", "--fail-fast"]);
        sim.args([format!("--first-seed={}", self.args.first_seed), format!("--seeds={seeds}")]);
        // The control runs every seed that caught a bug, however many crashes they hold without it.
        sim.args((seeds == u64::MAX).then(|| format!("--crashes={}", self.args.crashes)));
        sim.args(climate.map(|climate| format!("--climate={climate}")));
        sim.args(self.args.threads.map(|threads| format!("--threads={threads}")));
        let output = String::from_utf8(self.output_in_time(&sim)?.stdout)?;
        serde_json::from_str(output.lines().last().unwrap_or_default())
            .context("the simulator made no report")
    }

    fn test(&self, package: &str, target: Option<&str>, filter: &str) -> Result<Run> {
        let mut test = self.cargo("test");
        test.args(["--package", package]).args(target.map_or(vec!["--lib"], |name| vec!["--test", name]));
        if package == "caulk-lab" {
            // Its tests start real processes, which must have the bug too.
            self.build(&["caulk", "caulk-lab"])?;
            test.env("CAULK_TEST_BIN", self.target.join("release"));
        }
        let output = self.output_in_time(test.args([filter, "--", "--format=pretty"]))?;
        let printed = String::from_utf8_lossy(&output.stdout);
        let ending_in = |verdict| {
            printed
                .lines()
                .find_map(|line| line.strip_prefix("test ")?.strip_suffix(verdict)?.strip_suffix(" ... "))
        };
        let failure = ending_in("FAILED").map(|name| format!("{package}'s test {name}"));
        ensure!(
            failure.is_some() || output.status.success() && ending_in("ok").is_some(),
            "no test of {package} that is named like `{filter}` ran to its end\n{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(Run { failure, ..Run::default() })
    }

    /// `timeout` ends the command's children too.
    fn output_in_time(&self, command: &Command) -> Result<Output> {
        const TIMED_OUT: i32 = 124;
        let mut limited = Command::new("timeout");
        limited.arg(format!("{}m", self.args.minutes)).arg(command.get_program()).args(command.get_args());
        for (name, value) in command.get_envs() {
            _ = match value {
                Some(value) => limited.env(name, value),
                None => limited.env_remove(name),
            };
        }
        let output = limited.current_dir(&self.tree).output().context("cannot run timeout")?;
        ensure!(output.status.code() != Some(TIMED_OUT), "it did not end within --minutes");
        Ok(output)
    }

    fn build(&self, packages: &[&str]) -> Result<()> {
        let mut build = self.cargo("build");
        build.args(packages.iter().flat_map(|package| ["--package", package]));
        ensure!(build.status()?.success(), "it does not build");
        Ok(())
    }

    /// Set up to build quickly, since every bug is a build.
    fn cargo(&self, subcommand: &str) -> Command {
        let mut command = cargo([subcommand, "--quiet", "--release", "--locked"]);
        command.args(self.args.offline.then_some("--offline")).current_dir(&self.tree);
        command.env("CARGO_TARGET_DIR", &self.target).env("RUSTFLAGS", "--cap-lints allow");
        command.env("CARGO_PROFILE_RELEASE_INCREMENTAL", "true").env("CARGO_PROFILE_RELEASE_LTO", "off");
        command.env("CARGO_PROFILE_RELEASE_DEBUG", "false").env("CARGO_PROFILE_RELEASE_CODEGEN_UNITS", "256");
        command
    }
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
