//! Starts programs so that none outlives the harness, even one that is itself killed.
//!
//! They all join the process group of a small shell that waits on a pipe from the harness. However the
//! harness ends, the pipe closes, and the shell kills its group: our children, and nothing else.

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, kill_process_group, waitid};
use std::ffi::OsStr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::LazyLock;

/// The kernel sends SIGHUP to an orphaned group that has a paused member, and the shell must survive that.
const REAPER_SCRIPT: &str = "trap '' HUP; read -r _; kill -s KILL 0";

static DEFAULT_GROUP: LazyLock<ProcessGroup> = LazyLock::new(ProcessGroup::default);

/// A group of processes that can all be killed in one system call. One call each would take seconds on a busy
/// machine, where every process that dies takes the processor from its killer.
pub struct ProcessGroup {
    reaper: Child,
}

impl Default for ProcessGroup {
    fn default() -> ProcessGroup {
        let mut shell = Command::new("sh");
        shell.args(["-c", REAPER_SCRIPT]).process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        ProcessGroup { reaper: shell.spawn().expect("the lab needs `sh`") }
    }
}

impl ProcessGroup {
    /// SIGSTOP, but not for the shell, which must still notice the end of the harness. Returns once these `children` stand still.
    pub fn pause(&self, children: &[u32]) -> Result<()> {
        kill_process_group(Pid::from_child(&self.reaper), Signal::STOP)?;
        kill_process(Pid::from_child(&self.reaper), Signal::CONT)?;
        for &child in children {
            let pid = Pid::from_raw(child.try_into()?).context("no such process")?;
            waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        }
        Ok(())
    }

    pub fn resume(&self) -> Result<()> {
        Ok(kill_process_group(Pid::from_child(&self.reaper), Signal::CONT)?)
    }

    /// SIGKILL. Nothing may be started in this group afterwards.
    pub fn kill(&self) {
        // The group keeps its id until the shell has been waited for. It fails only if it has been cut already.
        let _ = kill_process_group(Pid::from_child(&self.reaper), Signal::KILL);
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        self.kill();
        let _ = self.reaper.wait();
    }
}

/// A command whose process ends when this one does. `name` is `caulk` or `caulk-lab`.
pub fn program(name: &str) -> Result<Command> {
    child_command(built(name)?, None)
}

/// The same, for any program.
pub(super) fn child_command(
    program: impl AsRef<OsStr>,
    process_group: Option<&ProcessGroup>,
) -> Result<Command> {
    let mut command = Command::new(program);
    command
        .process_group(i32::try_from(process_group.unwrap_or(&DEFAULT_GROUP).reaper.id())?)
        .stdin(Stdio::null());
    Ok(command)
}

/// Runs `caulk` to its end.
pub fn caulk(args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<Output> {
    Ok(program("caulk")?.args(args).output()?)
}

/// Cargo puts the programs side by side, and the tests one directory below them. `cargo xtask test` names
/// the directory of its release build instead.
pub fn built(name: &str) -> Result<PathBuf> {
    if let Some(dir) = std::env::var_os("CAULK_TEST_BIN") {
        return Ok(Path::new(&dir).join(name));
    }
    let own = std::env::current_exe()?;
    let beside = |dir: &Path| Some(dir.join(name)).filter(|path| path.is_file());
    let found = own.ancestors().skip(1).take(2).find_map(beside);
    found.with_context(|| format!("no `{name}` beside {}; run `cargo build` first", own.display()))
}
