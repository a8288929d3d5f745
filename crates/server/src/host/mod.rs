//! The real computer under a node: its run directory, its clock, its threads for jobs, and the I/O budget that its
//! nodes share.

mod budget;
mod cache_file;
mod crowding;
pub(crate) mod data_dir;
mod disk_record;
mod hardware;
mod homes;
mod jobs;
mod keepsake;
mod lost_time;
mod marks;
mod metered;
mod mounts;
mod nap;
mod no_memo;
mod private_dir;
pub mod process;
mod run_dir;
mod tally;
mod time;
mod watched_memo;

pub use mounts::missing_mount;

pub(crate) use budget::Budget;
pub(crate) use cache_file::RENEW_EVERY;
pub(crate) use crowding::Crowding;
pub(crate) use disk_record::DiskRecorder;
pub(crate) use hardware::Hardware;
pub(crate) use jobs::Jobs;
pub(crate) use keepsake::Keepsake;
pub(crate) use lost_time::LostTime;
pub(crate) use marks::Marks;
pub(crate) use metered::MeteredDisk;
pub(crate) use nap::Naps;
pub(crate) use no_memo::NoMemo;
pub(crate) use run_dir::RunDir;
pub(crate) use time::{Monotonic, Timer, wall_clock};
pub(crate) use watched_memo::WatchedMemo;
