//! Faulty disk, simulator, chaos runs, drills and benchmarks for caulk.

pub mod cluster;
pub mod disk;
