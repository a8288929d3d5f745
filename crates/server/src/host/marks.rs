//! A set of words that a machine remembers for all its nodes, across reboots.
//!
//! Each is the name of an empty file in the cache folder. So a power cut has no contents to damage, and nodes that add to the set at
//! the same time lose nothing.

use super::cache_file::{CacheFile, cache_folder};
use super::private_dir::PrivateDir;
use std::collections::BTreeSet;
use std::io;
use std::time::SystemTime;

/// By the start of their files' names. Its methods block on a disk.
pub(crate) struct Marks(pub &'static str);

impl Marks {
    pub fn read(&self) -> io::Result<BTreeSet<String>> {
        let (folder, prefix) = (cache_folder(), format!("{}-", self.0));
        let names = if folder.is_dir() { PrivateDir::open(&folder)?.names()? } else { Vec::new() };
        let words = names.iter().filter_map(|name| name.strip_prefix(&prefix));
        Ok(words.filter(|word| !word.ends_with(".part")).map(Into::into).collect())
    }

    /// Adding a word again keeps the system from deleting it as unused.
    pub fn add(&self, word: &str) -> io::Result<()> {
        let file = CacheFile { folder: cache_folder(), name: format!("{}-{word}", self.0) };
        match file.path().exists() {
            true => PrivateDir::open(&file.folder)?.read(&file.name)?.set_modified(SystemTime::now()),
            false => file.replace(&[]),
        }
    }
}
