//! The `caulk-lab` program. Each command exits 0 only if every check held.

use clap::Parser;
use std::process::ExitCode;

#[derive(Parser)]
#[command(version, about)]
enum Command {}

#[expect(unreachable_code)]
fn main() -> anyhow::Result<ExitCode> {
    match Command::parse() {}
}
