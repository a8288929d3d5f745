//! A gRPC connection to whichever endpoint answers.

use anyhow::{Result, bail};
use caulk_server::Url;
use caulk_server::dial::Dialer;
use hyper_util::rt::TokioIo;
use std::time::Duration;
use tonic::transport::{Channel, Endpoint};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Leaves the one that answered first in `endpoints`.
pub async fn connect_to_any(dialer: &Dialer, endpoints: &mut [Url]) -> Result<Channel> {
    let mut failures = Vec::new();
    for _ in 0..endpoints.len() {
        match connect(dialer.clone(), endpoints[0].clone()).await {
            Ok(channel) => return Ok(channel),
            Err(error) => failures.push(format!("{}: {}", endpoints[0], error.root_cause())),
        }
        endpoints.rotate_left(1);
    }
    bail!("no endpoint answers\n{}", failures.join("\n"))
}

async fn connect(dialer: Dialer, url: Url) -> Result<Channel> {
    // The dialer does the TLS, so tonic is told of none.
    let endpoint = Endpoint::try_from(format!("http://{}", url.authority()))?;
    let endpoint = endpoint.connect_timeout(CONNECT_TIMEOUT).http2_keep_alive_interval(CONNECT_TIMEOUT);
    let connector = tower::service_fn(move |_| {
        let (dialer, url) = (dialer.clone(), url.clone());
        async move { dialer.connect(&url).await.map(TokioIo::new) }
    });
    Ok(endpoint.connect_with_connector(connector).await?)
}
