//! Stands in for the systemd of every machine of a trial: it keeps running the members that the lock has.

use super::order::Order;
use super::process;
use crate::asker::Asker;
use crate::fleet::census::client_url;
use crate::fleet::files::read_lock;
use anyhow::{Context, Result, bail, ensure};
use caulk_fleet::{Lock, Member, Trial, names};
use caulk_server::dial::DialArgs;
use futures_util::future::join_all;
use rustix::process::Signal;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::io::{ErrorKind, Write, stdout};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::process::{Child, Command};

/// How often the lock is read, and members that have ended are started again.
const PAUSE: Duration = Duration::from_millis(500);
const START_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Supervisor {
    lock: Lock,
    trial: Trial,
    flags: Vec<OsString>,
    /// By machine and data directory.
    running: BTreeMap<(String, String), Child>,
    powered_off: BTreeSet<String>,
    /// For the machines that run another program than this one.
    programs: BTreeMap<String, PathBuf>,
    /// Complaints that have been printed, since most would come up again every round.
    said: BTreeSet<String>,
}

impl Supervisor {
    pub fn new(lock: Lock, trial: Trial, flags: Vec<OsString>) -> Supervisor {
        caulk_server::process::raise_file_limit();
        let (running, powered_off, programs, said) = Default::default();
        Supervisor { lock, trial, flags, running, powered_off, programs, said }
    }

    pub async fn start_all(&mut self) -> Result<()> {
        self.start(&self.lock.machines.keys().cloned().collect()).await
    }

    pub async fn stop_all(&mut self) {
        self.stop(Signal::TERM, |_| true).await
    }

    /// Returns only with an error.
    pub async fn attend(&mut self, orders: UnixListener) -> Result<()> {
        loop {
            let caller = tokio::time::timeout(PAUSE, orders.accept()).await;
            if let Err(error) = self.follow_lock().await {
                self.say(format!("{error:#}"));
            }
            if let Ok(caller) = caller {
                let (mut stream, _) = caller?;
                let reply = self.obey(&mut stream).await.map_err(|error| format!("{error:#}"));
                _ = stream.write_all(&serde_json::to_vec(&reply)?).await;
            }
        }
    }

    async fn follow_lock(&mut self) -> Result<()> {
        let newest = read_lock(&self.lock_path())?;
        let old = std::mem::replace(&mut self.lock, newest);
        // Founders must all have been started with the same list of each other.
        let founders = |lock: &Lock, name| {
            lock.clusters.get(name).map(|it| Vec::from_iter(it.members.iter().map(place)))
        };
        let staying = self.lock.clusters.iter().filter(|&(name, cluster)| {
            cluster.is_founded() || founders(&old, name) == founders(&self.lock, name)
        });
        let wanted = BTreeSet::from_iter(staying.flat_map(|(_, cluster)| cluster.processes()).map(place));
        self.stop(Signal::TERM, |place| !wanted.contains(place)).await;
        self.take_ended().into_iter().for_each(|words| self.say(words));
        self.start_missing()
    }

    async fn obey(&mut self, stream: &mut UnixStream) -> Result<String> {
        let mut order = Vec::new();
        tokio::time::timeout(START_TIMEOUT, stream.read_to_end(&mut order)).await??;
        let order: Order = serde_json::from_slice(&order)?;
        let (Order::PowerOff(machines) | Order::PowerOn(machines) | Order::Restart { machines, .. }) = &order;
        let machines = machines.of(&self.lock)?;
        let verb = match order {
            Order::PowerOff(_) => self.power_off(&machines).await.map(|()| "Powered off")?,
            Order::PowerOn(_) => self.start(&machines).await.map(|()| "Powered on")?,
            Order::Restart { program, .. } => {
                self.stop(Signal::TERM, |(machine, _)| machines.contains(machine)).await;
                self.programs
                    .extend(machines.iter().filter_map(|machine| Some((machine.clone(), program.clone()?))));
                self.start(&machines).await.map(|()| "Restarted")?
            }
        };
        Ok(format!("{verb} {}.", names::abbreviate(&machines)))
    }

    async fn power_off(&mut self, machines: &BTreeSet<String>) -> Result<()> {
        self.powered_off.extend(machines.clone());
        self.stop(Signal::KILL, |(machine, _)| machines.contains(machine)).await;
        machines.iter().try_for_each(|machine| match fs::remove_dir_all(self.trial.run_dir(machine)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(error).context("cannot empty a run directory")
            }
            _ => Ok(()),
        })
    }

    /// Returns once every member on these machines answers.
    async fn start(&mut self, machines: &BTreeSet<String>) -> Result<()> {
        self.powered_off.retain(|machine| !machines.contains(machine));
        self.start_missing()?;
        let members = self.lock.members().filter(|(_, member)| machines.contains(&member.machine));
        let mut awaited = Vec::from_iter(members.map(|(_, member)| client_url(&self.lock, member)));
        let (asker, began) = (self.asker()?, Instant::now());
        while let Some(url) = awaited.first() {
            ensure!(began.elapsed() < START_TIMEOUT, "{url} does not answer");
            tokio::time::sleep(Duration::from_millis(50)).await;
            let answers = join_all(awaited.into_iter().map(|url| asker.status(url))).await;
            awaited = answers.into_iter().filter(|it| it.status.is_err()).map(|it| it.endpoint).collect();
            if let Some(words) = self.take_ended().pop() {
                bail!(words);
            }
        }
        Ok(())
    }

    fn asker(&self) -> Result<Asker> {
        let [cacert, cert, key] = self
            .lock
            .tls
            .clone()
            .map(|tls| [tls.ca, tls.cert, tls.key].map(|it| Some(it.into())))
            .unwrap_or_default();
        Ok(Asker::new(
            DialArgs { endpoints: Vec::new(), cacert, cert, key, user: None, cluster: None }
                .dialer_for_many()?,
            4 * PAUSE,
        ))
    }

    fn start_missing(&mut self) -> Result<()> {
        for (cluster, member) in self.lock.members() {
            let machine = &member.machine;
            if self.powered_off.contains(machine) || self.running.contains_key(&place(member)) {
                continue;
            }
            let mut command = Command::new(
                self.programs.get(machine).map_or_else(std::env::current_exe, |it| Ok(it.clone()))?,
            );
            command.args(["serve", "--stop-with-parent", "--fleet"]).arg(self.lock_path());
            command.args(["--cluster", cluster, "--machine", machine]);
            command.args(member.keeper.map(|_| "--keeper")).args(&self.flags);
            let started = fs::create_dir_all(self.trial.disk(machine))
                .and_then(|()| process::start(command, &log(&member.dir)));
            self.running.insert(
                place(member),
                started.with_context(|| format!("cannot start {cluster} on {machine}"))?,
            );
        }
        Ok(())
    }

    async fn stop(&mut self, signal: Signal, is_meant: impl Fn(&(String, String)) -> bool) {
        let processes = self.running.extract_if(.., |place, _| is_meant(place)).map(|(_, process)| process);
        process::stop(processes.collect(), signal).await
    }

    /// Forgets the processes that have ended by themselves, and returns a sentence for each.
    fn take_ended(&mut self) -> Vec<String> {
        let ended = self.running.extract_if(.., |_, process| !matches!(process.try_wait(), Ok(None)));
        let logs = ended.map(|((machine, dir), _)| (machine, log(&dir)));
        logs.map(|(machine, log)| {
            format!("a member on {machine} has ended ({}); see {}", process::last_error(&log), log.display())
        })
        .collect()
    }

    fn say(&mut self, words: String) {
        if self.said.insert(words.clone()) {
            _ = writeln!(stdout(), "warning: {words}");
        }
    }

    fn lock_path(&self) -> PathBuf {
        Path::new(&self.trial.dir).join("fleet.lock")
    }
}

fn place(member: &Member) -> (String, String) {
    (member.machine.clone(), member.dir.clone())
}

fn log(data_dir: &str) -> PathBuf {
    format!("{data_dir}.log").into()
}
