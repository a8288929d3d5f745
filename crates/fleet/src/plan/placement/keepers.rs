//! Where a cluster's keepers go: in racks that its voters could do without, there on power-safe machines, and apart.

use super::spares::take_spare;
use super::{Floor, Load, slows_without};
use crate::file::Wanted;
use crate::lock::{Cluster, Founding, Needs, Stage};
use crate::{Refusal, is_quick};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

impl<'a> Floor<'a> {
    /// For a cluster whose voters are placed. Returns whether it has as many as it should.
    pub fn settle_keepers(
        &mut self,
        name: &str,
        cluster: &mut Cluster,
        wanted: &Wanted,
    ) -> Result<bool, Refusal> {
        let count = wanted.keepers();
        let mut machines = self.staying_keepers(cluster, count);
        let mut staying = machines.len();
        for at in (0..staying).rev() {
            if let Some(safer) = self.safer_than(at, name, cluster, &machines, wanted) {
                machines.remove(at);
                machines.push(safer.into());
                staying -= 1;
            }
        }
        dismiss_keepers(cluster, &machines[..staying]);
        while machines.len() < count
            && let Some(machine) = self.choose_for_keeper(name, cluster, &machines, wanted, false)
        {
            machines.push(machine.into());
        }
        if machines.len() < count && wanted.keepers.is_some() {
            let cause =
                "each needs a machine that has no other member of the cluster, and room and two ports there";
            return Err(Refusal::at(
                wanted.line,
                format!("there is no place for the keepers of {name}: {cause}"),
            ));
        }
        let helps = is_quick(wanted.voters, wanted.voters / 2 + 1, machines.len());
        if !helps {
            dismiss_keepers(cluster, &[]);
        }
        for machine in machines[staying..].iter().filter(|_| helps) {
            let keeper = take_spare(cluster, machine, true).unwrap_or_else(|| {
                let keeper = self.new_keeper(name, cluster, machine);
                self.occupy(cluster, &keeper);
                keeper
            });
            cluster.keepers.push(keeper);
        }
        Ok(machines.len() == count)
    }

    /// The machines of those that may stay, which are at most `count`.
    fn staying_keepers(&self, cluster: &Cluster, count: usize) -> Vec<String> {
        let may_stay = |machine: &String| {
            self.machines[&**machine].machine.retired.is_none()
                && cluster.planned().all(|it| it.machine != *machine)
        };
        cluster.planned_keepers().map(|it| it.machine.clone()).filter(may_stay).take(count).collect()
    }

    /// A power-safe machine for the keeper `at` that position of `machines`, if it lacks one, and the rack is no worse.
    fn safer_than(
        &self,
        at: usize,
        name: &str,
        cluster: &Cluster,
        machines: &[String],
        wanted: &Wanted,
    ) -> Option<&'a str> {
        let is_safe = |machine: &str| self.machines[machine].machine.power_safe;
        if is_safe(&machines[at]) || self.racks.values().all(|rack| rack.power_safe == 0) {
            return None;
        }
        let others = [&machines[..at], &machines[at + 1..]].concat();
        let harm = self.harm_of_racks(cluster, &others, wanted);
        let best = self.choose_for_keeper(name, cluster, &others, wanted, true)?;
        (is_safe(best) && harm(self.rack(best)) <= harm(self.rack(&machines[at]))).then_some(best)
    }

    /// For a keeper in some rack, beside those on `others`: whether that rack's loss needs the keepers, and whether it would then be
    /// one more such rack. If each rack's loss needs them, they go in one, so that only its loss slows writes.
    fn harm_of_racks(
        &self,
        cluster: &Cluster,
        others: &[String],
        wanted: &Wanted,
    ) -> impl Fn(&str) -> (bool, bool) {
        let voters = Vec::from_iter(cluster.planned().map(|member| self.rack(&member.machine)));
        let keepers = Vec::from_iter(others.iter().map(|other| self.rack(other)));
        move |rack| {
            let is_needed = slows_without(wanted, voters.iter().filter(|&&it| it == rack).count());
            (is_needed, is_needed && !keepers.contains(&rack))
        }
    }

    fn choose_for_keeper(
        &self,
        name: &str,
        cluster: &Cluster,
        others: &[String],
        wanted: &Wanted,
        is_for_safety: bool,
    ) -> Option<&'a str> {
        let harm = self.harm_of_racks(cluster, others, wanted);
        let is_its_spare = |machine: &str| cluster.spare_keeper().is_some_and(|it| it.machine == machine);
        let is_allowed = |&(machine, load): &(&&str, &Load)| {
            load.machine.retired.is_none()
                && cluster.everyone().map(|it| &it.machine).chain(others).all(|taken| taken != machine)
                && (is_its_spare(machine) || self.shortage(load, name, Needs::OF_A_KEEPER).is_none())
        };
        let seed = xxh3_64(name.as_bytes());
        let merit = |&(machine, load): &(&&str, &Load)| {
            // A healer would take the spare, so a plan does too.
            let takes_spare = is_its_spare(machine) && (load.machine.power_safe || !is_for_safety);
            let spares = (!takes_spare, cluster.spare_on(machine).is_some());
            let (rack, chance) = (load.machine.rack.as_str(), xxh3_64_with_seed(machine.as_bytes(), seed));
            (spares, harm(rack), !load.machine.power_safe, self.in_rack(others, rack), load.keepers, chance)
        };
        self.machines.iter().filter(is_allowed).min_by_key(merit).map(|(machine, _)| *machine)
    }
}

fn dismiss_keepers(cluster: &mut Cluster, staying: &[String]) {
    if cluster.state == Founding::Planned {
        cluster.keepers.retain(|keeper| staying.contains(&keeper.machine));
    }
    // Even one that is only planned may have been added, by a run that was killed.
    for keeper in cluster.keepers.iter_mut().filter(|keeper| !staying.contains(&keeper.machine)) {
        keeper.keeper = Some(Stage::Leaving);
    }
}
