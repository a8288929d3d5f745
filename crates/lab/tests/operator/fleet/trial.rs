//! A fleet under `caulk dev`, with mutual TLS, and a checked load on each of its clusters.

use crate::{Running, command, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::clients::Clients;
use caulk_lab::cluster::{PROMISED_RECOVERY, poll};
use caulk_lab::grpc::plain;
use caulk_server::dial::DialArgs;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub const FILE: &str = "\
racks:
  r1: m[1-2].example
  r2: m[3-4].example
  r3: m[5-6].example
machine: {disk: 400GB, memory: 64GB, ports: 30000-30099}
tls: {ca: /etc/caulk/ca.pem, cert: /etc/caulk/machine.pem, key: /etc/caulk/machine.key}
settings: {segment-bytes: 1MB, quota-backend-bytes: 512MB, fsync-window: 200ms}
clusters:
  cell-[1-2]: {}
  small: {voters: 3}
";
pub const TLS: &str = "--cacert tls/ca.pem --cert tls/cert.pem --key tls/key.pem";
/// It costs nothing unless the machine is slow.
pub const WAIT: &str = "--wait 60s";

/// A folder in which `caulk` is run.
pub struct Trial {
    _dev: Option<Running>,
    folder: TempDir,
    /// No other test may have its addresses, which follow from the folder's name.
    subnet: (String, UnixListener),
}

impl Trial {
    pub fn without_members() -> Result<Trial> {
        loop {
            let folder = tempfile::tempdir()?;
            let name = folder.path().canonicalize()?.into_os_string();
            let [second, third, ..] = xxhash_rust::xxh3::xxh3_64(name.as_encoded_bytes()).to_le_bytes();
            let subnet = format!("127.{}.{third}", second.clamp(1, 254));
            match UnixListener::bind_addr(&SocketAddr::from_abstract_name(format!("caulk-trial-{subnet}"))?) {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
                claim => return Ok(Trial { _dev: None, folder, subnet: (subnet, claim?) }),
            }
        }
    }

    pub fn start(file: &str) -> Result<Trial> {
        Trial::without_members()?.started(file)
    }

    pub fn started(self, file: &str) -> Result<Trial> {
        let mut trial = self;
        fs::write(trial.path("fleet.yaml"), file)?;
        let log = fs::File::create(trial.path("dev.log"))?;
        let mut dev = trial.command("dev --fleet fleet.yaml --dir .")?;
        trial._dev = Some(Running(dev.stdout(log.try_clone()?).stderr(log).spawn()?));
        wait_for_words(&trial.path("dev.log"), "machines on loopback")?;
        ensure!(
            trial.lock()?["trial"]["subnet"] == trial.subnet.0,
            "it has not the addresses that were claimed"
        );
        Ok(trial)
    }

    pub fn found(file: &str) -> Result<Trial> {
        let trial = Trial::start(file)?;
        trial.caulk(0, &format!("fleet apply --found --timeout 30s {WAIT}"))?;
        Ok(trial)
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn command(&self, line: &str) -> Result<Command> {
        let mut command = command(line)?;
        command.current_dir(self.folder.path());
        Ok(command)
    }

    /// The exit code, and all that was printed.
    pub fn outcome(&self, line: &str) -> Result<(i32, String)> {
        let output = self.command(line)?.output()?;
        let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
        Ok((output.status.code().with_context(|| format!("caulk {line} crashed:\n{printed}"))?, printed))
    }

    pub fn caulk(&self, code: i32, line: &str) -> Result<String> {
        let (ended, printed) = self.outcome(line)?;
        ensure!(ended == code, "caulk {line} ended with {ended}:\n{printed}");
        Ok(printed)
    }

    pub fn json(&self, line: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.caulk(0, &format!("{line} --json"))?)?)
    }

    pub fn says(&self, code: i32, line: &str, words: &str) -> Result<()> {
        let printed = self.caulk(code, line)?;
        ensure!(printed.contains(words), "caulk {line} does not say {words:?}:\n{printed}");
        Ok(())
    }

    /// For an answer that depends on how far the clusters have come.
    pub fn comes_to_say(&self, code: i32, line: &str, words: &str) -> Result<String> {
        let fits = |(ended, printed): &(i32, String)| *ended == code && printed.contains(words);
        let found = poll(PROMISED_RECOVERY, || self.outcome(line).ok().filter(fits));
        Ok(found.with_context(|| format!("caulk {line} never said {words:?}: {:?}", self.outcome(line)))?.1)
    }

    pub fn plan(&self, file: &str, words: &str) -> Result<()> {
        fs::write(self.path("fleet.yaml"), file)?;
        self.says(0, "fleet plan --write", words)
    }

    pub fn lock(&self) -> Result<Value> {
        Ok(serde_json::from_slice(&fs::read(self.path("fleet.lock"))?)?)
    }

    /// The same fleet, as a file that can be planned without the trial's lock.
    pub fn by_address(&self, file: &str) -> Result<String> {
        let lock = self.lock()?;
        let subnet = lock["trial"]["subnet"].as_str().context("no subnet")?;
        Ok(file.replace(" m[", &format!(" {subnet}.[")).replace(".example", ""))
    }

    pub fn order(&self, order: &str) -> Result<()> {
        self.caulk(0, &format!("dev --dir . {order}")).map(drop)
    }

    pub fn dial(&self, members: &[(String, String)]) -> Result<DialArgs> {
        let [cacert, cert, key] = ["ca", "cert", "key"].map(|it| Some(self.path(format!("tls/{it}.pem"))));
        Ok(DialArgs { cacert, cert, key, ..plain(&urls(members))? })
    }

    /// Each cluster's members, as a machine and a client URL.
    pub fn members(&self) -> Result<BTreeMap<String, Vec<(String, String)>>> {
        let mut clusters = BTreeMap::<_, Vec<_>>::new();
        for target in self.json("fleet render prometheus")?.as_array().context("no list")? {
            let text = |path| target.pointer(path).and_then(Value::as_str).map(String::from).context(path);
            let member = (text("/labels/machine")?, format!("https://{}", text("/targets/0")?));
            if text("/labels/role")? == "voter" {
                clusters.entry(text("/labels/cluster")?).or_default().push(member);
            }
        }
        Ok(clusters)
    }
}

impl Drop for Trial {
    /// A member whose folder vanishes would make it again.
    fn drop(&mut self) {
        let lock = fs::read(self.path("fleet.lock"))
            .ok()
            .and_then(|bytes| serde_json::from_slice::<Value>(&bytes).ok());
        let machines =
            lock.iter().filter_map(|lock| lock["machines"].as_object()).flat_map(|all| all.keys().cloned());
        _ = self.order(&format!("power-off {}", Vec::from_iter(machines).join(",")));
    }
}

pub struct Load<'a> {
    trial: &'a Trial,
    /// With every member that it has called, in the order in which the clients number them.
    clusters: BTreeMap<String, (Clients, Vec<(String, String)>)>,
}

impl Load<'_> {
    pub fn start(trial: &Trial) -> Result<Load<'_>> {
        let mut clusters = BTreeMap::new();
        for (name, members) in trial.members()? {
            let mut clients = Clients::idle_with(trial.dial(&members)?, Duration::from_millis(100))?;
            clients.start();
            clients.wait_for_write()?;
            clusters.insert(name, (clients, members));
        }
        Ok(Load { trial, clusters })
    }

    pub fn wait_for_writes(&self) -> Result<()> {
        self.clusters.values().try_for_each(|(clients, _)| clients.wait_for_write().map(drop))
    }

    /// Makes one write that is checked at the end, and returns its value.
    pub fn write(&self, cluster: &str) -> Result<Vec<u8>> {
        poll(PROMISED_RECOVERY, || self.clusters[cluster].0.write(0).ok()).context("a member takes no writes")
    }

    /// Every put that is sent during `step` must be acknowledged, unless its member leaves or is on the `stopped` machine.
    pub fn undisturbed_by(&mut self, stopped: &str, step: impl FnOnce() -> Result<()>) -> Result<()> {
        for (name, members) in self.trial.members()? {
            let (clients, called) = &self.clusters[&name];
            // A client may still be connecting to a member that has just started.
            for node in
                (0..called.len()).filter(|&it| members.contains(&called[it]) && called[it].0 != stopped)
            {
                poll(PROMISED_RECOVERY, || clients.write(node).ok()).context("a member takes no writes")?;
            }
        }
        let began = Instant::now();
        step()?;
        let (span, mut now) = (began..Instant::now(), self.trial.members()?);
        for (name, (clients, called)) in &mut self.clusters {
            let members = now.remove(name).context("a cluster is gone")?;
            let stays = |node: &usize| members.contains(&called[*node]) && called[*node].0 != stopped;
            let failed = || clients.unanswered_puts(&span).into_iter().find(stays).map(|node| &called[node]);
            let answered = poll(PROMISED_RECOVERY, || failed().is_none().then_some(()));
            answered.with_context(|| {
                format!("{name} failed a put to {:?}: {:?}", failed(), clients.progress())
            })?;
            for member in members {
                if !called.contains(&member) {
                    clients.add_endpoint(member.1.clone())?;
                    called.push(member);
                }
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        let members = self.trial.members()?;
        for (name, (mut clients, _)) in self.clusters {
            let violations = clients.finish_at(urls(&members[&name]), &self.trial.path("history.txt"))?;
            ensure!(violations.is_empty(), "{name}: {violations:#?}");
        }
        Ok(())
    }
}

pub fn urls(members: &[(String, String)]) -> Vec<String> {
    members.iter().map(|(_, url)| url.clone()).collect()
}
