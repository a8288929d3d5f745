//! Sockets, threads and etcd's wire around a node.
#![allow(dead_code)]

pub mod backup;
pub mod client;
mod handle;
mod mailbox;
pub mod meters;
pub mod proto;

pub use handle::{Glance, Handle, MemberInfo, WatchReceiver, WatchSender};
