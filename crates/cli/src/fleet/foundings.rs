//! A second record of the clusters that have been founded and of their ports, beside the lock and outside version control.
//!
//! The lock can be lost, or a checkout can bring back one from before a founding. While the members are down, or lack their
//! disks, nothing else can tell a cluster from a new one. And no member knows which ports its cluster has left.

use super::files::{unusable, write_whole};
use anyhow::{Context, Result};
use caulk_fleet::{Cluster, Lock};
use std::collections::BTreeMap;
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
        for (owner, (address, port)) in lock.served_sockets() {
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
