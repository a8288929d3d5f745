//! Where a cluster's keepers go: in racks that its voters could do without, and there apart.

use super::spares::take_spare;
use super::{Floor, Load, slows_without};
use crate::file::{MAX_KEEPERS, Wanted};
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
        let count = wanted.keepers.unwrap_or(if wanted.profile.gains_by_keepers { MAX_KEEPERS } else { 0 });
        let mut machines = self.dismiss_keepers(cluster, count);
        let staying = machines.len();
        while machines.len() < count
            && let Some(machine) = self.choose_for_keeper(name, cluster, &machines, wanted)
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
            self.dismiss_keepers(cluster, 0);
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

    /// Returns the machines of those that stay, which are at most `count`.
    fn dismiss_keepers(&self, cluster: &mut Cluster, count: usize) -> Vec<String> {
        let may_stay = |machine: &String| {
            self.machines[&**machine].machine.retired.is_none()
                && cluster.planned().all(|it| it.machine != *machine)
        };
        let staying = Vec::from_iter(
            cluster.planned_keepers().map(|it| it.machine.clone()).filter(may_stay).take(count),
        );
        if cluster.state == Founding::Planned {
            cluster.keepers.retain(|keeper| staying.contains(&keeper.machine));
        }
        // Even one that is only planned may have been added, by a run that was killed.
        for keeper in cluster.keepers.iter_mut().filter(|keeper| !staying.contains(&keeper.machine)) {
            keeper.keeper = Some(Stage::Leaving);
        }
        staying
    }

    fn choose_for_keeper(
        &self,
        name: &str,
        cluster: &Cluster,
        others: &[String],
        wanted: &Wanted,
    ) -> Option<&'a str> {
        let voters = Vec::from_iter(cluster.planned().map(|member| self.rack(&member.machine)));
        let keepers = Vec::from_iter(others.iter().map(|other| self.rack(other)));
        let is_its_spare = |machine: &str| cluster.spare_keeper().is_some_and(|it| it.machine == machine);
        let is_allowed = |&(machine, load): &(&&str, &Load)| {
            load.machine.retired.is_none()
                && cluster.everyone().map(|it| &it.machine).chain(others).all(|taken| taken != machine)
                && (is_its_spare(machine) || self.shortage(load, name, Needs::OF_A_KEEPER).is_none())
        };
        let seed = xxh3_64(name.as_bytes());
        let merit = |&(machine, load): &(&&str, &Load)| {
            let rack = load.machine.rack.as_str();
            let is_needed = slows_without(wanted, voters.iter().filter(|&&it| it == rack).count());
            // If each rack's loss needs the keepers, they go in one, so that only its loss slows writes.
            let is_ill_paired = is_needed != keepers.contains(&rack);
            // A healer would take the spare, so a plan does too.
            let spares = (!is_its_spare(machine), cluster.spare_on(machine).is_some());
            (spares, is_needed, is_ill_paired, load.keepers, xxh3_64_with_seed(machine.as_bytes(), seed))
        };
        self.machines.iter().filter(is_allowed).min_by_key(merit).map(|(machine, _)| *machine)
    }
}
