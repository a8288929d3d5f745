//! Ordinary gRPC calls, made straight on HTTP/2.
//!
//! The generator shares its machine with the servers that it measures, so it leaves out the layers of a
//! general client. Like etcd's own client, it spreads calls over all live endpoints and never retries one.

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use caulk_server::Url;
use caulk_server::dial::{DialArgs, Dialer};
use h2::client::{ResponseFuture, SendRequest};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderValue, Uri, header};
use parking_lot::Mutex;
use prost::Message;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const WINDOW_BYTES: u32 = 16 << 20;
/// A flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;

#[derive(Clone)]
pub struct Endpoint {
    url: Url,
    authority: Authority,
    dialer: Dialer,
}

/// How to reach `urls` with no certificates.
pub fn plain(urls: &[String]) -> Result<DialArgs> {
    let endpoints = urls.iter().map(|url| url.parse().map_err(anyhow::Error::msg)).collect::<Result<_>>()?;
    Ok(DialArgs { endpoints, cacert: None, cert: None, key: None })
}

impl Endpoint {
    pub fn all(args: &DialArgs) -> Result<Vec<Endpoint>> {
        let dialer = args.dialer_offering(&["h2"])?;
        let endpoint = |url: &Url| {
            Ok(Endpoint { url: url.clone(), authority: url.authority().parse()?, dialer: dialer.clone() })
        };
        args.endpoints.iter().map(endpoint).collect()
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
    Status { code: u8, message: String },
}

impl Failure {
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
struct Link {
    endpoint: Endpoint,
    sender: Mutex<Option<SendRequest<Bytes>>>,
}

impl Link {
    async fn maintain(self: Arc<Link>) {
        loop {
            // Whatever the cause, calls avoid this link until it is back, and those under way fail by themselves.
            let _ = self.connect().await;
            *self.sender.lock() = None;
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    async fn connect(&self) -> Result<()> {
        let socket = self.endpoint.dialer.connect(&self.endpoint.url).await?;
        let (sender, connection) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            // Late answers to calls that timed out are no reason to hang up.
            .max_local_error_reset_streams(None)
            .handshake(socket)
            .await?;
        *self.sender.lock() = Some(sender);
        Ok(connection.await?)
    }
}

/// Connections to a cluster, used in turn.
pub struct Pool {
    links: Vec<Arc<Link>>,
    turn: AtomicUsize,
    timeout: Duration,
    _maintainers: JoinSet<()>,
}

impl Pool {
    /// One connection to each of `endpoints`, driven by `thread`.
    pub fn new(endpoints: impl IntoIterator<Item = Endpoint>, timeout: Duration, thread: &Handle) -> Pool {
        let link = |endpoint| Arc::new(Link { endpoint, sender: Mutex::new(None) });
        let links: Vec<_> = endpoints.into_iter().map(link).collect();
        let mut maintainers = JoinSet::new();
        for link in &links {
            maintainers.spawn_on(link.clone().maintain(), thread);
        }
        Pool { links, turn: AtomicUsize::new(0), timeout, _maintainers: maintainers }
    }

    /// Waits a moment for every link, so that the first calls are spread like the rest.
    pub async fn settle(&self) {
        for _ in 0..200 {
            if self.connected().len() == self.links.len() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub fn connected(&self) -> Vec<Endpoint> {
        self.links
            .iter()
            .filter(|link| link.sender.lock().is_some())
            .map(|link| link.endpoint.clone())
            .collect()
    }

    pub async fn call<R: Message + Default>(
        &self,
        method: &'static str,
        request: &impl Message,
    ) -> Result<R, Failure> {
        let call = async {
            let (response, mut body) = self.begin(method)?;
            body.send_data(frame(request), true)?;
            let mut replies = Replies::accept(response).await?;
            let reply = replies.next().await?.ok_or(Failure::Garbled)?;
            replies.next::<R>().await?.map_or(Ok(reply), |_| Err(Failure::Garbled))
        };
        self.in_time(call).await
    }

    pub async fn in_time<T>(&self, call: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        tokio::time::timeout(self.timeout, call).await.unwrap_or(Err(Failure::TimedOut))
    }

    /// Opens a stream that runs both ways, and sends `requests` on it.
    pub async fn stream(&self, method: &'static str, requests: &[impl Message]) -> Result<Replies, Failure> {
        let (response, mut body) = self.begin(method)?;
        for request in requests {
            body.send_data(frame(request), false)?;
        }
        Ok(Replies { _requests: Some(body), ..self.in_time(Replies::accept(response)).await? })
    }

    fn begin(&self, method: &'static str) -> Result<(ResponseFuture, h2::SendStream<Bytes>), Failure> {
        for _ in 0..self.links.len() {
            let link = &self.links[self.turn.fetch_add(1, Relaxed) % self.links.len()];
            // A clone may queue behind the server's limit on streams; the original could only once.
            let Some(mut sender) = link.sender.lock().clone() else { continue };
            if let Ok(begun) = sender.send_request(head(&link.endpoint, method), false) {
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
    http::Request::post(uri.build().expect("every part is given"))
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
pub struct Replies {
    body: h2::RecvStream,
    unread: BytesMut,
    /// Held so that the server does not see the stream end.
    _requests: Option<h2::SendStream<Bytes>>,
}

impl Replies {
    async fn accept(response: ResponseFuture) -> Result<Replies, Failure> {
        let (head, body) = response.await?.into_parts();
        if head.headers.contains_key("grpc-status") {
            verdict(&head.headers)?;
        }
        Ok(Replies { body, unread: BytesMut::new(), _requests: None })
    }

    /// `None` once the call has ended well.
    pub async fn next<R: Message + Default>(&mut self) -> Result<Option<R>, Failure> {
        loop {
            if let Some(message) = self.whole_message() {
                return R::decode(message).map(Some).map_err(|_| Failure::Garbled);
            }
            let Some(chunk) = self.body.data().await.transpose()? else {
                return verdict(&self.body.trailers().await?.ok_or(Failure::Broken)?).map(|()| None);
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

fn verdict(headers: &HeaderMap) -> Result<(), Failure> {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    match text("grpc-status").parse().map_err(|_| Failure::Garbled)? {
        0 => Ok(()),
        code => Err(Failure::Status { code, message: text("grpc-message").replace("%20", " ") }),
    }
}
