//! Who gets how much of a node, so that one bad client cannot hurt the others.
//!
//! Everything that a client can make a node hold is limited, and shared between [`Source`]s. A limit alone would
//! protect the node but not its clients, since the first to arrive could take it all.
//!
//! - `files` divides the limit on open files between storage, peers, probes and clients.
//! - `connections` shares each of those allowances between sources.
//! - `pools` does the same for the memory that requests and answers take.
//! - `line` is where reads wait for that memory.
//! - `time_slicer` does the same for the node's thread.
//! - `relief` moves costly tasks to other threads while they would fill that one.
//! - `node_room` limits what one source has inside the node, to what the cluster can answer in time.
//! - `forecast` limits what they have there together, to what it can answer within their clients' deadlines.
//! - `renewals` does the same for the renewals of leases, from all sources together.
//! - `refusals` tells the operator who was turned away, and why.
//!
//! docs/operating/threat-model.md lists the limits, and journal/fair-shares.md the alternatives.

mod connections;
mod events;
mod files;
mod forecast;
mod line;
mod node_room;
mod pools;
mod refusals;
pub(crate) mod relief;
mod renewals;
mod source;
mod time_slicer;

pub(crate) use connections::{Allowance, Slot};
pub(crate) use files::ConnectionLimits;
pub(crate) use forecast::Hurried;
pub(crate) use node_room::{Admitted, Ageing};
#[cfg(test)]
pub(crate) use pools::two_sources;
pub(crate) use pools::{Account, Claim, HASHING_THREADS, Pools, Resource};
pub(crate) use refusals::Refusals;
pub(crate) use source::Source;
pub(crate) use time_slicer::{TimeSlicer, Unstarted};
