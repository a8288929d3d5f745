//! Renewals of leases, beside a flood of writes from their own address, or beside others that are denied.

use super::Settings;
use super::tests::{framed, grpc, port};
use crate::admission::{HASHING_THREADS, Resource};
use crate::handle::Input;
use crate::host::Monotonic;
use crate::proto::etcdserverpb::{AuthenticateRequest, LeaseKeepAliveRequest};
use caulk_node::kv::{AuthError, AuthOutcome, Margin, Outcome, Response};
use caulk_node::{Clock, Error, Freshness, Reply, Request};
use futures_util::{StreamExt, stream};
use http_body_util::BodyExt;
use std::time::{Duration, Instant};

/// H665.
#[tokio::test]
async fn a_renewal_reaches_the_node_while_its_address_has_no_room_for_requests() {
    let in_grpc = grpc("Lease/LeaseKeepAlive", framed(LeaseKeepAliveRequest { id: 7 }));
    let in_json = http::Request::post("/v3/lease/keepalive").body(r#"{"ID":7}"#.into()).unwrap();
    for request in [in_grpc, in_json] {
        let service = port(Settings::default());
        let account = &service.0.client.account;
        let _flood = Vec::from_iter(std::iter::from_fn(|| account.claim(Resource::RequestBytes, 1 << 20)));
        let node = async {
            let mut inputs = Vec::new();
            while !matches!(inputs[..], [Input::Request(..)]) {
                tokio::task::yield_now().await;
                service.0.backend.handle.0.inbox.collect(&mut inputs);
            }
        };
        tokio::select! {
            () = node => {}
            _ = async { service.call(request).await.into_body().collect().await } => panic!("it was refused"),
        }
    }
}

/// H751. The client keeps its side open, and the last renewal is slow.
#[tokio::test]
async fn a_denial_ends_a_stream_only_after_its_other_renewals_are_answered() {
    let backend = port(Settings::default()).0.backend;
    backend.handle.publish_step(Default::default(), Instant::now() + Duration::from_secs(3600));
    let requests = stream::iter(1..=4).map(|id| Ok(LeaseKeepAliveRequest { id })).chain(stream::pending());
    let answers = super::services::lease::keep_alive(backend.clone(), requests.boxed());
    let answers = answers.map(|answer| answer.map(|(it, _)| it.id).map_err(|error| error.code()));
    let answers = tokio::spawn(answers.take(3).collect::<Vec<_>>());
    let mut inputs = Vec::new();
    while inputs.is_empty() {
        tokio::task::yield_now().await;
        backend.handle.0.inbox.collect(&mut inputs);
    }
    assert_eq!(inputs.len(), 4);
    for (id, input) in (1..).zip(inputs) {
        let Input::Request(.., reply_to, _) = input else { panic!() };
        if id == 4 {
            tokio::time::sleep(Duration::from_millis(400)).await;
        }
        let renewed = Response { revision: Default::default(), outcome: Outcome::Renewed { ttl_seconds: 5 } };
        let denied = Error::Kv(AuthError::PermissionDenied.into());
        let _ = reply_to.send(if id % 2 == 0 { Ok(Reply::Kv(renewed)) } else { Err(denied) });
    }
    let answers = answers.await.unwrap();
    assert!(matches!(answers[..2], [Ok(2), Ok(4)] | [Ok(4), Ok(2)]), "{answers:?}");
    assert_eq!(answers[2], Err(tonic::Code::PermissionDenied));
}

/// Answers each renewal with what `reply` makes of its number, until the streams have had `wanted` answers each. Returns how many the node had
/// at once, at most.
async fn serve_streams(streams: usize, wanted: usize, reply: impl Fn(usize) -> Option<Error>) -> usize {
    let backend = port(Settings::default()).0.backend;
    backend.handle.publish_step(Default::default(), Instant::now() + Duration::from_secs(3600));
    let client = |_| {
        let requests = stream::iter(1..=wanted as i64).map(|id| Ok(LeaseKeepAliveRequest { id }));
        let answers = super::services::lease::keep_alive(backend.clone(), requests.boxed());
        tokio::spawn(answers.map(|answer| assert_eq!(answer.unwrap().0.ttl, 5)).count())
    };
    let clients = Vec::from_iter((0..streams).map(client));
    let (mut number, mut most) = (0, 0);
    while !clients.iter().all(|client| client.is_finished()) {
        let (mut inputs, mut quiet_turns) = (Vec::new(), 0);
        while quiet_turns < 100 {
            let mut more = Vec::new();
            tokio::task::yield_now().await;
            backend.handle.0.inbox.collect(&mut more);
            quiet_turns = if more.is_empty() { quiet_turns + 1 } else { 0 };
            inputs.append(&mut more);
        }
        most = most.max(inputs.len());
        for input in inputs {
            let Input::Request(.., reply_to, _) = input else { panic!() };
            let renewed =
                Response { revision: Default::default(), outcome: Outcome::Renewed { ttl_seconds: 5 } };
            let _ = reply_to.send(reply(number).map_or(Ok(Reply::Kv(renewed)), Err));
            number += 1;
        }
    }
    for client in clients {
        assert_eq!(client.await.unwrap(), wanted);
    }
    most
}

#[tokio::test]
async fn a_renewal_that_finds_the_cluster_full_does_not_end_its_stream() {
    serve_streams(1, 10, |number| (number == 3).then_some(Error::Overloaded)).await;
}

/// All at once, they would take more memory than their source has.
#[tokio::test]
async fn many_busy_streams_take_turns_and_none_is_ended() {
    assert!((1000..=4096).contains(&serve_streams(25, 4000, |_| None).await));
}

/// H1800. The member is busy with these very renewals, and the last of them are read a second after they were sent.
#[tokio::test]
async fn the_leader_is_not_told_of_a_wait_for_a_client_that_reads_late() {
    const LATE: Duration = Duration::from_secs(1);
    let backend = port(Settings::default()).0.backend;
    backend.handle.publish_step(Default::default(), Instant::now() + Duration::from_secs(3600));
    let requests = stream::iter(1..=20_000).map(|id| Ok(LeaseKeepAliveRequest { id }));
    let mut answers = Box::pin(super::services::lease::keep_alive(backend.clone(), requests.boxed()));
    let began = Instant::now();
    let client = tokio::spawn(async move {
        answers.next().await;
        let paused = Instant::now();
        tokio::time::sleep(LATE).await;
        let paused = paused.elapsed();
        assert_eq!(answers.count().await, 19_999);
        paused
    });
    // Each notice's wait, and how long the stream had then lasted.
    let mut told = Vec::new();
    while !client.is_finished() {
        let mut inputs = Vec::new();
        tokio::task::yield_now().await;
        backend.handle.0.inbox.collect(&mut inputs);
        for input in inputs {
            let Input::Request(.., request, reply_to, _) = input else { panic!() };
            let Request::Kv { command, .. } = request else { panic!() };
            told.extend(command.wait_of_renewals().map(|wait| (wait, began.elapsed())));
            let renewed =
                Response { revision: Default::default(), outcome: Outcome::Renewed { ttl_seconds: 5 } };
            let freshness = Freshness {
                since: Monotonic.now(),
                margin: Margin::of(10 * LATE),
                grace: Duration::from_millis(10),
                sync_time: Duration::ZERO,
            };
            let _ = reply_to.send(Ok(Reply::Promised(renewed, freshness)));
        }
    }
    let paused = client.await.unwrap();
    assert!(told.iter().all(|&(wait, lasted)| lasted < paused || wait + paused / 2 < lasted), "{told:?}");
}

/// H1146.
#[tokio::test]
async fn the_leader_is_told_how_long_a_right_password_has_waited_but_not_a_guess() {
    const WAIT: Duration = Duration::from_millis(600);
    for (password, is_told) in [("secret", true), ("guess", false)] {
        let backend = port(Settings::default()).0.backend;
        backend.handle.publish_step(Default::default(), Instant::now() + Duration::from_secs(3600));
        let mut busy = backend.account.hashing_turns.acquire_many(HASHING_THREADS as u32).await.ok();
        let mut places = Vec::from_iter(std::iter::from_fn(|| backend.account.claim(Resource::Passwords, 1)));
        places.pop();
        let request = AuthenticateRequest { name: "app".into(), password: password.into() };
        let client = tokio::spawn(super::services::auth::authenticate(backend.clone(), request));
        let (mut told, mut has_hash) = (None, false);
        while !client.is_finished() {
            let mut inputs = Vec::new();
            tokio::task::yield_now().await;
            backend.handle.0.inbox.collect(&mut inputs);
            for input in inputs {
                let Input::Request(.., Request::Kv { command, .. }, reply_to, _) = input else { panic!() };
                told = told.or(command.wait_of_renewals());
                let outcome = match std::mem::replace(&mut has_hash, true) {
                    false => AuthOutcome::PasswordHash(crate::password::hash_password("secret", 4)),
                    true => AuthOutcome::Done,
                };
                let outcome = Outcome::Auth(outcome);
                _ = reply_to.send(Ok(Reply::Kv(Response { revision: Default::default(), outcome })));
            }
            if has_hash && busy.is_some() {
                // It has joined the line once its place is taken.
                while backend.account.has_room(Resource::Passwords, 0) {
                    tokio::task::yield_now().await;
                }
                tokio::time::sleep(WAIT).await;
                busy = None;
            }
        }
        assert_eq!(told.map(|wait| wait >= WAIT), is_told.then_some(true));
    }
}
