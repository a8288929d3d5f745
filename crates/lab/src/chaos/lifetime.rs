//! One cluster from start to end: its founding, round after round, the check of its record, and a catastrophe.

use super::trial::{Failure, Round, Trial, pick};
use super::{Args, Report, hostility, keepers, racks, rounds};
use crate::clients::Clients;
use crate::cluster::{Cluster, Options, PROMISED_RECOVERY, Program, caulk, poll};
use crate::disk::Rng;
use anyhow::{Context, anyhow, ensure};
use caulk_node::{RecoverError, State};
use parking_lot::Mutex;
use std::path::Path;
use std::time::{Duration, Instant};

const CLIENT_REST: Duration = Duration::from_millis(50);
/// For nodes that have read their disks again to compare what they found.
const SECOND_SURVEY: Duration = Duration::from_secs(3);

pub fn run(seed: u64, args: &Args, dir: &Path, end: Instant, report: &Mutex<Report>) -> Result<(), Failure> {
    let mut rng = Rng::with_seed(seed);
    // With no window, keepers have nothing to do.
    let (is_fleet, shortest) = (!args.no_labels, if args.keepers { 1000 } else { 0 });
    let window = Duration::from_millis(pick(&mut rng, &[shortest, 300, 300, 300, 2000, 2000]));
    let options = options(&mut rng, window, dir);
    let (racks, keeper_racks) = match () {
        () if args.keepers => keepers::draw_labels(&mut rng, options.nodes),
        () if is_fleet => (racks::draw_labels(&mut rng, options.nodes), &[][..]),
        () => Default::default(),
    };
    let split_links = is_fleet && seed.is_multiple_of(3);
    let cluster = Cluster::found(&Options { racks, keepers: keeper_racks, split_links, ..options })?;
    let clients = Clients::idle(&cluster, CLIENT_REST)?;
    let _attacks = hostility::attack(&cluster, seed);
    let (backups, round) = Default::default();
    let mut trial =
        Trial { cluster, rng, window, is_fleet, racks, keeper_racks, backups, round, clients, report };
    let result = trial.play_until(end);

    let (progress, mut report) = (trial.clients.progress(), report.lock());
    report.clusters += 1;
    report.operations += progress.answered;
    report.acknowledged_writes += progress.writes_acknowledged;
    drop(report);
    result.map_err(|failure| trial.explain(failure))
}

/// Small segments and little retention, so that checkpoints and trimming never rest.
fn options(rng: &mut Rng, window: Duration, dir: &Path) -> Options {
    let flags = [
        ("--fsync-window", format!("{}ms", window.as_millis())),
        // So that each refusal after a blackout has to be explained by the harm that was done.
        ("--after-blackout", "resume".into()),
        ("--segment-bytes", pick(rng, &["64KiB", "256KiB", "256KiB"]).into()),
        ("--retain-bytes", pick(rng, &["512KiB", "2MiB", "8MiB"]).into()),
        ("--pin-bytes", pick(rng, &["2MiB", "1GiB"]).into()),
        ("--io-unit-bytes", pick(rng, &["64KiB", "1MiB"]).into()),
        ("--verify-on-start", pick(rng, &["tail", "budget", "full"]).into()),
        ("--compression", pick(rng, &["blocks", "blocks", "lz4", "none"]).into()),
    ];
    let args = flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]).collect();
    let nodes = pick(rng, &[3, 5, 5, 5, 5, 5]);
    Options { nodes, program: Program::Lab, args, links: true, parent: dir.into(), ..Options::default() }
}

impl Trial<'_> {
    fn play_until(&mut self, end: Instant) -> Result<(), Failure> {
        self.clients.start();
        self.settle()?;
        loop {
            rounds::play_one(self)?;
            self.settle()?;
            if Instant::now() >= end {
                break;
            }
        }
        self.check_record()?;
        self.check_catastrophe()
    }

    fn check_record(&mut self) -> anyhow::Result<()> {
        let violations = self.clients.finish(&self.cluster)?;
        ensure!(violations.is_empty(), "{}", violations.join("\n"));
        self.cluster.stop_and_inspect()
    }

    /// Promise 2. No one knows what has survived, so the cluster may repair itself, with every write, or report a
    /// loss. It may not go on without a write, or wait for anything but a disk that was replaced.
    fn check_catastrophe(&mut self) -> Result<(), Failure> {
        self.clients.start();
        self.settle()?;
        self.wait_and_check(1000)?;
        rounds::catastrophe(self)?;
        let verdict = || match self.all_report_a_loss() {
            true => Some(true),
            false => (self.cluster.is_whole() || self.awaits_disks()).then_some(false),
        };
        let lost = poll(PROMISED_RECOVERY, verdict).context("after a catastrophe, neither whole nor lost");
        if lost.map_err(Failure::NeedlessRefusal)? {
            return self.check_refusal();
        }
        // The wait for a replaced disk can come before anybody has read the damage that is a loss. `caulk recover` then finds that,
        // in its dry run or later. Nobody may accept such a plan as if it kept every write.
        if self.awaits_disks() {
            self.announce("caulk recover");
            caulk(["recover", "--endpoints", &self.cluster.endpoints().join(",")])?;
            if poll(SECOND_SURVEY, || self.all_report_a_loss().then_some(())).is_some() {
                return self.check_refusal();
            }
        }
        let has_found_a_loss =
            |error: &anyhow::Error| format!("{error:#}").contains(&RecoverError::Worse.to_string());
        match self.require_writes("it had repaired itself") {
            Err(Failure::NeedlessRefusal(error)) if has_found_a_loss(&error) => {
                return self.check_refusal();
            }
            other => other?,
        }
        self.tally("catastrophe: repaired");
        Ok(self.check_record()?)
    }

    fn all_report_a_loss(&self) -> bool {
        let is_lost = |node| self.cluster[node].status().is_ok_and(|status| status.state == State::Lost);
        self.cluster.all().into_iter().all(is_lost)
    }

    fn check_refusal(&self) -> Result<(), Failure> {
        self.tally("catastrophe: loss reported");
        let since = Instant::now();
        std::thread::sleep(self.window + Duration::from_secs(1));
        if self.clients.wrote_since(since) {
            return Err(anyhow!("a write was acknowledged after every node had reported a loss").into());
        }
        Ok(())
    }

    /// Ends every fault, and demands that the cluster become whole. The next round can count on five good copies.
    fn settle(&mut self) -> Result<(), Failure> {
        self.cluster.heal();
        self.bring_keepers_back()?;
        self.cluster.all().into_iter().try_for_each(|node| self.bring_back(node))?;
        self.require_writes("all were back")?;
        let unaware = Vec::from_iter(self.round.unaware.iter().copied());
        self.crash(&unaware)?;
        self.cluster.start(&unaware)?;
        self.cluster.wait_until_whole().map_err(Failure::NeedlessRefusal)?;
        self.require_keepers().map_err(Failure::NeedlessRefusal)?;
        let losses_reported = self.clients.progress().losses_reported;
        let unprompted = self.round.losses_reported_at_fence.unwrap_or(losses_reported);
        if unprompted > self.round.losses_reported_before && self.round.excused.is_empty() {
            return Err(Failure::NeedlessRefusal(anyhow!("clients were told of a loss, and there was none")));
        }
        let directories =
            self.cluster.all().into_iter().map(|node| Ok(self.cluster[node].status()?.directory));
        let directories = directories.collect::<anyhow::Result<_>>()?;
        self.round = Round { losses_reported_before: losses_reported, directories, ..Round::default() };
        Ok(())
    }

    /// A process that has ended by itself explains whatever else went wrong.
    fn explain(&mut self, failure: Failure) -> Failure {
        let ended = self.cluster.everyone().into_iter().try_for_each(|node| self.cluster[node].check_alive());
        let (flags, nodes) = (self.cluster[0].args.join(" "), self.cluster.describe());
        let racks = [self.racks, self.keeper_racks];
        let kept = self.cluster.keep().display();
        let explain = |error: anyhow::Error| {
            anyhow!("{error:#}\nflags: {flags}\nracks: {racks:?}\n{nodes}\nlogs and files: {kept}")
        };
        match (ended, failure) {
            (Err(error), _) | (Ok(()), Failure::Violation(error)) => Failure::Violation(explain(error)),
            (Ok(()), Failure::NeedlessRefusal(error)) => Failure::NeedlessRefusal(explain(error)),
        }
    }
}
