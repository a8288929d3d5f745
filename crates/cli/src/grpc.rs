//! A gRPC connection to whichever endpoint answers for the cluster that is meant.

use crate::identity::{CONNECT_TIMEOUT, check, endpoint};
use crate::session::{Session, signed_in};
use anyhow::{Result, anyhow, bail};
use caulk_server::dial::{DialArgs, Dialer, Login};
use caulk_server::{Stream, Url};
use hyper_util::rt::TokioIo;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tonic::Code;
use tonic::transport::Channel;

/// Leaves the one that answered first in `endpoints`.
pub async fn connect_to_any(dialer: &Dialer, endpoints: &mut [Url], login: Option<Login>) -> Result<Session> {
    let mut failures = Vec::new();
    for _ in 0..endpoints.len() {
        match connect(dialer.clone(), endpoints[0].clone()).await {
            Ok(channel) => return Ok(Session::new(channel, dialer.cluster(), login)),
            Err(error) => failures.push(format!("{}: {}", endpoints[0], error.root_cause())),
        }
        endpoints.rotate_left(1);
    }
    bail!("no endpoint answers\n{}", failures.join("\n"))
}

/// A session that leaves an endpoint which takes connections but cannot serve, as when it is cut off from its peers.
pub struct Roaming {
    dial: DialArgs,
    dialer: Dialer,
    pub session: Session,
}

impl Roaming {
    pub async fn connect(mut dial: DialArgs) -> Result<Roaming> {
        let dialer = dial.dialer()?;
        let session = connect_to_any(&dialer, &mut dial.endpoints, dial.user.clone()).await?;
        Ok(Roaming { dial, dialer, session })
    }

    pub fn endpoint(&self) -> &Url {
        &self.dial.endpoints[0]
    }

    pub async fn move_on(&mut self) -> Result<()> {
        self.dial.endpoints.rotate_left(1);
        self.session = connect_to_any(&self.dialer, &mut self.dial.endpoints, self.dial.user.clone()).await?;
        Ok(())
    }

    /// Makes `call` on each endpoint in turn, for as long as it fails in a way that `may_repeat` allows.
    pub async fn call<T>(
        &mut self,
        may_repeat: fn(&tonic::Status) -> bool,
        call: impl AsyncFn(Session) -> tonic::Result<T>,
    ) -> tonic::Result<T> {
        let mut tried = Vec::new();
        loop {
            let result = signed_in(async || call(self.session.clone()).await).await;
            if !result.as_ref().is_err_and(may_repeat) {
                return result;
            }
            tried.push(self.endpoint().clone());
            if self.move_on().await.is_err() || tried.contains(self.endpoint()) {
                return result;
            }
        }
    }
}

async fn connect(dialer: Dialer, url: Url) -> Result<Channel> {
    let endpoint = endpoint(&url)?.http2_keep_alive_interval(CONNECT_TIMEOUT);
    let connector = tower::service_fn(move |_| {
        let (dialer, url) = (dialer.clone(), url.clone());
        async move { dial_checked(&dialer, &url).await }
    });
    Ok(endpoint.connect_with_connector(connector).await?)
}

/// An etcd, or caulk 0.2, carries out calls that are meant for another cluster. So each connection is checked, also
/// one that tonic makes by itself. The check comes second: if the port changes hands in between, the connection is dead.
async fn dial_checked(dialer: &Dialer, url: &Url) -> Result<TokioIo<Box<dyn Stream>>> {
    let stream = dialer.connect_within(url, CONNECT_TIMEOUT).await?;
    check(dialer, url).await?;
    Ok(TokioIo::new(stream))
}

/// For copying a whole cluster, which may be an etcd. If the connection breaks, the next call dials whichever
/// endpoint answers then. Each time adds one to `dials`.
pub async fn connect_for_bulk(dial: &DialArgs, dials: Arc<AtomicU64>) -> Result<Session> {
    let (dialer, urls) = (dial.dialer_offering(&["h2"])?, dial.endpoints.clone());
    let endpoint = endpoint(&urls[0])?
        // etcd hangs up on a client that pings more often than every five seconds.
        .http2_keep_alive_interval(Duration::from_secs(10))
        .keep_alive_timeout(Duration::from_secs(10))
        // A watch that is not being read must not use up the window of the whole connection.
        .initial_stream_window_size(8 << 20)
        .initial_connection_window_size(32 << 20);
    let connector = tower::service_fn(move |_| {
        let (dialer, urls) = (dialer.clone(), urls.clone());
        dials.fetch_add(1, Relaxed);
        async move {
            let mut failures = Vec::new();
            for url in &urls {
                match dial_checked(&dialer, url).await {
                    Ok(stream) => return Ok(stream),
                    Err(error) => failures.push(format!("{url}: {error}")),
                }
            }
            Err(std::io::Error::other(format!("no endpoint answers\n{}", failures.join("\n"))))
        }
    });
    let connected = endpoint.connect_with_connector(connector).await;
    let channel = connected.map_err(|error| anyhow!("{}", anyhow::Error::from(error).root_cause()))?;
    Ok(Session::new(channel, dial.cluster, dial.user.clone()))
}

/// Whether a call that failed so is worth repeating. tonic reports a broken connection with one of the last two codes.
pub fn may_pass(error: &tonic::Status) -> bool {
    [Code::Unavailable, Code::Unknown, Code::Cancelled].contains(&error.code())
}

/// A call that failed so has had no effect, and another member may have a leader.
pub fn found_no_leader(error: &tonic::Status) -> bool {
    error.code() == Code::Unavailable && error.message() == "etcdserver: no leader"
}
