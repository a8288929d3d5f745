//! Hands each finished file of backups to the user's command, in an order that leaves the copy restorable at every step.
//!
//! A record in each folder says what has gone. It is written afterwards, so a file may be shipped twice, but never not at all.

use super::folders::folder;
use crate::fleet::files::write_whole;
use crate::fleet::work::{Hindrance, Work};
use anyhow::{Context, Result, ensure};
use caulk_fleet::{Backups, Lock, TRIAL_VARIABLE};
use caulk_server::archive::{Archive, Consignment};
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::io::{Write, stderr};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinHandle, spawn_blocking};

const RECORD: &str = "shipped.json";
/// It is shipped under the name of the folder's own.
const EXTENT_TO_SHIP: &str = "shipped.extent";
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
    lengths: BTreeMap<String, u64>,
    /// `None` from the first file of a consignment until its extent has gone too.
    complete_at: Option<SystemTime>,
}

pub struct Shippers {
    /// By folder.
    tasks: BTreeMap<PathBuf, JoinHandle<()>>,
    complete_at: BTreeMap<PathBuf, watch::Sender<Option<SystemTime>>>,
    turns: Arc<Semaphore>,
}

/// All that it takes to ship one folder.
struct Shipper {
    dir: PathBuf,
    command: String,
    trial: Option<String>,
    complete_at: watch::Sender<Option<SystemTime>>,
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
            let name = name.clone();
            self.tasks.entry(shipper.dir.clone()).or_insert_with(|| {
                tokio::spawn(async move {
                    if let Err(error) = shipper.ship().await {
                        _ = writeln!(stderr(), "{name}: Warning: {error:#}");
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
        Some(Shipper { dir, command, trial, complete_at, turns: self.turns.clone() })
    }
}

impl Shipper {
    async fn ship(&self) -> Result<()> {
        let (_turn, dir, command) = (self.turns.acquire().await?, self.dir.clone(), self.command.clone());
        let (mut record, due) = spawn_blocking(move || look(&dir, command)).await??;
        if let Some(Consignment { files, extent, complete_at }) = due {
            let save = |record: &Record| write_whole(&self.dir.join(RECORD), &serde_json::to_string(record)?);
            for path in files {
                // A file that has been rotated away meanwhile is no longer needed.
                let Some((name, length)) = unshipped(&record, &path) else { continue };
                self.run(&path, &name).await?;
                record.lengths.insert(name, length);
                record.complete_at = None;
                save(&record)?;
            }
            if let Some((name, bytes)) = extent {
                let path = self.dir.join(EXTENT_TO_SHIP);
                fs::write(&path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
                self.run(&path, name).await?;
            }
            record.complete_at = Some(complete_at.unwrap_or(SystemTime::UNIX_EPOCH));
            save(&record)?;
        }
        self.complete_at.send_replace(record.complete_at);
        Ok(())
    }

    async fn run(&self, path: &Path, name: &str) -> Result<()> {
        let name = Path::new(self.dir.file_name().unwrap_or_default()).join(name);
        let mut command = tokio::process::Command::new("/bin/sh");
        command.args(["-c", &self.command, "ship"]).args([path, &name]);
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
    let mut record =
        saved.filter(|it| it.command == command).unwrap_or(Record { command, ..Record::default() });
    if !dir.is_dir() {
        return Ok((record, None));
    }
    record.lengths.retain(|name, _| dir.join(name).exists());
    let archive = Archive::open(dir)?;
    let files = archive.finished_files(QUIET);
    let is_due = record.complete_at.is_none() || files.iter().any(|it| unshipped(&record, it).is_some());
    Ok((record, is_due.then(|| archive.consignment(files)).transpose()?))
}

/// Its name and its length. A file that only seemed finished is shipped again once it has grown.
fn unshipped(record: &Record, path: &Path) -> Option<(String, u64)> {
    let (name, length) = (path.file_name()?.to_str()?, path.metadata().ok()?.len());
    (record.lengths.get(name) != Some(&length)).then(|| (name.into(), length))
}
