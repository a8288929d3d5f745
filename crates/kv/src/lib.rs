//! Revisions, transactions, leases and watches.

mod api;

pub use api::*;
