//! Sockets, threads and etcd's wire around a node.
//!
//! [`serve`] puts four parts together:
//!
//! - `runtime` has the threads. It steps the node, which the other parts reach through a [`Handle`].
//! - `host` is the real computer: its clock, its run directory, and the I/O budget that its nodes share.
//! - `api` is the client port: connections, gRPC and JSON, probes and metrics. It passes `/admin/` on to [`admin`].
//! - `peer` is the links between members.
//!
//! `admission` shares out the connections and the memory that the last two take.
//!
//! [`dial`] is the other end of the client port, for programs.

mod about;
pub mod admin;
mod admission;
mod api;
pub mod archive;
mod arrival;
mod audit;
mod auto_compaction;
pub mod backup;
pub mod dial;
mod disk_work;
mod etcd_snapshot;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod handle;
mod hints;
mod host;
mod logging;
pub mod metrics;
mod migrating;
mod net;
mod password;
mod peer;
mod pipeline;
pub mod proto;
mod reissue;
mod restore;
mod restoring;
mod runtime;
mod serve;
mod settings;
mod tls;

pub use about::token_digest;
pub use api::is_change_error;
pub use handle::{Audience, Handle, HeaderInfo, WatchReceiver, WatchSender};
pub use host::{missing_mount, process};
pub use net::Stream;
pub use restore::{RestoreArgs, Restored, check_restored, load_etcds_snapshot, restore};
pub use serve::{open_data_dir, open_memo, serve};
pub use settings::{
    CommandLine, Environment, ServeArgs, Url, check_for_stray_characters, draw_secret, misspelt_variables,
    units,
};
