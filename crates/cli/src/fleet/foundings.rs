//! A second record of the clusters that have been founded and of their ports, beside the lock and outside version control.
//!
//! The lock can be lost, or a checkout can bring back one from before a founding. While the members are down, or lack their
//! disks, nothing else can tell a cluster from a new one. And no member knows which ports its cluster has left.

use super::files::{unusable, write_whole};
use anyhow::{Context, Result};
use caulk_fleet::{Cluster, FORGOTTEN, Lock, Stage};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

pub struct Foundings {
    path: PathBuf,
    /// The name of a cluster, by a machine's address and a port there.
    owners: BTreeMap<String, BTreeMap<u16, String>>,
}

impl Foundings {
    /// Call this before the lock is read, or a founding in between would make that look old.
    pub fn beside(lock: &Path) -> Result<Foundings> {
        let path =
            lock.with_file_name(format!(".{}.founded", lock.file_name().unwrap_or_default().display()));
        let read = || match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(BTreeMap::new()),
            bytes => {
                serde_json::from_slice(&bytes?).context("it is damaged. If the lock is the newest, delete it")
            }
        };
        Ok(Foundings { owners: read().with_context(|| unusable(&path))?, path })
    }

    /// For a lock that has just been written.
    pub fn add(mut self, lock: &Lock) -> Result<()> {
        let before = self.owners.clone();
        let usurped = BTreeSet::from_iter(
            lock.clusters.keys().flat_map(|name| self.usurped(lock, name)).map(|(it, _)| it),
        );
        for (owner, (address, port)) in lock.served_sockets().filter(|(_, it)| !usurped.contains(it)) {
            self.owners.entry(address.into()).or_default().insert(port, owner.into());
        }
        if self.owners == before {
            Ok(())
        } else {
            write_whole(&self.path, &serde_json::to_string(&self.owners)?)
        }
    }

    /// One to plan from, even if `lock` is old or empty.
    pub fn reserve_in(&self, lock: Lock) -> Lock {
        lock.with_former_ports(self.owners.iter().flat_map(|(address, ports)| {
            ports.iter().map(|(&port, owner)| (owner.as_str(), (address.as_str(), port)))
        }))
    }

    /// The ports that this cluster is yet to use, and at which clients know another, with that one's name.
    fn usurped<'a>(&self, lock: &'a Lock, name: &str) -> Vec<((&'a str, u16), &String)> {
        let cluster = &lock.clusters[name];
        let coming = cluster
            .everyone()
            .filter(|it| !cluster.is_founded() || it.replaces.is_some() || it.keeper == Some(Stage::Planned))
            .chain(&cluster.spares);
        let owner = |(address, port)| self.owners.get(address)?.get(&port).filter(|&it| it != name);
        coming.flat_map(|it| lock.sockets_of(it)).filter_map(|it| Some((it, owner(it)?))).collect()
    }

    /// What to tell a person, if the lock gives this cluster a port of one whose founding or move it has missed.
    pub fn clash(&self, lock: &Lock, name: &str) -> Option<String> {
        let &((address, port), owner) = self.usurped(lock, name).first()?;
        Some(format!(
            "given port {port} of {address}, at which clients know {owner}. Take the lock that has {owner} there, and plan again"
        ))
    }

    /// The clusters that have been founded on `machine`, and that this lock has never heard of.
    pub fn strangers_on(&self, lock: &Lock, machine: &str) -> BTreeSet<&String> {
        let address = lock.machines[machine].address();
        let known =
            BTreeSet::from_iter(lock.served_sockets().filter(|(_, it)| it.0 == address).map(|(_, it)| it.1));
        let unknown =
            self.owners.get(address).into_iter().flatten().filter(|(port, _)| !known.contains(port));
        unknown
            .map(|(_, owner)| owner)
            .filter(|&it| it != FORGOTTEN && !lock.clusters.contains_key(it))
            .collect()
    }

    pub fn about_a_stranger(&self) -> String {
        format!(
            "founded there, but not in this lock. Take the newest lock. Only if that cluster is gone for good, delete {}, \
             and run `caulk fleet apply`",
            self.path.display()
        )
    }

    /// What to tell a person, if the lock has missed the founding of this cluster.
    pub fn missed(&self, name: &str, cluster: &Cluster) -> Option<String> {
        (!cluster.is_founded() && self.owners.values().flat_map(BTreeMap::values).any(|it| it == name)).then(|| {
            format!(
                "founded since this lock was written, or under one that was lost. Take the newest lock. Or, once the members \
                 are up on their disks, run `caulk fleet apply`, or else `caulk fleet plan --adopt`. Only if their data was \
                 deleted on purpose, delete {} too",
                self.path.display()
            )
        })
    }
}
