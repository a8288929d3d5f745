//! One bad client cannot hurt the others: while it attacks, a well-behaved client at another address gets no error,
//! no election takes place, no process exits, and no node's memory grows by more than 512 MB.

use anyhow::{Result, ensure};
use caulk_lab::hostile::{Row, rows, trial};
use std::time::Duration;

fn withstands(row: &Row) -> Result<()> {
    let outcome = trial(row, Duration::from_secs(4))?;
    ensure!(outcome.failures.is_empty() && outcome.writes > 0, "{outcome:#?}");
    Ok(())
}

#[test]
fn nobody() -> Result<()> {
    withstands(&rows::NOBODY)
}
