//! Segments, metadata and checkpoints over a small disk trait.
//!
//! Storage decides nothing. It carries out consensus's writes, and reports exactly which entries it can
//! still prove and how far its log may have reached. Damage is a finding here, never an error.
//! `docs/internals/format.md` has the byte layouts.

mod aside;
mod checkpoint;
mod cluster;
mod cursor;
mod directory;
mod disk;
mod draft;
mod entry;
mod envelope;
mod failure;
mod identify;
mod inspect;
mod memo;
mod metadata;
mod reader;
mod scan;
mod segments;
mod storage;
mod tail;
#[cfg(test)]
mod tests;
mod writer;

pub use aside::{ASIDE_CHECKPOINT_PREFIX, ASIDE_PREFIX};
pub use checkpoint::Checkpoints;
pub use cluster::ClusterId;
pub use directory::Directory;
pub use disk::{Disk, File, Memory, Origin};
pub use draft::Draft;
pub use entry::{Content, Entry, HEADER_BYTES, Header, MAX_PAYLOAD_BYTES, entries, verify};
pub use failure::Failure;
pub use identify::Refusal;
pub use inspect::{Inspection, inspect};
pub use metadata::ANY_MEMBER;
pub use reader::{ReadError, Reader, Suspect};
pub use segments::Spare;
pub use storage::{Boot, Effort, OpenError, Settings, Storage};
