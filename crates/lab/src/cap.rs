//! One disk and one link for a group of node processes, enforced outside caulk's own budget.
//!
//! The group shares a small file that says when each is next free. A process takes its turn under a lock that
//! dies with it, and then sleeps until that turn is over, as if it waited in the device's queue.

use crate::disk::wall_clock;
use anyhow::{Context, Result};
use caulk_storage::{Disk, File, Origin};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

/// A long call takes many turns, so that short ones pass between them as they would on a device.
const TURN_BYTES: usize = 128 << 10;
/// Idle time that may be made up for. Without it, every sleep's overshoot would be lost to the group.
const BURST: Duration = Duration::from_millis(10);

/// Bytes a second. Zero is no limit, and the link carries its rate each way.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Rates {
    pub disk: u64,
    pub link: u64,
}

#[derive(Clone, Copy)]
pub enum Use {
    Read,
    Write,
    Receive,
    Send,
}

#[derive(Default, Serialize, Deserialize)]
struct Ledger {
    rates: Rates,
    /// The disk, then the link's two directions.
    free_at: [Duration; 3],
    /// For each [`Use`].
    bytes: [u64; 4],
}

pub struct Cap(Mutex<fs::File>);

impl Cap {
    /// The file should be in memory.
    pub fn open(path: &Path) -> io::Result<Cap> {
        let file = fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Cap(Mutex::new(file)))
    }

    pub fn set(&self, rates: Rates) -> io::Result<()> {
        self.update(|ledger| *ledger = Ledger { rates, bytes: ledger.bytes, ..Ledger::default() })
    }

    /// All that the group has moved, for each [`Use`].
    pub fn totals(&self) -> io::Result<[u64; 4]> {
        self.update(|ledger| ledger.bytes)
    }

    /// Takes a turn, and returns how long it is until that ends.
    fn reserve(&self, purpose: Use, bytes: usize, now: Duration) -> io::Result<Duration> {
        self.update(|ledger| {
            ledger.bytes[purpose as usize] += bytes as u64;
            let (rate, free_at) = match purpose {
                Use::Read | Use::Write => (ledger.rates.disk, &mut ledger.free_at[0]),
                Use::Receive => (ledger.rates.link, &mut ledger.free_at[1]),
                Use::Send => (ledger.rates.link, &mut ledger.free_at[2]),
            };
            if rate > 0 {
                *free_at = (*free_at).max(now - BURST) + Duration::from_secs_f64(bytes as f64 / rate as f64);
            }
            free_at.saturating_sub(now)
        })
    }

    fn spend(&self, purpose: Use, bytes: usize) -> io::Result<()> {
        for done in (0..bytes).step_by(TURN_BYTES) {
            std::thread::sleep(self.reserve(purpose, TURN_BYTES.min(bytes - done), wall_clock())?);
        }
        Ok(())
    }

    fn update<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> io::Result<T> {
        let (file, mut bytes) = (self.0.lock(), [0; 128]);
        file.lock()?;
        let result = file.read_at(&mut bytes, 0).and_then(|_| {
            // A new file reads as zeros, which is an empty ledger.
            let mut ledger = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
            let result = change(&mut ledger);
            file.write_all_at(postcard::to_slice(&ledger, &mut bytes).map_err(io::Error::other)?, 0)?;
            Ok(result)
        });
        file.unlock().and(result)
    }
}

/// The flags of `caulk-lab node` that put it under a cap.
#[derive(clap::Args)]
pub struct CapArgs {
    /// Share the disk and link whose rates this file holds
    #[arg(long, value_name = "FILE")]
    cap: Option<PathBuf>,
    /// Pass connections on through the shared link. One that leads to this node's own peer port receives
    #[arg(long, value_name = "LISTEN=TARGET", requires = "cap", value_parser = parse_relay)]
    relay_in: Vec<(SocketAddr, SocketAddr)>,
    /// The same for connections that this node makes
    #[arg(long, value_name = "LISTEN=TARGET", requires = "cap", value_parser = parse_relay)]
    relay_out: Vec<(SocketAddr, SocketAddr)>,
}

fn parse_relay(text: &str) -> Result<(SocketAddr, SocketAddr)> {
    let (listen, target) = text.split_once('=').context("expected LISTEN=TARGET")?;
    Ok((listen.parse()?, target.parse()?))
}

impl CapArgs {
    /// Starts the relays, and returns what puts a disk under the cap. The relays live in the node's own process
    /// so that they lose power with it, and because one process could not hold a fleet's connections.
    pub fn start(self) -> Result<impl FnOnce(Arc<dyn Disk>) -> Arc<dyn Disk>> {
        let cap = self.cap.as_deref().map(Cap::open).transpose()?.map(Arc::new);
        let inward = self.relay_in.into_iter().map(|relay| (relay, [Use::Receive, Use::Send]));
        let relays: Vec<_> = inward
            .chain(self.relay_out.into_iter().map(|relay| (relay, [Use::Send, Use::Receive])))
            .collect();
        if let Some(cap) = cap.as_ref().filter(|_| !relays.is_empty()) {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            for ((listen, target), uses) in relays {
                let listener = runtime
                    .block_on(TcpListener::bind(listen))
                    .with_context(|| format!("binding {listen}"))?;
                runtime.spawn(accept(listener, target, cap.clone(), uses));
            }
            std::thread::Builder::new()
                .name("relay".into())
                .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        }
        Ok(move |disk: Arc<dyn Disk>| match cap {
            Some(cap) => Arc::new(Capped { inner: disk, cap }),
            None => disk,
        })
    }
}

async fn accept(listener: TcpListener, target: SocketAddr, cap: Arc<Cap>, uses: [Use; 2]) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => drop(tokio::spawn(relay(caller, target, cap.clone(), uses))),
            Err(_) => tokio::time::sleep(BURST).await,
        }
    }
}

async fn relay(
    mut caller: TcpStream,
    target: SocketAddr,
    cap: Arc<Cap>,
    [there, back]: [Use; 2],
) -> io::Result<()> {
    let mut callee = TcpStream::connect(target).await?;
    [&caller, &callee].iter().try_for_each(|end| end.set_nodelay(true))?;
    let (caller, callee) = (caller.split(), callee.split());
    tokio::select! {
        ended = carry(caller.0, callee.1, &cap, there) => ended,
        ended = carry(callee.0, caller.1, &cap, back) => ended,
    }
}

async fn carry(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, cap: &Cap, purpose: Use) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(TURN_BYTES);
    while from.read_buf(&mut buffer).await? > 0 {
        let wait = cap.reserve(purpose, buffer.len(), wall_clock())?;
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        to.write_all(&buffer).await?;
        buffer.clear();
    }
    Ok(())
}

/// A disk, or one of its files.
struct Capped<T> {
    inner: T,
    cap: Arc<Cap>,
}

impl Disk for Capped<Arc<dyn Disk>> {
    fn block_bytes(&self) -> u64 {
        self.inner.block_bytes()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.inner.list()
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Capped { inner: self.inner.open(name)?, cap: self.cap.clone() }))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Capped { inner: self.inner.create(name)?, cap: self.cap.clone() }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
}

impl File for Capped<Box<dyn File>> {
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.inner.read(offset, into)?;
        self.cap.spend(Use::Read, bytes).map(|()| bytes)
    }

    fn write(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        self.cap.spend(Use::Write, blocks.len())?;
        self.inner.write(offset, blocks)
    }

    fn set_len(&self, bytes: u64) -> io::Result<()> {
        self.inner.set_len(bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn origin(&self) -> io::Result<Origin> {
        self.inner.origin()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_queue_for_one_disk_and_not_for_the_link() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let [one, other] = [(); 2].map(|()| Cap::open(file.path()).unwrap());
        let (now, second) = (Duration::from_secs(100), Duration::from_secs(1));
        assert_eq!(one.reserve(Use::Read, 1000, now).unwrap(), Duration::ZERO, "no limit yet");

        one.set(Rates { disk: 1000, link: 1000 }).unwrap();
        assert_eq!(one.reserve(Use::Read, 1000, now).unwrap(), second - BURST);
        assert_eq!(other.reserve(Use::Write, 1000, now).unwrap(), 2 * second - BURST);
        assert_eq!(other.reserve(Use::Send, 1000, now).unwrap(), second - BURST);
        assert_eq!(one.totals().unwrap(), [2000, 1000, 0, 1000]);
    }
}
