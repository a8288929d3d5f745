//! Clusters of real processes, with real sockets and files, and the things that can happen to them.
//!
//! The harness uses only what an operator has: the command line, signals, `GET /status` and the files.
//! Every call blocks. Nodes are numbered from zero; node 0 is named `n1`.

mod address;
mod children;
mod keepers;
mod members;
mod network;
mod node;
mod starvation;
pub mod tls;

pub use crate::proxy::Link;
pub use address::Subnet;
pub use children::{ProcessGroup, built, caulk, program};
pub use node::{Node, Program, empty, metrics_at, status_at};
pub use starvation::{StarvedMachine, Theft};

use crate::disk::{PowerLoss, Remains, Rng, wall_clock};
use anyhow::{Context, Result, bail, ensure};
use caulk_node::{Role, State, Status};
use keepers::FIRST_KEEPER;
use network::Network;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

/// Promise 5: service resumes within this time of enough nodes being healthy.
pub const PROMISED_RECOVERY: Duration = Duration::from_secs(30);

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Proxies and clients have threads of their own, so that they go on while the caller blocks.
pub static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4));
    Builder::new_multi_thread().worker_threads(threads).enable_all().build().expect("background threads")
});

#[derive(Clone, Debug)]
pub struct Options {
    pub nodes: usize,
    pub program: Program,
    /// Further flags for every node.
    pub args: Vec<String>,
    /// Each node's `--rack`. If empty, none has a label.
    pub racks: &'static [&'static str],
    /// The `--rack` of each keeper. They need `racks`, and their numbers are [`Cluster::keepers`].
    pub keepers: &'static [&'static str],
    /// Puts a proxy on each directed link between nodes, so that it can be cut or slowed.
    // Off because the proxies take time and descriptors; how much time was not measured. Turn it on for a test that
    // cuts or slows a link. See journal/silent-failures.md.
    pub links: bool,
    /// Makes those links [`Link::Split`] while they have no fault, and puts one in front of each client port too.
    // Off because it delays each message by about 2 ms, which would upset the tests that read the clock. Turn it on
    // where answers are checked. See journal/bugs/w500-a-short-first-read-altered-values.md.
    pub split_links: bool,
    /// How many machines that are added later will have such links too.
    pub spare_machines: usize,
    /// Where the cluster's own directory is made.
    pub parent: PathBuf,
    /// One for each node and then each keeper, if they share machines with other clusters. If empty, each is its own machine.
    pub run_dirs: Vec<PathBuf>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            nodes: 5,
            program: Program::Caulk,
            args: Vec::new(),
            racks: &[],
            keepers: &[],
            links: false,
            split_links: false,
            spare_machines: 0,
            parent: std::env::temp_dir(),
            run_dirs: Vec::new(),
        }
    }
}

impl Options {
    pub fn of_one_that_may_grow() -> Options {
        Options { nodes: 1, args: vec!["--allow-lone-voter-changes".into()], ..Options::default() }
    }
}

/// Dropping it kills its nodes and removes its files. They stay after a panic or [`Cluster::keep`].
pub struct Cluster {
    nodes: Vec<Node>,
    keepers: Vec<Node>,
    network: Network,
    /// Client addresses for machines that are added later.
    spares: VecDeque<SocketAddr>,
    subnet: Subnet,
    dir: TempDir,
    /// Holds the run directories. On a disk, the memo would slow every write.
    memory: TempDir,
}

impl Cluster {
    /// Chooses addresses and directories, and starts nothing.
    pub fn new(options: &Options) -> Result<Cluster> {
        std::fs::create_dir_all(&options.parent)?;
        let dir = tempfile::Builder::new().prefix("caulk-").tempdir_in(&options.parent)?;
        let mut subnet = Subnet::claim()?;
        let hosts =
            (0..options.nodes + options.keepers.len() + options.spare_machines).map(|_| subnet.next_host());
        let spares: VecDeque<_> = hosts.collect::<Result<_>>()?;
        let linked = Vec::from_iter(spares.iter().copied().filter(|_| options.links || options.split_links));
        let healthy = if options.split_links { Link::Split } else { Link::Open };
        let network = Network::between(&linked, subnet.own_ip(), healthy)?;
        let mut cluster = Cluster {
            nodes: Vec::new(),
            keepers: Vec::new(),
            network,
            spares,
            subnet,
            dir,
            memory: memory_dir()?,
        };
        for i in 0..options.nodes {
            let name = format!("n{}", i + 1);
            let mut node = cluster.new_machine(&name, |_| name.clone())?;
            node.program = options.program.clone();
            node.args = options.args.clone();
            node.args.extend(options.racks.get(i).map(|rack| format!("--rack={rack}")));
            node.run_dir =
                options.run_dirs.get(i).cloned().unwrap_or_else(|| cluster.memory.path().join(&name));
            cluster.nodes.push(node);
        }
        let peers = cluster.peers();
        cluster.nodes.iter_mut().for_each(|node| node.peers = peers.clone());
        for (position, rack) in (options.nodes..).zip(options.keepers) {
            let keeper = cluster.add_keeper_machine(rack)?;
            if let Some(run_dir) = options.run_dirs.get(position) {
                cluster[keeper].run_dir = run_dir.clone();
            }
        }
        Ok(cluster)
    }

    /// A blank machine at an address that no other has had. `home` names its directory, given that address.
    fn new_machine(&mut self, name: &str, home: impl Fn(SocketAddr) -> String) -> Result<Node> {
        let host = self.spares.pop_front().map_or_else(|| self.subnet.next_host(), Ok)?;
        let mut node = Node::new(name, &self.dir().join(home(host)), host)?;
        node.routes = self.network.routes(node.peer_address);
        Ok(node)
    }

    /// Every node's peer address, by name.
    pub fn peers(&self) -> BTreeMap<String, SocketAddr> {
        self.nodes.iter().map(|node| (node.name.clone(), node.peer_address)).collect()
    }

    fn peer_addresses(&self, nodes: &[usize]) -> Vec<SocketAddr> {
        nodes.iter().map(|&i| self[i].peer_address).collect()
    }

    /// A new cluster that runs and takes writes, and whose keepers count.
    pub fn found(options: &Options) -> Result<Cluster> {
        let mut cluster = Cluster::new(options)?;
        let founded = cluster.start(&cluster.everyone()).and_then(|()| cluster.init());
        let founded = founded.and_then(|()| cluster.add_keepers(&cluster.keepers()));
        cluster.keep_on_error(founded).map(|()| cluster)
    }

    /// Runs `caulk init` once every node answers.
    pub fn init(&self) -> Result<()> {
        self.wait_for(&self.all(), "an answer", PROMISED_RECOVERY, |_| true)?;
        self.administer(&["init"])
    }

    /// Runs a command of `caulk` on the members' endpoints.
    fn administer(&self, words: &[&str]) -> Result<()> {
        let mut command = match &self[0].program {
            Program::CaulkAt(path) => children::child_command(path, None)?,
            _ => program("caulk")?,
        };
        let output = command.args(words).args(["--endpoints", &self.endpoints().join(",")]).output()?;
        ensure!(
            output.status.success(),
            "caulk {} failed: {}",
            words.join(" "),
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.nodes.len()).collect()
    }

    pub fn all_but(&self, nodes: &[usize]) -> Vec<usize> {
        (0..self.nodes.len()).filter(|i| !nodes.contains(i)).collect()
    }

    pub fn endpoints(&self) -> Vec<String> {
        self.nodes.iter().map(Node::endpoint).collect()
    }

    /// The same, but through the proxies of [`Options::split_links`], if there are any.
    pub fn fronts(&self) -> Vec<String> {
        let front = |node: &Node| format!("{}://{}", node.scheme, self.network.front_of(node.client_address));
        self.nodes.iter().map(front).collect()
    }

    /// Of the nodes and keepers that run.
    pub fn pids(&self) -> Vec<u32> {
        self.nodes.iter().chain(&self.keepers).filter_map(Node::pid).collect()
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Leaves the logs and data in place for a person to look at, and says where.
    pub fn keep(&mut self) -> &Path {
        self.dir.disable_cleanup(true);
        self.dir.path()
    }

    /// Keeps the files if `result` is an error, and adds to it where they are.
    pub fn keep_on_error<T>(&mut self, result: Result<T>) -> Result<T> {
        result.map_err(|error| error.context(format!("the cluster's files are in {}", self.keep().display())))
    }

    pub fn start(&mut self, nodes: &[usize]) -> Result<()> {
        self.network.set_power(&self.peer_addresses(nodes), true);
        nodes.iter().try_for_each(|&i| self[i].start())
    }

    /// SIGKILL, to all of them at the same moment.
    pub fn crash(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&i| self[i].pause());
        nodes.iter().for_each(|&i| self[i].crash());
    }

    /// The same, but their peers see no connection close and no call refused, until [`Cluster::start`].
    pub fn crash_silently(&mut self, nodes: &[usize]) {
        self.network.set_power(&self.peer_addresses(nodes), false);
        self.crash(nodes);
    }

    /// [`Node::power_loss`], for all of them at the same moment.
    pub fn power_loss(&mut self, nodes: &[usize]) -> Result<()> {
        self.crash(nodes);
        nodes.iter().try_for_each(|&i| self[i].power_loss())
    }

    /// The same, after which each is started with `--after-blackout resume`. Any report is then for something that a disk shows.
    pub fn power_loss_then_resume(&mut self, nodes: &[usize]) -> Result<()> {
        self.resume_after_blackouts();
        self.power_loss(nodes)
    }

    /// Each member takes that setting at its next start.
    pub fn resume_after_blackouts(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.resumes = true);
    }

    /// [`Cluster::power_loss`], with disks that `forget` the syncs that they dropped in that much time before it.
    pub fn forgetful_power_loss(
        &mut self,
        nodes: &[usize],
        forget: Duration,
        remains: Remains,
    ) -> Result<()> {
        nodes.iter().try_for_each(|&i| self[i].require_faulty_disk())?;
        // The time is taken before they are reaped, which on a busy machine would use up what they are to forget.
        nodes.iter().for_each(|&i| self[i].pause());
        let loss = PowerLoss { at: wall_clock(), forget, remains };
        self.crash(nodes);
        nodes.iter().try_for_each(|&i| self[i].lose_power(loss, &mut Rng::new()).map(drop))
    }

    /// Puts a blank machine with new addresses in a member's place, not yet started, and returns the old
    /// one as it is.
    pub fn replace(&mut self, i: usize) -> Result<Node> {
        let name = self[i].name.clone();
        let mut new = self.new_machine(&name, |host| format!("{name}-{}", host.ip()))?;
        new.resumes = self[i].resumes;
        let old = &self[i];
        new.program = old.program.clone();
        new.args = old.args.clone();
        new.peers = self.peers();
        new.peers.insert(new.name.clone(), new.peer_address);
        Ok(std::mem::replace(&mut self[i], new))
    }

    /// A blank machine for one more member, not yet started. Returns its number.
    pub fn add_machine(&mut self) -> Result<usize> {
        let name = format!("n{}", self.nodes.len() + 1);
        let mut new = self.new_machine(&name, |_| name.clone())?;
        (new.program, new.args) = (self[0].program.clone(), self[0].args.clone());
        new.args.push("--initial-cluster-state=existing".into());
        new.peers = self.peers();
        new.peers.insert(name, new.peer_address);
        self.nodes.push(new);
        Ok(self.nodes.len() - 1)
    }

    /// Takes a machine out of the harness's care, as it is. Those after it move down by one.
    pub fn take_machine(&mut self, i: usize) -> Node {
        self.nodes.remove(i)
    }

    /// Where the machines that are added next will listen.
    pub fn spare_endpoints(&self) -> Vec<String> {
        self.spares.iter().map(|host| format!("http://{host}")).collect()
    }

    /// Governs the connections that the nodes `from` make to the nodes `to`. Needs [`Options::links`].
    pub fn set_links(&self, from: &[usize], to: &[usize], link: Link) {
        let (from, to) = (self.peer_addresses(from), self.peer_addresses(to));
        self.network.set(from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))), link);
    }

    /// Governs the links both ways between these nodes and all the others.
    pub fn set_border(&self, nodes: &[usize], link: Link) {
        let others = Vec::from_iter(self.everyone().into_iter().filter(|i| !nodes.contains(i)));
        self.set_links(nodes, &others, link);
        self.set_links(&others, nodes, link);
    }

    /// Parts these nodes from the others. Clients still reach everyone.
    pub fn cut_off(&self, nodes: &[usize]) {
        self.set_border(nodes, Link::Cut);
    }

    pub fn heal(&self) {
        self.network.heal();
    }

    /// The node that leads and takes writes, in the highest term if two believe that they do.
    pub fn leader(&self) -> Option<usize> {
        let leads = |i: usize| {
            let status = self[i].status().ok()?;
            (status.role == Role::Leader && status.takes_writes).then_some((status.term, i))
        };
        self.all().into_iter().filter_map(leads).max().map(|(_, i)| i)
    }

    pub fn wait_for_leader(&self) -> Result<usize> {
        poll(PROMISED_RECOVERY, || self.leader()).with_context(|| format!("no leader\n{}", self.describe()))
    }

    /// Waits until each of these nodes is `serving` and knows of no damage.
    pub fn wait_until_serving(&self, nodes: &[usize]) -> Result<Duration> {
        let serving = |status: &Status| status.state == State::Serving && status.damage.is_empty();
        self.wait_for(nodes, "serving", PROMISED_RECOVERY, serving)
    }

    /// Waits until each node is serving, has read all its files and found no damage, and holds no permit.
    pub fn wait_until_whole(&self) -> Result<Duration> {
        self.wait_for(&self.all(), "serving, verified, no damage, no permits", PROMISED_RECOVERY, whole)
    }

    pub fn is_whole(&self) -> bool {
        self.nodes.iter().all(|node| node.status().is_ok_and(|status| whole(&status)))
    }

    /// Stops every node, and has `caulk inspect` look at its files.
    pub fn stop_and_inspect(&mut self) -> Result<()> {
        self.nodes.iter_mut().chain(&mut self.keepers).try_for_each(Node::check_alive)?;
        for node in self.nodes.iter_mut().chain(&mut self.keepers) {
            node.stop().with_context(|| format!("{} did not stop when asked to", node.name))?;
        }
        self.nodes.iter().try_for_each(Node::inspect)
    }

    /// Waits until the status of each of these nodes passes `test`, and says how long that took.
    pub fn wait_for(
        &self,
        nodes: &[usize],
        what: &str,
        patience: Duration,
        test: impl Fn(&Status) -> bool,
    ) -> Result<Duration> {
        let start = Instant::now();
        let passes = |&i: &usize| self[i].status().is_ok_and(|status| test(&status));
        if poll(patience, || nodes.iter().all(passes).then_some(())).is_none() {
            let names: Vec<_> = nodes.iter().map(|&i| &self[i].name).collect();
            bail!("waited {patience:?} in vain for {names:?} to show: {what}\n{}", self.describe());
        }
        Ok(start.elapsed())
    }

    /// A line for each node, for the message of a failure.
    pub fn describe(&self) -> String {
        self.nodes.iter().chain(&self.keepers).map(Node::describe).collect::<Vec<_>>().join("\n")
    }
}

/// A directory of its own in memory, if the system has a place for that.
pub fn memory_dir() -> Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    Ok(builder.prefix("caulk-lab-").tempdir_in("/dev/shm").or_else(|_| builder.tempdir())?)
}

fn whole(status: &Status) -> bool {
    status.state == State::Serving && status.verified && status.damage.is_empty() && status.permits.is_empty()
}

/// Asks until there is an answer, or `patience` has run out.
pub fn poll<T>(patience: Duration, mut ask: impl FnMut() -> Option<T>) -> Option<T> {
    let start = Instant::now();
    loop {
        let answer = ask();
        if answer.is_some() || start.elapsed() >= patience {
            return answer;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

impl Index<usize> for Cluster {
    type Output = Node;

    fn index(&self, i: usize) -> &Node {
        if i < FIRST_KEEPER { &self.nodes[i] } else { &self.keepers[i - FIRST_KEEPER] }
    }
}

impl IndexMut<usize> for Cluster {
    fn index_mut(&mut self, i: usize) -> &mut Node {
        if i < FIRST_KEEPER { &mut self.nodes[i] } else { &mut self.keepers[i - FIRST_KEEPER] }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.describe());
            eprintln!("the cluster's logs and data are kept in {}", self.keep().display());
        }
        self.crash(&self.everyone());
    }
}
