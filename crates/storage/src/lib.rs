//! A node's files: the log's segments, the metadata and the checkpoints, on a disk that may damage any of them.
//!
//! Storage decides nothing. It carries out the writes that consensus asks for, and reports two facts: which entries
//! it still has intact, and how far its log may have reached. Damage is part of that report, never an error, since
//! only the cluster can say whether a damaged entry mattered.
//!
//! Start with [`Storage::open`], [`Storage::write`] and [`Reader`]. All I/O goes through the [`Disk`] trait, so that
//! the simulator can stand in for the disk. `docs/internals/format.md` has the byte layouts, and explains how a torn
//! write is told from a corrupt one.

#![warn(missing_docs)]

mod aside;
mod blank;
mod bulk;
mod checkpoint;
mod cluster;
mod compression;
mod copy_on_write;
mod cursor;
mod directory;
mod disk;
mod draft;
mod entry;
mod envelope;
mod failure;
mod fetched;
mod guard;
mod header_map;
mod identify;
mod image;
mod index;
mod inspect;
mod keeper;
mod keeper_names;
mod memo;
mod metadata;
mod old;
mod packing;
mod reader;
mod renamed;
mod reserve;
mod saved;
mod scan;
mod segments;
mod spare;
mod split;
mod storage;
mod subvolume;
mod tail;
#[cfg(test)]
mod tests;
mod unread;
mod version;
mod writer;
mod writes;

pub use aside::{ASIDE_CHECKPOINT_PREFIX, ASIDE_PREFIX};
pub use bulk::{BULKY_BYTES, BulkGate};
pub use checkpoint::{Checkpoints, NotStored};
pub use cluster::ClusterId;
pub use compression::{compress_chunk, expand_chunk};
pub use directory::Directory;
pub use disk::{Disk, File, Memory, Origin, Subvolume};
pub use draft::Draft;
pub use entry::{
    Content, Entry, HEADER_BYTES, Header, MAX_PAYLOAD_BYTES, configurations, entries, ids, verify,
};
pub use failure::Failure;
pub use fetched::FetchedSegment;
pub use guard::Guard;
pub use header_map::{MapFiles, SavedMaps};
pub use identify::{HINTS, Membership, PACKED_BACKUP, Refusal};
pub use index::{IndexEnd, IndexLabel, IndexSection, Indexes};
pub use inspect::{Inspection, inspect};
pub use keeper::{BadBatch, KeeperStore};
pub use keeper_names::is_a_voters;
pub use memo::memo_in;
pub use metadata::Owner;
pub use old::{Dating, OldDirectory};
pub use packing::Compression;
pub use reader::{ReadError, Reader, Suspect};
pub use segments::temporary_name;
pub use spare::Spare;
pub use storage::drops_syncs::DROPS_SYNCS;
pub use storage::{Boot, Effort, Fallback, OpenError, Settings, Storage, View};
pub use version::Unsupported;
pub use writes::{WriteDate, stamps};
