//! A proxy for the connections that one node makes to another, so that a network can fail on loopback.

use super::BACKGROUND;
use anyhow::Result;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

const BUFFER_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    Open,
    /// Connections are closed, with whatever was on its way, and new ones are closed at once.
    Cut,
    /// Connections stay up and carry nothing. What was sent arrives when the link opens again.
    Silent,
    /// Each connection carries at most this much each way.
    Slow {
        bytes_per_second: u32,
    },
}

pub struct Proxy {
    address: SocketAddr,
    link: watch::Sender<Link>,
    task: JoinHandle<()>,
}

impl Proxy {
    pub fn start(ip: Ipv4Addr, target: SocketAddr) -> Result<Proxy> {
        let listener = std::net::TcpListener::bind((ip, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let _context = BACKGROUND.enter();
        let (link, changes) = watch::channel(Link::Open);
        let task = BACKGROUND.spawn(accept(TcpListener::from_std(listener)?, target, changes));
        Ok(Proxy { address, link, task })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn set(&self, link: Link) {
        self.link.send_replace(link);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn accept(listener: TcpListener, target: SocketAddr, link: watch::Receiver<Link>) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((caller, _)) => drop(connections.spawn(connect(caller, target, link.clone()))),
            // Out of descriptors, most likely. Some come free when connections end.
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn connect(
    mut caller: TcpStream,
    target: SocketAddr,
    mut link: watch::Receiver<Link>,
) -> io::Result<()> {
    if *link.borrow() == Link::Cut {
        return Ok(());
    }
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    let there = carry(from_caller, to_callee, link.clone());
    let back = carry(from_callee, to_caller, link.clone());
    tokio::select! {
        ended = there => ended,
        ended = back => ended,
        _ = link.wait_for(|link| *link == Link::Cut) => Ok(()),
    }
}

async fn carry(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut link: watch::Receiver<Link>,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let bytes = from.read(&mut buffer).await.unwrap_or(0);
        // A silent link does not even carry the news that the other end has gone.
        let now = *link.wait_for(|link| *link != Link::Silent).await.map_err(io::Error::other)?;
        match now {
            _ if bytes == 0 => return Ok(()),
            Link::Cut => return Ok(()),
            Link::Slow { bytes_per_second } => {
                tokio::time::sleep(Duration::from_secs(bytes as u64) / bytes_per_second).await;
            }
            Link::Open | Link::Silent => {}
        }
        to.write_all(&buffer[..bytes]).await?;
    }
}
