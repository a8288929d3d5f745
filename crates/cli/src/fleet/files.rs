//! Reads the fleet's two files, and replaces a file so that a kill cannot harm it.

use super::settings::ThisProgram;
use anyhow::{Context, Result, anyhow};
use caulk_fleet::{FleetFile, Lock};
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// The context of an error in a file or a flag, which trying again would not cure.
#[derive(Debug)]
pub struct Misuse(pub String);

impl fmt::Display for Misuse {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

pub fn unusable(path: &Path) -> Misuse {
    Misuse(format!("cannot use {}", path.display()))
}

pub fn read_file(path: &Path) -> Result<FleetFile> {
    let read = || anyhow::Ok(FleetFile::parse(&fs::read(path)?, &ThisProgram::default())?);
    read().with_context(|| unusable(path))
}

pub fn read_lock(path: &Path) -> Result<Lock> {
    read_lock_if_any(path)?.ok_or_else(|| missing(path))
}

pub fn read_lock_if_any(path: &Path) -> Result<Option<Lock>> {
    read_with(path, Lock::parse)
}

/// See [`Lock::parse_for`].
pub fn read_lock_for(path: &Path, cluster: &str) -> Result<Lock> {
    read_with(path, |text| Lock::parse_for(text, cluster))?.ok_or_else(|| missing(path))
}

fn missing(path: &Path) -> anyhow::Error {
    let advice = "there is none. For a new fleet, `caulk fleet plan --write` makes it. If the fleet has run, take its lock from \
                  version control or from a machine, or else make one with `caulk fleet plan --adopt`";
    anyhow!(advice).context(unusable(path))
}

fn read_with(path: &Path, parse: impl Fn(&str) -> Result<Lock, String>) -> Result<Option<Lock>> {
    let read = || match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        text => parse(&text?).map(Some).map_err(anyhow::Error::msg),
    };
    read().with_context(|| unusable(path))
}

/// A reader sees the old file or the new, also after a power cut.
pub fn write_whole(path: &Path, text: &str) -> Result<()> {
    let name = path.file_name().unwrap_or_default().display();
    let draft = path.with_file_name(format!(".{name}.caulk-{}", std::process::id()));
    let write = || {
        let mut file = File::create(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(folder_of(path))?.sync_all()
    };
    write()
        .inspect_err(|_| _ = fs::remove_file(&draft))
        .with_context(|| format!("cannot write {}", path.display()))
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."))
}
