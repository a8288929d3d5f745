//! A share of the long chaos runs, on a fixed seed and on a fresh one, through the command that repeats them.

use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::program;
use caulk_staging::{Need, can_stage, fresh_seed};
use serde_json::Value;
use std::process::Stdio;

fn chaos(seed: u32, flags: &str) -> Result<()> {
    let clusters = std::thread::available_parallelism()?.get().div_ceil(4);
    let args = format!("chaos --json --seconds 30 --clusters {clusters} --seed {seed} {flags}");
    println!("caulk-lab {args}");
    let output = program("caulk-lab")?.args(args.split_whitespace()).stderr(Stdio::inherit()).output()?;
    let printed = String::from_utf8(output.stdout)?;
    let report: Value = serde_json::from_str(printed.lines().last().context("it printed nothing")?)?;
    let count = |key: &str| report[key].as_u64().with_context(|| format!("no {key} in {report}"));
    ensure!(count("violations")? == 0 && count("needless_refusals")? == 0, "{printed}");
    ensure!(count("crashes")? > 0 && count("operations")? > 0 && output.status.success(), "{printed}");
    Ok(())
}

#[test]
fn chaos_breaks_no_promise() -> Result<()> {
    chaos(1, "--no-labels")?;
    chaos(fresh_seed() as u32, "--no-labels")
}

#[test]
fn chaos_with_racks_silence_and_absences_breaks_no_promise() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    chaos(1, "")?;
    chaos((fresh_seed() >> 32) as u32, "")
}

#[test]
fn chaos_with_keepers_breaks_no_promise() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    chaos(1, "--keepers")
}
