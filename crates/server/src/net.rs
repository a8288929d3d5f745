//! Sockets, as both ports use them.

use crate::admission::{Allowance, Slot};
use crate::settings::Url;
use anyhow::{Context, Result, ensure};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// A connection, with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Bound, but not yet part of any runtime.
pub(crate) struct Port {
    pub tls: bool,
    socket: std::net::TcpListener,
}

impl Port {
    pub fn bind(url: &Url, allow_plain_text: bool) -> Result<Port> {
        let addresses = (url.host.as_str(), url.port).to_socket_addrs();
        let address = addresses.ok().and_then(|found| found.min_by_key(SocketAddr::is_ipv6));
        let address =
            address.with_context(|| format!("cannot listen on {url}: the name does not resolve"))?;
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

fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(4096)?;
    Ok(socket.into())
}

pub(crate) fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

pub(crate) async fn connect(url: &Url) -> io::Result<TcpStream> {
    let mut failure = io::Error::other("the name has no address");
    for address in tokio::net::lookup_host((url.host.as_str(), url.port)).await? {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // The kernel may pick, as this end's port, the listening port of another node that is down. That node must
        // still be able to bind it when it restarts.
        socket.set_reuseaddr(true)?;
        socket.set_nodelay(true)?;
        match socket.connect(address).await {
            // It may even pick the port that is being dialled, and join the socket to itself.
            Ok(stream) if stream.local_addr()? == address => {
                failure = io::ErrorKind::ConnectionRefused.into()
            }
            Ok(stream) => return Ok(stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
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
impl Port {
    pub fn url(&self) -> Url {
        Url::loopback(self.socket.local_addr().unwrap().port())
    }

    pub fn share(&self) -> Port {
        Port { tls: self.tls, socket: self.socket.try_clone().unwrap() }
    }
}
