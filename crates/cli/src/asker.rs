//! Asks thousands of nodes at once, without taking its own slowness for their silence (W110).

use anyhow::{Result, anyhow};
use caulk_node::Status;
use caulk_server::Url;
use caulk_server::dial::Dialer;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

/// So many that a fleet with a dead rack costs one timeout, and not one for each batch.
const MAX_CONNECTIONS: u64 = 8192;
/// Questions in their first [`SLICE`]. With more, a node's half of a handshake could grow stale while it waits for ours.
const MAX_NEW: usize = 512;
/// A timeout is used up in steps of this length, each of which counts no more however late this process returns to it.
const SLICE: Duration = Duration::from_millis(50);
/// However short the timeout, a question gets several times the turns that it needs.
const MIN_SLICES: u32 = 20;
/// For the dialer, whose own timeout goes by the clock.
const NEVER: Duration = Duration::MAX;
/// Enough for the handshakes of 6,000 members to take a fraction of a second.
const MAX_THREADS: usize = 8;

/// What one endpoint said, or why it said nothing.
pub struct Answer {
    pub endpoint: Url,
    pub status: Result<Status, String>,
}

pub struct Asker {
    pub dialer: Dialer,
    timeout: Duration,
    connections: Semaphore,
    new: Arc<Semaphore>,
}

impl Asker {
    /// `timeout` is how long a node may take. Time that this process spends on other things is not part of it.
    pub fn new(dialer: Dialer, timeout: Duration) -> Asker {
        let connections = (caulk_server::process::raise_file_limit() / 2).min(MAX_CONNECTIONS);
        let connections = Semaphore::new(connections as usize);
        Asker { dialer, timeout, connections, new: Arc::new(Semaphore::new(MAX_NEW)) }
    }

    pub async fn status(&self, endpoint: Url) -> Answer {
        let (dialer, url) = (self.dialer.clone(), endpoint.clone());
        let status = match Dialer::look_up(&url).await {
            Ok(()) => self.ask(async move { dialer.status(&url, NEVER).await }).await,
            Err(error) => Err(error.into()),
        };
        Answer { endpoint, status: status.map_err(|error| format!("{error:#}")) }
    }

    /// `None` if a connection can be made, or if the failure is this machine's own.
    pub async fn why_unreachable(&self, url: Url) -> Option<String> {
        use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable, TimedOut};
        if let Err(error) = Dialer::look_up(&url).await {
            return Some(error.to_string());
        }
        let connect = async move { Ok(Dialer::plain().connect(&Url { tls: false, ..url }).await.err()) };
        match self.ask(connect).await {
            Ok(failure) => failure
                .filter(|it| {
                    matches!(it.kind(), ConnectionRefused | HostUnreachable | NetworkUnreachable | TimedOut)
                })
                .map(|it| it.to_string()),
            Err(late) => Some(late.to_string()),
        }
    }

    /// The members whose client URL the node at `url` knows, by peer address.
    pub async fn client_urls(&self, url: Url) -> Result<Vec<(String, Url)>> {
        Dialer::look_up(&url).await?;
        let dialer = self.dialer.clone();
        self.ask(async move { dialer.client_urls(&url, NEVER).await }).await
    }

    async fn ask<T: Send + 'static>(
        &self,
        question: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let _connection = self.connections.acquire().await?;
        let mut is_new = Some(self.new.clone().acquire_owned().await?);
        let timeout = self.timeout;
        let slices = (timeout.div_duration_f64(SLICE) as u32).max(MIN_SLICES);
        let patiently = async move {
            tokio::pin!(question);
            for _ in 0..slices {
                if let Ok(answer) = tokio::time::timeout(timeout / slices, &mut question).await {
                    return answer;
                }
                drop(is_new.take());
            }
            Err(anyhow!("no answer within {timeout:?}"))
        };
        tokio::spawn(patiently).await?
    }
}

/// For a command that asks a fleet, whose handshakes would keep one thread busy for seconds.
pub fn runtime() -> tokio::runtime::Builder {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(cores.min(MAX_THREADS));
    builder
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(400);

    #[tokio::test]
    async fn a_busy_asker_does_not_blame_the_node() {
        // As in a handshake, there are several round trips. During each, other work takes the thread for a whole timeout.
        let question = async {
            for _ in 0..3 {
                let (node, reply) = tokio::sync::oneshot::channel();
                tokio::spawn(async {
                    node.send(()).unwrap();
                    std::thread::sleep(TIMEOUT);
                });
                tokio::task::yield_now().await;
                reply.await?;
            }
            Ok(())
        };
        Asker::new(Dialer::plain(), TIMEOUT).ask(question).await.unwrap();
    }

    #[tokio::test]
    async fn a_silent_node_is_given_up_on() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = Url::loopback(listener.local_addr().unwrap().port());
        let answer = Asker::new(Dialer::plain(), TIMEOUT).status(url).await;
        assert_eq!(answer.status, Err("no answer within 400ms".into()));
    }
}
