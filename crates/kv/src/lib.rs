//! The replicated state machine: revisions, transactions, leases and watches, with etcd's meanings.
//!
//! etcd logs requests, and every member executes each one. Here only the leader *executes* a [`Command`], which
//! gives a response and the command's [`Effects`]: the keys that it changed, with their new values. The log
//! holds those effects, and every other copy of the [`Store`] only *applies* them. Members therefore cannot
//! diverge by executing a request differently.
//!
//! etcd also keeps old versions in its database. Here the store holds only the newest version of each key.
//! Effects say which version they replaced, so the log itself is the history: a [`Search`] of it
//! makes a [`HistoricalView`] of an old revision, and [`Watchers`] that are behind catch up by reading it.
//!
//! This crate does no I/O. All that it knows of the log is that an entry has a [`LogOffset`].

#![warn(missing_docs)]

mod absent;
mod api;
mod auth;
mod checkpoint;
mod codec;
mod command;
mod deletions;
mod effects;
mod execute;
mod filling;
mod footprints;
mod gaps;
mod import;
mod index;
mod keys;
mod leases;
mod links;
mod meter;
mod overruled;
mod preface;
mod read;
mod rebuild;
mod recent;
mod record;
mod reenactment;
mod search;
mod sizes;
mod sorted;
mod store;
mod tree;
mod trim_units;
mod view;
mod watch;
mod write_id;

pub use absent::Absent;
pub use api::*;
pub use auth::Grants;
pub use checkpoint::{Decoded, Loader};
pub use codec::Malformed;
pub use deletions::Deletions;
pub use effects::{Action, Effects, Place, PrevVersion};
pub use execute::ExecContext;
pub use filling::{ChunkPlace, fill_from_chunk, fill_from_entry};
pub use gaps::{Resumed, RevisionGap};
pub use index::{ColdStore, IndexLoader, IndexPart, IndexedKeys, Trail};
pub use links::{Link, Links};
pub use meter::{Cost, Meter};
pub use preface::{PartsSeen, Preface};
pub use read::NotRun;
pub use rebuild::NotRebuilt;
pub use recent::Recent;
pub use record::{Change, LogOffset, Record};
pub use reenactment::Reenactment;
pub use search::Search;
pub use store::Store;
pub use trim_units::{CheckpointInterval, TrimUnit};
pub use view::{HistoricalView, Rewind};
pub use watch::{CatchUp, Delivery, LeftInLog, WatchNews, WatchResponse, Watchers, position};
pub use write_id::{WriteId, WriteTag};
