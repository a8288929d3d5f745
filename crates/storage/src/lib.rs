//! Segments, metadata and checkpoints over a small disk trait.

mod disk;
mod skeleton;

pub use disk::{Disk, File, Memory, Origin};
pub use skeleton::*;
