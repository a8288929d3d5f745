//! From a fleet file and the last lock to the next lock.
//!
//! A member moves only if it must: its machine is retired, or its rack holds a majority. Nothing moves to even out the
//! load, since a move copies gigabytes and a cluster has less to spare while it lasts.

mod adoption;
mod leaders;
mod machines;
mod placement;
mod restoration;

pub use adoption::{Running, RunningMember};
pub use leaders::is_smallest;
pub use machines::TRIAL_VARIABLE;
pub use placement::{Move, Reason};
pub use restoration::restore;

use crate::file::{FleetFile, Wanted};
use crate::lock::{Cluster, Founding, Lock, Member, Stage};
use crate::names::abbreviate;
use crate::select::Selection;
use crate::{Refusal, Server};
use placement::Floor;
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// What only a person can vouch for, each for the clusters that they name.
#[derive(Clone, Copy, Debug, Default)]
pub struct Consent<'a> {
    /// Every member is stopped, so a setting on which they must agree may change.
    pub stopped: &'a [String],
    /// These are left out of the file on purpose, and may leave the lock.
    pub forget: &'a [String],
    /// These are what the lock is to mean by their names, whatever it has had.
    pub adopt: &'a [Running],
}

#[derive(Debug, Default)]
pub struct Plan {
    pub lock: Lock,
    pub adopted: Vec<String>,
    /// Clusters that are new, or were placed anew before they were founded.
    pub placed: Vec<String>,
    pub moves: Vec<Move>,
    /// Founded clusters that get or lose a keeper.
    pub keepers_changed: Vec<String>,
    /// Founded clusters that get or lose a spare.
    pub spares_changed: Vec<String>,
    /// Clusters whose members take up other settings at their next start.
    pub reconfigured: Vec<String>,
    pub dropped: Vec<String>,
    pub notes: Vec<String>,
}

/// Clusters outside the `selection` stay as `old` has them.
pub fn plan(
    file: &FleetFile,
    old: &Lock,
    selection: Selection,
    consent: Consent,
    server: &dyn Server,
) -> Result<Plan, Refusal> {
    let mut plan = Plan { lock: machines::updated(file, old)?, ..Plan::default() };
    plan.adopted = adoption::adopt(file, &mut plan.lock, consent.adopt)?;
    plan.drop_unlisted(file, old, selection, consent.forget)?;
    // It may have lost the very members by which it is selected.
    let is_selected = |name: &str| selection.takes(&plan.lock, name) || selection.takes(old, name);
    let mut wanted = Vec::from_iter(file.clusters.iter().filter(|(name, _)| is_selected(name)));
    let is_left_short = |&(name, cluster): &(&String, &Cluster)| {
        cluster.state == Founding::Planned
            && old.clusters.get(name) != Some(cluster)
            && !(file.clusters.contains_key(name) && is_selected(name))
    };
    if let Some((name, _)) = plan.lock.clusters.iter().find(is_left_short) {
        return Err(Refusal::at(None, format!("{name} must be placed anew, so plan without --only")));
    }
    let needs_tls = plan.lock.tls.is_none() && !machines::are_on_loopback(&plan.lock);
    for &(name, wanted) in &wanted {
        if needs_tls && wanted.settings.get("allow-plain-text").is_none_or(|value| value != "true") {
            let cause = "would speak plain text between machines. Give `tls`, or the setting `allow-plain-text: true`";
            return Err(Refusal::at(wanted.line, format!("{name} {cause}")));
        }
        let cluster = plan.lock.clusters.entry(name.clone()).or_default();
        let is_new = |&(name, value): &(&String, &String)| cluster.settings.get(name) != Some(value);
        if let Some((name, _)) = wanted.settings.iter().filter(is_new).find(|it| it.1.contains('\n')) {
            return Err(Refusal::at(
                wanted.lines[name],
                format!("{name} has a line break. Write it on one line"),
            ));
        }
        if cluster.planned().count() != wanted.voters {
            if cluster.state != Founding::Planned {
                let voters = cluster.planned().count();
                return Err(Refusal::at(
                    wanted.line,
                    format!("{name} has {voters} voters, which a plan cannot change"),
                ));
            }
            cluster.members.truncate(wanted.voters);
            plan.placed.push(name.clone());
        } else if cluster.settings != wanted.settings {
            if cluster.state != Founding::Planned && !consent.stopped.contains(name) {
                check_agreement(name, cluster, wanted, server)?;
            }
            plan.reconfigured.push(name.clone());
        }
        cluster.settings = wanted.settings.clone();
        (cluster.disk, cluster.memory) = (wanted.profile.disk, wanted.profile.memory);
    }
    // The small ones can fill the gaps that the large ones leave.
    wanted.sort_by_key(|(_, wanted)| Reverse((wanted.profile.memory, wanted.profile.disk)));
    plan.lock.remember_ports_of(old);
    plan.place(file, &wanted)?;
    plan.note_stranded();
    plan.note_power_safety(old);
    plan.note_spares(old);
    let touched = plan.placed.iter().chain(plan.moves.iter().map(|it| &it.cluster));
    let selected = wanted.iter().map(|(name, _)| *name);
    leaders::spread(&mut plan.lock, &BTreeSet::from_iter(touched), &BTreeSet::from_iter(selected));
    selection
        .check(&plan.lock)
        .or_else(|_| selection.check(old))
        .map_err(|cause| Refusal::at(None, cause))?;
    plan.lock.succeed(old);
    plan.lock.check().map_err(|cause| Refusal::at(None, format!("the lock would be unusable: {cause}")))?;
    Ok(plan)
}

impl Plan {
    /// The clusters that this drops or changes freely because `old` has them as not founded. Only their members know if that is so.
    pub fn presumed_blank<'a>(&self, old: &'a Lock) -> impl Iterator<Item = &'a String> {
        let essence = |lock: &Lock, cluster: &Cluster| {
            let places = Vec::from_iter(cluster.everyone().map(|it| (lock.peer_url(it), it.dir.clone())));
            (places, cluster.settings.clone())
        };
        let is_changed = move |&(name, before): &(&String, &Cluster)| {
            let after = self.lock.clusters.get(name);
            before.state == Founding::Planned
                && after.is_none_or(|it| !it.is_founded() && essence(&self.lock, it) != essence(old, before))
        };
        old.clusters.iter().filter(is_changed).map(|(name, _)| name)
    }

    /// A slip in the file must not stop a cluster, nor let it be founded a second time.
    fn drop_unlisted(
        &mut self,
        file: &FleetFile,
        old: &Lock,
        selection: Selection,
        forget: &[String],
    ) -> Result<(), Refusal> {
        let is_unlisted =
            |name: &String| old.clusters.contains_key(name) && !file.clusters.contains_key(name);
        if let Some(name) = forget.iter().find(|name| !is_unlisted(name)) {
            let cause = format!(
                "{name} cannot be forgotten: that is for a cluster which the lock has and the file lacks"
            );
            return Err(Refusal::at(file.clusters.get(name).map(|wanted| wanted.line), cause));
        }
        let unlisted = old.clusters.keys().filter(|name| is_unlisted(name) && selection.takes(old, name));
        let may_go = |name: &String| old.clusters[name].state == Founding::Planned || forget.contains(name);
        let kept: Vec<String>;
        (self.dropped, kept) = unlisted.cloned().partition(may_go);
        self.dropped.iter().for_each(|name| drop(self.lock.clusters.remove(name)));
        if !kept.is_empty() {
            self.notes.push(format!(
                "Not in the file, but kept running as before: {}. To let go of a cluster, name it with --forget.",
                abbreviate(&kept)
            ));
        }
        Ok(())
    }

    fn note_stranded(&mut self) {
        let is_stranded = |(_, cluster): &(_, &Cluster)| self.lock.stranded(cluster).next().is_some();
        let names = abbreviate(self.lock.clusters.iter().filter(is_stranded).map(|(name, _)| name));
        if !names.is_empty() {
            self.notes.push(format!(
                "Left on retired machines, since the file or --only leaves them out: {names}."
            ));
        }
    }

    fn note_power_safety(&mut self, old: &Lock) {
        let lock = &self.lock;
        let keepers =
            || lock.clusters.iter().flat_map(|(name, it)| it.planned_keepers().map(move |it| (name, it)));
        let is_changed = |it: &&Member| {
            it.keeper == Some(Stage::Added)
                && old
                    .machines
                    .get(&it.machine)
                    .is_some_and(|old| old.power_safe != lock.machine_of(it).power_safe)
        };
        let changed =
            BTreeSet::from_iter(keepers().map(|(_, it)| it).filter(is_changed).map(|it| &it.machine));
        if !changed.is_empty() {
            let machines = abbreviate(changed);
            self.notes.push(format!(
                "Restart the keepers on {machines} with this lock, since `power-safe` has changed there."
            ));
        }
        let ordinary = keepers().filter(|(_, it)| !lock.machine_of(it).power_safe).map(|(name, _)| name);
        let ordinary = BTreeSet::from_iter(ordinary);
        if !ordinary.is_empty() && lock.machines.values().any(|it| it.power_safe) {
            self.notes.push(format!(
                "A keeper is on a machine that is not power-safe for {}. Mark two or more machines with room in every rack.",
                abbreviate(ordinary)
            ));
        }
    }

    fn note_spares(&mut self, old: &Lock) {
        let (lock, mut limited) = (&self.lock, Vec::new());
        for (name, cluster) in &lock.clusters {
            if cluster.is_founded() && old.clusters.get(name).is_none_or(|it| it.spares != cluster.spares) {
                self.spares_changed.push(name.clone());
            }
            let falls_short = |spare| cluster.planned().any(|old| !lock.may_replace(cluster, old, spare));
            limited.extend(cluster.spare_voter().is_some_and(falls_short).then_some(name));
        }
        if !limited.is_empty() {
            self.notes.push(format!(
                "The spare can replace only the voters of its own rack, which would otherwise get a majority, for {}. Add \
                 machines to a rack with fewer of their voters, or add a rack.",
                abbreviate(limited)
            ));
        }
    }

    fn place(&mut self, file: &FleetFile, wanted: &[(&String, &Wanted)]) -> Result<(), Refusal> {
        let Lock { machines, clusters, trial, serial, former_ports, .. } = &mut self.lock;
        let mut floor = Floor::new(&file.capacity, machines, trial.as_ref(), serial.saturating_add(1));
        floor.reserve(former_ports);
        clusters.values().for_each(|cluster| floor.count(cluster));
        floor.check_room()?;
        for &(name, wanted) in wanted {
            let cluster = clusters.get_mut(name).expect("it has been entered");
            let before = cluster.members.clone();
            let moves = floor.settle(name, cluster, wanted)?;
            match cluster.state {
                _ if cluster.members == before => {}
                Founding::Founded(_) => self.moves.extend(moves),
                Founding::Planned => {
                    moves.iter().for_each(|it| cluster.finish_move(&it.to));
                    self.placed.push(name.clone());
                }
                Founding::Begun if cluster.restored.is_some() => {
                    let cause = "cannot move while it is being restored. If its machines all run, finish that with \
                                 `caulk fleet apply`. Otherwise run `caulk fleet restore` again, which places it anew";
                    return Err(Refusal::at(wanted.line, format!("{name} {cause}")));
                }
                Founding::Begun => {
                    let cause =
                        "cannot move while its founding is unfinished. Run `caulk fleet apply --found` first";
                    return Err(Refusal::at(wanted.line, format!("{name} {cause}")));
                }
            }
        }
        // After all the voters, which a keeper must never crowd out.
        let mut short = Vec::new();
        for &(name, wanted) in wanted {
            let cluster = clusters.get_mut(name).expect("it has been entered");
            let before = cluster.keepers.clone();
            short.extend((!floor.settle_keepers(name, cluster, wanted)?).then_some(name));
            if cluster.keepers != before {
                let is_new = cluster.state == Founding::Planned;
                if is_new { &mut self.placed } else { &mut self.keepers_changed }.push(name.clone());
            }
        }
        if !short.is_empty() {
            self.notes.push(format!(
                "There is no room for two keepers, on machines of their own, for {}. Add machines, or set `keepers`.",
                abbreviate(short)
            ));
        }
        wanted.iter().for_each(|(name, _)| {
            floor.dismiss_spares(clusters.get_mut(*name).expect("it has been entered"), file.heal.is_some())
        });
        for (is_keeper, kind) in
            [(false, "voter"), (true, "keeper")].into_iter().filter(|_| file.heal.is_some())
        {
            let lacking = wanted.iter().filter(|(name, wanted)| {
                !floor.settle_spare(
                    name,
                    clusters.get_mut(*name).expect("it has been entered"),
                    wanted,
                    is_keeper,
                )
            });
            let names = abbreviate(lacking.map(|(name, _)| *name));
            self.notes.extend((!names.is_empty()).then(|| {
                format!(
                    "There is no room for a spare {kind}, on a machine of its own, for {names}. Add machines."
                )
            }));
        }
        self.placed.sort();
        self.placed.dedup();
        Ok(())
    }
}

/// Members that differ in one of these refuse each other, so a rolling restart would stop the cluster half way.
fn check_agreement(
    name: &str,
    cluster: &Cluster,
    wanted: &Wanted,
    server: &dyn Server,
) -> Result<(), Refusal> {
    let unreadable =
        |cause| Refusal::at(None, format!("the lock's settings for {name} cannot be read: {cause}"));
    let before = server.profile(&cluster.settings).map_err(unreadable)?.agreed;
    let changed = wanted.profile.agreed.iter().find(|&(setting, value)| before.get(setting) != Some(value));
    let token = |settings| crate::flags::with_token(name, settings).remove(crate::flags::TOKEN);
    let setting = match changed {
        _ if token(&cluster.settings) != token(&wanted.settings) => crate::flags::TOKEN,
        Some((setting, _)) => setting,
        None => return Ok(()),
    };
    let cause = format!(
        "{setting} would change for {name}, whose members must agree on it, so it cannot be rolled out. Follow \"Changing \
         what caulk assumes of disks\" in the runbook, and once every member is stopped, name the cluster with --stopped"
    );
    Err(Refusal::at(wanted.lines.get(setting).map_or(wanted.line, |line| *line), cause))
}
