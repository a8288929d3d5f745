//! The `caulk` program as an operator meets it: its commands, its refusals, and TLS.

mod addresses;
mod authority;
mod clones;
mod commands;
mod etcd_settings;
mod fleet;
mod guarded_recovery;
mod init_if_blank;
mod initial_flags;
mod keepers;
mod members;
mod monitoring;
mod mounts;
mod names;
mod old_certificates;
mod other_clusters;
mod other_paths;
mod refusals;
mod scrubbing;
mod starting;
mod tls;
mod two_histories;
mod unknown_callers;
mod unread;

use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, PROMISED_RECOVERY, poll, program};
use std::path::Path;
use std::process::{Child, Command};

/// A process that is killed when its test ends.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    let printed = [output.stdout, output.stderr].concat();
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&printed));
    Ok(())
}

/// `caulk`, with the words of `line`.
fn command(line: &str) -> Result<Command> {
    let mut command = program("caulk")?;
    command.args(line.split_whitespace());
    Ok(command)
}

/// Whether it succeeded, and all that it printed. It must not have crashed.
fn outcome(mut command: Command) -> Result<(bool, String)> {
    let output = command.output()?;
    let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(
        matches!(output.status.code(), Some(0..=2)),
        "{command:?} ended with {}:\n{printed}",
        output.status
    );
    Ok((output.status.success(), printed))
}

fn succeeds(line: &str) -> Result<String> {
    let (succeeded, printed) = outcome(command(line)?)?;
    ensure!(succeeded, "caulk {line} failed:\n{printed}");
    Ok(printed)
}

fn fails(line: &str, words: &str) -> Result<String> {
    let (succeeded, printed) = outcome(command(line)?)?;
    ensure!(!succeeded && printed.contains(words), "caulk {line} should fail with {words:?}:\n{printed}");
    Ok(printed)
}

fn endpoints(cluster: &Cluster) -> String {
    format!("--endpoints {}", cluster.endpoints().join(","))
}

fn post(url: &str, path: &str, body: &str) -> Result<String> {
    Ok(ureq::post(format!("{url}{path}"))
        .content_type("application/json")
        .send(body)?
        .body_mut()
        .read_to_string()?)
}

/// Waits for `words` to appear in a file, and returns all of it.
fn wait_for_words(file: &Path, words: &str) -> Result<String> {
    let read = || std::fs::read_to_string(file).unwrap_or_default();
    let found = poll(PROMISED_RECOVERY, || Some(read()).filter(|text| text.contains(words)));
    found.with_context(|| format!("{} never said {words:?}:\n{}", file.display(), read()))
}
