//! Where each cluster's members ran when it was last backed up.
//!
//! A restore must see that those are gone, but its lock may be old or lost. So this is kept and shipped with the backups. Each change
//! gets a new file, whose name has the lock's serial and a hash of its contents.

use super::folders::{folder, serial_of};
use crate::fleet::census::{Seen, client_url};
use crate::fleet::files::write_whole;
use anyhow::{Context, Result, ensure};
use caulk_fleet::Backups;
use serde::{Deserialize, Serialize};
use std::fs::{self, DirBuilder};
use std::io::{self, Write, stderr};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

/// In `backups.to`. No cluster can have that name.
pub const FOLDER: &str = "_members";

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub cluster: u64,
    pub members: Vec<Address>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Address {
    /// As the fleet file has it.
    pub host: String,
    pub client_url: String,
    pub peer_url: String,
}

/// A failure must not stop the backups.
pub fn record(seen: &Seen, backups: &Backups) {
    let (lock, dir) = (seen.lock, folder(seen.lock, backups, seen.name).dir);
    let address = |member| Address {
        host: lock.machine_of(member).host.clone(),
        client_url: client_url(lock, member).to_string(),
        peer_url: lock.peer_url(member),
    };
    let now = Whereabouts { cluster: seen.id(), members: seen.cluster.members.iter().map(address).collect() };
    let write = || {
        let last = last_file(&dir)?;
        if last.as_ref().is_some_and(|(_, path)| read(path).is_ok_and(|it| it == now)) {
            return Ok(());
        }
        // A lock that was made anew counts from 1 again.
        let serial = last.map_or(lock.serial, |(last, _)| lock.serial.max(last.saturating_add(1)));
        let text = serde_json::to_string(&now)?;
        DirBuilder::new().recursive(true).mode(0o700).create(beside(&dir))?;
        write_whole(&beside(&dir).join(format!("{serial}{}", ending(text.as_bytes()))), &text)
    };
    if let Err(error) = write() {
        _ = writeln!(stderr(), "{}: Warning: cannot note where its members are: {error:#}", seen.name);
    }
}

/// Those of the clusters with this name, from the restore with the serial `since` on.
pub fn all_of(backups: &Backups, cluster: &str, since: u64) -> Result<Vec<Whereabouts>> {
    let names = list(&Path::new(&backups.to).join(FOLDER))?;
    let folders = names.iter().filter(|name| serial_of(name, cluster) >= Some(since));
    let files = folders.filter_map(|name| last_file(&Path::new(&backups.to).join(name)).transpose());
    files.map(|file| read(&file?.1)).collect()
}

/// Of each restore that has begun a cluster with this name.
pub fn serials(backups: &Backups, cluster: &str) -> Result<Vec<u64>> {
    Ok(list(&Path::new(&backups.to).join(FOLDER))?
        .iter()
        .filter_map(|name| serial_of(name, cluster))
        .collect())
}

/// The path of the last one for the backups in `dir`, and its name below `backups.to`. It has been verified.
pub fn to_ship(dir: &Path) -> Option<(PathBuf, PathBuf)> {
    let (_, path) = last_file(dir).ok()?.filter(|(_, path)| read(path).is_ok())?;
    let name = path.strip_prefix(dir.parent()?).ok()?.into();
    Some((path, name))
}

fn beside(dir: &Path) -> PathBuf {
    dir.with_file_name(FOLDER).join(dir.file_name().unwrap_or_default())
}

/// With its serial.
fn last_file(dir: &Path) -> Result<Option<(u64, PathBuf)>> {
    let numbered = |name: String| {
        Some((name.strip_suffix(".json")?.split_once('-')?.0.parse().ok()?, beside(dir).join(&name)))
    };
    Ok(list(&beside(dir))?.into_iter().filter_map(numbered).max())
}

/// Up to 0.4 there were none.
fn list(dir: &Path) -> Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    match dir.read_dir().and_then(|entries| entries.map(name).collect()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        names => names.with_context(|| format!("cannot read {}", dir.display())),
    }
}

fn ending(contents: &[u8]) -> String {
    format!("-{:016x}.json", xxh3_64(contents))
}

fn read(path: &Path) -> Result<Whereabouts> {
    let read = || {
        let contents = fs::read(path)?;
        ensure!(path.to_string_lossy().ends_with(&ending(&contents)), "it is damaged");
        Ok(serde_json::from_slice(&contents)?)
    };
    read().with_context(|| {
        format!("{} says where the members ran. If you know that they are off, move it away", path.display())
    })
}
