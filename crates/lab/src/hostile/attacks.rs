//! What a hostile client can do to one port. The trials and the chaos runs both draw on these.
//!
//! Most attacks are a [`Swarm`] of connections that each misbehave in one way, and come back whenever they are closed.

use crate::cluster::{BACKGROUND, PROMISED_RECOVERY, poll};
use anyhow::{Context, Result};
use bytes::Bytes;
use caulk_server::proto::etcdserverpb::{PutRequest, RangeRequest};
use prost::Message;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tonic::transport::{Channel, Endpoint};

const BEFORE_RETURNING: Duration = Duration::from_millis(50);
/// Those that are back already keep the port's queue full. The kernel would try fewer than ten times in 30 s to get a place in it.
const FIRST_CONNECT_PATIENCE: Duration = Duration::from_millis(500);
/// As much as a node reads of one gRPC message.
const LARGEST_MESSAGE_BYTES: usize = 2 << 20;
const PUT: &str = "/etcdserverpb.KV/Put";

/// The address that an attack comes from.
#[derive(Clone, Copy, Debug)]
pub struct Attacker(pub Ipv4Addr);

/// An attack, which lasts until this is dropped.
pub struct Swarm {
    connections: JoinSet<()>,
    /// How many of them have connected at least once.
    arrived: Arc<AtomicUsize>,
}

impl Swarm {
    pub fn wait_until_gathered(&self) -> Result<()> {
        let missing = || self.connections.len() - self.arrived.load(Relaxed);
        poll(PROMISED_RECOVERY, || (missing() == 0).then_some(()))
            .with_context(|| format!("{} of the attacker's connections were never made", missing()))
    }
}

impl Attacker {
    /// A loopback address that is neither 127.0.0.1 nor any node's.
    #[expect(clippy::new_without_default, reason = "each is another")]
    pub fn new() -> Attacker {
        Attacker(Ipv4Addr::new(127, 0, fastrand::u8(1..), fastrand::u8(1..255)))
    }

    pub async fn connect(self, to: SocketAddr) -> io::Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        // A reset leaves no socket in TIME_WAIT, so a flood does not use up the attacker's own ports.
        socket.set_zero_linger()?;
        socket.set_nodelay(true)?;
        socket.bind((self.0, 0).into())?;
        socket.connect(to).await
    }

    /// An ordinary gRPC channel from this address, for attacks that consist of requests.
    pub async fn channel(self, to: SocketAddr) -> Result<Channel> {
        Ok(Endpoint::from_shared(format!("http://{to}"))?
            .local_address(Some(self.0.into()))
            // The HTTP/2 library hangs up when the small frames that it has yet to read outgrow a share of this window. On a
            // busy machine that ended an attack before the server had to. Each stream's window stays as it is.
            .initial_connection_window_size(1 << 30)
            .connect()
            .await?)
    }

    /// Sends `request`, which must ask for the connection to be closed, and returns the whole answer.
    pub fn http(self, to: SocketAddr, request: &str) -> Result<String> {
        BACKGROUND.block_on(async {
            let (mut socket, mut answer) = (self.connect(to).await?, String::new());
            socket.write_all(request.as_bytes()).await?;
            tokio::time::timeout(PROMISED_RECOVERY, socket.read_to_string(&mut answer)).await??;
            Ok(answer)
        })
    }

    /// Keeps `count` connections to `to`, and has each of them `misbehave`.
    pub fn swarm<F>(
        self,
        to: SocketAddr,
        count: usize,
        misbehave: impl Fn(TcpStream) -> F + Clone + Send + 'static,
    ) -> Swarm
    where
        F: Future<Output = Result<()>> + Send,
    {
        let (mut connections, arrived) = (JoinSet::new(), Arc::<AtomicUsize>::default());
        for _ in 0..count {
            let (misbehave, mut first_time) = (misbehave.clone(), Some(arrived.clone()));
            let come_back = async move {
                loop {
                    let patience = if first_time.is_some() { FIRST_CONNECT_PATIENCE } else { Duration::MAX };
                    let Ok(socket) = tokio::time::timeout(patience, self.connect(to)).await else { continue };
                    // The node may be so quick to turn a connection away that connecting itself fails.
                    let reset = |error: &io::Error| error.kind() == io::ErrorKind::ConnectionReset;
                    if socket.as_ref().err().is_none_or(reset) {
                        first_time.take().map(|arrived| arrived.fetch_add(1, Relaxed));
                    }
                    if let Ok(socket) = socket {
                        // It ends in an error when the node defends itself.
                        let _ = misbehave(socket).await;
                    }
                    tokio::time::sleep(BEFORE_RETURNING).await;
                }
            };
            connections.spawn_on(come_back, BACKGROUND.handle());
        }
        Swarm { connections, arrived }
    }
}

/// Says nothing at all.
pub async fn stay_idle(mut socket: TcpStream) -> Result<()> {
    while socket.read(&mut [0; 256]).await? > 0 {}
    Ok(())
}

/// Makes one proper request, so as to pass for a client, and then stays.
pub async fn ask_once_and_stay(mut socket: TcpStream) -> Result<()> {
    socket.write_all(b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n").await?;
    stay_idle(socket).await
}

/// Sends random bytes.
pub async fn send_noise(mut socket: TcpStream) -> Result<()> {
    let mut noise = vec![0; fastrand::usize(1..10_000)];
    fastrand::fill(&mut noise);
    socket.write_all(&noise).await?;
    stay_idle(socket).await
}

/// Sends all of the largest gRPC message but for its last byte.
pub async fn never_end_a_message(socket: TcpStream) -> Result<()> {
    let mut message = vec![0; 5 + LARGEST_MESSAGE_BYTES - 1];
    message[1..5].copy_from_slice(&(LARGEST_MESSAGE_BYTES as u32).to_be_bytes());
    let mut http2 = Http2::start(socket, 1 << 16).await?;
    let (answer, mut body) = http2.begin(PUT).await?;
    body.send_data(message.into(), false)?;
    Ok(answer.await.map(drop)?)
}

/// The same through the JSON gateway, which reads twice as much.
pub async fn never_end_a_json_body(mut socket: TcpStream) -> Result<()> {
    let length = 2 * LARGEST_MESSAGE_BYTES;
    let head = format!("POST /v3/kv/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n\r\n");
    socket.write_all(&[head.into_bytes(), vec![b' '; length - 1]].concat()).await?;
    stay_idle(socket).await
}

/// Asks for `key` 2,000 times, and reads no answer.
pub async fn never_read(socket: TcpStream, key: &'static str) -> Result<()> {
    let request = framed(RangeRequest { key: key.into(), ..Default::default() });
    let (mut http2, mut unread) = (Http2::start(socket, 0).await?, Vec::new());
    for _ in 0..2000 {
        unread.push(http2.call("/etcdserverpb.KV/Range", request.clone()).await?);
    }
    http2.closed().await
}

/// Opens streams that will never be asked for more than their first message, and fills their windows.
pub async fn fill_idle_streams(socket: TcpStream) -> Result<()> {
    static EMPTY_MESSAGES: [u8; 1_000_000] = [0; _];
    let (mut http2, mut open) = (Http2::start(socket, 0).await?, Vec::new());
    for _ in 0..4 {
        let (answer, mut body) = http2.begin("/grpc.health.v1.Health/Watch").await?;
        body.send_data(Bytes::from_static(&EMPTY_MESSAGES), false)?;
        open.push((answer, body));
    }
    http2.closed().await
}

/// Keeps `at_once` puts of `bytes` in flight, all to one key.
pub async fn flood_with_writes(socket: TcpStream, at_once: usize, bytes: usize) -> Result<()> {
    let put = framed(PutRequest { key: "flood".into(), value: vec![7; bytes].into(), ..Default::default() });
    let (mut http2, mut answers) = (Http2::start(socket, 1 << 16).await?, std::collections::VecDeque::new());
    loop {
        answers.push_back(http2.call(PUT, put.clone()).await?);
        if answers.len() == at_once {
            let mut answer = answers.pop_front().expect("it is full").await?.into_body();
            while let Some(part) = answer.data().await {
                answer.flow_control().release_capacity(part?.len())?;
            }
        }
    }
}

fn framed(message: impl Message) -> Bytes {
    [&[0], &(message.encoded_len() as u32).to_be_bytes()[..], &message.encode_to_vec()].concat().into()
}

/// HTTP/2 without the good manners of a gRPC library. Dropping it closes the connection.
struct Http2 {
    sender: h2::client::SendRequest<Bytes>,
    address: SocketAddr,
    connection: JoinSet<Result<(), h2::Error>>,
}

impl Http2 {
    /// The node may send `window` bytes of each answer before it must wait.
    async fn start(socket: TcpStream, window: u32) -> Result<Http2> {
        let address = socket.peer_addr()?;
        let (sender, driver) =
            h2::client::Builder::new().initial_window_size(window).handshake(socket).await?;
        let mut connection = JoinSet::new();
        connection.spawn(driver);
        Ok(Http2 { sender, address, connection })
    }

    async fn begin(&mut self, method: &str) -> Result<(h2::client::ResponseFuture, h2::SendStream<Bytes>)> {
        let head = http::Request::post(format!("http://{}{method}", self.address));
        std::future::poll_fn(|context| self.sender.poll_ready(context)).await?;
        Ok(self.sender.send_request(head.header("content-type", "application/grpc").body(())?, false)?)
    }

    async fn call(&mut self, method: &str, request: Bytes) -> Result<h2::client::ResponseFuture> {
        let (answer, mut body) = self.begin(method).await?;
        body.send_data(request, true)?;
        Ok(answer)
    }

    async fn closed(mut self) -> Result<()> {
        self.connection.join_next().await;
        Ok(())
    }
}
