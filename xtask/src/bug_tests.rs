//! Runs the programs in `bug-tests`, each of which stages one bug on real processes.
//!
//! Those in `open` are expected to show their bugs. Most depend on timing, so one that passes is only reported. Those
//! in `fixed` must pass. All must reach a verdict. CI runs only the fixed ones: an open one guards nothing that works, and
//! may break whenever the behaviour around its bug changes.

use crate::{build, root, target_dir, tools};
use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

/// The exit status of `judge`, in `bug-tests/plumbing/machine.py`.
const SHOWS_THE_BUG: i32 = 10;
/// That of `need`, in `bug-tests/plumbing/power.py`.
const NOT_STAGED: i32 = 11;
const TIME_LIMIT: Duration = Duration::from_secs(180);
/// Enough for a traceback.
const LAST_LINES: usize = 20;

#[derive(clap::Args, Default)]
pub struct Args {
    /// Run only those with one of these in their names, such as `h04`
    names: Vec<String>,
    /// Run only the programs of the open bugs, or of the fixed ones
    #[arg(long, value_enum)]
    only: Option<Status>,
    /// Fail, too, if a program in `open` does not show its bug, or any is not staged
    // Notices an open bug's program that no longer shows it; there is no gain to measure. Off because most depend on
    // timing, and would fail CI now and then. Turn it on on a quiet machine, after writing or changing one. It has no
    // journal entry.
    #[arg(long)]
    strict: bool,
    /// How many to run at once. The default is half the cores
    #[arg(long)]
    jobs: Option<usize>,
    /// A folder with the `caulk` and `caulk-lab` to test, in place of building them
    #[arg(long)]
    programs: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Status {
    Open,
    Fixed,
}

/// The schedule runs the fixed bugs' programs in two stages, on different cores.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    TwoThirds,
    Rest,
}

impl Part {
    /// Neighbours in the list are alike, so dealing them out gives each part its share of the long ones.
    fn of(place: usize) -> Part {
        if place % 3 == 2 { Part::Rest } else { Part::TwoThirds }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    ShowsTheBug,
    Passes,
    /// It missed a step that a busy machine can miss. That is reported, but fails nothing.
    NotStaged,
    /// It did not get as far as its verdict, and so is no evidence either way.
    Broke,
}

/// What a test is run with.
pub struct Setting<'a> {
    pub python: &'a Path,
    /// The folder with `caulk`.
    pub programs: &'a Path,
    pub args: &'a [&'a Path],
    pub time_limit: Duration,
}

pub struct Test {
    path: PathBuf,
    name: String,
    is_open: bool,
}

pub fn run_all(args: &Args) -> Result<()> {
    let mut tests = list(&args.names)?;
    tests.retain(|test| args.only.is_none_or(|only| test.is_open == (only == Status::Open)));
    run_these(&tests, args)
}

pub fn run_fixed(programs: PathBuf, part: Part) -> Result<()> {
    let fixed = list(&[])?.into_iter().filter(|test| !test.is_open).enumerate();
    let tests = Vec::from_iter(fixed.filter_map(|(place, test)| (Part::of(place) == part).then_some(test)));
    run_these(&tests, &Args { programs: Some(programs), ..Args::default() })
}

fn run_these(tests: &[Test], args: &Args) -> Result<()> {
    ensure!(!tests.is_empty(), "no program has such a name");
    let python = tools::python_packages()?.join("python");
    tools::namespaces()?;
    ensure!(
        in_namespaces().arg("true").status()?.success(),
        "none of bug-tests could be staged: they need root, or a kernel that gives namespaces to ordinary users"
    );
    if args.programs.is_none() {
        build()?;
    }
    let programs = args.programs.clone().unwrap_or(target_dir().join("release")).canonicalize()?;
    let setting = Setting { python: &python, programs: &programs, args: &[], time_limit: TIME_LIMIT };

    let jobs = args.jobs.unwrap_or(thread::available_parallelism()?.get() / 2).clamp(1, 24);
    let (queue, surprises) = (Mutex::new(tests.iter()), Mutex::new(Vec::new()));
    let work = || -> Result<()> {
        while let Some(test) = take(&queue) {
            let outcome = test.run(&setting)?;
            surprises
                .lock()
                .unwrap()
                .extend(test.surprise(outcome).map(|surprise| (test, outcome, surprise)));
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..jobs).map(|_| scope.spawn(work)));
        workers.into_iter().try_for_each(|worker| worker.join().unwrap())
    })?;

    let surprises = surprises.into_inner().unwrap();
    println!("\n{} of {} did as expected", tests.len() - surprises.len(), tests.len());
    let (by_chance, failures): (Vec<_>, Vec<_>) = surprises.into_iter().partition(|&(test, outcome, _)| {
        !args.strict && (outcome == Outcome::NotStaged || test.is_open && outcome == Outcome::Passes)
    });
    for (test, _, surprise) in by_chance.iter().chain(&failures) {
        println!("{} {surprise}. Its logs are in {}", test.name, test.folder().display());
    }
    // Last, since the end of this output may be all that is kept of a run.
    for (test, ..) in &failures {
        test.print_last_words()?;
    }
    ensure!(failures.is_empty(), "not all did as they must");
    Ok(())
}

/// Holds the lock only for that long.
fn take<T>(queue: &Mutex<impl Iterator<Item = T>>) -> Option<T> {
    queue.lock().unwrap().next()
}

fn list(names: &[String]) -> Result<Vec<Test>> {
    let mut tests = Vec::new();
    for (folder, is_open) in [("bug-tests/open", true), ("bug-tests/fixed", false)] {
        // Git keeps no empty folder.
        for entry in fs::read_dir(root().join(folder)).into_iter().flatten() {
            let test = Test::new(entry?.path(), is_open)?;
            if names.is_empty() || names.iter().any(|part| test.name.contains(part)) {
                tests.push(test);
            }
        }
    }
    tests.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(tests)
}

/// What runs in these reaches no network, and takes its processes and mounts with it when it ends.
fn in_namespaces() -> Command {
    let mut command = Command::new("unshare");
    if !tools::is_root() {
        command.arg("--map-root-user");
    }
    command.args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]).stdin(Stdio::null());
    command
}

impl Test {
    pub fn new(path: PathBuf, is_open: bool) -> Result<Test> {
        let name = path.file_stem().context("a file has a name")?.to_string_lossy().into_owned();
        Ok(Test { path, name, is_open })
    }

    pub fn folder(&self) -> PathBuf {
        target_dir().join("bug-tests").join(&self.name)
    }

    pub fn run(&self, &Setting { python, programs, args, time_limit }: &Setting) -> Result<Outcome> {
        let (folder, began) = (self.folder(), Instant::now());
        if folder.exists() {
            fs::remove_dir_all(&folder)?;
        }
        fs::create_dir_all(&folder)?;
        let output = File::create(folder.join("output"))?;
        let mut command = in_namespaces();
        command.arg(python).args(["-B", "-u"]).arg(&self.path).args(args);
        command.stdout(output.try_clone()?).stderr(output);
        command.env("PATH", tools::path_with_sbin());
        command.env("PYTHONPATH", root().join("bug-tests")).env_remove("PYTHONOPTIMIZE");
        let mut child = command.env("CAULK_TEST_BIN", programs).env("CAULK_TEST_DISK", &folder).spawn()?;
        while child.try_wait()?.is_none() && began.elapsed() < time_limit {
            thread::sleep(Duration::from_millis(100));
        }
        child.kill()?;
        let said = self.output()?;
        let last_line = said.lines().last().unwrap_or_default();
        let (outcome, label, evidence) = match child.wait()?.code() {
            Some(SHOWS_THE_BUG) => (Outcome::ShowsTheBug, "shows its bug", last_line),
            Some(0) => (Outcome::Passes, "passes", last_line),
            Some(NOT_STAGED) => (Outcome::NotStaged, "was not staged", last_line),
            Some(_) => (Outcome::Broke, "broke", last_line),
            None => (Outcome::Broke, "broke", "it ran out of time"),
        };
        println!("{} {label} ({} s): {evidence:.300}", self.name, began.elapsed().as_secs());
        Ok(outcome)
    }

    fn output(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.folder().join("output"))?).into_owned())
    }

    pub fn print_last_words(&self) -> Result<()> {
        let said = self.output()?;
        println!("\n{} ended with:", self.name);
        for line in said.lines().skip(said.lines().count().saturating_sub(LAST_LINES)) {
            println!("    {line:.300}");
        }
        Ok(())
    }

    fn surprise(&self, outcome: Outcome) -> Option<&'static str> {
        match (outcome, self.is_open) {
            (Outcome::ShowsTheBug, true) | (Outcome::Passes, false) => None,
            (Outcome::Passes, true) => Some("PASSED. If its bug is fixed, take it out of bug-tests/open"),
            (Outcome::ShowsTheBug, false) => Some("FAILED: its bug is back"),
            (Outcome::NotStaged, _) => Some("WAS NOT STAGED, and so shows nothing"),
            (Outcome::Broke, _) => Some("BROKE before its verdict"),
        }
    }
}
