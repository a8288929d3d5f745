//! Reading a stopped member's log with this tree's decoder.

use anyhow::{Context, Result};
use caulk_lab::cluster::Node;
use caulk_node::kv::Effects;
use caulk_node::{Version, Versions};
use caulk_storage::{Content, Effort, Fallback, Memory, Owner, Settings, Storage, entries};
use std::io;

pub fn has_entries_that_we_cannot_read(node: &Node) -> Result<bool> {
    let settings = Settings {
        owner: Owner { name: node.name.clone(), address: String::new() },
        versions: Versions { oldest: Version::FIRST, newest: Version(u8::MAX) },
        segment_bytes: 1 << 20,
        io_unit_bytes: 1 << 20,
        recyclable_bytes: 0,
        may_lie: true,
        is_unpacking: false,
        effort: Effort::Full,
        gives_up_unreadable: false,
        only_reads: false,
    };
    let (disk, nothing) = (
        caulk_server::open_data_dir(&node.data_dir)?,
        Fallback { cluster: None, directory: None, goes_by_checkpoints: false },
    );
    let boot = Storage::open(disk, &mut NoMemory, settings, 0, nothing)?.context("the directory is blank")?;
    let reader = boot.storage.view().reader(&boot.found.holdings);
    for range in boot.found.holdings.ranges() {
        let batch = reader.batch(range.after, u64::MAX, u64::MAX).ok().context("the log cannot be read")?;
        let is_unreadable = |content: &Content| matches!(content, Content::Data(payload) if Effects::decode(payload).is_err());
        if entries(&batch).any(|entry| is_unreadable(&entry.content)) {
            return Ok(true);
        }
    }
    Ok(false)
}

struct NoMemory;

impl Memory for NoMemory {
    fn load(&mut self) -> Option<Vec<u8>> {
        None
    }

    fn store(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn delete(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn machine(&self) -> u64 {
        1
    }
}
