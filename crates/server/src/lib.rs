//! Sockets, threads and etcd's wire around a node.
//!
//! [`serve`] puts the parts together. `driver` runs the node, with its `peer` links and an `understudy`,
//! on the real `machine`. `front` takes clients' connections and hands their requests to `client` or `admin`,
//! which reach the node through a [`Handle`]. `dial` is the other end, for programs.

pub mod admin;
pub mod backup;
pub mod client;
pub mod dial;
mod driver;
mod front;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod handle;
mod logging;
mod machine;
mod mailbox;
pub mod meters;
mod net;
mod peer;
pub mod process;
pub mod proto;
mod restore;
mod serve;
mod settings;
mod tls;
mod turns;
mod understudy;

pub use handle::{Glance, Handle, MemberInfo, WatchReceiver, WatchSender};
pub use net::Stream;
pub use restore::{RestoreArgs, Restored, restore};
pub use serve::{open_data_dir, serve};
pub use settings::{ServeArgs, Url, units};
