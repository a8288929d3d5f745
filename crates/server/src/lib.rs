//! Sockets, threads and etcd's wire around a node.

pub mod proto;
#![allow(dead_code)]

mod handle;
mod mailbox;
pub mod meters;

pub use handle::{Glance, Handle, MemberInfo, WatchReceiver, WatchSender};
