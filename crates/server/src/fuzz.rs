//! Fuzz targets for the bytes that reach the server from a socket or a backup. Each asks only that nothing
//! panics. `fuzz/` runs these under libFuzzer.

use crate::admission::ConnectionLimits;
use crate::api::listener::Listener;
use crate::backup::{self, MAGIC};
use crate::peer::Handshaker;
use crate::settings::Roster;
use crate::{Handle, ServeArgs, api};
use bytes::Bytes;
use clap::{Args, FromArgMatches};
use futures_util::FutureExt;
use http_body_util::{BodyExt, Full};
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use tokio::io::AsyncWriteExt;

static ARGS: LazyLock<ServeArgs> = LazyLock::new(|| {
    let matches = ServeArgs::augment_args(clap::Command::new("serve")).get_matches_from(["serve"]);
    ServeArgs::from_arg_matches(&matches).expect("defaults parse")
});
static ROSTER: LazyLock<Roster> = LazyLock::new(|| ARGS.roster().expect("defaults agree"));

/// A whole connection to the client port: HTTP itself, the headers that are checked, the probes and `/admin/`. The
/// first byte chooses how it begins, so that the rest reaches those.
pub fn connection(input: &[u8]) {
    let Some((&start, rest)) = input.split_first() else { return };
    let post = |route| {
        format!(
            "POST /admin/{route} HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n",
            rest.len()
        )
    };
    let (before, after) = match start % 7 {
        0 => (String::new(), ""),
        1 => ("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".into(), ""),
        2 => ("GET /readyz".into(), " HTTP/1.1\r\n\r\n"),
        3 => ("GET /version HTTP/1.1\r\nHost: ".into(), "\r\n\r\n"),
        4 => ("POST /v3/kv/range HTTP/1.1\r\nContent-Length: 0\r\n".into(), "\r\n\r\n"),
        5 => (post("founding"), ""),
        _ => (post("recover"), ""),
    };
    let limits = ConnectionLimits::within(1024, 1).expect("that is enough");
    let listener =
        Arc::new(Listener::new(&ARGS, api::Settings::default(), limits, None, Handle::new(&ROSTER)));
    let sent = [before.as_bytes(), rest, after.as_bytes()].concat();
    until_it_waits(async {
        let (mut client, server) = tokio::io::duplex(sent.len().max(1 << 16));
        client.write_all(&sent).await.expect("there is room");
        listener.serve_stream(server).await;
    });
}

/// A request to the client port. The first byte chooses the call, and the second gRPC or JSON.
pub fn port(input: &[u8]) {
    let Some((&[call, transport], body)) = input.split_first_chunk() else { return };
    let calls = api::calls::all();
    let call = &calls[usize::from(call) % calls.len()];
    let grpc = || http::Request::post(format!("/{}", call.name)).header("content-type", "application/grpc");
    let request = match (transport % 3, call.paths.first()) {
        (0, Some(path)) => http::Request::post(format!("/v3/{path}")).body(body.to_vec()),
        (1, _) => grpc().body([&[0], &(body.len() as u32).to_be_bytes()[..], body].concat()),
        _ => grpc().body(body.to_vec()),
    };
    let service = api::Service::alone(Handle::new(&ROSTER), api::Settings::default());
    until_it_waits(async {
        let response =
            service.call(request.expect("a valid request").map(|body| Full::new(Bytes::from(body)))).await;
        _ = response.into_body().collect().await;
    });
}

/// What a caller on the peer port sends first: as it comes, and as if its frame had checked.
pub fn link(input: &[u8]) {
    until_it_waits(async { _ = crate::peer::frame::read(&mut &input[..], 1 << 20).await });
    Handshaker::new(ROSTER.clone(), Handle::new(&ROSTER), None, Vec::new()).hear(input);
}

/// A backup. Its chunks are loaded before its digest is checked, so that need not be right.
pub fn backup(input: &[u8]) {
    let mut loader = caulk_node::kv::Loader::default();
    _ = backup::read(&[MAGIC, input].concat()[..], |chunk| _ = loader.push(&chunk));
}

/// There is no node, so whatever gets as far as asking it goes no further.
fn until_it_waits(work: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().expect("a runtime");
    runtime.block_on(async {
        // A stream's requests are read by a task of their own, which needs a few turns.
        let mut work = pin!(work);
        for _ in 0..4 {
            if work.as_mut().now_or_never().is_some() {
                return;
            }
            tokio::task::yield_now().await;
        }
    });
}

#[test]
fn random_inputs_cause_no_panic() {
    use rand::{RngExt, SeedableRng};
    let mut rng = rand::rngs::SmallRng::seed_from_u64(0);
    for _ in 0..3000 {
        // Small numbers make likely tags and lengths.
        let mut input: Vec<u8> = (0..rng.random_range(2..24)).map(|_| rng.random_range(0..32)).collect();
        input[0] = rng.random();
        [connection, port, link, backup].iter().for_each(|target| target(&input));
    }
}
