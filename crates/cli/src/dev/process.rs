//! The processes of `caulk dev`.

use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use std::fs::File;
use std::io;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use tokio::process::{Child, Command};

const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const AFTER_BLACKOUT: &str = "CAULK_AFTER_BLACKOUT";

pub fn start(mut command: Command, log: &Path) -> io::Result<Child> {
    let log = File::options().create(true).append(true).open(log)?;
    // A trial should need no `caulk recover` after a reset. A flag or a fleet's setting overrides the variable.
    command.env(AFTER_BLACKOUT, std::env::var_os(AFTER_BLACKOUT).unwrap_or("resume".into()));
    // In a group of its own, Ctrl-C reaches a node only through this process, and so only once.
    command
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .process_group(0)
        .kill_on_drop(true)
        .spawn()
}

/// Why a node has ended, by its log.
pub fn last_error(log: &Path) -> String {
    let text = std::fs::read_to_string(log).unwrap_or_default();
    text.lines().rfind(|line| line.starts_with("error")).unwrap_or("no reason given").into()
}

/// One that does not stop in time is killed as it is dropped.
pub async fn stop(mut processes: Vec<Child>, signal: Signal) {
    let pids = Vec::from_iter(processes.iter().filter_map(|process| Pid::from_raw(process.id()? as i32)));
    let send = |signal| pids.iter().for_each(|&pid| _ = kill_process(pid, signal));
    // In a power cut, the last to die does not see the first one's connections close.
    if signal == Signal::KILL {
        send(Signal::STOP);
    }
    send(signal);
    let _ = tokio::time::timeout(STOP_TIMEOUT, join_all(processes.iter_mut().map(Child::wait))).await;
}
