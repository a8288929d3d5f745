//! A second record of the clusters that have been founded, beside the lock and outside version control.
//!
//! A checkout can bring back the lock from before a founding. While the members are down, or lack their disks, nothing else
//! can tell that lock from a new cluster's.

use super::files::{foundings_beside, unusable};
use anyhow::{Context, Result};
use caulk_fleet::Cluster;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

pub struct Foundings {
    path: PathBuf,
    lines: BTreeSet<String>,
}

impl Foundings {
    /// Call this before the lock is read, or a founding in between would make that look old.
    pub fn beside(lock: &Path) -> Result<Foundings> {
        let path = foundings_beside(lock);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| unusable(&path))?,
        };
        Ok(Foundings { path, lines: text.lines().map(String::from).collect() })
    }

    /// For clusters that the lock has just recorded.
    pub fn add(&self, founded: &[(&String, &Cluster)]) -> Result<()> {
        if founded.is_empty() {
            return Ok(());
        }
        let text =
            String::from_iter(founded.iter().flat_map(|(name, it)| lines(name, it)).map(|line| line + "\n"));
        let append = || {
            let mut file = File::options().create(true).append(true).open(&self.path)?;
            file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
        };
        append().with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// What to tell a person, if the lock has missed the founding of this cluster.
    pub fn missed(&self, name: &str, cluster: &Cluster) -> Option<String> {
        (!cluster.is_founded() && lines(name, cluster).any(|line| self.lines.contains(&line))).then(|| {
            format!(
                "founded since this lock was written. Take the newest lock, or run `caulk fleet apply` once the members are \
                 up on their disks. Only if their data was deleted on purpose, delete {} too",
                self.path.display()
            )
        })
    }
}

fn lines(name: &str, cluster: &Cluster) -> impl Iterator<Item = String> {
    cluster.members.iter().map(move |member| format!("{name} {} {}", member.machine, member.dir))
}
