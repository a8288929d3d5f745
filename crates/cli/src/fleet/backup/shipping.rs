//! Hands each finished file of backups to the user's command, in an order that leaves the copy restorable at every step.
//!
//! The archive says what may go. A record in each folder says what has gone. It is written afterwards, so a file may be shipped twice, but never not at all.

use super::folders::folder;
use super::whereabouts;
use crate::backup::lookout::inspect;
use crate::fleet::files::write_whole;
use crate::fleet::work::{Hindrance, Work};
use anyhow::{Context, Result, ensure};
use caulk_fleet::{Backups, Lock, TRIAL_VARIABLE};
use caulk_server::archive::{Archive, Consignment, Name, Parcel, Shipped};
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write, stderr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinHandle, spawn_blocking};

const RECORD: &str = "shipped.json";
/// It is shipped under the name of the folder's own.
const EXTENT_TO_SHIP: &str = "shipped.extent";
/// Two shippers of one folder would write its record at once.
const LOCK: &str = "shipped.lock";
const COMMANDS_AT_ONCE: usize = 16;
/// A command that hangs must not keep its turn for ever.
const PATIENCE: Duration = Duration::from_secs(3600);
/// A follower that hears from its cluster writes more often than this.
const QUIET: Duration = Duration::from_secs(10);
const LOOKS_PER_FILE: u32 = 10;

#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// Another may lead to another place, which then needs every file.
    command: String,
    /// The name of the last [`whereabouts`] that have gone.
    whereabouts: Option<PathBuf>,
    #[serde(flatten)]
    shipped: Shipped,
}

pub struct Shippers {
    /// By folder.
    tasks: BTreeMap<PathBuf, JoinHandle<()>>,
    complete_at: BTreeMap<PathBuf, watch::Sender<Option<SystemTime>>>,
    turns: Arc<Semaphore>,
}

/// All that it takes to ship one folder.
pub(super) struct Shipper {
    label: String,
    dir: PathBuf,
    command: String,
    trial: Option<String>,
    pub complete_at: watch::Sender<Option<SystemTime>>,
    turns: Arc<Semaphore>,
}

impl Default for Shippers {
    fn default() -> Shippers {
        let (tasks, complete_at) = Default::default();
        Shippers { tasks, complete_at, turns: Semaphore::new(COMMANDS_AT_ONCE).into() }
    }
}

impl Shippers {
    /// Every write that was acknowledged before this has been shipped from `dir`.
    pub fn complete_at(&self, dir: &Path) -> Option<SystemTime> {
        *self.complete_at.get(dir)?.borrow()
    }

    /// Ships in the background, so that a slow command holds up no backup.
    pub fn attend(&mut self, lock: &Lock, backups: &Backups, clusters: &[&String]) {
        self.tasks.retain(|_, task| !task.is_finished());
        let pause = Duration::from_secs(backups.ship.as_ref().map_or(0, |it| it.every_s)) / LOOKS_PER_FILE;
        for &name in clusters {
            let Some(shipper) = self.shipper(lock, backups, name) else { continue };
            self.tasks.entry(shipper.dir.clone()).or_insert_with(|| {
                tokio::spawn(async move {
                    if let Err(error) = shipper.ship().await {
                        _ = writeln!(stderr(), "{}Warning: {error:#}", shipper.label);
                    }
                    tokio::time::sleep(pause).await;
                })
            });
        }
    }

    pub async fn ship_all(&mut self, work: &Work<'_>, lock: &Lock, backups: &Backups, clusters: &[&String]) {
        let all = clusters.iter().filter_map(|name| Some((name, self.shipper(lock, backups, name)?)));
        join_all(all.map(async |(name, it)| work.note(name, it.ship().await.map_err(Hindrance::from)))).await;
    }

    fn shipper(&mut self, lock: &Lock, backups: &Backups, cluster: &str) -> Option<Shipper> {
        let (command, dir) = (backups.ship.as_ref()?.command.clone(), folder(lock, backups, cluster).dir);
        let complete_at = self.complete_at.entry(dir.clone()).or_default().clone();
        let trial = lock.trial.as_ref().map(|it| it.dir.clone());
        Some(Shipper {
            label: format!("{cluster}: "),
            dir,
            command,
            trial,
            complete_at,
            turns: self.turns.clone(),
        })
    }
}

impl Shipper {
    #[cfg(test)]
    pub fn alone(dir: PathBuf, command: &str) -> Shipper {
        let (label, trial, complete_at) = Default::default();
        Shipper { label, dir, command: command.into(), trial, complete_at, turns: Semaphore::new(1).into() }
    }

    pub async fn ship(&self) -> Result<()> {
        let Some(_lock) = self.lock().await? else { return Ok(()) };
        let (_turn, dir, command) = (self.turns.acquire().await?, self.dir.clone(), self.command.clone());
        let (mut record, due) = spawn_blocking(move || look(&dir, command)).await??;
        if let Some(Consignment { parcels, extent, outcome, damage }) = due {
            for error in &damage {
                _ = writeln!(stderr(), "{}Warning: not all can be shipped: {error:#}", self.label);
            }
            if !damage.is_empty() {
                inspect(&self.dir, &self.label).await;
            }
            let save = |record: &Record| write_whole(&self.dir.join(RECORD), &serde_json::to_string(record)?);
            // It goes again with each backup, since the copy's files expire by age.
            record.whereabouts.take_if(|_| parcels.iter().any(|it| Name::of(&it.path).is_some()));
            for parcel in parcels {
                self.send(&parcel).await?;
                record.shipped.note(&parcel);
                save(&record)?;
            }
            if let Some((name, bytes)) = extent {
                self.run(&self.set_aside(EXTENT_TO_SHIP, &bytes[..])?, name).await?;
            }
            if let Some((path, name)) = whereabouts::to_ship(&self.dir)
                && record.whereabouts.as_ref() != Some(&name)
            {
                self.run_as(&path, &name).await?;
                record.whereabouts = Some(name);
            }
            record.shipped = outcome;
            save(&record)?;
        }
        self.complete_at.send_replace(record.shipped.complete_at);
        Ok(())
    }

    /// `None` if there is no folder yet.
    async fn lock(&self) -> Result<Option<File>> {
        let path = self.dir.join(LOCK);
        let lock = match File::create(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            lock => lock.with_context(|| format!("cannot write {}", path.display()))?,
        };
        Ok(Some(spawn_blocking(move || lock.lock().map(|()| lock)).await??))
    }

    async fn send(&self, Parcel { path, bytes, name }: &Parcel) -> Result<()> {
        let changed =
            || format!("{} has changed since it was verified, and is looked at again", path.display());
        let length = |path: &Path| path.metadata().map(|it| it.len()).with_context(changed);
        let part = format!("{name}.part");
        let whole = match length(path)? > *bytes {
            true => self.set_aside(&part, File::open(path)?.take(*bytes))?,
            false => path.clone(),
        };
        let check = || anyhow::Ok(length(&whole)?.checked_sub(*bytes).with_context(changed)?);
        check()?;
        self.run(&whole, name).await?;
        check()?;
        _ = fs::remove_file(self.dir.join(part));
        Ok(())
    }

    /// In a new file, since a command that has outlived its service may still be reading the last.
    fn set_aside(&self, name: &str, mut contents: impl Read) -> Result<PathBuf> {
        let path = self.dir.join(name);
        _ = fs::remove_file(&path);
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
        let written = file.and_then(|mut file| io::copy(&mut contents, &mut file));
        written.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    async fn run(&self, path: &Path, name: &str) -> Result<()> {
        self.run_as(path, &Path::new(self.dir.file_name().unwrap_or_default()).join(name)).await
    }

    /// `name` is below `backups.to`.
    async fn run_as(&self, path: &Path, name: &Path) -> Result<()> {
        let mut command = tokio::process::Command::new("/bin/sh");
        command.args(["-c", &self.command, "ship"]).args([path, name]);
        command.envs(self.trial.iter().map(|dir| (TRIAL_VARIABLE, dir)));
        // Standard output may be for JSON alone.
        command.stdin(Stdio::null()).stdout(stderr()).process_group(0);
        let mut child = command.spawn().context("cannot run `ship`")?;
        let ended = tokio::time::timeout(PATIENCE, child.wait()).await;
        if let Some(group) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            _ = kill_process_group(group, Signal::KILL);
        }
        let status = ended.with_context(|| format!("`ship` took over an hour for {}", name.display()))??;
        ensure!(status.success(), "`ship` failed for {} ({status}), and is tried again", name.display());
        Ok(())
    }
}

/// Returns what has been shipped, and what is due. A record that cannot be read only costs a second upload.
fn look(dir: &Path, command: String) -> Result<(Record, Option<Consignment>)> {
    let saved = fs::read(dir.join(RECORD)).ok().and_then(|it| serde_json::from_slice::<Record>(&it).ok());
    let record = saved.filter(|it| it.command == command).unwrap_or(Record { command, ..Record::default() });
    let due = Archive::open(dir)?.consignment(&record.shipped, QUIET)?;
    Ok((record, due))
}
