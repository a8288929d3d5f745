//! One client of each service, which knows what every answer must be.

use crate::grpc::{Endpoint, Pool, Replies, plain};
use crate::load::Threads;
use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use caulk_server::proto::{caulk as log, etcdserverpb as etcd, v3lockpb as lock};
use futures_util::future::try_join_all;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use serde_json::json;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;

const VALUE_BYTES: usize = 400;
const LISTED: usize = 100;
const LIST: [&str; 2] = ["/listed/", "/listed0"];
const TTL_SECONDS: i64 = 3600;
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Service {
    Put,
    /// A linearizable read of one key
    Get,
    /// The same of 100 keys
    List,
    /// These three go through the JSON gateway, in HTTP/1.1
    JsonPut,
    JsonGet,
    JsonList,
    /// A grant, and then a revocation
    Lease,
    /// One renewal, on a stream that stays open
    KeepAlive,
    /// Taking and releasing a lock that nobody else wants
    Lock,
    /// The same, with one lock for all clients
    SharedLock,
    /// The log service, which etcd lacks
    Append,
    LogRead,
}

pub struct Client {
    pub thread: Handle,
    pool: Arc<Pool>,
    gateway: http1::SendRequest<Full<Bytes>>,
    /// Nobody else writes this key.
    key: Bytes,
    value: Bytes,
    lease: i64,
    renewals: Replies<etcd::LeaseKeepAliveResponse>,
    /// Its last record in the log service.
    record: Option<log::Record>,
    /// The revision at which the shared lock was last taken, by any client.
    locked_at: Arc<AtomicI64>,
}

/// As much of the gateway's answer to a range as is checked.
#[derive(serde::Deserialize)]
struct JsonRange<'a> {
    #[serde(borrow)]
    kvs: Vec<JsonValue<'a>>,
}

#[derive(serde::Deserialize)]
struct JsonValue<'a> {
    value: &'a str,
}

impl Client {
    /// Those on one thread share a connection to each node, and each has its own to a gateway.
    pub async fn all(urls: &[String], count: usize, threads: &Threads) -> Result<Vec<Client>> {
        let (dial, locked_at, mut pools) = (plain(urls)?, Arc::<AtomicI64>::default(), Vec::new());
        for _ in 0..threads.count().min(count) {
            let thread = threads.next();
            let pool = Pool::new(Endpoint::all(&dial)?, TIMEOUT, thread);
            pool.settle().await;
            pools.push((thread.clone(), Arc::new(pool)));
        }
        let listed = Vec::from_iter((0..LISTED).map(|number| put(format!("{}{number}", LIST[0]).into())));
        try_join_all(listed.iter().map(|request| pools[0].1.call(request))).await?;
        let clients = (0..count).map(|number| {
            let (thread, pool) = &pools[number % pools.len()];
            let address = dial.endpoints[number % urls.len()].authority();
            thread.spawn(Client::new(number, pool.clone(), address, locked_at.clone()))
        });
        try_join_all(clients).await?.into_iter().collect()
    }

    async fn new(
        number: usize,
        pool: Arc<Pool>,
        address: String,
        locked_at: Arc<AtomicI64>,
    ) -> Result<Client> {
        let socket = tokio::net::TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (gateway, connection) = http1::handshake(TokioIo::new(socket)).await?;
        tokio::spawn(connection);
        let first = put(format!("/own/{number}").into());
        pool.call(&first).await?;
        let lease = grant(&pool).await?;
        let mut renewals = pool.stream(&[etcd::LeaseKeepAliveRequest { id: lease }]).await?;
        renewals.next().await?;
        let (thread, etcd::PutRequest { key, value, .. }) = (Handle::current(), first);
        Ok(Client { thread, pool, gateway, key, value, lease, renewals, record: None, locked_at })
    }

    pub async fn use_once(&mut self, service: Service) -> Result<()> {
        let base64 = |bytes: &[u8]| BASE64_STANDARD.encode(bytes);
        match service {
            Service::Put => {
                let request = self.next_put();
                self.pool.call(&request).await?;
            }
            Service::Get => {
                let range = etcd::RangeRequest { key: self.key.clone(), ..Default::default() };
                let kvs = self.pool.call(&range).await?.kvs;
                ensure!(kvs.iter().map(|kv| &kv.value).eq([&self.value]), "a read gave another value");
            }
            Service::List => {
                let [key, range_end] = LIST.map(Bytes::from);
                let list =
                    self.pool.call(&etcd::RangeRequest { key, range_end, ..Default::default() }).await?;
                ensure!(list.kvs.len() == LISTED, "a list lacks keys");
            }
            Service::JsonPut => {
                let etcd::PutRequest { key, value, .. } = self.next_put();
                self.post("/v3/kv/put", json!({"key": base64(&key), "value": base64(&value)})).await?;
            }
            Service::JsonGet => {
                let answer = self.post("/v3/kv/range", json!({"key": base64(&self.key)})).await?;
                let kvs = serde_json::from_slice::<JsonRange>(&answer)?.kvs;
                ensure!(kvs.iter().map(|kv| kv.value).eq([base64(&self.value)]), "a read gave another value");
            }
            Service::JsonList => {
                let [key, end] = LIST.map(|key| base64(key.as_bytes()));
                let answer = self.post("/v3/kv/range", json!({"key": key, "range_end": end})).await?;
                ensure!(
                    serde_json::from_slice::<JsonRange>(&answer)?.kvs.len() == LISTED,
                    "a list lacks keys"
                );
            }
            Service::Lease => {
                _ = self.pool.call(&etcd::LeaseRevokeRequest { id: grant(&self.pool).await? }).await?
            }
            Service::KeepAlive => {
                self.renewals.send(&etcd::LeaseKeepAliveRequest { id: self.lease })?;
                let renewed =
                    self.pool.in_time(self.renewals.next()).await?.context("the stream has ended")?;
                ensure!((renewed.id, renewed.ttl) == (self.lease, TTL_SECONDS), "a lease was not renewed");
            }
            Service::Lock => self.lock([b"/lock", &self.key[..]].concat().into(), &AtomicI64::new(0)).await?,
            Service::SharedLock => self.lock("/lock/shared".into(), &self.locked_at).await?,
            Service::Append => self.record = Some(self.append().await?),
            Service::LogRead => self.read_log().await?,
        }
        Ok(())
    }

    fn next_put(&mut self) -> etcd::PutRequest {
        let request = put(self.key.clone());
        self.value = request.value.clone();
        request
    }

    async fn post(&mut self, path: &'static str, body: serde_json::Value) -> Result<Bytes> {
        let request = http::Request::post(path).header("host", "localhost").body(body.to_string().into())?;
        let exchange = async {
            self.gateway.ready().await?;
            let (head, body) = self.gateway.send_request(request).await?.into_parts();
            let body = body.collect().await?.to_bytes();
            ensure!(head.status.is_success(), "{path} failed: {}", String::from_utf8_lossy(&body));
            Ok(body)
        };
        tokio::time::timeout(TIMEOUT, exchange).await?
    }

    /// A release is a write. So each holder gets the lock at a later revision than the one before it.
    async fn lock(&self, name: Bytes, locked_at: &AtomicI64) -> Result<()> {
        let held = self.pool.call(&lock::LockRequest { name, lease: self.lease }).await?;
        let revision = held.header.context("a lock has no header")?.revision;
        ensure!(locked_at.swap(revision, Relaxed) < revision, "a lock had two holders");
        self.pool.call(&lock::UnlockRequest { key: held.key }).await?;
        Ok(())
    }

    async fn append(&self) -> Result<log::Record> {
        let data = random_value();
        let receipt = self.pool.call(&log::AppendRequest { data: data.clone(), after: None }).await?.receipt;
        Ok(log::Record { receipt, data })
    }

    async fn read_log(&mut self) -> Result<()> {
        let record = match self.record.take() {
            Some(record) => record,
            None => self.append().await?,
        };
        let from = record.receipt.as_ref().context("a record has no receipt")?.index;
        let read = self.pool.call(&log::ReadRequest { from, limit: 1, after: None }).await?;
        ensure!(read.records.first() == Some(self.record.insert(record)), "the log has another record");
        Ok(())
    }
}

fn random_value() -> Bytes {
    let mut value = vec![0; VALUE_BYTES];
    fastrand::fill(&mut value);
    value.into()
}

fn put(key: Bytes) -> etcd::PutRequest {
    etcd::PutRequest { key, value: random_value(), ..Default::default() }
}

async fn grant(pool: &Pool) -> Result<i64> {
    Ok(pool.call(&etcd::LeaseGrantRequest { ttl: TTL_SECONDS, id: 0 }).await?.id)
}
