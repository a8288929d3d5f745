//! What must be remembered about a disk's recent past in order to take it back.

use caulk_storage::Disk;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

/// Tells a file's present length, whatever has become of its name.
pub type Gauge = Box<dyn Fn() -> io::Result<u64> + Send + Sync>;

/// A data directory as the lab sees it: writable at any byte, and with a journal beside it.
///
/// A medium may forget its oldest records. Those changes have then reached the raw_disk, as they would.
pub trait Medium: Disk {
    fn gauge(&self, name: &str) -> io::Result<Gauge>;
    fn note(&self, record: Record) -> io::Result<()>;
    /// Oldest first.
    fn records(&self) -> io::Result<Vec<Record>>;
    /// Holds on to a file that is about to lose its name, so that it can come back as the same inode.
    fn hold(&self, name: &str) -> io::Result<()>;
    /// Gives a held file a name that is free.
    fn bring_back(&self, inode: u64, name: &str) -> io::Result<()>;
    /// Declares everything durable as it stands.
    fn settle(&self) -> io::Result<()>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub at: Duration,
    /// The file's inode, or `None` for the directory.
    pub file: Option<u64>,
    pub change: Change,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// `old` is shorter than `bytes` if the write made the file longer.
    Wrote {
        offset: u64,
        bytes: u64,
        old: bytes::Bytes,
        old_len: u64,
    },
    Resized {
        len: u64,
        cut: bytes::Bytes,
        old_len: u64,
    },
    Created {
        name: String,
        inode: u64,
    },
    Renamed {
        from: String,
        to: String,
        inode: u64,
        replaced: Option<u64>,
    },
    Removed {
        name: String,
        inode: u64,
    },
    /// A sync returned. If it was `dropped`, it did nothing.
    Synced {
        dropped: bool,
    },
}

/// A change that a power loss could still take back.
pub(super) struct Exposed<'a> {
    pub record: &'a Record,
    /// A sync has claimed that it is durable.
    pub promised: bool,
}

/// The changes that are not yet durable, oldest first, if syncs dropped before `horizon` have taken effect.
pub(super) fn exposed(records: &[Record], horizon: Duration) -> Vec<Exposed<'_>> {
    enum Cover {
        Promised,
        Durable,
    }
    let mut covers = BTreeMap::new();
    let mut exposed = Vec::new();
    for record in records.iter().rev() {
        let cover = covers.get(&record.file);
        match (&record.change, cover) {
            (_, Some(Cover::Durable)) => {}
            (Change::Synced { dropped: true }, _) if record.at > horizon => {
                covers.insert(record.file, Cover::Promised);
            }
            (Change::Synced { .. }, _) => {
                covers.insert(record.file, Cover::Durable);
            }
            _ => exposed.push(Exposed { record, promised: cover.is_some() }),
        }
        // Whatever came earlier happened to another file that had this inode.
        if let Change::Created { inode, .. } = record.change {
            covers.insert(Some(inode), Cover::Durable);
        }
    }
    exposed.reverse();
    exposed
}
