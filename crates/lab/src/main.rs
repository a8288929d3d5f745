//! The `caulk-lab` program. Each command exits 0 only if every check held.

use anyhow::Result;
use caulk_lab::{
    Findings, bench, bulk, change_members, chaos, cliffs, compare, cost, demo, failover, full_log, harm,
    hostile, migration, node, rack, record, services, slow_machine, train,
};
use clap::{Parser, Subcommand};
use std::process::ExitCode;

/// As in `caulk`, so that a node on the faulty disk costs what a real one does.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// End with one line that holds the results as a JSON object
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    Bench(bench::Args),
    Bulk(bulk::Args),
    OldPages(bulk::old_pages::Args),
    FanOut(bulk::fan_out::Args),
    ChangeMembers(change_members::Args),
    Chaos(chaos::Args),
    Cliffs(cliffs::Args),
    Compare(compare::Args),
    CompareMerge(compare::MergeArgs),
    Cost(cost::Args),
    Services(services::Args),
    Demo(demo::Args),
    Failover(failover::Args),
    FullLog(full_log::Args),
    Harm(harm::Args),
    Hostile(hostile::Args),
    MoveFromEtcd(migration::Args),
    Node(Box<node::Args>),
    RackOutage(rack::OutageArgs),
    RackShare(rack::ShareArgs),
    RackMerge(rack::MergeArgs),
    #[command(hide = true)]
    RackSwitch(rack::SwitchArgs),
    Record(record::Args),
    Sim(caulk_sim::Args),
    SlowMachine(slow_machine::Args),
    Train(train::Args),
}

fn main() -> Result<ExitCode> {
    let Cli { command, json } = Cli::parse();
    match command {
        Command::Bench(args) => conclude(&bench::run(args)?, json),
        Command::FanOut(args) => conclude(&bulk::fan_out::run(args)?, json),
        Command::OldPages(args) => conclude(&bulk::old_pages::run(args)?, json),
        Command::Bulk(args) => conclude(&bulk::run(args)?, json),
        Command::ChangeMembers(args) => conclude(&change_members::run(&args)?, json),
        Command::Chaos(args) => conclude(&chaos::run(args)?, json),
        Command::Cliffs(args) => conclude(&cliffs::run(args)?, json),
        Command::Compare(args) => conclude(&compare::run(args)?, json),
        Command::CompareMerge(args) => conclude(&compare::merge(args)?, json),
        Command::Services(args) => conclude(&services::run(args)?, json),
        Command::Cost(args) => conclude(&cost::run(args)?, json),
        Command::Demo(args) => conclude(&demo::run(args)?, json),
        Command::Failover(args) => conclude(&failover::run(args)?, json),
        Command::FullLog(args) => conclude(&full_log::run(args)?, json),
        Command::Harm(args) => harm::run(&args).map(|()| ExitCode::SUCCESS),
        Command::Hostile(args) => conclude(&hostile::run(args)?, json),
        Command::MoveFromEtcd(args) => conclude(&migration::run(&args)?, json),
        Command::Node(args) => node::run(*args).map(|()| ExitCode::SUCCESS),
        Command::RackOutage(args) => conclude(&rack::run_outage(args)?, json),
        Command::RackShare(args) => rack::run_share(args).map(|()| ExitCode::SUCCESS),
        Command::RackMerge(args) => conclude(&rack::run_merge(args)?, json),
        Command::RackSwitch(args) => rack::run_switch(&args).map(|()| ExitCode::SUCCESS),
        Command::Record(args) => conclude(&record::run(&args)?, json),
        Command::Sim(args) => conclude(&caulk_sim::run(&args), json),
        Command::SlowMachine(args) => conclude(&slow_machine::run(args)?, json),
        Command::Train(args) => conclude(&train::run(&args)?, json),
    }
}

fn conclude(findings: &impl Findings, json: bool) -> Result<ExitCode> {
    println!("{findings}");
    if json {
        println!("{}", serde_json::to_string(findings)?);
    }
    Ok(if findings.held() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
