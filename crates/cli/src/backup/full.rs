//! The full backups of `caulk backup follow`. They are taken in the background, so that the changes do not wait.

use super::folder::Folder;
use super::lookout::newest;
use super::manner::Manner;
use anyhow::{Context, Result};
use caulk_server::archive::Archive;
use caulk_server::dial::DialArgs;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;

const RETRY_AFTER: Duration = Duration::from_secs(10);
/// So often it sees whether the last backup still counts.
const GLANCE_EVERY: Duration = Duration::from_secs(2);

pub struct FullBackups {
    folder: Arc<Folder>,
    manner: Manner,
    /// `None` until the folder has been looked at.
    due: Option<Instant>,
    glanced: Instant,
    running: Option<JoinHandle<Result<()>>>,
    /// One leads to the newest changes, which otherwise restore nothing.
    pub has_one: bool,
}

impl FullBackups {
    pub fn new(folder: Folder, manner: Manner) -> FullBackups {
        FullBackups {
            folder: folder.into(),
            manner,
            due: None,
            glanced: Instant::now(),
            running: None,
            has_one: false,
        }
    }

    /// After a gap, no earlier backup leads to the changes that follow.
    pub fn look_again(&mut self) {
        self.due = None;
    }

    /// Returns whether it has begun one.
    pub async fn attend(&mut self, dial: &DialArgs) -> Result<bool> {
        if let Some(ended) = self.running.take_if(|running| running.is_finished()) {
            let pause = match ended.await?.and_then(|()| self.delete_needless_changes()) {
                Ok(()) => Duration::ZERO,
                Err(error) => {
                    eprintln!("{}Warning: {error:#}", self.manner.label);
                    RETRY_AFTER
                }
            };
            self.due = Some(Instant::now() + pause.max(self.time_left()?));
        }
        if self.has_one && self.glanced.elapsed() >= GLANCE_EVERY {
            self.glanced = Instant::now();
            self.due.take_if(|_| newest(&self.folder.dir).is_none());
        }
        if self.due.is_none() {
            self.due = Some(Instant::now() + self.time_left()?);
        }
        let begins = self.running.is_none() && self.due <= Some(Instant::now());
        if begins {
            let (folder, dial, turns) = (self.folder.clone(), dial.clone(), self.manner.turns.clone());
            let mut out = self.manner.out();
            self.running = Some(tokio::spawn(async move {
                let _turn = turns.acquire().await?;
                folder.take(dial, &mut out).await
            }));
        }
        Ok(begins)
    }

    /// By the times in the files' names, which are by this machine's clock.
    fn time_left(&mut self) -> Result<Duration> {
        let newest = newest(&self.folder.dir);
        self.has_one = newest.is_some() && Archive::open(&self.folder.dir)?.has_backup_of_last_run();
        let age = newest.filter(|_| self.has_one).and_then(|at| at.elapsed().ok());
        Ok(age.map_or(Duration::ZERO, |age| self.manner.every.saturating_sub(age)))
    }

    fn delete_needless_changes(&self) -> Result<()> {
        let archive = Archive::open(&self.folder.dir)?;
        archive.unreadable().for_each(|error| eprintln!("{}Warning: {error:#}", self.manner.label));
        for path in archive.needless_files()? {
            std::fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        Ok(())
    }
}
