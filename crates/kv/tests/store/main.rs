//! The store from outside: random commands against a naive model, and short stories.

mod cluster;
mod commands;
mod gaps;
mod index;
mod limits;
mod model;
mod old_revisions;
mod permissions;
mod prefaces;
mod random;
mod resuming;
mod stories;
mod version_1;
mod watches;
