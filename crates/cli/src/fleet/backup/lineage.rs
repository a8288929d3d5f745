//! Which of the clusters that have borne one name a restore is to bring back.
//!
//! Each restore begins a folder, and the last one normally has the newest state. But a restore may have been a rehearsal, or been
//! given up when the old site returned. Two clusters then each have what the other lacks, and only a person can choose.

use super::folders::folders_of;
use super::whereabouts;
use anyhow::{Context, Result, bail, ensure};
use caulk_fleet::Backups;
use caulk_node::Version;
use caulk_node::kv::Store;
use caulk_server::archive::{Archive, Moment};
use caulk_server::backup::Stamp;
use humantime::format_rfc3339_seconds;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// What is asked for.
#[derive(Clone, Copy)]
pub struct Wish {
    pub at: Moment,
    /// The id that the lock has for the cluster.
    pub recorded: Option<u64>,
    /// The serial of the restore that began that cluster.
    pub restored: Option<u64>,
    /// The serial of the folder that a person has chosen.
    pub serial: Option<u64>,
}

pub struct Chosen {
    pub from: PathBuf,
    pub state: (Store, Stamp, Version),
    pub warning: Option<String>,
}

/// One cluster's folder.
struct Generation {
    serial: u64,
    dir: PathBuf,
    archive: Archive,
}

pub fn choose(backups: &Backups, name: &str, wish: Wish) -> Result<Chosen> {
    let open = |(serial, dir): (u64, PathBuf)| Ok(Generation { serial, archive: Archive::open(&dir)?, dir });
    let mut all = folders_of(backups, name)?.into_iter().map(open).collect::<Result<Vec<_>>>()?;
    if let Some(serial) = wish.serial {
        all.retain(|it| it.serial == serial);
        ensure!(!all.is_empty(), "{} has no folder of it with the serial {serial}", backups.to);
    }
    if let Moment::Time(time) = wish.at {
        all.retain(|it| it.began() <= time);
    }
    let (last, earlier) =
        all.split_last().with_context(|| format!("{} has no backup for that moment", backups.to))?;
    let (chosen, state) = match wish.at {
        Moment::Revision(_) => only_one_with(wish.at, &all)?,
        _ => {
            last.check_none_is_missing(backups, name, wish)?;
            earlier.iter().try_for_each(|it| last.check_has_replaced(it, wish.recorded))?;
            (last, last.load(wish.at)?)
        }
    };
    let (from, found) = (chosen.dir.clone(), state.1.cluster);
    let stranger = wish.recorded.filter(|&id| id != found && wish.at == Moment::Latest);
    if let Some(id) = stranger.filter(|&id| chosen.archive.mentions(id)) {
        bail!(
            "the lock's cluster is {id:x}, but the newest state in {} is of cluster {found:x}. Give a revision or a time, or \
             move the backups of one of them away",
            from.display()
        );
    }
    let warning =
        stranger.map(|id| format!("That is of cluster {found:x}. The lock's, {id:x}, has no backup there."));
    let lacks_changes = backups.changes_s.is_some() && !chosen.archive.was_followed();
    let warning =
        warning.or(lacks_changes.then(|| "That is a full backup. The folder has no saved changes.".into()));
    Ok(Chosen { from, state, warning })
}

/// A restore goes on from above every revision before it, so a revision mostly says by itself whose it is.
fn only_one_with(revision: Moment, all: &[Generation]) -> Result<(&Generation, (Store, Stamp, Version))> {
    let mut outcome = None::<Result<(&Generation, _)>>;
    for generation in all {
        outcome = Some(match (outcome, generation.load(revision)) {
            (Some(Ok((other, _))), Ok(_)) => {
                bail!("two folders have that revision. {}", generation.or(other))
            }
            (Some(Ok(found)), Err(_)) => Ok(found),
            (_, loaded) => loaded.map(|state| (generation, state)),
        });
    }
    outcome.context("it has no backups")?
}

impl Generation {
    fn load(&self, at: Moment) -> Result<(Store, Stamp, Version)> {
        self.archive.state_up_to(at).with_context(|| format!("cannot use {}", self.dir.display()))
    }

    /// A serial is the time of the restore, unless it had run ahead of the clock.
    fn began(&self) -> SystemTime {
        let by_serial = UNIX_EPOCH.checked_add(Duration::from_secs(self.serial));
        by_serial.into_iter().chain(self.archive.period().map(|it| it.0)).min().unwrap_or(UNIX_EPOCH)
    }

    fn ended(&self) -> Option<SystemTime> {
        Some(self.archive.period()?.1)
    }

    /// The lock, or the record of the members, may know of a later cluster than the folders show.
    fn check_none_is_missing(&self, backups: &Backups, name: &str, wish: Wish) -> Result<()> {
        let is_in_time = |&serial: &u64| match wish.at {
            Moment::Time(time) => {
                Duration::from_secs(serial) <= time.duration_since(UNIX_EPOCH).unwrap_or_default()
            }
            _ => true,
        };
        let known = whereabouts::serials(backups, name)?.into_iter().chain(wish.restored).filter(is_in_time);
        match known.max().filter(|&it| it > self.serial && wish.serial.is_none()) {
            Some(later) => bail!(
                "by the lock or by {}, a later cluster has run, but {}/{name}@{later} is missing or empty. Copy that back. Only \
                 if it is lost, or no longer wanted, add --serial {} for {}",
                whereabouts::FOLDER,
                backups.to,
                self.serial,
                self.dir.display()
            ),
            None => Ok(()),
        }
    }

    fn check_has_replaced(&self, earlier: &Generation, recorded: Option<u64>) -> Result<()> {
        let [is_recorded, was_replaced] =
            [self, earlier].map(|it| recorded.is_some_and(|id| it.archive.mentions(id)));
        ensure!(
            is_recorded || !was_replaced,
            "a restore has replaced the lock's cluster, so the lock is old, or that restore was given up. {}",
            self.or(earlier)
        );
        // An old site may return for a while. Only the lock can tell that from a restore that was given up.
        let limit = if is_recorded { self.ended() } else { Some(self.began()) };
        ensure!(
            earlier.ended() <= limit,
            "an earlier cluster has gone on after it was replaced, and may have writes that its successor lacks. {}",
            self.or(earlier)
        );
        Ok(())
    }

    /// Puts the choice to a person.
    fn or(&self, other: &Generation) -> String {
        let [own, other] = [self, other].map(|it| {
            let until =
                it.ended().map_or("an unknown time".into(), |at| format_rfc3339_seconds(at).to_string());
            format!("--serial {} for {}, which was saved until {until}", it.serial, it.dir.display())
        });
        format!("Add {own}, or {other}")
    }
}
