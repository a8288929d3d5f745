//! `caulk-lab node`: the product's own server, with the faulty disk between it and its files.

use crate::cap::{Cap, capped};
use crate::disk::Folder;
use anyhow::{Context, Result};
use caulk_server::{ServeArgs, serve};
use std::path::PathBuf;

/// Run `caulk serve` over the faulty disk, as the drills and chaos runs do
#[derive(clap::Args)]
pub struct Args {
    /// Where the faulty disk keeps its journal and takes its orders. Not the run directory
    #[arg(long, value_name = "DIR")]
    side_dir: PathBuf,
    /// Share the disk whose rate this file holds
    #[arg(long, value_name = "FILE")]
    cap: Option<PathBuf>,
    #[command(flatten)]
    serve: ServeArgs,
}

pub fn run(args: Args) -> Result<()> {
    let folder =
        Folder::new(args.serve.data_dir.as_ref().context("--data-dir is required")?, &args.side_dir)?;
    let cap = args.cap.as_deref().map(Cap::open).transpose()?;
    serve(args.serve, |device| match cap {
        // Outermost, so that the faulty disk's own reading is not charged to the node.
        Some(cap) => capped(folder.wrap(device.clone()), device, cap),
        None => folder.wrap(device),
    })
}
