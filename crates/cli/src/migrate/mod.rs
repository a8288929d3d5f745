//! Moving from etcd to caulk, and back.
//!
//! Both directions begin alike, since both systems speak etcd's API: a `mirror` copies the `remote` cluster into
//! memory, in `pages`, and keeps the copy current with a watch. `import` then writes it to a backup file, and
//! `export` puts it into an etcd.

mod export;
mod import;
mod mirror;
mod pages;
mod progress;
mod remote;
mod users;

pub use export::Export;
pub use import::Import;
