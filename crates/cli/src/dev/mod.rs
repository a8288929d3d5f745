//! `caulk dev`: a local cluster with a process for each node, or a whole fleet.

mod order;
mod process;
mod supervisor;
mod trial;

use crate::keeper;
use anyhow::{Context, Result, bail, ensure};
use caulk_node::{FoundingError, MAX_KEEPERS};
use caulk_server::dial::{DialArgs, Dialer};
use caulk_server::process::StopSignals;
use caulk_server::{Url, admin};
use futures_util::future::{join_all, select_all};
use rustix::process::Signal;
use std::ffi::OsString;
use std::fs;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::{Duration, Instant};
use tokio::process::{Child, Command};

const START_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Dev {
    /// 1, 3 or 5
    #[arg(long, value_name = "N", default_value = "5")]
    nodes: u16,
    /// 0, 1 or 2. They take the ports after the nodes' [default: as --dir was made, or else 2 for 3 or 5 nodes]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(0..=MAX_KEEPERS as i64))]
    keepers: Option<u16>,
    /// Where the nodes keep their data and write their logs
    #[arg(long, global = true, default_value = "caulk-dev")]
    dir: PathBuf,
    /// The first node's client port. Each node takes two ports, one for clients and one for peers
    #[arg(long, default_value = "2379", value_parser = clap::value_parser!(u16).range(1..=65522))]
    port: u16,
    /// Run every member of this fleet file, with an address on loopback for each machine. Its lock goes into --dir
    #[arg(long, value_name = "FILE", conflicts_with_all = ["nodes", "keepers", "port"])]
    fleet: Option<PathBuf>,
    #[command(subcommand)]
    order: Option<order::Order>,
    /// More flags for each `caulk serve`
    #[arg(last = true, value_name = "FLAG")]
    flags: Vec<OsString>,
}

struct Node {
    name: String,
    process: Child,
}

impl Dev {
    pub async fn run(self) -> Result<()> {
        match (&self.order, &self.fleet) {
            (Some(order), _) => order.send(&self.dir),
            (None, Some(file)) => trial::run(file, &self.dir, self.flags).await,
            (None, None) => self.run_cluster().await,
        }
    }

    async fn run_cluster(mut self) -> Result<()> {
        let founded = fs::read_to_string(self.record()).ok();
        let as_founded =
            (0..=MAX_KEEPERS as u16).find(|&it| founded == Some(flags_that_matter(self.nodes, it)));
        self.keepers = self.keepers.or(as_founded);
        self.prepare()?;
        let mut signals = StopSignals::catch()?;
        let mut nodes = (0..self.processes()).map(|node| self.start(node)).collect::<Result<Vec<_>>>()?;
        let result = tokio::select! {
            result = self.attend(&mut nodes) => result,
            () = signals.next() => Ok(()),
        };
        process::stop(nodes.into_iter().map(|node| node.process).collect(), Signal::TERM).await;
        result
    }

    fn prepare(&self) -> Result<()> {
        let dir = self.dir.display();
        ensure!(matches!(self.nodes, 1 | 3 | 5), "--nodes must be 1, 3 or 5");
        ensure!(self.nodes > 1 || self.keepers() == 0, "--keepers needs 3 or 5 --nodes");
        // Otherwise whatever holds the port might be taken for one of these nodes.
        for port in self.port..=self.peer_url(self.processes() - 1).port {
            let free = std::net::TcpListener::bind(("127.0.0.1", port));
            free.with_context(|| format!("cannot listen on port {port}; choose another --port"))?;
        }
        fs::create_dir_all(&self.dir).with_context(|| format!("cannot make {dir}"))?;
        if let Ok(founded) = fs::read_to_string(self.record()) {
            ensure!(
                founded == flags_that_matter(self.nodes, self.keepers()),
                "{dir} holds a cluster made with {}",
                founded.trim()
            );
        }
        Ok(())
    }

    /// Written once the cluster is founded, so that nodes which were wiped do not become a new one.
    fn record(&self) -> PathBuf {
        self.dir.join("founded")
    }

    fn keepers(&self) -> u16 {
        self.keepers.unwrap_or(if self.nodes > 1 { MAX_KEEPERS as u16 } else { 0 })
    }

    /// The keepers are numbered after the voters.
    fn processes(&self) -> u16 {
        self.nodes + self.keepers()
    }

    fn name(&self, node: u16) -> String {
        node.checked_sub(self.nodes).map_or(format!("n{}", node + 1), |keeper| format!("k{}", keeper + 1))
    }

    fn client_url(&self, node: u16) -> Url {
        Url::loopback(self.port + 2 * node)
    }

    fn peer_url(&self, node: u16) -> Url {
        Url::loopback(self.port + 2 * node + 1)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.log"))
    }

    fn start(&self, node: u16) -> Result<Node> {
        let (name, is_keeper) = (self.name(node), node >= self.nodes);
        let members = (0..self.nodes).chain(is_keeper.then_some(node));
        let members: Vec<_> = members.map(|n| format!("{}={}", self.name(n), self.peer_url(n))).collect();
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["serve", "--stop-with-parent", "--name", &name]);
        command.arg("--data-dir").arg(self.dir.join(&name));
        // In the folder, so that deleting it makes the machine forget the cluster too.
        command.arg("--run-dir").arg(self.dir.join("run"));
        command.args(["--listen-client-urls", &self.client_url(node).to_string()]);
        command.args(["--listen-peer-urls", &self.peer_url(node).to_string()]);
        if self.keepers() > 0 {
            command.arg(format!("--rack=r{}", node + 1)).args(is_keeper.then_some("--keeper"));
        }
        command.args(["--initial-cluster", &members.join(",")]).args(&self.flags);
        Ok(Node {
            process: process::start(command, &self.log(&name))
                .with_context(|| format!("cannot start {name}"))?,
            name,
        })
    }

    /// Returns only with an error.
    async fn attend(&self, nodes: &mut Vec<Node>) -> Result<()> {
        let endpoints: Vec<_> = (0..self.nodes).map(|node| self.client_url(node)).collect();
        let takes_writes = tokio::select! {
            result = self.bring_up(&endpoints) => result?,
            (name, _) = next_exit(nodes) => {
                let reason = process::last_error(&self.log(&name));
                bail!("{name} did not start ({reason}); see {}", self.log(&name).display())
            }
        };
        // The cluster goes on if nobody reads this.
        let _ = self.announce(nodes, &endpoints, takes_writes);
        while !nodes.is_empty() {
            let (name, status) = next_exit(nodes).await;
            let _ =
                writeln!(stdout(), "{name} has ended ({status}). It returns when `caulk dev` is run again.");
        }
        bail!("every node has ended")
    }

    /// Whether the cluster takes writes.
    async fn bring_up(&self, endpoints: &[Url]) -> Result<bool> {
        let dialer = Dialer::plain();
        if !self.record().exists() {
            match admin::init(&dialer, endpoints, START_TIMEOUT).await {
                Err(error) if error.downcast_ref() != Some(&FoundingError::AlreadyFounded) => {
                    return Err(error);
                }
                _ => fs::write(self.record(), flags_that_matter(self.nodes, self.keepers()))?,
            }
        }
        let began = Instant::now();
        while began.elapsed() < START_TIMEOUT {
            let asked = join_all(endpoints.iter().map(|url| dialer.status(url, START_TIMEOUT))).await;
            if asked.iter().flatten().any(|status| status.takes_writes)
                && asked.iter().all(|status| status.as_ref().is_ok_and(|status| status.leader.is_some()))
            {
                join_all((self.nodes..self.processes()).map(|node| self.add_keeper(node, endpoints))).await;
                return Ok(true);
            }
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
        Ok(false)
    }

    /// The cluster is of use without it, so a failure is only reported.
    async fn add_keeper(&self, node: u16, endpoints: &[Url]) {
        let dial = DialArgs {
            endpoints: endpoints.to_vec(),
            cacert: None,
            cert: None,
            key: None,
            user: None,
            cluster: None,
        };
        let (name, url) = (self.name(node), self.peer_url(node));
        let add = async { keeper::Run::begin(dial, START_TIMEOUT).await?.add(&name, &[url], |_| ()).await };
        if let Err(error) = add.await {
            _ = writeln!(stdout(), "warning: cannot add the keeper {name}: {error:#}");
        }
    }

    fn announce(&self, nodes: &[Node], endpoints: &[Url], takes_writes: bool) -> std::io::Result<()> {
        let mut out = stdout().lock();
        for (Node { name, process }, url) in nodes.iter().zip((0..).map(|node| self.client_url(node))) {
            let pid = process.id().unwrap_or_default();
            writeln!(out, "{name}  {url}  pid {pid}  log {}", self.log(name).display())?;
        }
        let endpoints = endpoints.iter().map(Url::to_string).collect::<Vec<_>>().join(",");
        let state = if takes_writes { "takes writes" } else { "is not ready yet; `caulk status` says why" };
        writeln!(
            out,
            "\nThe cluster {state}. Ctrl-C stops it, and its data stays in {}.\n",
            self.dir.display()
        )?;
        writeln!(out, "    export CAULK_ENDPOINTS={endpoints}")?;
        writeln!(out, "    export ETCDCTL_ENDPOINTS=$CAULK_ENDPOINTS")?;
        writeln!(out, "    etcdctl put greeting hello\n    caulk status\n")
    }
}

/// Without keepers, these are the words of 0.1.
fn flags_that_matter(nodes: u16, keepers: u16) -> String {
    match keepers {
        0 => format!("--nodes {nodes}\n"),
        _ => format!("--nodes {nodes} --keepers {keepers}\n"),
    }
}

async fn next_exit(nodes: &mut Vec<Node>) -> (String, ExitStatus) {
    let (status, position, _) = select_all(nodes.iter_mut().map(|node| Box::pin(node.process.wait()))).await;
    (nodes.remove(position).name, status.unwrap_or_default())
}
