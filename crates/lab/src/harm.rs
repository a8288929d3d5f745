//! `caulk-lab harm`: the faulty disk's damage, by hand, for a node that the lab does not run.

use crate::cluster::memory_dir;
use crate::disk::damage::{self, Files, Harm};
use crate::disk::{Folder, Rng};
use anyhow::{Context, Result, ensure};
use std::path::PathBuf;

/// Damage a node's files for good, and print what was done. Never use it on data that matters
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Each one named gets a flipped bit, a zeroed or misplaced block, or a file cut short or removed
    #[arg(long, value_enum, value_delimiter = ',', required_unless_present = "value")]
    files: Vec<Files>,
    /// Flip a bit in every copy of this text in the log
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    value: Option<String>,
    /// [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
}

pub fn run(args: &Args) -> Result<()> {
    ensure!(args.data_dir.is_dir(), "{} is no directory", args.data_dir.display());
    let side = memory_dir()?;
    let disk = Folder::new(&args.data_dir, side.path())?;
    // Only a faulty disk that is in use keeps anything there, and then it stays.
    let _ = std::fs::remove_dir(args.data_dir.with_added_extension("held"));
    let rng = &mut args.seed.map_or_else(Rng::new, Rng::with_seed);
    if let Some(value) = &args.value {
        let copies = damage::ruin_value(&disk, value.as_bytes(), rng)?;
        ensure!(copies > 0, "the log does not hold that value");
        println!("copies of the value ruined: {copies}");
    }
    for files in &args.files {
        let spot = files.spot(&disk, rng)?.with_context(|| format!("there are no {files:?}"))?;
        let harm = Harm::random(&disk, rng)?;
        harm.apply(&disk, &spot)?;
        println!("{harm:?} at {spot}");
    }
    Ok(())
}
