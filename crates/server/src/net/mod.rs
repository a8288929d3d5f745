//! Sockets, as both ports use them.

mod names;
mod reach;
#[cfg(test)]
mod tests;

pub(crate) use names::{Addresses, Names};

use crate::admission::{Allowance, Slot};
use crate::settings::Url;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use std::error::Error;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

/// How long a start waits for its own name before it goes by memory. A port is bound only once, so this is longer than for a dial.
const PATIENCE: Duration = Duration::from_millis(250);

/// A connection, with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// As HTTP/1 or HTTP/2 gives it.
pub trait RequestBody:
    http_body::Body<Data = Bytes, Error: Error + Send + Sync> + Send + Unpin + 'static
{
}

impl<B: http_body::Body<Data = Bytes, Error: Error + Send + Sync> + Send + Unpin + 'static> RequestBody
    for B
{
}

/// Bound, but not yet part of any runtime.
pub(crate) struct Port {
    pub tls: bool,
    socket: std::net::TcpListener,
}

impl Port {
    /// 0.0.0.0 comes last, so that it leaves IPv6 to any other URL for its port.
    pub fn bind_all(names: &Arc<Names>, urls: &[Url], allow_plain_text: bool) -> Result<Vec<Port>> {
        let mut urls = Vec::from_iter(urls);
        urls.sort_by_key(|url| (url.port, url.is_wildcard(), url.host.parse() == Ok(Ipv4Addr::UNSPECIFIED)));
        urls.dedup_by(|a, b| a.is_wildcard() && b.is_wildcard() && (a.tls, a.port) == (b.tls, b.port));
        urls.into_iter().map(|url| Port::bind_by(names, url, allow_plain_text)).collect()
    }

    fn bind_by(names: &Arc<Names>, url: &Url, allow_plain_text: bool) -> Result<Port> {
        let address = own_address(names, &url.host).with_context(|| format!("cannot listen on {url}"))?;
        let address = SocketAddr::new(address, url.port);
        ensure!(
            url.tls || allow_plain_text || is_loopback(address),
            "{url} would speak plain text beyond this machine; use https, or say --allow-plain-text"
        );
        let socket = listen(address).with_context(|| format!("cannot listen on {url}"))?;
        Ok(Port { tls: url.tls, socket })
    }

    /// Calls `serve` for each connection that `allowance` admits, for ever.
    pub async fn accept(
        self,
        allowance: &Arc<Allowance>,
        mut serve: impl FnMut(TcpStream, SocketAddr, Slot),
    ) {
        let listener = TcpListener::from_std(self.socket).expect("a runtime can watch one more socket");
        loop {
            match listener.accept().await {
                Ok((stream, from)) => {
                    let from = SocketAddr::new(from.ip().to_canonical(), from.port());
                    if let Some(slot) = allowance.admit(from).await {
                        serve(stream, from, slot);
                    }
                }
                // Out of descriptors or memory, most likely. Others will close theirs.
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    }
}

/// It blocks.
fn own_address(names: &Arc<Names>, host: &str) -> io::Result<IpAddr> {
    if let Ok(address) = host.parse() {
        return Ok(address);
    }
    let choose = |found: Vec<IpAddr>| found.into_iter().min_by_key(IpAddr::is_ipv6);
    tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(async {
        let is_still_ours = |address: &IpAddr| std::net::UdpSocket::bind((*address, 0)).is_ok();
        let remembered = choose(names.remembered(host)).filter(is_still_ours);
        let look_up = names.begin(host).await?;
        if let Some(address) = remembered
            && look_up.clone().prompt_answer(PATIENCE).await.is_none()
        {
            tracing::warn!(
                "no name server has said where {host} is: listening at {address}, where it last was"
            );
            return Ok(address);
        }
        choose(look_up.answer().await?).ok_or_else(|| io::Error::other("the name has no address"))
    })
}

/// As in etcd, either wildcard stands for every address of both families, as far as this machine has them.
fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    if !address.ip().is_unspecified() {
        return listen_at(address);
    }
    listen_at((Ipv6Addr::UNSPECIFIED, address.port()).into()).or_else(|error| {
        if address.is_ipv6() && error.kind() == io::ErrorKind::AddrInUse {
            return Err(error);
        }
        let socket = listen_at((Ipv4Addr::UNSPECIFIED, address.port()).into())?;
        tracing::info!("{address} stands for IPv4 alone, since for IPv6: {error}");
        Ok(socket)
    })
}

fn listen_at(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    if address.ip() == Ipv6Addr::UNSPECIFIED {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(4096)?;
    Ok(socket.into())
}

pub(crate) fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

/// Makes a connection send at once, and break once the other machine has been out of reach for `patience`.
/// A partition or a power loss closes nothing by itself.
pub(crate) fn tune(stream: &TcpStream, patience: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(2 * patience).with_interval(patience))?;
    socket.set_tcp_user_timeout(Some(patience))
}

/// Runs `work`, and reports a timeout as one more I/O error.
pub(crate) async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let late = || io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {limit:?}"));
    tokio::time::timeout(limit, work).await.unwrap_or_else(|_| Err(late()))
}

#[cfg(test)]
pub(crate) async fn connect(url: &Url) -> io::Result<TcpStream> {
    Ok(Names::of_this_process().reach(url, |stream| async { Ok(stream) }).await?.0)
}

#[cfg(test)]
impl Port {
    pub fn bind(url: &Url, allow_plain_text: bool) -> Result<Port> {
        Port::bind_by(Names::of_this_process(), url, allow_plain_text)
    }

    pub fn url(&self) -> Url {
        Url::loopback(self.socket.local_addr().unwrap().port())
    }

    pub fn share(&self) -> Port {
        Port { tls: self.tls, socket: self.socket.try_clone().unwrap() }
    }
}
