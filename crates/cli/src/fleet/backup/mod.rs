//! `caulk fleet backup`: does for every cluster what `caulk backup take` or `follow` does for one.
//!
//! It keeps no record but the backups, whose names have their times. So it can be killed, restarted, and divided among machines.

mod folders;
mod following;
pub mod lineage;
#[cfg(test)]
mod random_tests;
mod shipping;
pub mod whereabouts;

pub use folders::{age, folders_of, is_out_of_sight, objection_to_founding, staged};

use super::census::{Identity, Reach, client_url, see};
use super::files::{Misuse, write_whole};
use super::scope::{Exit, Scope, count};
use super::work::{Hindrance, Work};
use crate::backup::lookout::{newest, watch};
use anyhow::{Context, Result};
use caulk_fleet::{Backups, Founding, Lock};
use folders::folder;
use following::Followers;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use serde_json::json;
use shipping::Shippers;
use std::collections::BTreeMap;
use std::io::Write as _;
use std::path::PathBuf;
use std::pin::pin;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::task::JoinHandle;
use xxhash_rust::xxh3::xxh3_64;

/// A backup that has failed is tried again after this, or after a tenth of the time between two, if that is less.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct BackupArgs {
    /// Back up each cluster now, and end
    // There is no gain to measure. Off because a service also tries a failed backup again. Turn it on for a timer. See
    // journal/fleets.md.
    #[arg(long)]
    once: bool,
    /// Take only this share of the clusters, such as 1/4. The shares 1/4 to 4/4 cover each cluster once
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    shard: Shard,
    /// How many to take at a time. Each is loaded into memory to be verified
    #[arg(long, value_name = "N", default_value = "2", value_parser = clap::value_parser!(u16).range(1..))]
    at_once: u16,
    /// Keep the times of each cluster's newest backup and saved changes in this file, for the textfile collector of Prometheus's node exporter
    #[arg(long, value_name = "FILE")]
    metrics: Option<PathBuf>,
    #[command(flatten)]
    reach: Reach,
}

#[derive(Clone, Copy)]
struct Shard {
    number: u64,
    of: u64,
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Shard, Self::Err> {
        match text.split_once('/').map(|(number, of)| (number.parse(), of.parse())) {
            Some((Ok(number @ 1..), Ok(of))) if number <= of => Ok(Shard { number, of }),
            _ => Err("expected a share such as 1/4, up to 4/4"),
        }
    }
}

impl BackupArgs {
    pub async fn run(self, scope: &Scope) -> Result<Exit> {
        let mut followers = Followers::new(self.at_once.into(), scope.json);
        let (mut shippers, mut lookouts) = Default::default();
        loop {
            // The lock and the certificates may both have been replaced.
            let lock = scope.read_lock()?;
            let missing = || {
                Misuse(
                    "the lock has no `backups`. Put `backups: {to: DIR}` into the fleet file, and plan"
                        .into(),
                )
            };
            let backups = lock.backups.as_ref().with_context(missing)?;
            let exit =
                self.round(&lock, backups, scope, &mut followers, &mut shippers, &mut lookouts).await?;
            if self.once {
                return Ok(exit);
            }
            tokio::time::sleep(pause(backups)).await;
        }
    }

    async fn round(
        &self,
        lock: &Lock,
        backups: &Backups,
        scope: &Scope,
        followers: &mut Followers,
        shippers: &mut Shippers,
        lookouts: &mut Lookouts,
    ) -> Result<Exit> {
        let is_own = |name: &&String| {
            xxh3_64(name.as_bytes()) % self.shard.of + 1 == self.shard.number
                && scope.selection().takes(lock, name)
        };
        let work = Work::new(&self.reach, lock)?;
        // The lock may be from before a founding.
        let founded = lock.clusters.keys().filter(is_own).map(async |name| {
            let is_recorded = matches!(lock.clusters[name].state, Founding::Founded(_));
            (is_recorded || see(&work.asker, lock, name).await.identity() != Identity::Unfounded)
                .then_some(name)
        });
        let own = Vec::from_iter(join_all(founded).await.into_iter().flatten());
        if !self.once {
            lookouts.attend(own.iter().map(|&name| (folder(lock, backups, name).dir, name)).collect());
        }
        let has_failed = !self.once && followers.attend(&work, &self.reach, lock, &own).await;
        let mut due = Vec::from_iter(
            own.iter().filter(|name| !followers.covers(name)).map(|&name| (age(lock, backups, name), name)),
        );
        due.retain(|(age, _)| self.once || age.as_secs() >= backups.every_s);
        due.sort();
        let is_idle = due.is_empty() && !self.once && !has_failed;
        let longest_waiting_first = stream::iter(due.into_iter().rev());
        let taken = longest_waiting_first
            .map(async |(_, name)| work.note(name, take(&work, lock, backups, name).await));
        let mut taking =
            pin!(taken.buffer_unordered(self.at_once.into()).filter_map(async |it| it).collect());
        // The followers go on through a long round, and so must their metrics.
        let taken: Vec<_> = loop {
            let taken = tokio::time::timeout(pause(backups), &mut taking).await;
            if !self.once {
                shippers.attend(lock, backups, &own);
            } else if taken.is_ok() {
                shippers.ship_all(&work, lock, backups, &own).await;
            }
            let written = self
                .metrics
                .iter()
                .try_for_each(|path| write_whole(path, &metrics(lock, backups, &own, followers, shippers)));
            let Ok(taken) = taken else { continue };
            match written {
                // That must not stop the backups. The alerts fire as the file grows old.
                Err(error) if !self.once => _ = writeln!(std::io::stderr(), "Warning: {error:#}"),
                written => written?,
            }
            break taken;
        };
        if is_idle {
            return Ok(Exit::Done);
        }
        let text = format!("{}Backed up {}.", taken.concat(), count(taken.len(), "cluster"));
        let told = work.conclude(scope, text, json!({"backed_up": taken.len()}));
        // Nor must a full disk for the log stop them.
        if self.once { told } else { Ok(Exit::Done) }
    }
}

/// By folder.
#[derive(Default)]
struct Lookouts(BTreeMap<PathBuf, JoinHandle<()>>);

impl Lookouts {
    fn attend(&mut self, clusters: BTreeMap<PathBuf, &String>) {
        self.0.extract_if(.., |dir, _| !clusters.contains_key(dir)).for_each(|(_, task)| task.abort());
        for (dir, name) in clusters {
            self.0.entry(dir.clone()).or_insert_with(|| tokio::spawn(watch(dir, format!("{name}: "))));
        }
    }
}

/// Between two rounds. A follower must hear of new members before it falls behind.
fn pause(backups: &Backups) -> Duration {
    let lag = backups.changes_s.map_or(Duration::MAX, Duration::from_secs);
    (Duration::from_secs(backups.every_s) / 10).min(lag).min(LONGEST_PAUSE)
}

/// Returns what there is to say of it.
async fn take(work: &Work<'_>, lock: &Lock, backups: &Backups, name: &String) -> Result<String, Hindrance> {
    let seen = see(&work.asker, lock, name).await;
    seen.leader().filter(|_| seen.is_the_one_meant()).ok_or_else(Hindrance::no_writes)?;
    whereabouts::record(&seen, backups);
    // The leader has the least time to spare.
    let mut sources = Vec::from_iter(seen.heard().filter(|(_, status)| status.counts || status.takes_writes));
    sources.sort_by_key(|(_, status)| status.takes_writes);
    let mut dial = work.dial_args(&seen);
    dial.endpoints = sources.iter().map(|(member, _)| client_url(lock, member)).collect();
    let mut said = Vec::new();
    folder(lock, backups, name).take(dial, &mut said).await?;
    Ok(String::from_utf8_lossy(&said).into_owned())
}

fn metrics(
    lock: &Lock,
    backups: &Backups,
    clusters: &[&String],
    followers: &Followers,
    shippers: &Shippers,
) -> String {
    let mut page = String::new();
    let mut family = |name: &str, help: &str, value: &dyn Fn(&str) -> u64| {
        page += &format!("# HELP {name} {help}\n# TYPE {name} gauge\n");
        page.extend(clusters.iter().map(|it| format!("{name}{{cluster=\"{it}\"}} {}\n", value(it))));
    };
    family(
        "caulk_backup_timestamp_seconds",
        "When the newest backup was taken. It is 0 if there is none, or damage calls for another.",
        &|it| timestamp(newest(&folder(lock, backups, it).dir)),
    );
    family("caulk_backup_interval_seconds", "How often one is to be taken.", &|_| backups.every_s);
    if let Some(lag) = backups.changes_s {
        let help = "Every write that was acknowledged before this is saved. It is 0 while nothing follows, or no backup leads to the changes.";
        family("caulk_backup_changes_timestamp_seconds", help, &|it| timestamp(followers.complete_at(it)));
        family("caulk_backup_changes_interval_seconds", "How soon a change is to be saved.", &|_| lag);
    }
    if let Some(ship) = &backups.ship {
        let help =
            "Every write that was acknowledged before this has been shipped. It is 0 until that is known.";
        family("caulk_backup_shipped_timestamp_seconds", help, &|it| {
            timestamp(shippers.complete_at(&folder(lock, backups, it).dir))
        });
        let interval = backups.changes_s.map_or(backups.every_s, |lag| lag + ship.every_s);
        family(
            "caulk_backup_shipped_interval_seconds",
            "How soon a write is to be in a finished file.",
            &|_| interval,
        );
    }
    page
}

fn timestamp(time: Option<SystemTime>) -> u64 {
    time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_secs()
}
