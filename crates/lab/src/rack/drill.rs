//! The order of events on one machine.
//!
//! Alone, a machine moves on as soon as it has seen enough. With others it cannot know what they have seen, so
//! all keep to a timetable that follows from the plan and the time of the first cut.

use super::clients::Clients;
use super::coordination::Coordination;
use super::hosts::Hosts;
use super::layout::{Layout, SKEW};
use super::plan::{JOURNAL_LEAD, Plan};
use super::progress::Progress;
use super::record::{Outage, Share};
use super::verdict::{Outcome, judge_all};
use super::{gauges, trace};
use crate::cluster::PROMISED_RECOVERY;
use anyhow::{Result, ensure};
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio::sync::watch;

/// The nodes are asked for their status this long before the first switch may fail.
const LAST_LOOK: Duration = Duration::from_secs(3);
/// Long enough for a cluster that should refuse to show that it does not.
const SHORTEST_WATCH: Duration = Duration::from_secs(10);
/// For the nodes that stayed down to catch up, and then for every key to be read back.
const SETTLING: Duration = Duration::from_secs(60);
const CHECKING: Duration = Duration::from_secs(60);

struct Drill<'a> {
    plan: &'a Plan,
    /// Given only if other machines take part.
    first_cut: Option<Instant>,
    hosts: Hosts<'a>,
    clients: &'a Clients<'a>,
    runtime: &'a Runtime,
    progress: Progress,
    dir: &'a Path,
}

pub fn run(
    plan: &Plan,
    layout: &Layout,
    coordination: Option<&Coordination>,
    dirs: &[&Path],
    memory: &Path,
) -> Result<Share> {
    layout.check(plan)?;
    let runtime = &tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let (clients, progress) = (&Clients::new(plan, layout)?, Progress::new());
    let mut hosts = Hosts::start(plan, layout, dirs, memory)?;
    runtime.block_on(clients.found_and_fill(&progress))?;
    runtime.block_on(clients.add_keepers(layout))?;
    progress.begin("letting the filling settle", 0);
    hosts.wait_for_calm(dirs, SETTLING)?;
    progress.begin("filled", 0);
    let first_cut = coordination.map(Coordination::first_cut).transpose()?;

    let mut drill = Drill { plan, first_cut, hosts, clients, runtime, progress, dir: dirs[0] };
    let mut outages = vec![drill.outage(0)?];
    for number in 1..plan.outages {
        match drill.outage(number) {
            Ok(outage) => outages.push(outage),
            // The cause is most likely in the outage before, whose record must not be lost.
            Err(error) => {
                outages[number as usize - 1].problems.push(format!("the drill ended early: {error:#}"));
                break;
            }
        }
    }
    let share = Share { plan: plan.clone(), machine: layout.here, machines: layout.machines.len(), outages };
    coordination.map(|coordination| coordination.save_share(&share)).transpose()?;
    // Other machines may still be reading back from this one's nodes.
    drill.timetabled(plan.outages).inspect(|&end| sleep_until(end - plan.warm_up()));
    Ok(share)
}

/// A few nodes are timed closely. But thousands of questions a second would slow the recovery that they time.
fn look_interval(nodes: u32) -> Duration {
    Duration::from_millis((10 * nodes).clamp(100, 500).max(2 * nodes).into())
}

fn sleep_until(moment: Instant) {
    std::thread::sleep(moment.saturating_duration_since(Instant::now()));
}

impl Drill<'_> {
    fn timetabled(&self, outage: u32) -> Option<Instant> {
        let rest =
            self.plan.dark + SKEW + self.plan.refill_time() + SETTLING + CHECKING + self.plan.warm_up();
        let before: Duration = (0..outage).map(|earlier| self.longest_watch(earlier) + rest).sum();
        self.first_cut.map(|first| first + before)
    }

    /// On a timetable, an outage that need not be verified is watched for as long as a recovery may take.
    fn longest_watch(&self, outage: u32) -> Duration {
        let is_brief = self.first_cut.is_some() && !self.plan.is_last(outage) && !self.plan.naive;
        if is_brief {
            self.plan.patience.min(PROMISED_RECOVERY + SKEW * 2 + self.plan.lasting)
        } else {
            self.plan.patience
        }
    }

    fn outage(&mut self, number: u32) -> Result<Outage> {
        self.progress.begin(&format!("before outage {}", number + 1), 0);
        let ready_by = self
            .timetabled(number)
            .map_or_else(|| Instant::now() + SETTLING, |cut| cut - self.plan.warm_up());
        ensure!(Instant::now() <= ready_by, "this machine is behind the timetable; give a later start time");
        let unready = self.hosts.settle(&[], ready_by.saturating_duration_since(Instant::now()));
        ensure!(unready.is_empty(), "not ready for outage {}: {}", number + 1, unready.join("\n"));
        self.runtime.block_on(self.clients.write_doomed_entries(number))?;
        let cut = self.timetabled(number).unwrap_or_else(|| Instant::now() + self.plan.warm_up());
        sleep_until(cut - self.plan.warm_up());
        self.hosts.prepare()?;

        let (runtime, clients, (end, ended)) = (self.runtime, self.clients, watch::channel(false));
        let (nodes, dir) = (self.hosts.endpoints(), self.dir);
        let (outage, loads, trace, readings) = std::thread::scope(|scope| {
            let tracing = self.plan.trace.then(|| scope.spawn(|| trace::follow(&nodes, dir, cut, &ended)));
            let gauging = self.plan.trace.then(|| scope.spawn(|| gauges::follow(dir, cut, &ended)));
            let driving = scope.spawn(|| runtime.block_on(clients.drive(number, cut, &ended)));
            let outage = self.cut_and_restore(number, cut).and_then(|()| self.watch(number, cut));
            end.send_replace(true);
            let trace = tracing.map(|tracing| tracing.join().expect("the trace panicked"));
            let readings = gauging.map(|gauging| gauging.join().expect("the gauges panicked"));
            let loads = driving.join().expect("the clients panicked");
            (outage, loads, trace.unwrap_or_default(), readings.unwrap_or_default())
        });
        let mut outage = Outage { trace, readings, ..outage? };
        self.keep_evidence(number, &outage)?;

        self.progress.begin("bringing all nodes back", 0);
        std::thread::sleep(SKEW);
        let doomed: Vec<_> =
            self.plan.all_clusters().filter(|&cluster| self.plan.is_doomed(number, cluster)).collect();
        self.hosts.bring_back_all(cut)?;
        outage.problems = self.hosts.settle(&doomed, SETTLING);
        outage.problems.extend(runtime.block_on(clients.check(loads, &doomed, &self.progress)));
        outage.clients = clients.final_records();
        Ok(outage)
    }

    fn cut_and_restore(&mut self, number: u32, cut: Instant) -> Result<()> {
        sleep_until(cut - self.plan.caps_lead());
        self.hosts.put_caps_on()?;
        sleep_until(cut - self.plan.switch_first - JOURNAL_LEAD);
        self.hosts.arm_disks(number, cut)?;
        self.hosts.starve()?;
        sleep_until(cut - self.plan.switch_first - LAST_LOOK);
        let at = self.hosts.cut_power(number, cut)?;
        self.progress.begin("dealing damage", 0);
        self.hosts.deal_damage(number, at)?;
        sleep_until(cut + self.plan.dark);
        self.hosts.restore_power(number, cut)
    }

    fn watch(&mut self, number: u32, cut: Instant) -> Result<Outage> {
        let (began, mut outage) = (Instant::now(), Outage::default());
        let struck =
            self.clients.records().iter().filter(|client| !self.plan.is_bystander(client.cluster)).count();
        self.progress.begin(&format!("outage {}: taking writes", number + 1), struck);
        outage.traffic.push(self.hosts.traffic(cut)?);
        while cut.elapsed() < self.plan.dark + self.longest_watch(number) {
            let asked = self.hosts.records().iter().filter(|node| node.is_on_its_way()).count();
            std::thread::sleep(look_interval(asked as u32));
            self.hosts.change_disk(cut)?;
            self.hosts.observe(number, cut)?;
            outage.traffic.push(self.hosts.traffic(cut)?);
            (outage.nodes, outage.clients) = (self.hosts.records(), self.clients.records());
            self.show(&outage);
            if self.first_cut.is_none() && began.elapsed() >= SHORTEST_WATCH && self.is_over(number, &outage)
            {
                break;
            }
        }
        Ok(Outage { nodes: self.hosts.records(), stalled: self.hosts.stalled()?, ..outage })
    }

    /// Reading back takes long, and a run that is stopped meanwhile should still say what it saw.
    fn keep_evidence(&self, number: u32, outage: &Outage) -> Result<()> {
        // One machine of several sees too little of a cluster to judge it.
        let verdicts = self.first_cut.is_none().then(|| judge_all(self.plan, number, outage));
        let path = self.dir.join(format!("outage-{}.json", number + 1));
        std::fs::write(&path, serde_json::json!({ "verdicts": verdicts, "record": outage }).to_string())?;
        for verdict in verdicts.iter().flatten().filter(|verdict| verdict.outcome != Outcome::Recovered) {
            self.progress.say(&format!("cluster {}: {:?}", verdict.cluster, verdict.outcome));
        }
        self.progress.say(&format!("the record so far is in {}", path.display()));
        Ok(())
    }

    fn show(&self, outage: &Outage) {
        let writing = outage.clients.iter().filter(|client| client.first_write.is_some()).count();
        let full = outage.clients.iter().filter(|client| client.full_rate.is_some()).count();
        let returned = outage.nodes.iter().filter(|node| node.started.is_some()).count();
        let whole = outage.nodes.iter().filter(|node| node.whole.is_some()).count();
        self.progress
            .show(writing, format!("{full} at full rate, {whole} of {returned} returned nodes whole"));
    }

    fn is_over(&self, number: u32, outage: &Outage) -> bool {
        judge_all(self.plan, number, outage).iter().all(|verdict| match verdict.outcome {
            Outcome::Recovered => {
                let mut own = outage.nodes.iter().filter(|node| node.cluster == verdict.cluster);
                let is_all_back = verdict.watches_s.and(verdict.wiped_watches_s).is_some()
                    && !own.any(|node| node.is_on_its_way());
                let has_lasted = verdict.lasted_s >= self.plan.lasting.as_secs_f64();
                verdict.full_rate_s.is_some() && has_lasted && (is_all_back || !self.plan.is_last(number))
            }
            Outcome::CorrectRefusal | Outcome::ShouldHaveRefused | Outcome::WroteWithoutQuorum => true,
            Outcome::NeedlessRefusal | Outcome::UnreportedLoss => false,
        })
    }
}
