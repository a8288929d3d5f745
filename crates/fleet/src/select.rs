//! Part of a fleet, as `--only` names it: `cluster=`, `machine=` or `rack=`, and then names or ranges of them.

use crate::lock::{Lock, Member};
use crate::names::expand;
use std::collections::BTreeSet;
use std::str::FromStr;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Selector {
    Clusters(BTreeSet<String>),
    Machines(BTreeSet<String>),
    Racks(BTreeSet<String>),
}

impl FromStr for Selector {
    type Err = String;

    fn from_str(text: &str) -> Result<Selector, String> {
        let set = |names| expand(names).map(BTreeSet::from_iter);
        match text.split_once('=') {
            Some(("cluster", names)) => set(names).map(Selector::Clusters),
            Some(("machine", names)) => set(names).map(Selector::Machines),
            Some(("rack", names)) => set(names).map(Selector::Racks),
            _ => Err("expected cluster=NAME, machine=NAME or rack=NAME".into()),
        }
    }
}

/// What all of some selectors take. With none, that is everything.
#[derive(Clone, Copy, Debug, Default)]
pub struct Selection<'a>(pub &'a [Selector]);

impl Selection<'_> {
    /// A mistyped name would otherwise select nothing, and nothing is always healthy.
    pub fn check(self, lock: &Lock) -> Result<(), String> {
        for selector in self.0 {
            let has_rack = |name: &str| lock.machines.values().any(|machine| machine.rack == name);
            let (kind, unknown) = match selector {
                Selector::Clusters(names) => {
                    ("cluster", names.iter().find(|it| !lock.clusters.contains_key(*it)))
                }
                Selector::Machines(names) => {
                    ("machine", names.iter().find(|it| lock.find_machine(it).is_none()))
                }
                Selector::Racks(names) => ("rack", names.iter().find(|it| !has_rack(it))),
            };
            if let Some(name) = unknown {
                return Err(format!("the fleet has no {kind} {name}"));
            }
        }
        Ok(())
    }

    /// Whether it takes the member that `cluster` has on `machine`.
    pub fn takes_member(self, lock: &Lock, cluster: &str, machine: &str) -> bool {
        self.0.iter().all(|selector| match selector {
            Selector::Clusters(names) => names.contains(cluster),
            Selector::Machines(names) => {
                names.contains(machine) || names.contains(&lock.machines[machine].host)
            }
            Selector::Racks(names) => names.contains(&lock.machines[machine].rack),
        })
    }

    /// With the name of each one's cluster.
    pub fn members(self, lock: &Lock) -> impl Iterator<Item = (&String, &Member)> {
        lock.members().filter(move |(cluster, member)| self.takes_member(lock, cluster, &member.machine))
    }

    /// Whether it takes some member of `cluster`. One that is not placed yet can be taken only by its name.
    pub fn takes(self, lock: &Lock, cluster: &str) -> bool {
        match lock.clusters.get(cluster) {
            Some(placed) => placed.processes().any(|it| self.takes_member(lock, cluster, &it.machine)),
            None => {
                self.0.iter().all(|it| matches!(it, Selector::Clusters(names) if names.contains(cluster)))
            }
        }
    }
}

impl Lock {
    /// `text` is `rack=NAMES`, or the names of machines.
    pub fn machines_named(&self, text: &str) -> Result<BTreeSet<String>, String> {
        let selectors = [if text.contains('=') { text.parse() } else { format!("machine={text}").parse() }?];
        if let [Selector::Clusters(_)] = selectors {
            return Err("name racks or machines, and not clusters".into());
        }
        let selection = Selection(&selectors);
        selection.check(self)?;
        Ok(self.machines.keys().filter(|name| selection.takes_member(self, "", name)).cloned().collect())
    }

    /// The name of the machine that has this name, or this host name.
    pub fn find_machine(&self, wanted: &str) -> Option<&String> {
        self.machines.iter().find(|(name, it)| *name == wanted || it.host == wanted).map(|(name, _)| name)
    }
}
