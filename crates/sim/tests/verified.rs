//! When a node may say that it is `verified`. No script can ask that, so this drives three nodes by hand.

use bytes::Bytes;
use caulk_node::kv::{Command, Credential, Op, Put};
use caulk_node::{
    Clock, ClusterId, Config, Configuration, Founding, Job, Machine, Node, Output, Pace, Request, RequestId,
    Status, Time,
};
use caulk_sim::disk::damage::ruin_value;
use caulk_sim::disk::{MemoryDisk, Rng};
use caulk_storage::{Compression, Memory};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const TICK: Duration = Duration::from_millis(5);
const BLOCK_BYTES: u64 = 512;
const VALUE: &[u8] = b"a value that stands only once in each log";
/// The node that each story is about.
const SUBJECT: usize = 2;

/// W1543.
#[test]
fn a_wiped_member_is_not_verified_until_it_has_the_log() {
    let mut cluster = Cluster::with_a_log();
    cluster.disks[SUBJECT] = Arc::new(MemoryDisk::new(BLOCK_BYTES));
    cluster.is_verified_only_after_its_repair();
}

#[test]
fn a_damaged_voter_is_not_verified_until_it_is_repaired() {
    let mut cluster = Cluster::with_a_log();
    assert_eq!(ruin_value(&*cluster.disks[SUBJECT], VALUE, &mut Rng::with_seed(0)).unwrap(), 1);
    cluster.is_verified_only_after_its_repair();
}

struct Cluster {
    clock: Arc<SharedClock>,
    disks: [Arc<MemoryDisk>; 3],
    nodes: Vec<Node>,
    /// While this is set, the jobs that store what the subject has fetched wait here.
    held: Option<Vec<Job>>,
    starts: u64,
}

impl Cluster {
    fn with_a_log() -> Cluster {
        let disks = std::array::from_fn(|_| Arc::new(MemoryDisk::new(BLOCK_BYTES)));
        let mut cluster = Cluster { clock: Arc::default(), disks, nodes: Vec::new(), held: None, starts: 0 };
        cluster.nodes = (0..3).map(|number| cluster.open(number)).collect();
        let id = ClusterId(1);
        let reserve = |node: &mut Node| node.handle_founding(Founding::Reserve(id)).unwrap();
        let configuration =
            Configuration::founding(&Vec::from_iter(cluster.nodes.iter_mut().map(reserve))).unwrap();
        for node in &mut cluster.nodes {
            let configuration = configuration.clone();
            node.handle_founding(Founding::Found { cluster: id, configuration }).unwrap();
        }
        cluster.run(10, drop);
        for (number, value) in [VALUE, b"a later one"].into_iter().enumerate() {
            let put = Put { key: "key".into(), value: Bytes::from_static(value), ..Put::default() };
            let request = Request::Kv { command: Command::Op(Op::Put(put)), serializable: false };
            let id = RequestId(number as u64);
            cluster.nodes[0].handle_request(id, Credential::Anonymous, Default::default(), request);
            cluster.run(5, drop);
        }
        cluster
    }

    fn is_verified_only_after_its_repair(&mut self) {
        self.held = Some(Vec::new());
        self.nodes[SUBJECT] = self.open(SUBJECT);
        self.run(30, |status| assert!(!status.verified, "it is verified without the log: {status:?}"));
        assert!(self.nodes[SUBJECT].status().lacking_bytes > 0);

        for job in self.held.take().unwrap() {
            self.nodes[SUBJECT].handle_done(job.run(&mut Unpaced));
        }
        self.run(30, |status| assert!(!status.verified || status.lacking_bytes == 0, "{status:?}"));
        assert!(self.nodes[SUBJECT].status().verified);
    }

    fn open(&mut self, number: usize) -> Node {
        self.starts += 1;
        let (disk, clock) = (self.disks[number].clone(), self.clock.clone());
        let machine = Machine { disk, memory: Box::new(NoMemo), clock, seed: self.starts };
        Node::open(config(number), machine, &mut Unpaced).unwrap()
    }

    /// Shows `check` the subject's status after each of its steps.
    fn run(&mut self, seconds: u64, check: impl Fn(Status)) {
        let end = self.clock.now() + Duration::from_secs(seconds);
        while self.clock.now() < end {
            *self.clock.0.lock().unwrap() += TICK;
            (0..self.nodes.len()).for_each(|number| self.step(number));
            check(self.nodes[SUBJECT].status());
        }
    }

    fn step(&mut self, number: usize) {
        self.nodes[number].step();
        for output in Vec::from_iter(std::iter::from_fn(|| self.nodes[number].poll_output())) {
            match output {
                Output::Send { to, message, .. } => {
                    let receiver = (0..self.nodes.len()).find(|&it| config(it).me() == to).unwrap();
                    self.nodes[receiver].handle_message(config(number).me(), message.into_bytes());
                }
                Output::Job(job) => match &mut self.held {
                    Some(held) if number == SUBJECT && ["fetch", "segment"].contains(&job.name) => {
                        held.push(job)
                    }
                    _ => self.nodes[number].handle_done(job.run(&mut Unpaced)),
                },
                Output::Reply { result, .. } => _ = result.unwrap(),
                _ => {}
            }
        }
    }
}

fn config(number: usize) -> Config {
    let members = Vec::from_iter((1..=3).map(|it| (format!("n{it}"), format!("http://n{it}:2380"))));
    let (name, address) = members[number].clone();
    Config {
        segment_bytes: 8 << 10,
        io_unit_bytes: 4 << 10,
        compression: Compression::None,
        ..Config::new(name, address, members)
    }
}

#[derive(Default)]
struct SharedClock(Mutex<Time>);

impl Clock for SharedClock {
    fn now(&self) -> Time {
        *self.0.lock().unwrap()
    }

    fn wall_clock(&self) -> u64 {
        1_800_000_000_000_000 + self.now().as_micros() as u64
    }
}

struct Unpaced;

impl Pace for Unpaced {
    fn spend(&mut self, _: u64) {}

    fn make_way(&mut self) {}
}

/// So each start is as after a power loss.
struct NoMemo;

impl Memory for NoMemo {
    fn machine(&self) -> u64 {
        1
    }

    fn load(&mut self) -> Option<Vec<u8>> {
        None
    }

    fn store(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn delete(&mut self) -> io::Result<()> {
        Ok(())
    }
}
