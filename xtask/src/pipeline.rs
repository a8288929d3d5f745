//! `cargo xtask test`: follows a plan of the schedule, and says at the end how each stage went.
//!
//! Each stage is a process, `cargo xtask stage NAME`, so that it can be given cores, and its lines its name.

use crate::results::{self, LastWords, TestResult};
use crate::schedule::{self, LEAST_OWN_CORES, Plan, Stage};
use crate::{kubernetes, nextest, released, target_dir, tools};
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, thread};

#[derive(clap::Args)]
pub struct Args {
    /// Only the tests of the core crates and the simulator's scripts, which need neither root nor Python
    #[arg(long, conflicts_with_all = ["all", "only"])]
    quick: bool,
    /// Also the lints, a share of the audit, and bug-tests/fixed. A test that cannot be staged fails, so this needs root
    #[arg(long, conflicts_with = "only")]
    all: bool,
    /// For `cargo nextest run`, such as a part of a test's name, or `--test faults`
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    only: Vec<String>,
}

pub fn run(args: &Args) -> Result<()> {
    let not_staged = (!args.all).then(|| target_dir().join("not-staged"));
    not_staged.iter().try_for_each(|list| fs::write(list, ""))?;
    let pipeline = Pipeline::new(std::env::current_exe()?, not_staged);
    let plan = match args {
        Args { quick: true, .. } => schedule::QUICK,
        Args { all: true, .. } => schedule::ALL,
        Args { only, .. } if only.is_empty() => schedule::USUAL,
        _ => schedule::PREPARATION,
    };
    pipeline.follow(&plan, Precedence::First)?;
    let mut verdict = pipeline.conclude();
    if verdict.is_ok() && !args.only.is_empty() {
        let mut tests = nextest::on_programs(&target_dir().join("release"))?;
        pipeline.name_the_list(tests.args(&args.only));
        verdict = crate::run(tests);
    }
    pipeline.tell_what_was_not_staged()?;
    if !args.quick && released::is_beyond_the_history() {
        println!("\nNOT TESTED: upgrades from the last release. They need a clone with its history.");
    }
    if args.all && !tools::has_micromamba() {
        println!("\n{}", kubernetes::NOT_TESTED);
    }
    verdict
}

struct Pipeline {
    xtask: PathBuf,
    /// Without this list, a test that cannot be staged fails.
    not_staged: Option<PathBuf>,
    began: Instant,
    outcomes: Mutex<Vec<Outcome>>,
    tests: Mutex<Vec<TestResult>>,
}

struct Outcome {
    stage: Stage,
    began: Duration,
    took: Duration,
    result: Result<()>,
    last_words: LastWords,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Precedence {
    First,
    Behind,
    /// Unlike one that is only nice, such a thread leaves its core as soon as any other wakes.
    Idle,
}

impl Precedence {
    /// The program and arguments that run a command with it.
    fn prefix(self) -> [&'static str; 3] {
        match self {
            Precedence::First => ["nice", "-n", "0"],
            Precedence::Behind => ["nice", "-n", "10"],
            Precedence::Idle => ["chrt", "--idle", "0"],
        }
    }
}

impl Pipeline {
    fn new(xtask: PathBuf, not_staged: Option<PathBuf>) -> Pipeline {
        Pipeline {
            xtask,
            not_staged,
            began: Instant::now(),
            outcomes: Mutex::default(),
            tests: Mutex::default(),
        }
    }

    /// A stage's failure is among the outcomes, and is no error here.
    fn follow(&self, plan: &Plan, precedence: Precedence) -> Result<()> {
        match *plan {
            Plan::Run(stage) => {
                self.run_unless_futile(stage, precedence);
                Ok(())
            }
            Plan::InTurn(parts) => parts.iter().try_for_each(|part| self.follow(part, precedence)),
            Plan::AtOnce(parts) => in_threads(parts, |number, part| {
                self.follow(part, if number == 0 { precedence } else { Precedence::Behind })
            }),
            Plan::OnOwnCores(parts) if crate::cores() < LEAST_OWN_CORES * parts.len() => {
                self.follow(&Plan::InTurn(parts), precedence)
            }
            Plan::OnOwnCores(parts) => in_threads(parts, |number, part| {
                keep_to_shares(number..number + 1, parts.len())?;
                self.follow(part, precedence)
            }),
            Plan::WithIdleTime(first, second) if crate::cores() < LEAST_OWN_CORES * 2 => {
                [first, second].into_iter().try_for_each(|stage| self.follow(&Plan::Run(stage), precedence))
            }
            Plan::WithIdleTime(first, second) => {
                in_threads(&[Plan::Run(first), Plan::Run(second)], |number, part| {
                    if number == 0 {
                        return self.follow(part, precedence);
                    }
                    keep_to_shares(1..4, 4)?;
                    self.follow(part, Precedence::Idle)
                })
            }
        }
    }

    fn run_unless_futile(&self, stage: Stage, precedence: Precedence) {
        let is_fatal = |outcome: &Outcome| outcome.result.is_err() && outcome.stage.is_needed_later();
        if self.outcomes.lock().unwrap().iter().any(is_fatal) {
            return;
        }
        let began = self.began.elapsed();
        let mut last_words = LastWords::default();
        let result = self.run_stage(stage, precedence, &mut last_words);
        let took = self.began.elapsed() - began;
        self.outcomes.lock().unwrap().push(Outcome { stage, began, took, result, last_words });
    }

    fn run_stage(&self, stage: Stage, precedence: Precedence, last_words: &mut LastWords) -> Result<()> {
        let (name, (lines, output)) = (name(stage), std::io::pipe()?);
        let [program, args @ ..] = precedence.prefix();
        let mut command = Command::new(program);
        command.args(args).arg(&self.xtask).args(["stage", &name]);
        self.name_the_list(command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output));
        let mut child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        // It holds the pipe open.
        drop(command);
        for line in BufReader::new(lines).split(b'\n') {
            let line = String::from_utf8_lossy(&line?).into_owned();
            println!("{name:>13} | {line}");
            self.tests.lock().unwrap().extend(TestResult::parse(&line));
            last_words.note(line);
        }
        let status = child.wait()?;
        ensure!(status.success(), "{status}");
        Ok(())
    }

    fn name_the_list(&self, command: &mut Command) {
        match &self.not_staged {
            Some(list) => command.env(caulk_staging::LIST, list),
            None => command.env_remove(caulk_staging::LIST),
        };
    }

    fn conclude(&self) -> Result<()> {
        let (mut outcomes, mut tests) = (self.outcomes.lock().unwrap(), self.tests.lock().unwrap());
        if !tests.is_empty() {
            println!("\n{}", results::summary(&mut tests));
        }
        outcomes.sort_by_key(|outcome| outcome.began);
        println!("\n{:<13} {:>6} {:>6}", "stage", "began", "took");
        for Outcome { stage, began, took, result, .. } in outcomes.iter() {
            let verdict = result.as_ref().map_or_else(|error| format!("FAILED: {error:#}"), |()| "ok".into());
            println!("{:<13} {:>6} {:>6}  {verdict}", name(*stage), minutes(*began), minutes(*took));
        }
        println!("{:<20} {:>6}", "in all", minutes(self.began.elapsed()));
        let failed = outcomes.iter().filter(|outcome| outcome.result.is_err());
        for Outcome { stage, last_words, .. } in failed.clone() {
            println!("\nThe last lines of {}:\n{last_words}", name(*stage));
        }
        let failed = Vec::from_iter(failed.map(|outcome| name(outcome.stage)));
        ensure!(failed.is_empty(), "these stages failed, as their lines above say: {}", failed.join(", "));
        Ok(())
    }

    fn tell_what_was_not_staged(&self) -> Result<()> {
        let list = self.not_staged.as_ref().map(fs::read_to_string).transpose()?.unwrap_or_default();
        if !list.is_empty() {
            println!(
                "\nThis machine could not stage these tests. They count as passed, but have shown nothing:"
            );
            list.lines().for_each(|line| println!("  {line}"));
        }
        Ok(())
    }
}

fn in_threads(parts: &[Plan], work: impl Fn(usize, &Plan) -> Result<()> + Sync) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        let threads = parts.iter().enumerate().map(|(number, part)| scope.spawn(move || work(number, part)));
        Vec::from_iter(threads).into_iter().try_for_each(|thread| thread.join().unwrap())
    })
}

/// Confines this thread, and whatever it starts, to the `kept` ones of so many equal `shares` of its cores.
fn keep_to_shares(kept: Range<usize>, shares: usize) -> Result<()> {
    let (allowed, mut own) = (sched_getaffinity(None)?, CpuSet::new());
    let each = allowed.count() as usize / shares;
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    cores.skip(kept.start * each).take(kept.len() * each).for_each(|core| own.set(core));
    Ok(sched_setaffinity(None, &own)?)
}

fn name(stage: Stage) -> String {
    stage.to_possible_value().expect("no stage is hidden").get_name().into()
}

fn minutes(time: Duration) -> String {
    format!("{}:{:02}", time.as_secs() / 60, time.as_secs() % 60)
}

#[cfg(test)]
mod tests {
    use super::*;
    use Plan::{AtOnce, InTurn, Run};

    /// Returns how many stages ran, and the verdict, if every stage is the program `stand_in`.
    fn follow(plan: &Plan, stand_in: &str) -> (usize, Result<()>) {
        let pipeline = Pipeline::new(stand_in.into(), None);
        pipeline.follow(plan, Precedence::First).unwrap();
        let verdict = pipeline.conclude();
        (pipeline.outcomes.into_inner().unwrap().len(), verdict)
    }

    #[test]
    fn the_whole_plan_has_every_stage_but_the_quick_one() {
        let (ran, verdict) = follow(&schedule::ALL, "true");
        assert_eq!(ran, Stage::value_variants().len() - 1);
        verdict.unwrap();
    }

    #[test]
    fn every_failure_counts_and_only_that_of_a_preparation_stops_the_rest() {
        const LINTS: Plan = AtOnce(&[Run(Stage::LintRust), Run(Stage::Fuzz)]);
        let (ran, verdict) = follow(&InTurn(&[LINTS, Run(Stage::Build), Run(Stage::Hostile)]), "false");
        let said = verdict.unwrap_err().to_string();
        assert!(ran == 3 && ["lint-rust", "fuzz", "build"].iter().all(|name| said.contains(name)), "{said}");
    }
}
