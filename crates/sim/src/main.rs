//! The `caulk-sim` program. It is `caulk-lab sim` without the rest of the lab, and so builds much sooner.

use clap::Parser;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(flatten)]
    args: caulk_sim::Args,
    /// End with one line that holds the results as a JSON object
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    let Cli { args, json } = Cli::parse();
    let report = caulk_sim::run(&args);
    println!("{report}");
    if json {
        println!("{}", serde_json::to_string(&report).expect("a report holds only numbers and text"));
    }
    if report.held() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
