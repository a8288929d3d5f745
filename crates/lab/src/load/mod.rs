//! A checked load for any etcd v3 cluster, which the benchmarks and drills all share.
//!
//! [`populate`] creates the keys, a [`Load`] works on them and hands out its figures window by window, and
//! [`Checks`] looks for lost writes. All three check what they are told against one [`Keys`].

mod bulk;
mod calls;
mod checks;
mod keys;
mod meter;
mod mix;
mod overtaken;
mod threads;
mod users;
mod values;
mod watch;

pub use bulk::{
    fill_log, fill_log_like, first_read, gather, leader, plant, populate, populate_until, reachable,
};
pub use calls::revision_of;
pub use checks::Checks;
pub use keys::{Keys, Shape};
pub use meter::{Gap, Latencies, NOTABLE_GAP, Stretch, Window};
pub use mix::{Mix, State, Workload};
pub use overtaken::OVERTAKEN;
pub use threads::Threads;
pub use users::{log_in, require_user};
pub use values::Values;
pub use watch::first_event;

use crate::grpc::{Endpoint, Pool};
use calls::Client;
use caulk_server::proto::etcdserverpb::StatusRequest;
use meter::GapMeter;
use std::sync::Arc;
use std::time::{Duration, Instant};
use threads::FineTimer;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

/// Calls that an open loop may have under way on each thread: those of a failover to three nodes. Beyond it they are counted as failed.
const OPEN_CALLS: u32 = 60_000;
/// A little longer than a node's own, with the default settings.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// What one thread carries with ease, so that the generator adds little to the latency that it measures.
const OPERATIONS_PER_THREAD: f64 = 5_000.0;
/// How long a client of a closed loop rests after a failure.
const BACK_OFF: Duration = Duration::from_millis(10);
/// Watchers that make no progress for this long have stopped.
const WATCH_PATIENCE: Duration = Duration::from_secs(10);
/// How long a lone endpoint's own progress may stand in for theirs.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(120);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Calls arrive at random, this many writes a second, whether or not earlier ones were answered.
    Open { rate: u32 },
    /// Each client makes its next call when its last is answered.
    Closed { clients: u32 },
}

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub pace: Pace,
    pub workload: Workload,
    /// Raised, if need be, until each thread has the same number to every endpoint.
    pub connections: usize,
    pub timeout: Duration,
    /// Whether failures of the kind [`OVERTAKEN`] are told from others. That takes a read and a watch for each.
    pub traces_guards: bool,
}

impl Plan {
    pub fn new(pace: Pace) -> Plan {
        Plan {
            pace,
            workload: Workload::default(),
            connections: 40,
            timeout: CALL_TIMEOUT,
            traces_guards: false,
        }
    }

    fn threads_wanted(&self) -> usize {
        match self.pace {
            Pace::Open { rate } => (f64::from(rate) * self.workload.operations_per_write()
                / OPERATIONS_PER_THREAD)
                .ceil() as usize,
            Pace::Closed { clients } => clients as usize,
        }
    }
}

pub struct Load {
    clients: Vec<Arc<Client>>,
    streams: Vec<Arc<watch::Stream>>,
    gaps: Arc<GapMeter>,
    /// Every call under way holds a permit of its client's.
    calls: Vec<Arc<Semaphore>>,
    drivers: JoinSet<()>,
    _watching: JoinSet<()>,
    window_began: Instant,
    has_one_endpoint: bool,
}

impl Load {
    /// The keys must have been populated.
    pub async fn start(endpoints: &[Endpoint], keys: &Arc<Keys>, plan: Plan, threads: &Threads) -> Load {
        let count = plan.threads_wanted().clamp(1, threads.count());
        let links = plan.connections.div_ceil(count * endpoints.len()) * endpoints.len();
        let gaps = Arc::new(GapMeter::new());
        let mut clients = Vec::new();
        for number in 0..count {
            let thread = threads.next().clone();
            let endpoints = endpoints.iter().cloned().cycle().skip(number).take(links);
            let pool = Pool::new(endpoints, plan.timeout, &thread);
            let (keys, gaps, traces_guards) = (keys.clone(), gaps.clone(), plan.traces_guards);
            clients.push(Arc::new(Client {
                thread,
                pool,
                keys,
                gaps,
                traces_guards,
                tally: Default::default(),
            }));
        }
        futures_util::future::join_all(clients.iter().map(|client| client.pool.settle())).await;

        let streams = watch::Stream::plan(&plan.workload, &clients, endpoints.len() as u32);
        let (mut drivers, mut watching) = (JoinSet::new(), JoinSet::new());
        for stream in &streams {
            watching.spawn_on(stream.clone().run(), stream.thread());
        }
        let compaction = compact(clients[0].clone(), streams.clone(), plan.workload.compact_every);
        drivers.spawn_on(compaction, &clients[0].thread);
        let mut calls = Vec::new();
        for (number, client) in clients.iter().enumerate() {
            let permits = Arc::new(Semaphore::new(OPEN_CALLS as usize));
            let driver = Driver { client: client.clone(), workload: plan.workload, permits: permits.clone() };
            drivers.spawn_on(driver.run(plan.pace, number as u32, count as u32), &client.thread);
            calls.push(permits);
        }
        let (window_began, has_one_endpoint) = (Instant::now(), endpoints.len() == 1);
        Load { clients, streams, gaps, calls, drivers, _watching: watching, window_began, has_one_endpoint }
    }

    /// The figures since the last window was taken.
    pub fn take_window(&mut self) -> Window {
        self.take_stretch().window()
    }

    /// The figures of several loads as one: percentiles are of all their calls, and the gap is the longest of any load.
    pub fn take_joint_window(loads: &mut [Load]) -> Window {
        Load::take_joint_stretch(loads).window()
    }

    pub fn take_joint_stretch(loads: &mut [Load]) -> Stretch {
        let mut joint = Stretch::default();
        for one in loads.iter_mut().map(Load::take_stretch) {
            let length = joint.length.max(one.length);
            joint.extend(&one);
            joint.length = length;
        }
        joint
    }

    /// As [`Load::take_window`], for figures that are to be joined to later ones.
    pub fn take_stretch(&mut self) -> Stretch {
        let mut stretch = Stretch::default();
        for client in &self.clients {
            let tally = std::mem::take(&mut *client.tally.lock());
            stretch.tally.add(&tally);
        }
        let length = std::mem::replace(&mut self.window_began, Instant::now()).elapsed();
        Stretch { length, longest_gap: self.gaps.take_longest(), ..stretch }
    }

    /// Discards the figures so far, and returns those of the next `length` of time.
    pub async fn measure(&mut self, length: Duration) -> Window {
        self.take_window();
        tokio::time::sleep(length).await;
        self.take_window()
    }

    /// The gaps of [`NOTABLE_GAP`] or more that have ended since this was last called.
    pub fn take_gaps(&self) -> Vec<Gap> {
        self.gaps.take_notable()
    }

    /// Waits for `deadline`. Of the writes that are acknowledged until then, returns when the newest was due.
    pub fn newest_write_by(&self, deadline: Instant) -> impl Future<Output = Instant> + use<> {
        let gaps = self.gaps.clone();
        gaps.set_deadline(deadline);
        async move {
            tokio::time::sleep_until(deadline.into()).await;
            gaps.newest_in_time()
        }
    }

    /// How long ago the last write was acknowledged.
    pub fn since_last_write(&self) -> Duration {
        self.gaps.open_gap()
    }

    /// Makes no more calls, and waits for those under way to end.
    pub async fn finish_calls(&mut self) {
        self.drivers.shutdown().await;
        for calls in self.calls.iter().filter(|calls| !calls.is_closed()) {
            calls.acquire_many(OPEN_CALLS).await.expect("not closed yet").forget();
            calls.close();
        }
    }

    /// Lets the calls under way end and the watchers catch up. Returns how many watchers never did.
    ///
    /// A node that is catching up may serve no watch until it has. With several endpoints, that is no excuse. With one, the
    /// watchers have not stopped while it is still applying entries.
    pub async fn stop(mut self) -> u64 {
        self.finish_calls().await;
        let (mut progress, mut moved, began) = ((0, 0), Instant::now(), Instant::now());
        loop {
            let behind = self.streams.iter().map(|stream| stream.behind()).sum();
            if behind == 0 {
                return 0;
            }
            if moved.elapsed() > WATCH_PATIENCE {
                let (owed, applied) = (self.clients[0].keys.revision(), self.lone_applied_index().await);
                eprintln!("{behind} watchers have stopped. The last revision is {owed}");
                applied.inspect(|applied| eprintln!("their node has applied entry {applied}"));
                return behind;
            }
            let watched = self.streams.iter().fold(0, |sum: i64, stream| sum.wrapping_add(stream.position()));
            let applied = self.lone_applied_index().await.filter(|_| began.elapsed() < CATCH_UP_PATIENCE);
            let now = (watched, applied.unwrap_or(0).max(progress.1));
            if now != std::mem::replace(&mut progress, now) {
                moved = Instant::now();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// If the load has only one endpoint: how far its state has come. The revision in its status does not tell, since that is
    /// the highest that it has shown, which may be the leader's.
    async fn lone_applied_index(&self) -> Option<u64> {
        let Client { pool, .. } = &**self.clients.first().filter(|_| self.has_one_endpoint)?;
        let status = tokio::time::timeout(STATUS_TIMEOUT, pool.call(&StatusRequest {})).await.ok()?.ok()?;
        Some(status.raft_applied_index)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.calls.iter().for_each(|calls| calls.close());
    }
}

/// Decides when one thread's calls are made. A call is never cancelled: its write would stay in doubt.
#[derive(Clone)]
struct Driver {
    client: Arc<Client>,
    workload: Workload,
    permits: Arc<Semaphore>,
}

impl Driver {
    async fn run(self, pace: Pace, number: u32, drivers: u32) {
        match pace {
            Pace::Open { rate } => {
                self.open_loop(f64::from(rate) / f64::from(drivers)).await.expect("the system has a timer")
            }
            Pace::Closed { clients } => {
                for _ in (number..clients).step_by(drivers as usize) {
                    tokio::spawn(self.clone().closed_loop());
                }
            }
        }
    }

    async fn open_loop(&self, rate: f64) -> std::io::Result<()> {
        let (mut timer, mut random, mut due) = (FineTimer::new()?, fastrand::Rng::new(), Instant::now());
        let operations_per_s = rate * self.workload.operations_per_write();
        loop {
            due += Duration::from_secs_f64(-(1.0 - random.f64()).ln() / operations_per_s);
            timer.sleep_until(due).await?;
            // A generator that has fallen behind never sleeps, and must still read its answers.
            tokio::task::consume_budget().await;
            let Ok(permit) = self.permits.clone().try_acquire_owned() else {
                self.client.tally.lock().count_failures("too many calls were under way to send it".into(), 1);
                continue;
            };
            let operation = self.workload.draw(self.client.keys.shape.keys, &mut random);
            let (client, random) = (self.client.clone(), random.fork());
            tokio::spawn(async move {
                client.perform(operation, due, random).await;
                drop(permit);
            });
        }
    }

    async fn closed_loop(self) {
        let mut random = fastrand::Rng::new();
        while let Ok(_permit) = self.permits.acquire().await {
            let operation = self.workload.draw(self.client.keys.shape.keys, &mut random);
            if !self.client.perform(operation, Instant::now(), random.fork()).await {
                tokio::time::sleep(BACK_OFF).await;
            }
        }
    }
}

/// Compacts up to where the store was one period ago, but never past a watcher.
async fn compact(client: Arc<Client>, streams: Vec<Arc<watch::Stream>>, period: Duration) {
    let mut compacted = 0;
    loop {
        let earlier = client.keys.revision();
        tokio::time::sleep(period).await;
        let revision = streams.iter().map(|stream| stream.position()).fold(earlier, i64::min);
        if revision > compacted {
            client.compact(revision).await;
            compacted = revision;
        }
    }
}
