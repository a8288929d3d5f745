//! The well-behaved client, at 127.0.0.1. It never retries, so every error counts.
//!
//! At the leader and at one follower it has a writer, on a connection that lasts, and a visitor. The visitor does what
//! an attack on connections or buffers would deny to a newcomer: it connects, reads a large value, and asks `/livez`.

use super::target::{Target, metrics_address};
use crate::cluster::tls;
use crate::grpc::{Endpoint, Pool};
use anyhow::{Context, Result, ensure};
use caulk_server::proto::etcdserverpb::{PutRequest, RangeRequest, RangeResponse};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(10);
const BETWEEN_WRITES: Duration = Duration::from_millis(5);
const BETWEEN_VISITS: Duration = Duration::from_millis(100);
const LARGE_KEY: &str = "bystander/large";
const LARGE_BYTES: usize = 256 << 10;

pub struct Bystander {
    tasks: JoinSet<()>,
    shared: Arc<Shared>,
    /// Its own, so that it does not queue behind the attacker's tasks.
    runtime: Runtime,
}

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    seen: Mutex<Seen>,
}

#[derive(Default)]
pub struct Seen {
    pub writes: u64,
    /// Between two acknowledgements to one writer.
    pub longest_gap: Duration,
    /// How often each occurred.
    pub errors: BTreeMap<String, u64>,
}

impl Bystander {
    pub fn start(target: &Target) -> Result<Bystander> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let endpoints = Endpoint::all(&tls::dial_args(&target.cluster)?)?;
        let (mut tasks, shared) = (JoinSet::new(), Arc::<Shared>::default());
        runtime.block_on(async {
            for node in [target.leader, target.follower] {
                let connection = connect(&endpoints[node]).await?;
                put(&connection, LARGE_KEY, LARGE_BYTES).await?;
                tasks.spawn(shared.clone().write(connection));
                let probes = metrics_address(&target.cluster[node]);
                tasks.spawn(shared.clone().visit(endpoints[node].clone(), probes));
            }
            anyhow::Ok(())
        })?;
        Ok(Bystander { tasks, shared, runtime })
    }

    /// Waits for the calls that are under way, so that a stall at the very end counts too.
    pub fn finish(self) -> Seen {
        self.shared.stop.store(true, Relaxed);
        self.runtime.block_on(self.tasks.join_all());
        std::mem::take(&mut self.shared.seen.lock())
    }
}

impl Shared {
    async fn write(self: Arc<Self>, connection: Pool) {
        let mut acknowledged_at = Instant::now();
        while !self.stop.load(Relaxed) {
            let result = put(&connection, "bystander/small", 100).await;
            {
                let mut seen = self.seen.lock();
                seen.longest_gap = seen.longest_gap.max(acknowledged_at.elapsed());
                if result.is_ok() {
                    seen.writes += 1;
                    acknowledged_at = Instant::now();
                }
            }
            self.note(result);
            sleep(BETWEEN_WRITES).await;
        }
    }

    async fn visit(self: Arc<Self>, endpoint: Endpoint, probes: SocketAddr) {
        while !self.stop.load(Relaxed) {
            self.note(read_large(&endpoint).await.context("reading on a new connection"));
            let alive = async { timeout(TIMEOUT, ask_livez(probes)).await? };
            self.note(alive.await.context("asking /livez"));
            sleep(BETWEEN_VISITS).await;
        }
    }

    fn note(&self, result: Result<()>) {
        if let Err(error) = result {
            *self.seen.lock().errors.entry(format!("{error:#}")).or_default() += 1;
        }
    }
}

async fn connect(endpoint: &Endpoint) -> Result<Pool> {
    let (connection, began) = (Pool::new([endpoint.clone()], TIMEOUT, &Handle::current()), Instant::now());
    while connection.connected().is_empty() {
        ensure!(began.elapsed() < TIMEOUT, "cannot connect");
        sleep(Duration::from_millis(1)).await;
    }
    Ok(connection)
}

async fn put(connection: &Pool, key: &'static str, bytes: usize) -> Result<()> {
    let request = PutRequest { key: key.into(), value: vec![7; bytes].into(), ..Default::default() };
    connection.call(&request).await.map(drop).context("writing")
}

async fn read_large(endpoint: &Endpoint) -> Result<()> {
    let request = RangeRequest { key: LARGE_KEY.into(), ..Default::default() };
    let found: RangeResponse = connect(endpoint).await?.call(&request).await?;
    ensure!(found.kvs.first().is_some_and(|kv| kv.value.len() == LARGE_BYTES), "the value has gone");
    Ok(())
}

async fn ask_livez(probes: SocketAddr) -> Result<()> {
    let mut socket = tokio::net::TcpStream::connect(probes).await?;
    socket.write_all(b"GET /livez HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").await?;
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await?;
    ensure!(answer.starts_with("HTTP/1.1 200"), "it answers {:?}", answer.lines().next());
    Ok(())
}
