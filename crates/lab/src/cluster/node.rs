//! One member's machine: its addresses, its directories, and its process while there is one.

use super::children::{ProcessGroup, built, caulk, child_command};
use super::{BACKGROUND, StarvedMachine, poll};
use crate::disk::damage::{self, Backup, Files, Harm, Spot};
use crate::disk::{Aftermath, Faults, Folder, PowerLoss, Remains, Rng, lose_power, wall_clock};
use crate::grpc::{Failure, Pool, Request};
use anyhow::{Context, Result, bail, ensure};
use caulk_node::Status;
use caulk_storage::{ClusterId, Disk, Header};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

const STOP_TIMEOUT: Duration = Duration::from_secs(30);
/// Far longer than a node's own limit. It only keeps a failing test from hanging.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

static HTTP: LazyLock<ureq::Agent> = LazyLock::new(|| {
    let config = ureq::Agent::config_builder().proxy(None).max_idle_connections(0);
    config.timeout_global(Some(STATUS_TIMEOUT)).build().into()
});

#[derive(Clone, Debug, PartialEq)]
pub enum Program {
    /// `caulk serve`, on the machine's own disk.
    Caulk,
    /// The same, from another build.
    CaulkAt(PathBuf),
    /// `caulk-lab node`: the same server over the faulty disk.
    Lab,
    /// The same, from another build.
    LabAt(PathBuf),
    /// The etcd at this path, which takes the same flags, to compare with. It has no [`Node::status`].
    Etcd(PathBuf),
}

/// Dropping it kills its process. Changes to its fields take effect at the next start.
pub struct Node {
    pub name: String,
    pub program: Program,
    /// Flags beyond those that every `caulk serve` needs.
    pub args: Vec<String>,
    /// `--after-blackout resume`. It is given as a variable, of which an older program only warns.
    pub resumes: bool,
    /// Of the flags for its peer addresses, those that the harness is not to give it.
    pub left_out: Vec<&'static str>,
    /// Words to put before the command, such as `env A=b`. They must leave the program with their own process id.
    pub launcher: Vec<String>,
    /// For a process that is to die at one moment with many others.
    pub process_group: Option<Arc<ProcessGroup>>,
    /// For a process that is to be short of CPU from its start.
    pub starved_by: Option<Arc<StarvedMachine>>,
    pub data_dir: PathBuf,
    pub run_dir: PathBuf,
    /// What its machine remembers across a power loss.
    pub cache_dir: PathBuf,
    /// Where the faulty disk keeps its journal and takes its orders.
    pub side_dir: PathBuf,
    /// All that its processes have printed, and between their lines what the harness did to them.
    pub log: PathBuf,
    /// Of all its URLs. The harness itself speaks only `http`.
    pub scheme: &'static str,
    pub client_address: SocketAddr,
    pub peer_address: SocketAddr,
    /// Its `--initial-cluster`.
    pub peers: BTreeMap<String, SocketAddr>,
    /// Its `--peer-route`: the proxy through which it reaches each peer address.
    pub routes: BTreeMap<SocketAddr, SocketAddr>,
    process: Option<Child>,
    paused: bool,
}

impl Node {
    /// A machine whose files are under `home`. Its peer port is the one after its client port.
    pub fn new(name: &str, home: &Path, client_address: SocketAddr) -> Result<Node> {
        fs::create_dir_all(home.join("data"))?;
        Ok(Node {
            name: name.to_owned(),
            program: Program::Caulk,
            args: Vec::new(),
            resumes: false,
            left_out: Vec::new(),
            launcher: Vec::new(),
            process_group: None,
            starved_by: None,
            data_dir: home.join("data"),
            run_dir: home.join("run"),
            cache_dir: home.join("cache"),
            side_dir: home.join("side"),
            log: home.with_added_extension("log"),
            scheme: "http",
            client_address,
            peer_address: peer_address(client_address),
            peers: BTreeMap::new(),
            routes: BTreeMap::new(),
            process: None,
            paused: false,
        })
    }

    pub fn endpoint(&self) -> String {
        format!("{}://{}", self.scheme, self.client_address)
    }

    /// The command that [`Node::start`] runs.
    pub fn command(&self) -> Result<Command> {
        let mut words: Vec<OsString> = self.launcher.iter().map(OsString::from).collect();
        let run_dir = ["--run-dir".into(), self.run_dir.clone().into()];
        match &self.program {
            Program::Caulk => {
                words.extend([built("caulk")?.into(), "serve".into()].into_iter().chain(run_dir))
            }
            Program::CaulkAt(path) => words.extend([path.into(), "serve".into()].into_iter().chain(run_dir)),
            Program::Lab => {
                words.extend([built("caulk-lab")?.into(), "node".into()].into_iter().chain(run_dir))
            }
            Program::LabAt(path) => words.extend([path.into(), "node".into()].into_iter().chain(run_dir)),
            Program::Etcd(path) => words.push(path.into()),
        }
        let (client, peer) = (self.endpoint(), format!("{}://{}", self.scheme, self.peer_address));
        let peers: Vec<_> =
            self.peers.iter().map(|(name, at)| format!("{name}={}://{at}", self.scheme)).collect();
        let mut command = child_command(&words[0], self.process_group.as_deref())?;
        command.args(&words[1..]).args(["--name", &self.name]);
        command.arg("--data-dir").arg(&self.data_dir).env("CACHE_DIRECTORY", &self.cache_dir);
        command.args(["--listen-client-urls", &client, "--advertise-client-urls", &client]);
        let addresses = [
            ["--initial-cluster", &peers.join(",")],
            ["--listen-peer-urls", &peer],
            ["--initial-advertise-peer-urls", &peer],
        ];
        command.args(addresses.iter().filter(|[flag, _]| !self.left_out.contains(flag)).flatten());
        if self.has_faulty_disk() {
            command.arg("--side-dir").arg(&self.side_dir);
        }
        let scheme = self.scheme;
        command.args(
            self.routes
                .iter()
                .map(|(peer, proxy)| format!("--peer-route={scheme}://{peer}={scheme}://{proxy}")),
        );
        command.args(&self.args).envs(self.resumes.then_some(("CAULK_AFTER_BLACKOUT", "resume")));
        Ok(command)
    }

    /// Returns at once; the process may not listen yet.
    pub fn start(&mut self) -> Result<()> {
        ensure!(self.process.is_none(), "{} has been started already", self.name);
        fs::create_dir_all(&self.run_dir)?;
        self.note("start");
        let log = self.open_log()?;
        self.process = Some(self.command()?.stdout(log.try_clone()?).stderr(log).spawn()?);
        self.starve()
    }

    /// Puts the process that runs now on [`Node::starved_by`] too.
    pub fn starve(&self) -> Result<()> {
        self.starved_by.iter().zip(self.pid()).try_for_each(|(machine, pid)| machine.add(pid))
    }

    /// The process, from [`Node::start`] until the harness ends it.
    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(Child::id)
    }

    /// How the process ended, if it has done so without being told to.
    pub fn exited(&mut self) -> Option<ExitStatus> {
        self.process.as_mut()?.try_wait().ok()?
    }

    /// Nothing that the harness does to a node's disk or links may make its process exit.
    pub fn check_alive(&mut self) -> Result<()> {
        let Some(status) = self.exited() else { return Ok(()) };
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let last_words = log.rfind("panicked at").and_then(|at| log.get(at..)).or(log.lines().last());
        let last_words: Vec<_> = last_words.unwrap_or_default().lines().take(2).collect();
        bail!("{} ended by itself, with {status}: {}", self.name, last_words.join(" "))
    }

    /// SIGKILL without waiting for the end, which may take a while. [`Node::crash`] must follow.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
    }

    /// SIGKILL.
    pub fn crash(&mut self) {
        if self.reap().is_some() {
            self.note("crash");
        }
    }

    /// SIGTERM, and waits for the end. `None` if there was no process, or it had to be killed after all.
    pub fn stop(&mut self) -> Option<ExitStatus> {
        self.pid()?;
        self.note("stop");
        self.resume();
        self.signal(Signal::TERM);
        let status = poll(STOP_TIMEOUT, || self.exited());
        self.reap();
        status
    }

    /// [`Node::lose_power`] with an honest disk, which may lose any part of what was not synced.
    pub fn power_loss(&mut self) -> Result<()> {
        let rng = &mut Rng::new();
        let loss = PowerLoss { at: wall_clock(), forget: Duration::ZERO, remains: Remains::random(rng) };
        self.lose_power(loss, rng).map(drop)
    }

    /// SIGKILL, an emptied run directory and, for a [`Program::Lab`], what the loss does to the disk. Where
    /// nodes share a machine, crash them all first.
    pub fn lose_power(&mut self, loss: PowerLoss, rng: &mut Rng) -> Result<Aftermath> {
        self.crash();
        empty(&self.run_dir)?;
        let aftermath = lose_power(&self.disk()?, loss, rng)?;
        self.note(format_args!(
            "power loss, forgetting {:?}, {:?}: {aftermath:?}",
            loss.forget, loss.remains
        ));
        Ok(aftermath)
    }

    /// Whether its log ends in a recycled segment. That is the newest that begins with an entry, and its name then has a fifth part.
    pub fn is_recycling(&self) -> Result<bool> {
        let disk = self.disk()?;
        let first_header = |name: &str| {
            let (parts, mut block) = (Vec::from_iter(name.split('-')), vec![0; disk.block_bytes() as usize]);
            disk.open(name).and_then(|file| file.read(0, &mut block)).ok()?;
            let cluster = ClusterId(u128::from_str_radix(parts.get(3)?, 16).ok()?);
            Header::read(cluster, u64::from_str_radix(parts[1], 16).ok()?, &block)
        };
        let segments = Files::Segments.on(&disk)?;
        let in_use = segments.iter().rfind(|(name, _)| first_header(name).is_some());
        Ok(in_use.is_some_and(|(name, _)| name.split('-').nth(5).is_some_and(|part| part != "as")))
    }

    pub fn pause(&mut self) {
        self.starved_by.iter().zip(self.pid()).for_each(|(machine, pid)| machine.remove(pid));
        self.paused = self.signal(Signal::STOP);
    }

    pub fn resume(&mut self) {
        if std::mem::take(&mut self.paused) && self.signal(Signal::CONT) {
            self.starve().expect("the process is there");
        }
    }

    /// `GET /status`.
    pub fn status(&self) -> Result<Status> {
        ensure!(self.process.is_some(), "down");
        ensure!(!self.paused, "paused");
        status_at(&self.endpoint())
    }

    /// These series of `GET /metrics`, each named with its labels.
    pub fn metrics<const N: usize>(&self, series: [&str; N]) -> Result<[f64; N]> {
        let page = metrics_at(&self.endpoint())?;
        let mut values = [0.0; N];
        for (name, value) in series.iter().zip(&mut values) {
            let found =
                page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
            *value = found.with_context(|| format!("{} has no metric {name}", self.name))?;
        }
        Ok(values)
    }

    /// Whether `GET /readyz` passes.
    pub fn is_ready(&self) -> bool {
        self.passes("readyz")
    }

    /// Whether the probe at `/path` does.
    pub fn passes(&self, path: &str) -> bool {
        HTTP.get(format!("{}/{path}", self.endpoint())).call().is_ok()
    }

    /// One gRPC call, on a new connection. The outer error is that none could be made.
    pub fn call<R: Request>(&self, request: &R) -> Result<Result<R::Response, Failure>> {
        BACKGROUND
            .block_on(async { Ok(Pool::connect(&self.endpoint(), CALL_TIMEOUT).await?.call(request).await) })
    }

    /// `caulk inspect`, with what it printed as the error unless the files are whole.
    pub fn inspect(&self) -> Result<()> {
        let output = caulk([Path::new("inspect"), Path::new("--data-dir"), &self.data_dir])?;
        let printed = [output.stdout, output.stderr].concat();
        ensure!(output.status.success(), "inspect of {}: {}", self.name, String::from_utf8_lossy(&printed));
        Ok(())
    }

    /// The data directory, to search, copy, damage or steer.
    pub fn disk(&self) -> Result<Folder> {
        Ok(Folder::new(&self.data_dir, &self.side_dir)?)
    }

    /// Makes the disk of a [`Program::Lab`] misbehave, until it is told otherwise.
    pub fn steer(&self, faults: Faults) -> Result<()> {
        self.require_faulty_disk()?;
        self.note(format_args!("{faults:?}"));
        Ok(self.disk()?.steer(&faults)?)
    }

    /// Any other program would not notice the fault, and a test would pass without having tried anything.
    pub(super) fn require_faulty_disk(&self) -> Result<()> {
        ensure!(
            self.has_faulty_disk(),
            "this fault needs the faulty disk, which {} does not run on",
            self.name
        );
        Ok(())
    }

    pub fn has_faulty_disk(&self) -> bool {
        matches!(self.program, Program::Lab | Program::LabAt(_))
    }

    /// Where a value lies in files of one kind.
    pub fn locate(&self, files: Files, value: &[u8]) -> Result<Vec<Spot>> {
        Ok(damage::find(&self.disk()?, files, value)?)
    }

    pub fn harm(&self, harm: &Harm, spot: &Spot) -> Result<()> {
        self.note(format_args!("{harm:?} at {spot}"));
        Ok(harm.apply(&self.disk()?, spot)?)
    }

    pub fn ruin_metadata(&self, rng: &mut Rng) -> Result<()> {
        self.note("ruin every copy of the metadata");
        Ok(damage::ruin_metadata(&self.disk()?, rng)?)
    }

    /// After a power loss: takes the disk off the record of those that drop syncs, as if it were another.
    pub fn forget_dropped_syncs(&self) {
        let files = [&self.data_dir, &self.cache_dir].into_iter().flat_map(fs::read_dir).flatten().flatten();
        let is_record =
            |file: &fs::DirEntry| file.file_name().to_string_lossy().starts_with(caulk_storage::DROPS_SYNCS);
        files.filter(is_record).for_each(|file| _ = fs::remove_file(file.path()));
    }

    /// Leaves the data directory empty.
    pub fn wipe(&self) -> Result<()> {
        self.note("wipe");
        Ok(damage::wipe(&self.disk()?)?)
    }

    /// Copies the data directory as it is at one moment, with the process paused meanwhile.
    pub fn back_up(&mut self) -> Result<Backup> {
        self.note("back up");
        let (disk, was_paused) = (self.disk()?, self.paused);
        self.pause();
        let backup = Backup::take(&disk);
        if !was_paused {
            self.resume();
        }
        Ok(backup?)
    }

    pub fn restore(&self, backup: &Backup) -> Result<()> {
        self.note("put an old copy back");
        Ok(backup.put_back(&self.disk()?)?)
    }

    pub fn describe(&self) -> String {
        match self.status() {
            Ok(Status { state, role, term, last_index, commit_index, damage, detail, .. }) => format!(
                "{}: {state:?} {role:?}, term {term}, last {last_index}, commit {commit_index}, \
                 damage {damage:?}: {detail}",
                self.name
            ),
            Err(error) => format!("{}: {error:#}", self.name),
        }
    }

    /// Writes a line of the harness's into the node's log.
    pub fn note(&self, what: impl std::fmt::Display) {
        let line = format!("{} LAB {what}\n", humantime::format_rfc3339_micros(SystemTime::now()));
        // The log is only an aid, and this is called while cleaning up.
        let _ = self.open_log().and_then(|mut log| log.write_all(line.as_bytes()));
    }

    fn open_log(&self) -> std::io::Result<fs::File> {
        fs::File::options().create(true).append(true).open(&self.log)
    }

    /// A process that has been waited for is left alone: its id may be another's by now.
    fn signal(&mut self, signal: Signal) -> bool {
        let alive = self.exited().is_none();
        self.process
            .as_ref()
            .is_some_and(|child| alive && kill_process(Pid::from_child(child), signal).is_ok())
    }

    fn reap(&mut self) -> Option<ExitStatus> {
        self.signal(Signal::KILL);
        self.paused = false;
        self.process.take()?.wait().ok()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.crash();
    }
}

pub(super) fn peer_address(client_address: SocketAddr) -> SocketAddr {
    SocketAddr::new(client_address.ip(), client_address.port() + 1)
}

/// `GET /metrics`.
pub fn metrics_at(endpoint: &str) -> Result<String> {
    Ok(HTTP.get(format!("{endpoint}/metrics")).call()?.body_mut().read_to_string()?)
}

/// `GET /status`.
pub fn status_at(endpoint: &str) -> Result<Status> {
    let body = HTTP.get(format!("{endpoint}/status")).call()?.body_mut().read_to_string()?;
    let parse = || {
        let mut status: serde_json::Value = serde_json::from_str(&body)?;
        // Builds that we compare with give only the members' names.
        if status["members"][0].is_string() {
            status["members"] = serde_json::json!([]);
        }
        serde_json::from_value(status)
    };
    parse().with_context(|| format!("not a status: {body}"))
}

/// Removes all that a directory holds.
pub fn empty(dir: &Path) -> Result<()> {
    fs::create_dir_all(dir)?;
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        let removed = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        match removed {
            // Nodes that share a machine may lose power on several threads at once.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            other => other.with_context(|| format!("removing {}", path.display()))?,
        }
    }
    Ok(())
}
