//! How a test says that this machine cannot stage it.
//!
//! Some faults take root, namespaces or a certain file system. A test that lacks them has shown nothing, so it must
//! neither pass in silence nor blame the product. It fails, and says what it lacks, unless [`LIST`] names a file. Then
//! it adds a line to that, and passes. `cargo xtask test` prints the file at its end. CI names none.

mod sources;

pub use sources::fresh_seed;

use anyhow::{Context, Result, ensure};
use socket2::{Domain, SockFilter, Socket, Type};
use std::fmt::Display;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::{env, thread};

/// The variable that names the list of tests that could not be staged.
pub const LIST: &str = "CAULK_TEST_NOT_STAGED";
const IN_NAMESPACES: &str = "CAULK_TEST_IN_NAMESPACES";

#[derive(Clone, Copy, Debug)]
pub enum Need {
    Root,
    /// A network and mounts of its own. [`in_namespaces`] asks for this itself.
    Namespaces,
    /// For a link that goes silent or loses power. Some kernels refuse them to ordinary users.
    SocketFilters,
    LoopDevices,
    /// To make one of this type, such as `btrfs`, in a file, and to mount it.
    FileSystem(&'static str),
    /// One that is on the path.
    Program(&'static str),
}

impl Need {
    fn check(self) -> Result<()> {
        match self {
            Need::Root => ensure!(fs::metadata("/proc/self")?.uid() == 0, "it needs root"),
            Need::Namespaces => drop(run(unshare().arg("true")).context("it needs root, for namespaces")?),
            Need::SocketFilters => Socket::new(Domain::IPV4, Type::STREAM, None)?
                .attach_filter(&[SockFilter::new(0x06, 0, 0, 0)])
                .context("it needs socket filters, which this kernel may allow only to root")?,
            Need::LoopDevices => {
                Need::Root.check()?;
                run(Command::new("losetup").arg("--find")).context("it needs a loop device")?;
            }
            Need::FileSystem(kind) => {
                Need::LoopDevices.check()?;
                find_program(&format!("mkfs.{kind}"))?;
                let is_loaded = fs::read_to_string("/proc/filesystems")?.contains(&format!("\t{kind}\n"));
                let is_module = || run(Command::new("modprobe").args(["--dry-run", kind])).is_ok();
                ensure!(is_loaded || is_module(), "it needs a kernel with {kind}");
            }
            Need::Program(name) => find_program(name)?,
        }
        Ok(())
    }
}

/// If this machine lacks one of `needs`, that is reported by [`not_staged`], and the test should return.
#[must_use]
pub fn can_stage(needs: &[Need]) -> bool {
    let checked = needs.iter().try_for_each(|need| need.check());
    checked.map_err(|lack| not_staged(format!("{lack:#}"))).is_ok()
}

/// Reports a lack that is no [`Need`]. Call it on the test's own thread, and then return.
pub fn not_staged(why: impl Display) {
    let why = why.to_string().replace('\n', " ");
    let Some(list) = env::var_os(LIST) else {
        panic!("this test could not be staged, and so says nothing about caulk: {why}");
    };
    // One write, since other tests append at the same time.
    let line = format!("{}: {}\n", test_name(), why.trim_end());
    let list = File::options().create(true).append(true).open(list);
    list.and_then(|mut list| list.write_all(line.as_bytes())).expect("the list can be written");
}

/// Runs the calling test again in a process with a network and mounts of its own, and `body` only there. Loopback is
/// up. Whatever `body` mounts, or adds to the network, goes when it ends.
pub fn in_namespaces(needs: &[Need], body: impl FnOnce() -> Result<()>) -> Result<()> {
    if env::var_os(IN_NAMESPACES).is_some() {
        run(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        return body();
    }
    if can_stage(&[&[Need::Namespaces, Need::Program("ip")], needs].concat()) {
        let mut again = unshare();
        again.arg(env::current_exe()?).args(["--exact", &test_name()]).env(IN_NAMESPACES, "1");
        let printed = run(&mut again)?;
        ensure!(printed.contains(" 1 passed;"), "the test did not run in its namespaces: {printed}");
    }
    Ok(())
}

fn test_name() -> String {
    thread::current().name().expect("a test's thread has its name").into()
}

fn unshare() -> Command {
    let mut unshare = Command::new("unshare");
    unshare.args(["--net", "--mount"]);
    unshare
}

fn find_program(name: &str) -> Result<()> {
    let path = env::var_os("PATH").unwrap_or_default();
    ensure!(env::split_paths(&path).any(|folder| folder.join(name).is_file()), "it needs the program {name}");
    Ok(())
}

fn run(command: &mut Command) -> Result<String> {
    let output =
        command.output().with_context(|| format!("cannot run {}", command.get_program().display()))?;
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{printed}");
    Ok(printed)
}
