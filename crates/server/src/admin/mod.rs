//! What only an administrator may ask of a node: both ends of the routes under `/admin/`.

mod init;
mod recover;
mod waiting;

pub use init::init;
pub use recover::{GivenUp, Inquiry};

use crate::dial::{Dialer, SECRET_HEADER, secret_header};
use crate::handle::Handle;
use crate::host::RunDir;
use crate::settings::Url;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use caulk_node::RecoverError;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::{Method, Request, Response, StatusCode, header};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use std::time::Duration;

pub(crate) const PREFIX: &str = "/admin/";
const FOUNDING: &str = "/admin/founding";
const RECOVER: &str = "/admin/recover";
/// An id and a configuration. A node that has no state takes this from a stranger, even if it is guarded.
const MAX_FOUNDING_BYTES: usize = 64 << 10;
/// A manifest names every chunk of a checkpoint.
const MAX_REQUEST_BYTES: usize = 64 << 20;
/// A fenced member answers with the manifests of all its damaged checkpoints.
const MAX_ANSWER_BYTES: usize = 4 * MAX_REQUEST_BYTES;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const SECRET_FILE: &str = "admin-secret";
const MIN_SECRET_BYTES: usize = 16;

type Refusal = (StatusCode, String);

/// The node is there, but does not take the asker for an administrator.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Forbidden(String);

/// Whoever holds a connection may make these requests, or is told this.
pub(crate) type AdminAccess = Result<(), &'static str>;

/// Whether the caller knows the secret that an operator has put in `run_dir`, where only the node's own user can.
pub(crate) fn shows_secret<B>(request: &Request<B>, run_dir: &RunDir) -> bool {
    let Some(shown) = request.headers().get(SECRET_HEADER) else { return false };
    let secret = run_dir.secret(SECRET_FILE).filter(|secret| secret.len() >= MIN_SECRET_BYTES);
    // Hashes are compared, so that the time taken says nothing.
    secret.is_some_and(|secret| Sha256::digest(shown) == Sha256::digest(secret_header(&secret)))
}

/// For a connection that has [`AdminAccess`]. Once authentication has been on, the address that a caller comes from no
/// longer makes it an administrator: it must be proven one, by its certificate or the secret.
pub(crate) async fn answer(handle: &Handle, request: Request<Incoming>, is_proven: bool) -> Response<Bytes> {
    let (status, body) = match route(handle, request, is_proven).await {
        Ok(json) => (StatusCode::OK, json),
        Err(refusal) => refusal,
    };
    let mut response = Response::new(Bytes::from(body));
    *response.status_mut() = status;
    response
}

async fn route(handle: &Handle, request: Request<Incoming>, is_proven: bool) -> Result<String, Refusal> {
    // The node has the last word. But where this is known already, a stranger's request is not even read.
    if !is_proven && handle.header_info().auth_enabled {
        return Err((StatusCode::FORBIDDEN, caulk_node::RecoverError::Guarded.to_string()));
    }
    match (request.method(), request.uri().path()) {
        (&Method::POST, FOUNDING) => {
            Ok(encode(&handle.found(decode(request, MAX_FOUNDING_BYTES).await?).await))
        }
        // Nor this large one by a node that waits or is lost, and so has no state to know it from.
        (&Method::POST, RECOVER) if !is_proven && handle.is_guarded() => {
            Err((StatusCode::FORBIDDEN, RecoverError::Guarded.to_string()))
        }
        (&Method::POST, RECOVER) => {
            let reply = handle.recover(decode(request, MAX_REQUEST_BYTES).await?, is_proven).await;
            Ok(encode(&reply))
        }
        _ => Err((StatusCode::NOT_FOUND, "no such route".into())),
    }
}

async fn decode<T: DeserializeOwned>(request: Request<Incoming>, limit: usize) -> Result<T, Refusal> {
    let bad = |reason: String| (StatusCode::BAD_REQUEST, format!("{reason:.300}"));
    // A web page can make a browser post to loopback, but not with this type.
    if request.headers().get(header::CONTENT_TYPE).is_none_or(|kind| kind != "application/json") {
        return Err(bad("expected application/json".into()));
    }
    let body = Limited::new(request.into_body(), limit).collect();
    let late =
        |_| (StatusCode::REQUEST_TIMEOUT, format!("the request did not arrive within {BODY_TIMEOUT:?}"));
    let body = tokio::time::timeout(BODY_TIMEOUT, body).await.map_err(late)?;
    let body = body.map_err(|error| bad(error.to_string()))?.to_bytes();
    serde_json::from_slice(&body).map_err(|error| bad(error.to_string()))
}

fn encode(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("these types have no maps")
}

/// The other end of [`answer`].
async fn ask<T: DeserializeOwned>(
    dialer: &Dialer,
    url: &Url,
    path: &str,
    request: &impl Serialize,
    timeout: Duration,
) -> Result<T> {
    let answer =
        dialer.exchange(MAX_ANSWER_BYTES, url, Method::POST, path, encode(request).into(), timeout).await;
    let (status, body) = answer.with_context(|| format!("{url} does not answer"))?;
    let refusal = || format!("{url} refuses: {}", String::from_utf8_lossy(&body));
    ensure!(status != StatusCode::NOT_FOUND, "{url} is not the client port of a caulk node");
    ensure!(status != StatusCode::FORBIDDEN, Forbidden(refusal()));
    ensure!(status.is_success(), refusal());
    serde_json::from_slice(&body).with_context(|| format!("{url} gave an answer that makes no sense"))
}
