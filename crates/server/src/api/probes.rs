//! The pages that people and supervisors ask for: `/status`, `/version`, `/health`, `/livez`, `/readyz`.

use super::services::cluster::alarms;
use super::services::{Backend, ETCD_MINOR_VERSION, ETCD_VERSION, errors};
use super::transport::{Body, Settings, json, text};
use crate::proto::etcdserverpb::AlarmType;
use bytes::Bytes;
use caulk_node::kv::{Command, Keys, Op, Range};
use caulk_node::{Role, State};
use http::{Response, StatusCode, Uri};
use serde_json::json;
use std::time::Duration;

const NO_LEADER: &str = "etcdserver: no leader";
/// A node that has not caught up since it started holds a serializable read for some seconds, in the hope of a leader.
const LEADERLESS_PATIENCE: Duration = Duration::from_secs(1);

pub async fn serve(backend: &Backend, settings: &Settings, uri: &Uri) -> Response<Body> {
    let query = Query(uri.query().unwrap_or_default());
    let path = uri.path().trim_start_matches('/');
    match path.split_once('/').map_or((path, None), |(page, only)| (page, Some(only))) {
        ("status", None) => {
            json(StatusCode::OK, &settings.about.added_to(backend.handle.status().await, &settings.tls))
        }
        ("version", None) => {
            let versions = json!({
                "etcdserver": ETCD_VERSION,
                "etcdcluster": ETCD_MINOR_VERSION,
                "storage": ETCD_MINOR_VERSION,
                "caulk": env!("CARGO_PKG_VERSION"),
            });
            json(StatusCode::OK, &versions)
        }
        ("health", None) => match health(backend, settings, query).await {
            Ok(()) => json(StatusCode::OK, &json!({"health": "true", "reason": ""})),
            Err(reason) => {
                json(StatusCode::SERVICE_UNAVAILABLE, &json!({"health": "false", "reason": reason}))
            }
        },
        ("livez", only) => probe(backend, &LIVENESS, only, query).await,
        ("readyz", Some("keeper")) if settings.is_keeper => probe(backend, &KEEPING, None, query).await,
        // A balancer must never send clients here, whatever checks it excludes.
        ("readyz", _) if settings.is_keeper => serves_no_keys(),
        ("readyz", only) => probe(backend, &READINESS, only, query).await,
        _ => not_found(),
    }
}

/// `OPTIONS` is HAProxy's default check, and etcd passes it on any path from when it has joined its cluster until it is removed.
/// So does this, but a page answers as it does to GET. A node is not failed for an election, which would fail all of them at once.
pub async fn options(backend: &Backend, settings: &Settings, uri: &Uri) -> Response<Body> {
    let page = serve(backend, settings, uri).await;
    if page.status() != StatusCode::NOT_FOUND {
        return page;
    }
    let known = backend.handle.header_info();
    if settings.is_keeper {
        serves_no_keys()
    } else if !known.has_leader && known.revision.is_none() {
        text(StatusCode::SERVICE_UNAVAILABLE, "this node has not caught up with a leader since it started\n")
    } else if backend.handle.status().await.removed {
        text(StatusCode::SERVICE_UNAVAILABLE, "this node is no longer a member\n")
    } else {
        text(StatusCode::OK, "ok\n")
    }
}

async fn health(backend: &Backend, settings: &Settings, query: Query<'_>) -> Result<(), String> {
    if settings.is_keeper {
        return Err(errors::keeper().message().to_owned());
    }
    let mut alarms = alarms(&backend.handle.status().await).map(|alarm| alarm.as_str_name());
    if let Some(alarm) = alarms.find(|alarm| !query.has("exclude", alarm)) {
        return Err(format!("ALARM {alarm}"));
    }
    let serializable = query.has("serializable", "true");
    if !serializable && !backend.handle.header_info().has_leader {
        return Err("RAFT NO LEADER".to_owned());
    }
    read(backend, serializable).await.map_err(|error| format!("RANGE ERROR:{error}"))
}

#[derive(Clone, Copy)]
enum Check {
    /// Answering is all that it takes.
    Running,
    NoLoss,
    /// A rolling restart or replacement may take the next member down once this passes. So it is not enough that the
    /// node can forward requests: it must be able to stand in for that member.
    Counts,
    Read {
        serializable: bool,
    },
}

/// Restarting a node never helps it to recover or repair, so it is alive in every state.
const LIVENESS: [(&str, Check); 1] = [("process", Check::Running)];
const KEEPING: [(&str, Check); 1] = [("keeper", Check::Counts)];
const READINESS: [(&str, Check); 4] = [
    ("data_corruption", Check::NoLoss),
    ("serializable_read", Check::Read { serializable: true }),
    ("linearizable_read", Check::Read { serializable: false }),
    ("non_learner", Check::Counts),
];

impl Check {
    async fn run(self, backend: &Backend) -> Result<(), String> {
        match self {
            Check::Running => Ok(()),
            Check::Counts => match backend.handle.status().await {
                status if status.state != State::Serving || !status.counts => {
                    Err(format!("it does not count in quorums yet: {}", status.detail))
                }
                // Or a rolling restart would go on to the other keeper, and leave the cluster with none.
                status if status.role == Role::Keeper && status.has_backstop() == Some(false) => {
                    Err("it is power-safe, and is no backstop yet".to_owned())
                }
                status if !status.loaded && status.role != Role::Keeper => {
                    Err("it is loading its keys".to_owned())
                }
                _ => Ok(()),
            },
            Check::NoLoss => {
                match alarms(&backend.handle.status().await).any(|is| is == AlarmType::Corrupt) {
                    true => Err("alarm activated: CORRUPT".to_owned()),
                    false => Ok(()),
                }
            }
            Check::Read { serializable } => read(backend, serializable).await,
        }
    }
}

async fn probe(
    backend: &Backend,
    checks: &[(&str, Check)],
    only: Option<&str>,
    query: Query<'_>,
) -> Response<Body> {
    let chosen =
        checks.iter().filter(|(name, _)| only.map_or(!query.has("exclude", name), |only| only == *name));
    let chosen: Vec<_> = chosen.collect();
    if chosen.is_empty() && only.is_some() {
        return not_found();
    }
    let results = futures_util::future::join_all(chosen.iter().map(|(_, check)| check.run(backend))).await;
    let lines = chosen.iter().zip(&results).map(|((name, _), result)| match result {
        Ok(()) => format!("[+]{name} ok\n"),
        Err(reason) => format!("[-]{name} failed: {reason}\n"),
    });
    let report: String = lines.collect();
    if results.iter().any(Result::is_err) {
        text(StatusCode::SERVICE_UNAVAILABLE, report)
    } else if query.pairs().any(|(name, _)| name == "verbose") {
        text(StatusCode::OK, report + "ok\n")
    } else {
        text(StatusCode::OK, "ok\n")
    }
}

/// Where there is no leader this says so soon: a probe that hangs tells its reader nothing.
async fn read(backend: &Backend, serializable: bool) -> Result<(), String> {
    let patience = match (backend.handle.header_info().has_leader, serializable) {
        (true, _) => Duration::MAX,
        (false, true) => LEADERLESS_PATIENCE,
        (false, false) => return Err(NO_LEADER.to_owned()),
    };
    let keys = Keys { key: Bytes::from_static(b"health"), end: Bytes::new() };
    let (range, node) = (Range { keys, count_only: true, ..Range::default() }, backend.as_node());
    let response =
        tokio::time::timeout(patience, node.run_as(Command::Op(Op::Range(range)), serializable)).await;
    response.map_err(|_| NO_LEADER)?.map(drop).map_err(|error| error.message().to_owned())
}

fn serves_no_keys() -> Response<Body> {
    text(StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", errors::keeper().message()))
}

fn not_found() -> Response<Body> {
    text(StatusCode::NOT_FOUND, "404 page not found\n")
}

#[derive(Clone, Copy)]
struct Query<'a>(&'a str);

impl<'a> Query<'a> {
    fn pairs(self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.0.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")))
    }

    fn has(self, name: &str, value: &str) -> bool {
        self.pairs().any(|pair| pair == (name, value))
    }
}
