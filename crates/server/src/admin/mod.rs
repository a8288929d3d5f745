//! What only an administrator may ask of a node: both ends of the routes under `/admin/`.

mod remote;

pub use remote::{Remote, init, send_backup};

use crate::admission::{Account, Claim, Resource};
use crate::arrival::{Arrival, PIECE_BYTES};
use crate::dial::{Dialer, SECRET_HEADER, secret_header};
use crate::handle::Handle;
use crate::host::RunDir;
use crate::net::RequestBody;
use crate::settings::Url;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use caulk_admin::Forbidden;
use caulk_node::{RecoverError, State};
use http_body_util::{BodyExt, Limited};
use hyper::{Method, Request, Response, StatusCode, header};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

pub(crate) const PREFIX: &str = "/admin/";
const FOUNDING: &str = "/admin/founding";
const RECOVER: &str = "/admin/recover";
const BACKUP: &str = "/admin/backup";
/// An id and a configuration. A node that has no state takes this from a stranger, even if it is guarded.
const MAX_FOUNDING_BYTES: usize = 64 << 10;
/// A manifest names every chunk of a checkpoint.
const MAX_REQUEST_BYTES: usize = 64 << 20;
/// A fenced member answers with the manifests of all its damaged checkpoints.
const MAX_ANSWER_BYTES: usize = 4 * MAX_REQUEST_BYTES;
/// Only names can need any. All that is large is in digits or base64.
const MAX_UNUSUAL_BYTES: usize = 64 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const SECRET_FILE: &str = "admin-secret";
const MIN_SECRET_BYTES: usize = 16;

/// A request can swell to several times its size, so one is decoded at a time.
static DECODING: Semaphore = Semaphore::const_new(1);

type Refusal = (StatusCode, String);

/// Whoever holds a connection may make these requests, or is told this.
pub(crate) type AdminAccess = Result<(), &'static str>;

/// Whether the caller knows the secret that an operator has put in `run_dir`, where only the node's own user can. If it shows one
/// that is not taken, the error says why. That is for the node's log, and not for the caller.
pub(crate) fn shows_secret<B>(request: &Request<B>, run_dir: &RunDir) -> anyhow::Result<bool> {
    let Some(shown) = request.headers().get(SECRET_HEADER) else { return Ok(false) };
    let secret = run_dir.secret(SECRET_FILE).with_context(|| format!("cannot use {SECRET_FILE}"))?;
    ensure!(secret.len() >= MIN_SECRET_BYTES, "{SECRET_FILE} has fewer than {MIN_SECRET_BYTES} bytes");
    // Hashes are compared, so that the time taken says nothing.
    let [shown, own] =
        [shown.to_str()?, &secret_header(&secret)].map(|it| Sha256::digest(without_line_end(it)));
    ensure!(shown == own, "it is not the one in {SECRET_FILE}");
    Ok(true)
}

/// An editor or `echo` may have ended one copy of a secret with a line break. `digits` are hexadecimal.
fn without_line_end(digits: &str) -> &str {
    let digits = digits.strip_suffix("0a").unwrap_or(digits);
    digits.strip_suffix("0d").unwrap_or(digits)
}

/// For a connection that has [`AdminAccess`]. Once authentication has been on, the address that a caller comes from no
/// longer makes it an administrator: it must be proven one, by its certificate or the secret.
pub(crate) async fn answer(
    handle: &Handle,
    account: &Arc<Account>,
    request: Request<impl RequestBody>,
    is_proven: bool,
    arrival: Option<&Arc<Arrival>>,
) -> Response<Bytes> {
    let (status, body) = match route(handle, account, request, is_proven, arrival).await {
        Ok(json) => (StatusCode::OK, json),
        Err(refusal) => refusal,
    };
    let mut response = Response::new(Bytes::from(body));
    *response.status_mut() = status;
    response
}

async fn route(
    handle: &Handle,
    account: &Arc<Account>,
    request: Request<impl RequestBody>,
    is_proven: bool,
    arrival: Option<&Arc<Arrival>>,
) -> Result<String, Refusal> {
    // The node has the last word. But where this is known already, a stranger's request is not even read.
    if !is_proven && handle.header_info().auth_enabled {
        return Err((StatusCode::FORBIDDEN, caulk_node::RecoverError::Guarded.to_string()));
    }
    match (request.method(), request.uri().path()) {
        (&Method::POST, BACKUP) => {
            let conflict = |reason: String| (StatusCode::CONFLICT, reason);
            let (piece, _claim) = decode(account, request, 2 * PIECE_BYTES).await?;
            let is_blank = handle.status().await.state == State::Blank;
            let arrival = arrival.filter(|_| is_blank).cloned();
            let arrival = arrival.ok_or_else(|| conflict("it is not blank, or awaits no backup".into()))?;
            let taken = tokio::task::spawn_blocking(move || arrival.take(piece)).await;
            let taken = taken.unwrap_or_else(|error| Err(error.into()));
            taken.map(|offset| encode(&offset)).map_err(|error| conflict(format!("{error:#}")))
        }
        (&Method::POST, FOUNDING) if arrival.is_some() => Err((
            StatusCode::FORBIDDEN,
            "it awaits a backup, and a founding would make an empty cluster. Run `caulk fleet apply`".into(),
        )),
        (&Method::POST, FOUNDING) => {
            let (founding, _claim) = decode(account, request, MAX_FOUNDING_BYTES).await?;
            Ok(encode(&handle.found(founding, None).await))
        }
        // Nor this large one by a node that waits or is lost, and so has no state to know it from.
        (&Method::POST, RECOVER) if !is_proven && handle.is_guarded() => {
            Err((StatusCode::FORBIDDEN, RecoverError::Guarded.to_string()))
        }
        (&Method::POST, RECOVER) => {
            let (step, _claim) = decode(account, request, MAX_REQUEST_BYTES).await?;
            Ok(encode(&handle.recover(step, is_proven).await))
        }
        _ => Err((StatusCode::NOT_FOUND, "no such route".into())),
    }
}

/// The body is charged to its source as it arrives, like any other request's.
async fn decode<T: DeserializeOwned + Send + 'static>(
    account: &Arc<Account>,
    request: Request<impl RequestBody>,
    limit: usize,
) -> Result<(T, Claim), Refusal> {
    let bad = |reason: String| (StatusCode::BAD_REQUEST, format!("{reason:.300}"));
    // A web page can make a browser post to loopback, but not with this type.
    if request.headers().get(header::CONTENT_TYPE).is_none_or(|kind| kind != "application/json") {
        return Err(bad("expected application/json".into()));
    }
    let (mut frames, mut body) = (Limited::new(request.into_body(), limit), Vec::new());
    let mut claim = account.charge(Resource::RequestBytes, 0);
    let read = async {
        while let Some(frame) = frames.frame().await {
            body.extend_from_slice(
                frame.map_err(|error| bad(error.to_string()))?.data_ref().map_or(&[], |data| data),
            );
            if !claim.resize(body.capacity()) {
                return Err((StatusCode::TOO_MANY_REQUESTS, "too many requests".into()));
            }
        }
        Ok(DECODING.acquire().await.expect("it is never closed"))
    };
    let late =
        |_| (StatusCode::REQUEST_TIMEOUT, format!("the request did not arrive within {BODY_TIMEOUT:?}"));
    let turn = tokio::time::timeout(BODY_TIMEOUT, read).await.map_err(late)??;
    // On the node's own thread, this could take long enough to depose a leader.
    let decoded = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        parse(&body).map(|value| (value, claim)).map_err(bad)
    });
    decoded.await.map_err(|error| bad(error.to_string()))?
}

/// The decoder's error quotes the whole of a string that it did not expect, with up to six bytes for each that is not plain.
fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    let is_plain = |byte: u8| matches!(byte, b' '..=b'~') && byte != b'\\';
    if body.iter().filter(|&&byte| !is_plain(byte)).count() > MAX_UNUSUAL_BYTES {
        return Err("too much of it is escaped, or is not printable ASCII".into());
    }
    serde_json::from_slice(body).map_err(|error| error.to_string())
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

#[test]
fn an_error_does_not_swell_with_the_string_that_it_quotes() {
    for unit in ["a", "\x7f", "\u{80}", "\\b"] {
        let body = format!(r#"{{"Remember":"{}"}}"#, unit.repeat(200_000));
        let error = parse::<caulk_node::RecoverStep>(body.as_bytes()).unwrap_err();
        assert!(error.len() < body.len() + 100, "{unit:?}");
    }
}

/// W2741.
#[test]
fn a_secret_is_taken_whatever_ends_its_line_and_a_refusal_says_why() {
    use std::os::unix::fs::PermissionsExt;
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("run");
    let run_dir = RunDir::open(Some(&path)).unwrap();
    let verdict = |own: &str, mode, shown: &str| {
        std::fs::write(path.join(SECRET_FILE), own).unwrap();
        std::fs::set_permissions(path.join(SECRET_FILE), PermissionsExt::from_mode(mode)).unwrap();
        let request = Request::builder().header(SECRET_HEADER, secret_header(shown.as_bytes()));
        shows_secret(&request.body(()).unwrap(), &run_dir).map_err(|error| format!("{error:#}"))
    };
    let secret = "sixteen bytes or more";
    for (own, shown) in [("", ""), ("\n", ""), ("", "\r\n"), ("\r\n", "\n")] {
        assert_eq!(verdict(&format!("{secret}{own}"), 0o600, &format!("{secret}{shown}")), Ok(true));
    }
    for (own, mode, shown, why) in [
        (secret, 0o644, secret, "mode 600"),
        ("short", 0o600, "short", "fewer than"),
        (secret, 0o600, "", "not the one"),
    ] {
        assert!(verdict(own, mode, shown).is_err_and(|it| it.contains(why)), "{why}");
    }
}
