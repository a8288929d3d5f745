//! The lab's etcd client, which the load, the recorded clients and the fault tests all use.
//!
//! It shares its machine with the servers that it measures, so it makes gRPC calls straight on HTTP/2, without the
//! layers of a general client. Like etcd's own client, it spreads calls over all live endpoints and never retries one.
//! Tests of how caulk looks to other people's clients use those clients instead.

mod methods;
mod watch;

pub use methods::Request;
pub use watch::{WatchChecker, WatchStream};

use anyhow::{Result, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use caulk_server::Url;
use caulk_server::dial::{DialArgs, Dialer};
use h2::client::{ResponseFuture, SendRequest};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderValue, Uri, header};
use parking_lot::Mutex;
use prost::Message;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tonic::Code;

const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// For a pool of one node. After a partition, TCP's own next attempt could be a minute away.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const WINDOW_BYTES: u32 = 16 << 20;
/// A flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;

#[derive(Clone)]
pub struct Endpoint {
    url: Url,
    authority: Authority,
    dialer: Dialer,
    /// Shared by its clones.
    in_use: Arc<AtomicBool>,
    /// For most calls, and for compactions.
    tokens: Option<[HeaderValue; 2]>,
    /// What each call tells the server of its deadline.
    grpc_timeout: Option<HeaderValue>,
}

/// How to reach `urls` with no certificates.
pub fn plain(urls: &[String]) -> Result<DialArgs> {
    let endpoints = urls.iter().map(|url| url.parse().map_err(anyhow::Error::msg)).collect::<Result<_>>()?;
    Ok(DialArgs { endpoints, cacert: None, cert: None, key: None, user: None, cluster: None })
}

impl Endpoint {
    pub fn all(args: &DialArgs) -> Result<Vec<Endpoint>> {
        let dialer = args.dialer_offering(&["h2"])?;
        let endpoint = |url: &Url| {
            Ok(Endpoint {
                url: url.clone(),
                authority: url.authority().parse()?,
                dialer: dialer.clone(),
                in_use: Arc::new(true.into()),
                tokens: None,
                grpc_timeout: None,
            })
        };
        args.endpoints.iter().map(endpoint).collect()
    }

    /// Whether pools send it new calls, as when a load balancer adds or drains a machine.
    pub fn set_in_use(&self, in_use: bool) {
        self.in_use.store(in_use, Relaxed);
    }

    fn is_in_use(&self) -> bool {
        self.in_use.load(Relaxed)
    }

    pub fn with_deadline(&self, deadline: Option<Duration>) -> Endpoint {
        let header = |time: Duration| format!("{}m", time.as_millis()).try_into().expect("it is plain text");
        Endpoint { grpc_timeout: deadline.map(header), ..self.clone() }
    }

    pub fn with_tokens(&self, tokens: [HeaderValue; 2]) -> Endpoint {
        Endpoint { tokens: Some(tokens), ..self.clone() }
    }
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.url.fmt(f)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("no endpoint is connected")]
    NotSent,
    #[error("no answer in time")]
    TimedOut,
    #[error("the connection broke")]
    Broken,
    #[error("the answer is not the message that was expected")]
    Garbled,
    #[error("{message}")]
    Status { code: Code, message: String },
}

impl Failure {
    /// The server's code, if it answered.
    pub fn code(&self) -> Option<Code> {
        match self {
            Failure::Status { code, .. } => Some(*code),
            _ => None,
        }
    }

    /// False only if a write that ended so certainly did not happen.
    pub fn leaves_doubt(&self) -> bool {
        match self {
            Failure::NotSent => false,
            Failure::Status { message, .. } => !crate::history::denies_effect(message),
            _ => true,
        }
    }
}

impl From<h2::Error> for Failure {
    fn from(_: h2::Error) -> Failure {
        Failure::Broken
    }
}

/// One connection, remade whenever it breaks.
struct Connection {
    endpoint: Endpoint,
    dial_timeout: Duration,
    sender: Mutex<Option<SendRequest<Bytes>>>,
    /// Ends the pause before the next attempt to connect.
    hurry: Notify,
    /// Announces the end of each attempt, whether it failed or not.
    attempted: Notify,
}

impl Connection {
    async fn maintain(self: Arc<Connection>) {
        loop {
            // Whatever the cause, calls avoid this connection until it is back, and those under way fail by themselves.
            let _ = self.connect().await;
            if self.sender.lock().take().is_none() {
                self.attempted.notify_waiters();
            }
            let _ = tokio::time::timeout(RECONNECT_DELAY, self.hurry.notified()).await;
        }
    }

    /// Unless it is up, makes an attempt to connect now, and waits for that to end.
    async fn dial(&self) {
        let attempted = self.attempted.notified();
        if self.sender.lock().is_none() {
            self.hurry.notify_one();
            attempted.await;
        }
    }

    async fn connect(&self) -> Result<()> {
        let dial = self.endpoint.dialer.connect(&self.endpoint.url);
        let socket = tokio::time::timeout(self.dial_timeout, dial).await??;
        let (sender, connection) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            // Late answers to calls that timed out are no reason to hang up.
            .max_local_error_reset_streams(None)
            .handshake(socket)
            .await?;
        *self.sender.lock() = Some(sender);
        self.attempted.notify_waiters();
        Ok(connection.await?)
    }
}

/// Connections to a cluster, used in turn.
pub struct Pool {
    connections: Vec<Arc<Connection>>,
    /// Whether a call that finds no connection tries to make one. Otherwise it fails at once.
    dials_on_demand: bool,
    turn: AtomicUsize,
    timeout: Duration,
    _maintainers: JoinSet<()>,
}

impl Pool {
    /// One connection to each of `endpoints`, driven by `thread`.
    pub fn new(endpoints: impl IntoIterator<Item = Endpoint>, timeout: Duration, thread: &Handle) -> Pool {
        Pool::dialling(endpoints, Duration::MAX, timeout, thread)
    }

    /// For calls that are meant for one node, whether it is up or not. A call finds it as soon as it listens.
    pub fn of_one(url: &str, timeout: Duration, thread: &Handle) -> Result<Pool> {
        Pool::of_one_with(&plain(&[])?, url, timeout, thread)
    }

    /// The same, with the certificates of `dial`.
    pub fn of_one_with(dial: &DialArgs, url: &str, timeout: Duration, thread: &Handle) -> Result<Pool> {
        let endpoint =
            Endpoint::all(&DialArgs { endpoints: plain(&[url.into()])?.endpoints, ..dial.clone() })?;
        // A handshake waits for the node, as a call does, and not just for its kernel.
        let patience = if endpoint[0].url.tls { timeout.max(DIAL_TIMEOUT) } else { DIAL_TIMEOUT };
        Ok(Pool { dials_on_demand: true, ..Pool::dialling(endpoint, patience, timeout, thread) })
    }

    /// As [`Pool::of_one`], but it is an error if the node does not accept a connection now.
    pub async fn connect(url: &str, timeout: Duration) -> Result<Pool> {
        let pool = Pool::of_one(url, timeout, &Handle::current())?;
        pool.connections[0].dial().await;
        ensure!(!pool.connected().is_empty(), "cannot connect to {url}");
        Ok(pool)
    }

    fn dialling(
        endpoints: impl IntoIterator<Item = Endpoint>,
        dial_timeout: Duration,
        timeout: Duration,
        thread: &Handle,
    ) -> Pool {
        let connection = |endpoint| {
            let (sender, hurry, attempted) = Default::default();
            Arc::new(Connection { endpoint, dial_timeout, sender, hurry, attempted })
        };
        let connections: Vec<_> = endpoints.into_iter().map(connection).collect();
        let mut maintainers = JoinSet::new();
        for connection in &connections {
            maintainers.spawn_on(connection.clone().maintain(), thread);
        }
        Pool {
            connections,
            dials_on_demand: false,
            turn: AtomicUsize::new(0),
            timeout,
            _maintainers: maintainers,
        }
    }

    /// Waits a moment for every connection, so that the first calls are spread like the rest.
    pub async fn settle(&self) {
        for _ in 0..200 {
            if self.connected().len() == self.connections.len() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub fn connected(&self) -> Vec<Endpoint> {
        self.connections
            .iter()
            .filter(|connection| connection.sender.lock().is_some())
            .map(|connection| connection.endpoint.clone())
            .collect()
    }

    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Response, Failure> {
        let call = async {
            let mut replies = self.subscribe(request).await?;
            let reply = replies.next().await?.ok_or(Failure::Garbled)?;
            replies.next().await?.map_or(Ok(reply), |_| Err(Failure::Garbled))
        };
        self.in_time(call).await
    }

    /// Sends the one request of a call that may have many replies.
    pub async fn subscribe<R: Request>(&self, request: &R) -> Result<Replies<R::Response>, Failure> {
        let (response, mut body) = self.begin(R::PATH).await?;
        body.send_data(frame(request), true)?;
        Replies::accept(response).await
    }

    pub async fn in_time<T>(&self, call: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        tokio::time::timeout(self.timeout, call).await.unwrap_or(Err(Failure::TimedOut))
    }

    /// Opens a stream that runs both ways, and sends `requests` on it.
    pub async fn stream<R: Request>(&self, requests: &[R]) -> Result<Replies<R::Response>, Failure> {
        let (response, mut body) = self.begin(R::PATH).await?;
        for request in requests {
            body.send_data(frame(request), false)?;
        }
        Ok(Replies { requests: Some(body), ..self.in_time(Replies::accept(response)).await? })
    }

    async fn begin(&self, method: &'static str) -> Result<(ResponseFuture, h2::SendStream<Bytes>), Failure> {
        if self.dials_on_demand {
            self.connections[0].dial().await;
        }
        for _ in 0..self.connections.len() {
            let connection = &self.connections[self.turn.fetch_add(1, Relaxed) % self.connections.len()];
            if !connection.endpoint.is_in_use() {
                continue;
            }
            // A clone may queue behind the server's limit on streams; the original could only once.
            let Some(mut sender) = connection.sender.lock().clone() else { continue };
            if let Ok(begun) = sender.send_request(head(&connection.endpoint, method), false) {
                return Ok(begun);
            }
        }
        Err(Failure::NotSent)
    }
}

fn head(endpoint: &Endpoint, method: &'static str) -> http::Request<()> {
    let uri = Uri::builder()
        .scheme(if endpoint.url.tls { Scheme::HTTPS } else { Scheme::HTTP })
        .authority(endpoint.authority.clone())
        .path_and_query(PathAndQuery::from_static(method));
    let mut request = http::Request::post(uri.build().expect("every part is given"));
    if let Some(tokens) = &endpoint.tokens {
        request = request.header("token", tokens[usize::from(method.ends_with("/Compact"))].clone());
    }
    if let Some(timeout) = &endpoint.grpc_timeout {
        request = request.header("grpc-timeout", timeout.clone());
    }
    request
        .header(header::CONTENT_TYPE, HeaderValue::from_static("application/grpc"))
        .header(header::TE, HeaderValue::from_static("trailers"))
        .body(())
        .expect("every part is valid")
}

fn frame(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut frame = Vec::with_capacity(PREFIX_BYTES + length);
    frame.put_u8(0);
    frame.put_u32(length as u32);
    message.encode(&mut frame).expect("a vector grows");
    frame.into()
}

/// The server's half of a call.
pub struct Replies<R> {
    body: h2::RecvStream,
    unread: BytesMut,
    /// Held so that the server does not see the stream end.
    requests: Option<h2::SendStream<Bytes>>,
    _kind: PhantomData<R>,
}

impl<R: Message + Default> Replies<R> {
    async fn accept(response: ResponseFuture) -> Result<Replies<R>, Failure> {
        let (head, body) = response.await?.into_parts();
        if head.headers.contains_key("grpc-status") {
            outcome(&head.headers)?;
        }
        Ok(Replies { body, unread: BytesMut::new(), requests: None, _kind: PhantomData })
    }

    /// Another request, on a stream that runs both ways.
    pub fn send(&mut self, request: &impl Request<Response = R>) -> Result<(), Failure> {
        Ok(self.requests.as_mut().ok_or(Failure::NotSent)?.send_data(frame(request), false)?)
    }

    /// `None` once the call has ended well.
    pub async fn next(&mut self) -> Result<Option<R>, Failure> {
        loop {
            if let Some(message) = self.whole_message() {
                return R::decode(message).map(Some).map_err(|_| Failure::Garbled);
            }
            let Some(chunk) = self.body.data().await.transpose()? else {
                return outcome(&self.body.trailers().await?.ok_or(Failure::Broken)?).map(|()| None);
            };
            self.body.flow_control().release_capacity(chunk.len())?;
            self.unread.extend_from_slice(&chunk);
        }
    }

    fn whole_message(&mut self) -> Option<Bytes> {
        let length = self.unread.get(1..PREFIX_BYTES)?.get_u32() as usize;
        (self.unread.len() >= PREFIX_BYTES + length)
            .then(|| self.unread.split_to(PREFIX_BYTES + length).freeze().split_off(PREFIX_BYTES))
    }
}

/// tonic reads the status, so that its text is decoded as any client would.
fn outcome(headers: &HeaderMap) -> Result<(), Failure> {
    if headers.get("grpc-status").is_some_and(|code| code == "0") {
        return Ok(());
    }
    let status = tonic::Status::from_header_map(headers).ok_or(Failure::Garbled)?;
    Err(Failure::Status { code: status.code(), message: status.message().into() })
}
