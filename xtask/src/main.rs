//! The project's chores: `cargo xtask --help`.

mod deploy;
mod planted;
mod tools;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use std::path::{Path, PathBuf};
use std::process::Command;

#[derive(Parser)]
#[command(name = "cargo xtask")]
enum Task {
    /// Fetch what the tests need, build both programs, and run every test
    Test {
        /// For `cargo test`, such as a part of a test's name
        #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
        args: Vec<String>,
    },
    /// Check formatting, clippy's lints, the core crates' rustdoc, and our dependencies' licences and duplicates
    Lint,
    /// Put known bugs into a copy of the tree, one at a time, and see that the simulator or a named test catches each
    PlantedBugs(planted::Args),
    /// Check and test deploy/alerts.yml with Debian's promtool
    Alerts,
    /// Build the program that we ship, target/dist/caulk. It is optimised as a whole, which takes minutes
    Dist,
    /// Build a Debian package under target/
    Deb,
}

fn main() -> Result<()> {
    match Task::parse() {
        Task::Test { args } => test(&args),
        Task::Lint => lint(),
        Task::PlantedBugs(args) => planted::hunt_all(&args),
        Task::Alerts => deploy::check_alerts(),
        Task::Dist => deploy::build_dist().map(drop),
        Task::Deb => deploy::debian_package(),
    }
}

/// Everything is built once, in release mode, for the tests run whole clusters. Assertions and overflow checks
/// stay on there.
fn test(args: &[String]) -> Result<()> {
    let python = tools::python_packages()?;
    run(cargo(["build", "--release", "--locked", "--workspace", "--all-targets"]))?;
    let mut test = cargo(["test", "--release", "--locked", "--workspace", "--no-fail-fast"]);
    test.args(args).env("CAULK_TEST_BIN", target_dir().join("release")).env("CAULK_TEST_PYTHON", python);
    if std::env::var_os("RUST_TEST_THREADS").is_none() {
        // Tests on real processes mostly wait, so a small machine runs several. They also share one disk.
        let threads = std::thread::available_parallelism()?.get().clamp(4, 12);
        test.env("RUST_TEST_THREADS", threads.to_string());
    }
    run(test)
}

fn lint() -> Result<()> {
    run(cargo(["fmt", "--all", "--check"]))?;
    run(cargo(["clippy", "--locked", "--workspace", "--all-targets", "--", "--deny", "warnings"]))?;
    check_rustdoc()?;
    check_dependencies()
}

/// Private items too, because these crates are there to be read.
fn check_rustdoc() -> Result<()> {
    let mut doc = cargo(["doc", "--locked", "--no-deps", "--document-private-items", "--keep-going"]);
    doc.args(["consensus", "storage", "kv", "node"].map(|name| format!("--package=caulk-{name}")));
    doc.env("RUSTDOCFLAGS", "--deny warnings");
    run(doc)
}

/// By `deny.toml`. Advisories are left out: their database is in no package registry, and CI reaches nothing else.
fn check_dependencies() -> Result<()> {
    let mut deny = Command::new(tools::cargo_deny()?);
    deny.args(["--locked", "--workspace", "check", "licenses", "bans", "sources"]).current_dir(root());
    run(deny)
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask lies in the workspace")
}

/// This program is `debug/xtask` in it, wherever cargo has been told to put it.
fn target_dir() -> PathBuf {
    let program = std::env::current_exe().expect("a program knows its path");
    program.ancestors().nth(2).expect("cargo built this program").into()
}

fn cargo<const N: usize>(args: [&str; N]) -> Command {
    let mut command = Command::new(env!("CARGO"));
    command.args(args).current_dir(root());
    // `cargo run` sets these for this program. Some build scripts watch them, and would run again.
    let ours = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(ours)) {
        command.env_remove(name);
    }
    command
}

fn run(mut command: Command) -> Result<()> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    eprintln!("$ {line}");
    let status = command.status().with_context(|| format!("cannot run {line}"))?;
    ensure!(status.success(), "{line} failed: {status}");
    Ok(())
}
