//! Sockets, threads and etcd's wire around a node.

pub mod proto;
