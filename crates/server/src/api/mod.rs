//! The client port: etcd's gRPC API and its JSON gateway, our log service, probes and metrics.
//!
//! `listener` takes connections, and holds them to the `deadlines` and to the rules for `browsers`. `http2` runs those
//! in that protocol. `services` has one function for each call, from message to message. `calls` lists them, once, and the two
//! transports in `transport` both serve that list. What a key, lease or watch *means* is the node's business; here requests are only
//! converted, and checked for what is wrong with them as messages.

mod browsers;
pub(crate) mod calls;
mod deadlines;
mod frames;
#[cfg(test)]
mod grpc_tests;
#[cfg(test)]
mod header_tests;
mod hpack;
mod http2;
pub(crate) mod listener;
#[cfg(test)]
mod listener_tests;
mod metrics;
mod probes;
mod pseudo_headers;
#[cfg(test)]
mod queue_tests;
#[cfg(test)]
mod renewal_tests;
mod service;
mod services;
#[cfg(test)]
mod tail_tests;
#[cfg(test)]
pub(crate) mod tests;
mod transport;

pub(crate) use service::Service;
pub use services::errors::is_change_error;
pub(crate) use transport::Settings;
