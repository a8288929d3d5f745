//! A backup that is sent to a blank member, so that nobody has to carry it to the member's machine.
//!
//! The member takes only the one that `--await-backup` names. It gathers it beside its node, which knows nothing of it, and then
//! starts afresh. Only then, before any node runs, is the directory made what `caulk restore` would have made it, and only if it
//! is still blank.

use crate::backup;
use crate::restoring::Note;
use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use caulk_node::storage::{Disk, PACKED_BACKUP, is_a_voters};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tokio::sync::Notify;

const ARRIVING: &str = "arriving-backup";
const ARRIVED: &str = "arrived-backup";
pub(crate) const PIECE_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    /// The hash of the whole.
    pub backup: String,
    pub offset: u64,
    /// In base64. The last piece has none.
    pub bytes: String,
    /// The answer is to say how much the member has. Release 0.4 neither asks nor says.
    #[serde(default)]
    pub resumes: bool,
}

pub(crate) struct Arrival {
    backup: String,
    data_dir: PathBuf,
    /// Two senders write the same bytes, but only one may finish.
    is_whole: Mutex<bool>,
    pub finished: Notify,
}

impl Arrival {
    pub fn new(backup: String, data_dir: PathBuf) -> Arrival {
        Arrival { backup, data_dir, is_whole: Mutex::new(false), finished: Notify::new() }
    }

    /// Blocks on the disk. It may return the offset at which to go on.
    pub fn take(&self, Piece { backup, offset, bytes, resumes }: Piece) -> Result<Option<u64>> {
        ensure!(backup == self.backup, "it awaits another backup. Give it the newest lock, and restart it");
        let (mut is_whole, path) = (self.is_whole.lock(), self.data_dir.join(ARRIVING));
        if *is_whole {
            return Ok(None);
        }
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        ensure!(offset <= file.metadata()?.len(), "it has lost the pieces before this one");
        if !bytes.is_empty() {
            file.write_all_at(&BASE64_STANDARD.decode(bytes)?, offset)?;
            return Ok(resumes.then_some(file.metadata()?.len()));
        }
        file.set_len(offset).and_then(|()| file.sync_all())?;
        if backup::hash_of(&path).ok() != Some(backup) {
            fs::remove_file(&path)?;
            bail!("what it was sent is damaged, or is another backup");
        }
        fs::rename(path, self.data_dir.join(ARRIVED))?;
        *is_whole = true;
        self.finished.notify_one();
        Ok(None)
    }
}

/// It can be interrupted at any point, and repeated.
pub(crate) fn settle(disk: &dyn Disk, data_dir: &Path, awaited: Option<&String>) -> Result<()> {
    _ = fs::remove_file(data_dir.join(ARRIVING));
    let path = data_dir.join(ARRIVED);
    if !path.exists() {
        return Ok(());
    }
    let is_blank = !is_a_voters(&disk.list()?);
    match backup::read(File::open(&path)?, drop) {
        Ok((_, digest)) if is_blank && Some(&backup::hex(&digest)) == awaited => {
            Note { digest, ..Note::default() }.save(disk)?;
            disk.rename(ARRIVED, PACKED_BACKUP).and_then(|()| disk.sync())
        }
        _ => fs::remove_file(&path),
    }
    .with_context(|| format!("cannot use {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_node::Versions;
    use caulk_node::kv::Store;

    #[test]
    fn only_the_awaited_backup_is_taken_and_only_into_a_blank_directory() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let source = folder.path().join("backup");
        backup::write_store(
            Versions::SUPPORTED.newest,
            &Store::default(),
            None,
            &mut File::create(&source)?,
        )?;
        let (hash, whole) = (backup::hash_of(&source)?, fs::read(&source)?);
        let piece = |offset: usize, bytes: &[u8]| Piece {
            backup: hash.clone(),
            offset: offset as u64,
            bytes: BASE64_STANDARD.encode(bytes),
            resumes: false,
        };
        for (name, is_restored) in [("notes", true), ("log-1", false)] {
            let dir = folder.path().join(name);
            let (disk, arrival) = (crate::open_data_dir(&dir)?, Arrival::new(hash.clone(), dir.clone()));
            assert!(arrival.take(Piece { backup: "00".into(), ..piece(0, &whole) }).is_err());
            assert!(arrival.take(piece(1, &whole)).is_err());
            arrival.take(piece(0, &whole[1..]))?;
            assert!(arrival.take(piece(whole.len() - 1, &[])).is_err());
            assert_eq!(arrival.take(piece(0, &whole))?, None);
            assert_eq!(
                arrival.take(Piece { resumes: true, ..piece(0, &whole[..1]) })?,
                Some(whole.len() as u64)
            );
            arrival.take(piece(whole.len(), &[]))?;

            fs::write(dir.join(name), "precious")?;
            settle(&*disk, &dir, Some(&hash))?;
            assert_eq!(dir.join(PACKED_BACKUP).exists(), is_restored);
            assert_eq!(fs::read(dir.join(name))?, b"precious");
            crate::check_restored(&*disk, &dir)?;
        }
        Ok(())
    }
}
