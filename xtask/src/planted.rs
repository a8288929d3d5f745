//! Shows that the tests can fail. Each bug of `planted-bugs.toml` is put into a copy of the tree, and the suite
//! that it names must fail when built from that copy, and pass without the bug. The product's own build never
//! sees these bugs.
//!
//! Most bugs share one build, in which each has a switch. The rest get a build each, one after another.

mod switches;

use crate::{cargo, root, target_dir};
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Mutex;
use std::{fmt, fs, thread};
use switches::Parts;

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
    /// How many bugs to hunt at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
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
    let all = catalogue()?;
    let mut bugs: Vec<_> =
        all.iter().filter(|bug| args.names.is_empty() || args.names.contains(&bug.name)).collect();
    ensure!(bugs.len() >= args.names.len(), "planted-bugs.toml does not have all of {:?}", args.names);
    bugs = bugs.into_iter().skip(args.shard.0 - 1).step_by(args.shard.1).collect();
    // One package is built while the others wait, and random seeds take longest.
    bugs.sort_by_key(|bug| &bug.suite);
    let cores = thread::available_parallelism()?.get();
    let jobs = args.jobs.unwrap_or(cores).clamp(1, bugs.len().max(1));
    let (shared, single) =
        (Workshop::new(args, true, cores.div_ceil(jobs))?, Workshop::new(args, false, cores)?);
    let switched = shared.plant_with_switches(&all)?;
    let (quick, slow): (Vec<&Bug>, Vec<&Bug>) = bugs.iter().partition(|bug| switched.contains(&&*bug.name));
    eprintln!("{} of these share a build, and {} need one each.", quick.len(), slow.len());
    let mut hunts = side_by_side(jobs, &quick, |bug| shared.hunt(bug));
    for bug in slow {
        single.plant(&bug.edited_files(&single.original)?)?;
        hunts.push(single.hunt(bug));
    }
    // A suite that fails anyway has caught nothing.
    let mut controls = BTreeMap::new();
    for (bug, hunt) in
        bugs.iter().flat_map(|bug| Some(bug).zip(hunts.iter().find(|hunt| hunt.name == bug.name)))
    {
        if hunt.run.failure.is_some() {
            let seeds = controls.entry(&bug.suite).or_default();
            *seeds = hunt.run.seeds.max(*seeds);
        }
    }
    let controls = Vec::from_iter(controls);
    for control in side_by_side(jobs, &controls, |(suite, seeds)| shared.run(suite, "", *seeds)) {
        if let Some(failure) = control?.failure {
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

/// The results come in any order.
fn side_by_side<T: Sync, R: Send>(jobs: usize, items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let queue = Mutex::new(items.iter());
    let next = || queue.lock().expect("nothing panics with the lock").next();
    thread::scope(|scope| {
        let start = |_| scope.spawn(|| Vec::from_iter(std::iter::from_fn(next).map(&work)));
        let workers = Vec::from_iter((0..jobs).map(start));
        workers.into_iter().flat_map(|worker| worker.join().expect("a worker panicked")).collect()
    })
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
    /// It is built once, with the switches.
    is_shared: bool,
    /// For each hunt.
    threads: usize,
}

/// The text of some files of the tree, by their paths.
type Files<'a> = BTreeMap<&'a str, String>;

/// All that building and testing need.
const PARTS: [&str; 5] = ["Cargo.toml", "Cargo.lock", "crates", "deploy", "xtask"];

impl Workshop<'_> {
    fn new(args: &Args, is_shared: bool, threads: usize) -> Result<Workshop<'_>> {
        let name = if is_shared { "shared" } else { "single" };
        let [original, tree, target] = ["original", "tree", "target"]
            .map(|part| target_dir().join("planted-bugs").join(name).join(part));
        PARTS.iter().try_for_each(|part| copy(root(), &original, Path::new(part), &Files::new()))?;
        Ok(Workshop { args, original, tree, target, is_shared, threads })
    }

    /// Takes the last edits out, and puts these in.
    fn plant(&self, edited: &Files) -> Result<()> {
        PARTS.iter().try_for_each(|part| copy(&self.original, &self.tree, Path::new(part), edited))
    }

    /// Plants all that can have a switch, so that one build serves any choice of them. Returns their names.
    fn plant_with_switches<'b>(&self, bugs: &'b [Bug]) -> Result<Vec<&'b str>> {
        let parts_of = |file| Parts::of(&fs::read_to_string(self.original.join(file))?);
        let (mut names, mut by_file) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for bug in bugs {
            let (mut files, mut can_switch) = (Vec::new(), true);
            for (file, source) in bug.edited_files(&self.original)? {
                let edited = Parts::of(&source).with_context(|| format!("{} in {file}", bug.name))?;
                can_switch &= parts_of(file)?.can_switch_to(&edited);
                files.push((file, edited));
            }
            if can_switch {
                names.push(&*bug.name);
                for (file, edited) in files {
                    by_file.entry(file).or_default().push((&*bug.name, edited));
                }
            }
        }
        let switched = by_file.iter().map(|(file, bugs)| Ok((*file, parts_of(file)?.with_switches(bugs))));
        self.plant(&switched.collect::<Result<_>>()?)?;
        Ok(names)
    }

    fn hunt(&self, Bug { name, suite, .. }: &Bug) -> Hunt {
        let run = self.run(suite, name, u64::MAX).unwrap_or_else(|error| {
            eprintln!("{name}: {error:#}");
            Run::default()
        });
        match &run.failure {
            Some(failure) => println!("{name:<40} caught by {failure:.160}"),
            None => println!("{name:<40} NOT CAUGHT by {suite}"),
        }
        Hunt { name: name.clone(), suite: suite.to_string(), run }
    }

    /// An error means that the suite could not be run, which is neither a pass nor a catch.
    fn run(&self, suite: &Suite, bug: &str, seeds: u64) -> Result<Run> {
        match suite {
            Suite::Tests { package, target, filter } => self.test(package, target.as_deref(), filter, bug),
            Suite::Simulator { climate } => {
                let Report { seeds, crashes, mut failures } =
                    self.simulate(climate.as_deref(), bug, seeds)?;
                let describe = |SeedFailure { seed, what }| {
                    format!("{suite}, seed {seed}, after {crashes} crashes: {what}")
                };
                Ok(Run { seeds, crashes, failure: failures.pop().map(describe) })
            }
        }
    }

    fn simulate(&self, climate: Option<&str>, bug: &str, seeds: u64) -> Result<Report> {
        self.build(&["caulk-sim"])?;
        let mut sim = Command::new(self.target.join("release/caulk-sim"));
        // The default would report most blackouts, and so hide a bug that overlooks a sign of loss.
        sim.args(["--json", "--fail-fast", "--after-blackout=resume"]).env(switches::VARIABLE, bug);
        sim.args([format!("--first-seed={}", self.args.first_seed), format!("--seeds={seeds}")]);
        // The control runs every seed that caught a bug, however many crashes they hold without it.
        sim.args((seeds == u64::MAX).then(|| format!("--crashes={}", self.args.crashes)));
        sim.args(climate.map(|climate| format!("--climate={climate}")));
        sim.arg(format!("--threads={}", self.threads));
        let (lines, _) = self.lines_in_time(&sim, |_| false)?;
        serde_json::from_str(lines.last().map_or("", String::as_str)).context("the simulator made no report")
    }

    fn test(&self, package: &str, target: Option<&str>, filter: &str, bug: &str) -> Result<Run> {
        let [mut build, mut test] = ["test"; 2].map(|subcommand| self.cargo(subcommand));
        for command in [&mut build, &mut test] {
            command
                .args(["--package", package])
                .args(target.map_or(vec!["--lib"], |name| vec!["--test", name]));
        }
        ensure!(build.arg("--no-run").status()?.success(), "it does not build");
        test.env(switches::VARIABLE, bug).env("RUST_TEST_THREADS", self.threads.to_string());
        if package == "caulk-lab" {
            // Its tests start real processes, which must have the bug too.
            self.build(&["caulk", "caulk-lab"])?;
            test.env("CAULK_TEST_BIN", self.target.join("release"));
        }
        test.args([filter, "--", "--format=pretty"]);
        let name_if = |line: &str, verdict| {
            Some(line.strip_prefix("test ")?.strip_suffix(verdict)?.strip_suffix(" ... ")?.to_owned())
        };
        let (lines, status) = self.lines_in_time(&test, |line| name_if(line, "FAILED").is_some())?;
        let ending_in = |verdict| lines.iter().find_map(|line| name_if(line, verdict));
        let failure = ending_in("FAILED").map(|name| format!("{package}'s test {name}"));
        ensure!(
            failure.is_some() || status.success() && ending_in("ok").is_some(),
            "no test of {package} that is named like `{filter}` ran to its end"
        );
        Ok(Run { failure, ..Run::default() })
    }

    /// What the command prints, until it ends or a line `is_enough`. `timeout` ends its children too.
    fn lines_in_time(
        &self,
        command: &Command,
        is_enough: impl Fn(&str) -> bool,
    ) -> Result<(Vec<String>, ExitStatus)> {
        const TIMED_OUT: i32 = 124;
        let mut limited = Command::new("timeout");
        limited.arg(format!("{}m", self.args.minutes)).arg(command.get_program()).args(command.get_args());
        for (name, value) in command.get_envs() {
            _ = match value {
                Some(value) => limited.env(name, value),
                None => limited.env_remove(name),
            };
        }
        limited.current_dir(&self.tree).stdout(Stdio::piped()).stderr(Stdio::null());
        let (mut child, mut lines) = (limited.spawn().context("cannot run timeout")?, Vec::new());
        for line in BufReader::new(child.stdout.take().context("it has a pipe")?).split(b'\n') {
            let line = String::from_utf8_lossy(&line?).into_owned();
            if is_enough(&line) {
                kill_process(Pid::from_child(&child), Signal::TERM)?;
            }
            lines.push(line);
        }
        let status = child.wait()?;
        ensure!(status.code() != Some(TIMED_OUT), "it did not end within --minutes");
        Ok((lines, status))
    }

    fn build(&self, packages: &[&str]) -> Result<()> {
        let mut build = self.cargo("build");
        build.args(packages.iter().flat_map(|package| ["--package", package]));
        ensure!(build.status()?.success(), "it does not build");
        Ok(())
    }

    fn cargo(&self, subcommand: &str) -> Command {
        let mut command = cargo([subcommand, "--quiet", "--release", "--locked"]);
        command.args(self.args.offline.then_some("--offline")).current_dir(&self.tree);
        command.env("CARGO_TARGET_DIR", &self.target).env("RUSTFLAGS", "--cap-lints allow");
        command.env("CARGO_PROFILE_RELEASE_INCREMENTAL", "true").env("CARGO_PROFILE_RELEASE_DEBUG", "false");
        // That builds sooner, but halves the simulator's speed.
        if !self.is_shared {
            command.env("CARGO_PROFILE_RELEASE_LTO", "off").env("CARGO_PROFILE_RELEASE_OPT_LEVEL", "2");
        }
        command
    }
}

/// Writes only what differs, so that cargo builds only that again.
fn copy(source: &Path, tree: &Path, path: &Path, edited: &Files) -> Result<()> {
    let (from, to) = (source.join(path), tree.join(path));
    if from.is_dir() {
        fs::create_dir_all(&to)?;
        for stale in fs::read_dir(&to)?.flatten().filter(|entry| !from.join(entry.file_name()).exists()) {
            fs::remove_file(stale.path()).or_else(|_| fs::remove_dir_all(stale.path()))?;
        }
        return fs::read_dir(from)?
            .try_for_each(|entry| copy(source, tree, &path.join(entry?.file_name()), edited));
    }
    let bytes = match path.to_str().and_then(|path| edited.get(path)) {
        Some(text) => text.clone().into_bytes(),
        None => fs::read(from)?,
    };
    if fs::read(&to).ok().as_ref() != Some(&bytes) {
        fs::create_dir_all(tree)?;
        fs::write(to, bytes)?;
    }
    Ok(())
}

impl Bug {
    fn edited_files(&self, tree: &Path) -> Result<Files<'_>> {
        let mut files = Files::new();
        for edit in &self.edit {
            let source =
                files.remove(&*edit.file).map_or_else(|| fs::read_to_string(tree.join(&edit.file)), Ok)?;
            files.insert(&edit.file, edit.apply(&source)?);
        }
        Ok(files)
    }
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
