//! The threads of a node's process, and how they talk to each other.
//!
//! A node is a state machine with no threads of its own. `driver` steps it on the node's thread, and between steps
//! runs the peer links and the clients' tasks there too. `standby` serves the clients while a step blocks, or when one
//! thread is not enough. Those tasks reach the node through a [`Handle`](crate::Handle).

mod arrears;
pub(crate) mod driver;
mod quick_disk;
pub(crate) mod standby;
