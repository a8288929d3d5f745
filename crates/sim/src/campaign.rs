//! `caulk-lab sim`: many seeds on all cores, and what they came to.

use super::{Climate, Detail, Run, Stop, WithKeepers, run_seed};
use caulk_node::AfterBlackout;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::io::IsTerminal;
use std::num::NonZero;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

/// The failures that are described. The rest are only counted.
const MAX_DESCRIBED: usize = 1000;

/// Runs the real node through seeded faults, and checks every promise
#[derive(clap::Args, Clone, Debug)]
pub struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    pub seeds: u64,
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    #[arg(long, value_enum, default_value_t)]
    pub climate: Climate,
    /// In which seeds the cluster has keepers
    #[arg(long, value_enum, default_value_t)]
    pub keepers: WithKeepers,
    /// Every node's --after-blackout
    #[arg(long, default_value_t)]
    pub after_blackout: AfterBlackout,
    /// Stop early, once this many crashes have been simulated
    #[arg(long)]
    pub crashes: Option<u64>,
    /// Stop at the first seed that fails
    // Saves the seeds after a failure; that gain was not measured. Off because a long run should count every failure.
    // Turn it on when one is enough, as for a planted bug. It has no journal entry.
    #[arg(long)]
    pub fail_fast: bool,
    /// Print what happens in each seed
    // Shows why a seed fails; its cost was not measured. Off because many seeds would bury the report. Turn it on to
    // replay one. It has no journal entry.
    #[arg(long, value_enum, default_value = "off", default_missing_value = "story", num_args = 0..=1)]
    pub trace: Detail,
    /// [default: one for each core]
    #[arg(long)]
    pub threads: Option<NonZero<usize>>,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub first_seed: u64,
    pub climate: Climate,
    pub keepers: WithKeepers,
    pub after_blackout: AfterBlackout,
    pub seeds: u64,
    pub crashes: u64,
    pub violations: u64,
    pub needless_refusals: u64,
    pub correct_refusals: u64,
    /// The seeds that met one of the limits that come with the promises.
    pub excused: u64,
    /// Of those, the seeds in which the cluster went on without a commit. In the rest it refused.
    pub excused_lost_writes: u64,
    pub excuses: BTreeMap<&'static str, Cases>,
    pub refusals: BTreeMap<&'static str, Cases>,
    /// The seeds that met a listed bug, and passed in every other way.
    pub open_bugs: BTreeMap<&'static str, Cases>,
    pub failures: Vec<Failure>,
    pub slowest_recovery_s: f64,
    pub slowest_seed: u64,
    pub tally: BTreeMap<&'static str, u64>,
    pub seconds: f64,
}

#[derive(Debug, Serialize)]
pub struct Cases {
    pub count: u64,
    pub first_seed: u64,
}

#[derive(Debug, Serialize)]
pub struct Failure {
    pub seed: u64,
    pub what: String,
}

/// Seeds are counted in their order, so the report does not depend on the number of threads.
pub fn run(args: &Args) -> Report {
    let threads = args.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (next, done, start) = (AtomicU64::new(0), AtomicBool::new(false), Instant::now());
    let mut report = Report {
        first_seed: args.first_seed,
        climate: args.climate,
        keepers: args.keepers,
        after_blackout: args.after_blackout,
        ..Report::default()
    };
    std::thread::scope(|scope| {
        let (sender, runs) = mpsc::sync_channel(threads);
        for sender in std::iter::repeat_n(sender, threads) {
            scope.spawn(|| {
                let sender = sender;
                let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
                for number in
                    numbers.take_while(|&number| number < args.seeds && !done.load(Ordering::Relaxed))
                {
                    let Args { first_seed, climate, keepers, after_blackout, trace, .. } = *args;
                    let seed = first_seed.wrapping_add(number);
                    _ = sender.send((number, run_seed(seed, climate, keepers, after_blackout, trace)));
                }
            });
        }
        let (mut early, mut shown) = (BTreeMap::new(), start);
        for (number, run) in runs {
            early.insert(number, run);
            while let Some(run) = early.remove(&report.seeds).filter(|_| !done.load(Ordering::Relaxed)) {
                report.add(run);
                let has_enough = args.crashes.is_some_and(|crashes| report.crashes >= crashes);
                done.store(has_enough || args.fail_fast && !report.held(), Ordering::Relaxed);
            }
            if shown.elapsed() > Duration::from_secs(if std::io::stderr().is_terminal() { 5 } else { 60 }) {
                shown = Instant::now();
                eprintln!("{}", report.headline());
            }
        }
    });
    Report { seconds: start.elapsed().as_secs_f64(), ..report }
}

impl Report {
    /// Whether every check held.
    pub fn held(&self) -> bool {
        self.violations == 0 && self.needless_refusals == 0
    }

    fn add(&mut self, run: Run) {
        print!("{}", run.trace);
        let seed = self.first_seed.wrapping_add(self.seeds);
        self.seeds += 1;
        self.crashes += run.tally.get("crashes");
        if run.slowest_recovery.as_secs_f64() > self.slowest_recovery_s {
            (self.slowest_recovery_s, self.slowest_seed) = (run.slowest_recovery.as_secs_f64(), seed);
        }
        run.tally.0.into_iter().for_each(|(what, count)| *self.tally.entry(what).or_default() += count);
        let count = |cases: &mut BTreeMap<_, Cases>, why| {
            cases.entry(why).or_insert(Cases { count: 0, first_seed: seed }).count += 1;
        };
        run.open_bugs.iter().for_each(|bug| count(&mut self.open_bugs, bug.text()));
        match &run.stop {
            None => {}
            Some(Stop::Violation(_)) => self.violations += 1,
            Some(Stop::NeedlessRefusal(_)) => self.needless_refusals += 1,
            Some(Stop::Excused(excuse)) => {
                self.excused += 1;
                self.excused_lost_writes += u64::from(!excuse.is_refusal());
                count(&mut self.excuses, excuse.text());
            }
            Some(Stop::CorrectRefusal(why)) => {
                self.correct_refusals += 1;
                count(&mut self.refusals, why);
            }
        }
        if let Some(stop) = run.stop.filter(|stop| stop.is_failure() && self.failures.len() < MAX_DESCRIBED) {
            eprintln!("seed {seed}: {stop}");
            self.failures.push(Failure { seed, what: stop.to_string() });
        }
    }

    fn headline(&self) -> String {
        let Report { seeds, crashes, violations, excused, excused_lost_writes, .. } = self;
        format!(
            "{seeds} seeds, {crashes} crashes: {violations} violations, {excused} seeds excused \
             ({excused_lost_writes} for a lost write), {} needless refusals, {} correct refusals",
            self.needless_refusals, self.correct_refusals
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (what, count) in &self.tally {
            writeln!(f, "{count:>12} {what}")?;
        }
        for (heading, cases) in [
            ("refused correctly", &self.refusals),
            ("excused", &self.excuses),
            ("met an open bug", &self.open_bugs),
        ] {
            for (why, Cases { count, first_seed }) in cases {
                writeln!(f, "{count:>12} {heading}: {why} (first in seed {first_seed})")?;
            }
        }
        let Report { slowest_recovery_s: seconds, slowest_seed: seed, .. } = self;
        writeln!(f, "The slowest recovery took {seconds:.1} simulated seconds, in seed {seed}.")?;
        if let Some(Failure { seed, .. }) = self.failures.first() {
            let keepers = clap::ValueEnum::to_possible_value(&self.keepers).expect("none is hidden");
            let flags =
                format!("--climate {:?} --keepers {}", self.climate, keepers.get_name()).to_lowercase();
            writeln!(
                f,
                "To replay the first failure: caulk-lab sim --first-seed {seed} --seeds 1 {flags} --trace"
            )?;
        }
        write!(f, "From seed {} on, in {:.1} s: {}.", self.first_seed, self.seconds, self.headline())
    }
}
