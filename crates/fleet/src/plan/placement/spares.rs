//! Where a cluster's spares go: on machines of their own, and in the rack from which they can replace the most.

use super::{Floor, Load, most_in_a_rack, slows_without};
use crate::file::Wanted;
use crate::lock::{Cluster, Member, Needs, Stage};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

impl Floor<'_> {
    /// Drops those that may not stay. No other is moved but to a power-safe machine, since a healer may be about to use it.
    pub fn dismiss_spares(&self, cluster: &mut Cluster, is_healed: bool) {
        let mut spares = std::mem::take(&mut cluster.spares);
        spares.retain(|spare| {
            is_healed
                && self.machines[&*spare.machine].machine.retired.is_none()
                && cluster.everyone().all(|it| it.machine != spare.machine)
                && (spare.keeper.is_none() || cluster.planned_keepers().next().is_some())
        });
        cluster.spares = spares;
    }

    /// For a cluster whose voters and keepers are placed. Returns whether it has a spare of this kind, or needs none.
    pub fn settle_spare(
        &mut self,
        name: &str,
        cluster: &mut Cluster,
        wanted: &Wanted,
        is_keeper: bool,
    ) -> bool {
        let is_safe = |machine: &str| self.machines[machine].machine.power_safe;
        let present = cluster.spares.iter().position(|it| it.keeper.is_some() == is_keeper);
        let could_be_safer = |at: usize| {
            is_keeper
                && !is_safe(&cluster.spares[at].machine)
                && self.racks.values().any(|it| it.power_safe > 0)
        };
        if present.is_some_and(|at| !could_be_safer(at))
            || is_keeper && cluster.planned_keepers().next().is_none()
        {
            return true;
        }
        let needs =
            if is_keeper { Needs::OF_A_KEEPER } else { Needs { disk: cluster.disk, memory: cluster.memory } };
        let is_allowed = |&(machine, load): &(&&str, &Load)| {
            load.machine.retired.is_none()
                && cluster.processes().all(|it| it.machine != *machine)
                && self.shortage(load, name, needs).is_none()
        };
        let (seed, racks) =
            (xxh3_64(name.as_bytes()), Vec::from_iter(cluster.planned().map(|it| self.rack(&it.machine))));
        let merit = |&(machine, load): &(&&str, &Load)| {
            let voters = racks.iter().filter(|&&rack| rack == load.machine.rack).count();
            let is_ill_placed =
                if is_keeper { slows_without(wanted, voters) } else { voters >= most_in_a_rack(wanted) };
            // One more voter in a keeper's rack would make that rack's outage slow writes.
            let is_near = |it: &Member| self.rack(&it.machine) == load.machine.rack;
            let crowds = match is_keeper {
                true => cluster.spare_voter().is_some_and(is_near),
                false => cluster.planned_keepers().any(is_near),
            };
            (
                is_ill_placed,
                load.machine.power_safe != is_keeper,
                crowds && slows_without(wanted, voters + 1),
                load.spares,
                xxh3_64_with_seed(machine.as_bytes(), seed),
            )
        };
        let best = self.machines.iter().filter(is_allowed).min_by_key(merit);
        let is_better = |best: &(&&str, &Load)| present.is_none() || is_safe(best.0) && !merit(best).0;
        let Some((&machine, _)) = best.filter(is_better) else { return present.is_some() };
        present.into_iter().for_each(|at| _ = cluster.spares.remove(at));
        let spare = match is_keeper {
            true => self.new_keeper(name, cluster, machine),
            false => self.new_member(name, cluster, machine, 0),
        };
        self.occupy(cluster, &spare);
        self.machines.get_mut(machine).expect("it was chosen among them").spares += 1;
        cluster.spares.push(spare);
        true
    }

    pub(super) fn new_keeper(&self, name: &str, cluster: &Cluster, machine: &str) -> Member {
        let member = self.new_member(name, cluster, machine, 0);
        let [name, dir] = [machine, &member.dir].map(|it| format!("{it}.keeper"));
        Member { name, dir, keeper: Some(Stage::Planned), ..member }
    }
}

/// The spare of this kind on `machine`, which ceases to be one. It keeps its ports and directory, so a healer makes the same move.
pub(super) fn take_spare(cluster: &mut Cluster, machine: &str, is_keeper: bool) -> Option<Member> {
    cluster.spares.extract_if(.., |it| it.machine == machine && it.keeper.is_some() == is_keeper).next()
}
