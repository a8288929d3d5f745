//! Clients that keep a real cluster busy through its public interface, and record all that they send and get.
//!
//! They take no notice of faults: they call any node, dead or alive, and never retry a write.

mod keys;
mod kv;
mod leases;
mod log;
mod watches;

pub use keys::value;

use crate::cluster::{BACKGROUND, Cluster, PROMISED_RECOVERY, poll};
use crate::grpc::{Failure, Pool, Request as GrpcRequest, plain};
use crate::history::{Call, History, Outcome, Request, Revision};
use anyhow::{Context, Result, bail};
use caulk_server::dial::DialArgs;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use tonic::Code;

/// Longer than a node's own limit, so that its answer is heard if it gives one.
const CALL_TIMEOUT: Duration = Duration::from_secs(14);
/// A client that works in sequence moves on to another node after this.
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
const BULK_IN_FLIGHT: usize = 128;
const VIOLATIONS_SHOWN: usize = 10;

pub struct Clients {
    /// Whether the load compacts the store, which would cut short the watches of any other load.
    pub compacts: bool,
    shared: Arc<Shared>,
    /// Stopped first, so that the watchers can be seen to catch up.
    writers: JoinSet<()>,
    watchers: JoinSet<()>,
}

struct Shared {
    start: Instant,
    /// How long a client rests between two calls.
    rest: Duration,
    dial: DialArgs,
    nodes: Mutex<Vec<Arc<Pool>>>,
    history: Mutex<History>,
    progress: Mutex<Progress>,
}

/// How the clients are faring.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    pub answered: u64,
    pub writes_acknowledged: u64,
    pub errors: u64,
    pub last_error: String,
    /// Answers of `DATA_LOSS`.
    pub losses_reported: u64,
    /// When the latest write that has been acknowledged was sent.
    last_write_sent: Option<Instant>,
    last_written: Revision,
    /// The watcher that follows the writes has seen all before this.
    watched: Revision,
    /// A recovery has been forced on purpose, so an append may be refused for naming a receipt that is trimmed.
    was_recovered: bool,
}

impl Clients {
    /// Clients that do nothing until they are told to.
    pub fn idle(cluster: &Cluster, rest: Duration) -> Result<Clients> {
        Clients::idle_at(cluster.fronts(), rest)
    }

    /// Call it before `caulk recover`, if the load is to go on for long afterwards.
    pub fn expect_a_forced_recovery(&self) {
        self.shared.progress.lock().was_recovered = true;
    }

    /// As [`Clients::idle`], for a cluster that someone else runs.
    pub fn idle_at(endpoints: Vec<String>, rest: Duration) -> Result<Clients> {
        Clients::idle_with(plain(&endpoints)?, rest)
    }

    /// The same, with certificates.
    pub fn idle_with(dial: DialArgs, rest: Duration) -> Result<Clients> {
        let nodes =
            dial.endpoints.iter().map(|url| connect(&dial, &url.to_string())).collect::<Result<_>>()?;
        let (history, progress) = Default::default();
        let shared =
            Shared { start: Instant::now(), rest, dial, nodes: Mutex::new(nodes), history, progress };
        Ok(Clients {
            compacts: true,
            shared: Arc::new(shared),
            writers: JoinSet::new(),
            watchers: JoinSet::new(),
        })
    }

    /// Starts the load: about ten writes for each `rest`, and reads, leases, locks and watches beside them.
    pub fn start(&mut self) {
        let _context = BACKGROUND.enter();
        let shared = || self.shared.clone();
        for node in 0..self.shared.nodes.lock().len() {
            self.writers.spawn(kv::put_steadily(shared(), node));
            self.writers.spawn(kv::use_registers(shared(), SHORT_TIMEOUT));
        }
        self.writers.spawn(kv::read_the_past(shared(), self.compacts));
        self.writers.spawn(log::append(shared()));
        self.writers.spawn(log::follow(shared()));
        for _ in 0..2 {
            self.writers.spawn(leases::hold_leases(shared(), SHORT_TIMEOUT));
            self.writers.spawn(leases::hold_locks(shared(), SHORT_TIMEOUT));
        }
        // While commits must age, the hasty ones give up on every write, and would leave no answer to check.
        for _ in 0..2 {
            self.writers.spawn(kv::use_registers(shared(), CALL_TIMEOUT));
            self.writers.spawn(leases::hold_leases(shared(), CALL_TIMEOUT));
            self.writers.spawn(leases::hold_locks(shared(), CALL_TIMEOUT));
        }
        self.watchers.spawn(watches::follow(shared()));
        self.watchers.spawn(watches::replay(shared()));
    }

    /// Calls one more node from now on, as well as all the earlier ones.
    pub fn add_endpoint(&mut self, endpoint: String) -> Result<()> {
        let mut nodes = self.shared.nodes.lock();
        nodes.push(connect(&self.shared.dial, &endpoint)?);
        self.writers.spawn_on(kv::put_steadily(self.shared.clone(), nodes.len() - 1), BACKGROUND.handle());
        Ok(())
    }

    pub fn progress(&self) -> Progress {
        self.shared.progress.lock().clone()
    }

    /// Whether a write that was sent after `moment` has been acknowledged.
    pub fn wrote_since(&self, moment: Instant) -> bool {
        self.shared.progress.lock().last_write_sent.is_some_and(|sent| sent > moment)
    }

    /// When each acknowledged write was sent, and when it was answered.
    pub fn acknowledged(&self) -> Vec<Range<Instant>> {
        let start = self.shared.start;
        let span = |call: &Call| match call.outcome {
            Outcome::Answered { at, answer } if answer.wrote => Some(start + call.sent..start + at),
            _ => None,
        };
        self.shared.history.lock().calls.iter().filter_map(span).collect()
    }

    /// The node of each plain put that was sent during `span`, and has not been acknowledged.
    pub fn unanswered_puts(&self, span: &Range<Instant>) -> Vec<usize> {
        let history = self.shared.history.lock();
        let puts = history.calls.iter().filter(|call| matches!(call.request, Request::LedgerPut));
        let within = puts.filter(|call| span.contains(&(self.shared.start + call.sent)));
        within
            .filter(|call| !matches!(call.outcome, Outcome::Answered { .. }))
            .map(|call| call.node)
            .collect()
    }

    /// Waits, as long as promise 5 allows, for the load to get a new write acknowledged.
    pub fn wait_for_write(&self) -> Result<Duration> {
        let start = Instant::now();
        poll(PROMISED_RECOVERY, || self.wrote_since(start).then(|| start.elapsed())).with_context(|| {
            format!("no write for {PROMISED_RECOVERY:?}; the last error: {}", self.progress().last_error)
        })
    }

    /// Makes one write through a node, and returns its value, which is like no other.
    pub fn write(&self, node: usize) -> Result<Vec<u8>, Failure> {
        let (id, _) = BACKGROUND.block_on(kv::call(&self.shared, node, Request::LedgerPut, CALL_TIMEOUT))?;
        Ok(value(id))
    }

    /// Makes that many writes, as fast as the cluster takes them, and returns their values.
    pub fn write_many(&self, writes: usize) -> Result<Vec<Vec<u8>>, Failure> {
        self.write_each(writes, || self.shared.any_node())
    }

    /// The same, all through one node.
    pub fn write_many_through(&self, node: usize, writes: usize) -> Result<Vec<Vec<u8>>, Failure> {
        self.write_each(writes, || node)
    }

    fn write_each(&self, writes: usize, node: impl Fn() -> usize) -> Result<Vec<Vec<u8>>, Failure> {
        let write = |_| kv::call(&self.shared, node(), Request::LedgerPut, CALL_TIMEOUT);
        let answers = stream::iter(0..writes).map(write).buffered(BULK_IN_FLIGHT);
        BACKGROUND.block_on(answers.map_ok(|(id, _)| value(id)).try_collect())
    }

    /// Ends the load, reads everything back from every node, and returns the violations in the record.
    /// If there are any, the record is written into the cluster's directory.
    pub fn finish(&mut self, cluster: &Cluster) -> Result<Vec<String>> {
        self.finish_at(cluster.endpoints(), &cluster.dir().join("history.txt"))
    }

    /// The same, for a cluster that someone else runs.
    pub fn finish_at(&mut self, endpoints: Vec<String>, evidence: &Path) -> Result<Vec<String>> {
        BACKGROUND.block_on(self.wind_down(endpoints))?;
        let history = self.shared.history.lock();
        let mut violations = history.violations();
        if !violations.is_empty() {
            save(&history, &violations, evidence)?;
            violations.truncate(VIOLATIONS_SHOWN);
        }
        Ok(violations)
    }

    async fn wind_down(&mut self, endpoints: Vec<String>) -> Result<()> {
        let shared = &self.shared;
        self.writers.shutdown().await;
        if !self.watchers.is_empty() {
            watches::expect_caught_up(shared).await;
        }
        self.watchers.shutdown().await;
        let nodes: Vec<_> = endpoints.iter().map(|url| connect(&shared.dial, url)).collect::<Result<_>>()?;
        leases::expect_all_expired(shared, &nodes[0]).await;
        for (node, pool) in nodes.iter().enumerate() {
            let failed = || format!("reading back from node {node}");
            retry(async || kv::read_back(shared, node, pool).await).await.with_context(failed)?;
            retry(async || log::read_back(shared, node, pool).await).await.with_context(failed)?;
        }
        Ok(())
    }
}

impl Shared {
    fn now(&self) -> Duration {
        self.start.elapsed()
    }

    fn node(&self, node: usize) -> Arc<Pool> {
        self.nodes.lock()[node].clone()
    }

    fn any_node(&self) -> usize {
        fastrand::usize(..self.nodes.lock().len())
    }

    /// Calls any node, and gives up on it soon.
    async fn call_any<R: GrpcRequest>(&self, request: R) -> Result<R::Response, Failure> {
        self.call_any_within(SHORT_TIMEOUT, request).await
    }

    async fn call_any_within<R: GrpcRequest>(
        &self,
        patience: Duration,
        request: R,
    ) -> Result<R::Response, Failure> {
        self.answer(patience, self.node(self.any_node()).call(&request)).await
    }

    async fn rest(&self) {
        tokio::time::sleep(self.rest.mul_f64(2.0 * fastrand::f64())).await;
    }

    fn complain(&self, violation: impl std::fmt::Display) {
        self.history.lock().complaints.push(format!("at {:.3?}: {violation}", self.now()));
    }

    /// Waits for a call's answer, and counts it.
    async fn answer<T>(
        &self,
        timeout: Duration,
        call: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let result = tokio::time::timeout(timeout, call).await.unwrap_or(Err(Failure::TimedOut));
        let mut progress = self.progress.lock();
        match &result {
            Ok(_) => progress.answered += 1,
            // Asking for what was compacted or has expired is the client's own doing, and so is giving up early.
            Err(Failure::Status { code: Code::OutOfRange | Code::NotFound, .. }) => {}
            Err(failure) if timeout >= CALL_TIMEOUT && leases::ran_out_in_the_queue(failure) => {}
            Err(Failure::TimedOut) if timeout < CALL_TIMEOUT => {}
            Err(failure) => progress.count_error(failure),
        }
        result
    }
}

impl Progress {
    fn count_error(&mut self, failure: &Failure) {
        self.errors += 1;
        self.losses_reported += u64::from(failure.code() == Some(Code::DataLoss));
        self.last_error = format!("{failure:?}");
    }
}

fn outcome_of<T>(failure: &Failure) -> Outcome<T> {
    if failure.leaves_doubt() { Outcome::Unknown } else { Outcome::Refused }
}

fn connect(dial: &DialArgs, endpoint: &str) -> Result<Arc<Pool>> {
    Pool::of_one_with(dial, endpoint, CALL_TIMEOUT, BACKGROUND.handle()).map(Arc::new)
}

/// Tries again for as long as service may take to resume.
async fn retry<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt().await {
            Ok(done) => return Ok(done),
            Err(error) if start.elapsed() > PROMISED_RECOVERY => {
                bail!("after {PROMISED_RECOVERY:?}: {error:#}")
            }
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

fn save(history: &History, violations: &[String], path: &Path) -> Result<()> {
    let mut file = std::io::BufWriter::new(std::fs::File::create(path)?);
    violations.iter().try_for_each(|violation| writeln!(file, "{violation}"))?;
    history.calls.iter().enumerate().try_for_each(|(id, call)| writeln!(file, "{id} {call:?}"))?;
    history.appends.iter().enumerate().try_for_each(|(id, append)| writeln!(file, "{id} {append:?}"))?;
    history.watches.iter().try_for_each(|watch| writeln!(file, "{watch:?}"))?;
    Ok(file.flush()?)
}
