//! Machines die, are healed in part, are planned for and come back, in an order that a seed chooses.
//!
//! Each step waits for a condition, and none for a time. How far a healer gets in its turn depends on the machine's speed, and no
//! check relies on that.

use super::spared::{AFTER_MS, Fleet, PATIENCE};
use super::trial::{Load, Trial, WAIT};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::poll;
use caulk_node::{MemberKind, Status};
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;

const CLUSTERS: [&str; 2] = ["c1", "c2"];
const STEPS: usize = 14;
/// Each cluster keeps a majority.
const MOST_DOWN: usize = 2;
/// What a healer may wait for without end.
const REASONS: [&str; 4] = ["no spare is left", "is dark", "the spare on", "the spare cannot replace"];

struct Site {
    fleet: Fleet,
    down: BTreeSet<String>,
}

impl Site {
    fn trial(&self) -> &Trial {
        &self.fleet.trial
    }

    /// Each of the leader's members and keepers, as its machine and its contact.
    fn contacts(&self, leader: &Status) -> Vec<(String, Option<caulk_node::Contact>)> {
        let members = leader.members.iter().map(|it| (&it.address, it.contact));
        let all = members.chain(leader.keepers.iter().map(|it| (&it.address, it.contact)));
        all.map(|(address, contact)| (self.fleet.machine_at(address), contact)).collect()
    }

    fn wait_until(&self, what: &str, is_so: impl Fn(&str) -> Option<bool>) -> Result<()> {
        for name in CLUSTERS {
            poll(PATIENCE, || is_so(name)?.then_some(())).with_context(|| {
                let log = fs::read_to_string(self.trial().path("heal.log")).unwrap_or_default();
                let status = self.trial().outcome("fleet status").unwrap_or_default().1;
                format!(
                    "{name} never {what}, with {:?} down: {:?}\n{log}\n{status}",
                    self.down,
                    self.fleet.roll(name)
                )
            })?;
        }
        Ok(())
    }

    /// How many of its voters count, by their own word.
    fn counting(&self, name: &str, leader: &Status) -> usize {
        let votes = |own: &Status| {
            leader.members.iter().any(|it| it.address == own.address && it.kind == MemberKind::Voter)
        };
        self.fleet.statuses(name).filter(|it| it.counts && votes(it)).count()
    }

    fn is_whole(&self, name: &str) -> Option<bool> {
        let leader = self.fleet.leader(name)?;
        let keepers = leader.keepers.iter().filter(|it| it.is_ready()).count();
        Some(leader.members.len() == 5 && self.counting(name, &leader) == 5 && keepers == 2)
    }

    /// Returns the machine. It has a member or a keeper of some cluster, or sometimes a spare.
    fn kill(&self, rng: &mut fastrand::Rng) -> Result<String> {
        self.wait_until("counts all that run", |name| {
            let leader = self.fleet.leader(name)?;
            let voters = leader.members.iter().filter(|it| it.kind == MemberKind::Voter);
            let running = voters.filter(|it| !self.down.contains(&self.fleet.machine_at(&it.address)));
            Some(leader.change.is_none() && running.count() == self.counting(name, &leader))
        })?;
        let (name, kind) =
            (CLUSTERS[rng.usize(..2)], ["members", "members", "keepers", "spares"][rng.usize(..4)]);
        let mut running = [kind, "members"].into_iter().map(|kind| {
            Vec::from_iter(self.fleet.machines(name, kind).into_iter().filter(|it| !self.down.contains(*it)))
        });
        let machine = running.find_map(|it| rng.choice(it)).context("all are down")?;
        println!("{machine} dies");
        self.trial().order(&format!("power-off {machine}")).map(|()| machine.into())
    }

    /// For a round or a few, once the dead are due.
    fn heal(&self, rng: &mut fastrand::Rng) -> Result<()> {
        self.wait_until("misses the dead for long", |name| {
            let mut contacts = self.contacts(&self.fleet.leader(name)?).into_iter();
            Some(contacts.all(|(machine, it)| {
                !self.down.contains(&machine) || it.is_some_and(|it| !it.answers && it.for_ms >= AFTER_MS)
            }))
        })?;
        self.run(&format!("fleet heal --wait {}ms", [0, 0, 700, 1500][rng.usize(..4)]))
    }

    /// Returns the machine.
    fn bring_back(&self, rng: &mut fastrand::Rng) -> Result<String> {
        let machine = rng.choice(&self.down).context("none is down")?;
        println!("{machine} is back");
        self.trial().order(&format!("power-on {machine}")).map(|()| machine.clone())
    }

    /// Returns the lock. A plan may be refused in the middle of a heal.
    fn plan(&self) -> Result<Value> {
        self.run("fleet plan --write --timeout 30s")?;
        self.trial().lock()
    }

    fn run(&self, line: &str) -> Result<()> {
        let (code, said) = self.trial().outcome(line)?;
        println!("{line} ends with {code}: {}", said.trim());
        Ok(())
    }

    /// `status` does not call it well, its alert is due, and a healer has a reason that will not pass by itself.
    fn is_explained(&self, name: &str) -> Option<bool> {
        let metrics = fs::read_to_string(self.trial().path("heal.prom")).ok()?;
        let outcome = |command| self.trial().outcome(&format!("fleet {command} --only cluster={name}")).ok();
        let (healer, (code, screen)) = (outcome("heal --wait 0s")?.1, outcome("status")?);
        Some(
            metrics.contains(&format!("caulk_heal_overdue{{cluster=\"{name}\"}} 1"))
                && REASONS.iter().any(|it| healer.contains(it))
                && code != 0
                && (screen.contains("taking in a spare") || self.down.iter().any(|it| screen.contains(it))),
        )
    }
}

fn story(seed: u64) -> Result<()> {
    let (rng, fleet) = (&mut fastrand::Rng::with_seed(seed), Fleet::found("c[1-2]: {}")?);
    let mut site = Site { fleet, down: BTreeSet::new() };
    let load = Load::start(&site.fleet.trial)?;
    for _ in 0..STEPS {
        match if site.down.is_empty() { 0 } else { rng.usize(..8) } {
            0 | 1 if site.down.len() < MOST_DOWN => _ = site.down.insert(site.kill(rng)?),
            2 | 3 => _ = site.down.remove(&site.bring_back(rng)?),
            4 => site.fleet.lock = site.plan()?,
            _ => site.heal(rng)?,
        }
    }

    let healer = site.fleet.start("fleet heal --watch 500ms --metrics heal.prom")?;
    site.wait_until("is whole, and nothing says why", |name| {
        Some(site.is_whole(name)? || site.is_explained(name)?)
    })?;
    while !site.down.is_empty() {
        site.down.remove(&site.bring_back(rng)?);
    }
    site.wait_until("is whole", |name| site.is_whole(name))?;
    drop(healer);
    let is_well = || {
        site.plan().ok()?;
        site.trial().outcome("fleet status").ok().filter(|(code, _)| *code == 0)
    };
    ensure!(poll(PATIENCE, is_well).is_some(), "{:?}", site.trial().outcome(&format!("fleet status {WAIT}")));
    load.finish()
}

#[test]
fn after_deaths_heals_and_returns_in_any_order_each_cluster_is_whole_or_says_why_not() -> Result<()> {
    let seeds = std::env::var("UPHEAVAL_SEEDS").unwrap_or("1 2".into());
    seeds.split_whitespace().try_for_each(|seed| story(seed.parse()?).with_context(|| format!("seed {seed}")))
}
