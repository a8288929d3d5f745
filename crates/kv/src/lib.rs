//! Revisions, transactions, leases and watches, with etcd's meanings.
//!
//! One copy of the [`Store`] *executes* a [`Command`], which gives a response and the command's [`Effects`].
//! Every other copy only *applies* those effects, read back from a log. The store holds the newest version
//! of each key and nothing else: effects say what they replaced, so history is a read of the log, from which
//! a [`Rewind`] makes a [`HistoricalView`] and [`Watchers`] catch up.
//!
//! This crate knows of the log only that an entry has a [`LogOffset`] in it.

mod api;
mod checkpoint;
mod codec;
mod command;
mod effects;
mod execute;
mod import;
mod keys;
mod leases;
mod read;
mod recent;
mod record;
mod store;
mod tree;
mod trim_units;
mod view;
mod watch;

pub use api::*;
pub use checkpoint::Loader;
pub use codec::Malformed;
pub use effects::{Action, Effects, PrevVersion};
pub use execute::ExecContext;
pub use read::NotRun;
pub use recent::Recent;
pub use record::{Change, LogOffset, Record};
pub use store::Store;
pub use trim_units::TrimUnit;
pub use view::{HistoricalView, Rewind};
pub use watch::{CatchUp, Delivery, Watchers};
