//! What the port does by itself, in front of a node that never answers and knows no leader.

use super::*;
use crate::Handle;
use crate::admission::Resource;
use crate::handle::Input;
use crate::proto::etcdserverpb as pb;
use bytes::Bytes;
use http::{Method, Request, Version};
use http_body_util::{BodyExt, Full};
use prost::Message;
use std::time::Duration;
use tonic::{Code, Status};

pub(super) fn port(settings: Settings) -> Service {
    Service::alone(Handle::new(&crate::settings::tests::parse("").roster().unwrap()), settings)
}

fn port_of_a_member() -> Service {
    let service = port(Settings::default());
    let member = caulk_node::Headline { cluster_id: 7, has_caught_up: true, ..Default::default() };
    service.0.backend.handle.publish_step(member, std::time::Instant::now());
    service
}

pub(super) fn framed(message: impl Message) -> Vec<u8> {
    [&[0], &(message.encoded_len() as u32).to_be_bytes()[..], &message.encode_to_vec()].concat()
}

pub(super) fn put(bytes: usize) -> Vec<u8> {
    framed(pb::PutRequest { key: "k".into(), value: vec![0; bytes].into(), ..Default::default() })
}

pub(super) fn grpc(call: &str, body: Vec<u8>) -> Request<Full<Bytes>> {
    let request = Request::post(format!("/etcdserverpb.{call}")).header("content-type", "application/grpc");
    request.body(body.into()).unwrap()
}

pub(super) async fn refusal(service: &Service, request: Request<Full<Bytes>>) -> (Code, String) {
    let (head, body) = service.call(request).await.into_parts();
    let trailers = body.collect().await.unwrap().trailers().cloned();
    let status = Status::from_header_map(&trailers.unwrap_or(head.headers)).unwrap();
    (status.code(), status.message().to_owned())
}

async fn http(method: Method, path: &str, body: &str) -> (u16, String) {
    http_to(&port(Settings::default()), method, path, body).await
}

pub(super) async fn http_to(service: &Service, method: Method, path: &str, body: &str) -> (u16, String) {
    let request = Request::builder().method(method).uri(path).body(Full::from(body.to_owned())).unwrap();
    let (head, body) = service.call(request).await.into_parts();
    (head.status.as_u16(), String::from_utf8(body.collect().await.unwrap().to_bytes().into()).unwrap())
}

#[tokio::test]
async fn malformed_messages_are_refused_before_the_node_sees_them() {
    let service = port(Settings::default());
    let mut nested = pb::TxnRequest::default();
    for _ in 0..200 {
        let request = Some(pb::request_op::Request::RequestTxn(nested));
        nested = pb::TxnRequest { success: vec![pb::RequestOp { request }], ..Default::default() };
    }
    for (call, body, code) in [
        ("KV/Put", vec![], Code::Internal),
        ("KV/Put", put(9)[..8].to_vec(), Code::Internal),
        ("KV/Put", [put(1), put(1)].concat(), Code::Internal),
        ("KV/Put", vec![0, 0, 0, 0, 2, 0xff, 0xff], Code::Internal),
        ("KV/Put", vec![1, 0, 0, 0, 0], Code::Unimplemented),
        ("KV/Put", vec![0, 0xff, 0xff, 0xff, 0xff], Code::ResourceExhausted),
        ("KV/Put", put(1600 << 10), Code::InvalidArgument),
        ("KV/Txn", framed(nested), Code::Internal),
        ("KV/NoSuchCall", put(1), Code::Unimplemented),
        ("Watch/Watch", vec![0, 0, 0, 0, 9, 1], Code::Internal),
    ] {
        assert_eq!(refusal(&service, grpc(call, body)).await.0, code, "{call}");
    }
}

#[tokio::test]
async fn two_members_of_a_oneof_are_not_merged() {
    let service = port_of_a_member();
    // A deletion from `a` to the end, and then one of `b` alone. Then the same with watches.
    let deletions = b"\0\0\0\0\x0f\x12\x0d\x1a\x06\x0a\x01a\x12\x01\0\x1a\x03\x0a\x01b";
    let watches = b"\0\0\0\0\x0d\x0a\x06\x0a\x01a\x12\x01\0\x0a\x03\x0a\x01b";
    for (call, body) in [("KV/Txn", &deletions[..]), ("Watch/Watch", watches)] {
        let answer =
            tokio::time::timeout(Duration::from_secs(60), refusal(&service, grpc(call, body.into())));
        assert!(answer.await.unwrap().1.ends_with("it is malformed"), "{call}");
    }
}

#[tokio::test]
async fn the_health_check_fails_once_the_node_has_stopped_taking_steps() {
    use crate::proto::health::health_check_response::ServingStatus::{NotServing, Serving};
    let (backend, now, long) =
        (port(Settings::default()).0.backend, std::time::Instant::now(), Duration::from_secs(60));
    for (last_step, expected) in [(now + long, Serving), (now - long, NotServing)] {
        let led = caulk_node::Headline { leader_silence: Some(Duration::ZERO), ..Default::default() };
        backend.handle.publish_step(led, last_step);
        assert_eq!(
            services::health::check(backend.clone(), Default::default()).await.unwrap().status(),
            expected
        );
    }
}

#[tokio::test]
async fn requests_and_streams_past_their_bounds_are_shed_until_there_is_room_again() {
    let service = std::sync::Arc::new(port(Settings::default()));
    let account = &service.0.client.account;
    let nearly_all = account.charge(Resource::RequestBytes, (128 << 20) - 500);
    let shed = (Code::ResourceExhausted, "etcdserver: too many requests".to_owned());

    let waiting = service.clone();
    let waiting = tokio::spawn(async move { waiting.call(grpc("KV/Put", put(1000))).await });
    tokio::task::yield_now().await;
    assert_eq!(refusal(&service, grpc("KV/Put", put(1000))).await, shed);
    waiting.abort();
    assert!(waiting.await.is_err());
    assert_eq!(refusal(&service, grpc("Maintenance/Downgrade", put(1000))).await.0, Code::Unimplemented);

    drop(nearly_all);
    let _all_but_one = account.charge(Resource::Streams, 16_383);
    let open = service.call(grpc("Watch/Watch", vec![])).await;
    assert_eq!(refusal(&service, grpc("Watch/Watch", vec![])).await, shed);
    drop(open);
    assert_eq!(refusal(&service, grpc("Lease/LeaseKeepAlive", vec![])).await.0, Code::Ok);
}

#[tokio::test]
async fn a_call_that_requires_a_leader_fails_at_once_without_one() {
    for call in ["KV/Put", "Watch/Watch"] {
        let mut request = grpc(call, put(1));
        request.headers_mut().insert("hasleader", "true".parse().unwrap());
        let expected = (Code::Unavailable, "etcdserver: no leader".to_owned());
        let service = port(Settings::default());
        [Some(Duration::from_secs(2)), None].into_iter().for_each(|silence| step(&service, silence));
        assert_eq!(refusal(&service, request).await, expected);
    }
}

fn step(service: &Service, leader_silence: Option<Duration>) {
    let headline = caulk_node::Headline { leader_silence, ..Default::default() };
    service.0.backend.handle.publish_step(headline, std::time::Instant::now());
}

#[tokio::test]
async fn the_status_is_renewed_for_its_reader_unless_the_node_is_stuck() {
    let service = port(Settings::default());
    let handle = &service.0.backend.handle;
    step(&service, None);
    let node = async {
        handle.0.inbox.arrival().await;
        handle.publish_status(caulk_node::Status { term: 7, ..Default::default() });
    };
    assert_eq!(tokio::join!(handle.status(), node).0.term, 7);

    step(&service, None);
    assert_eq!(futures_util::future::join_all([handle.status(), handle.status()]).await[1].term, 7);
    let mut inputs = Vec::new();
    handle.0.inbox.collect(&mut inputs);
    assert_eq!(inputs.len(), 2, "one for each status that was made or is still wanted, however many read it");
}

#[tokio::test]
async fn a_leader_that_is_stuck_does_not_say_that_it_leads() {
    let service = port(Settings::default());
    let (handle, role) = (&service.0.backend.handle, caulk_node::Role::Leader);
    handle.publish_step(Default::default(), std::time::Instant::now() - Duration::from_secs(4));
    handle.publish_status(caulk_node::Status { role, leader: Some("n1".into()), ..Default::default() });
    let status = handle.status().await;
    assert_eq!((status.role, status.leader), (caulk_node::Role::Follower, None));
}

#[tokio::test]
async fn a_stream_that_requires_a_leader_may_begin_during_an_election() {
    let service = port(Settings { election_timeout: Duration::from_secs(3600), ..Settings::default() });
    step(&service, Some(Duration::ZERO));
    step(&service, None);
    let mut request = grpc("Lease/LeaseKeepAlive", vec![]);
    request.headers_mut().insert("hasleader", "true".parse().unwrap());
    assert_eq!(refusal(&service, request).await.0, Code::Ok);
}

#[tokio::test]
async fn a_stream_that_requires_a_leader_is_cut_when_it_stays_away() {
    let service = port(Settings { election_timeout: Duration::from_millis(1), ..Settings::default() });
    step(&service, Some(Duration::ZERO));
    let mut request = grpc("Watch/Watch", vec![]);
    request.headers_mut().insert("hasleader", "true".parse().unwrap());
    let stream = service.call(request).await.into_body();
    step(&service, None);
    let status = Status::from_header_map(stream.collect().await.unwrap().trailers().unwrap()).unwrap();
    assert_eq!(status.message(), "etcdserver: no leader");
}

#[tokio::test]
async fn the_gateway_answers_bad_requests_with_etcds_statuses() {
    let service = port_of_a_member();
    for (method, path, body, status) in [
        (Method::POST, "/v3/kv/put", "{", 400),
        (Method::POST, "/v3/kv/put", r#"{"key": "not base64!"}"#, 400),
        (Method::POST, "/v3/watch", r#"{"create_request": "#, 400),
        (Method::POST, "/v3/auth/authenticate", r#"{"name": 1}"#, 400),
        (Method::POST, "/v3/maintenance/downgrade", r#"{"unknown": 1}"#, 501),
        (Method::GET, "/v3/kv/range", "", 501),
        (Method::POST, "/v3/kv/nothing", "{}", 404),
        (Method::POST, "/v3beta/cluster/member/list", "", 200),
    ] {
        assert_eq!(http_to(&service, method, path, body).await.0, status, "{path} {body}");
    }
}

#[tokio::test]
async fn a_node_without_a_leader_is_alive_but_neither_healthy_nor_ready() {
    let get = |path| http(Method::GET, path, "");
    assert_eq!(get("/livez").await, (200, "ok\n".to_owned()));
    assert_eq!(get("/health").await, (503, r#"{"health":"false","reason":"RAFT NO LEADER"}"#.to_owned()));
    assert_eq!(get("/readyz?exclude=serializable_read").await.0, 503);
    assert_eq!(get("/readyz/data_corruption").await.0, 200);
    assert!(get("/status").await.1.contains(r#""state":"recovering""#));
    assert!(get("/metrics").await.1.contains("\netcd_server_has_leader 0\n"));
}

#[tokio::test]
async fn a_loss_raises_an_alarm_that_cannot_be_disarmed_and_mere_damage_raises_none() {
    let service = port_of_a_member();
    let alarm = async |status, request: &str| {
        service.0.backend.handle.publish_status(status);
        let request = Request::post("/v3/maintenance/alarm").body(Full::from(request.to_owned())).unwrap();
        let answer = service.call(request).await.into_body().collect().await.unwrap().to_bytes();
        serde_json::from_slice::<serde_json::Value>(&answer).unwrap()
    };
    let damage = vec![caulk_node::Damage::Tail { after: 3 }];
    assert!(alarm(caulk_node::Status { damage, ..Default::default() }, "{}").await["alarms"].is_null());
    let full = caulk_node::Status { disk_full: true, ..Default::default() };
    assert_eq!(alarm(full, "{}").await["alarms"][0]["alarm"], "NOSPACE");

    let loss = Some(caulk_node::Loss {
        certain: true,
        first: 3,
        last: None,
        cause: caulk_node::LossCause::NoIntactCopy,
        reason: String::new(),
    });
    let lost = caulk_node::Status { loss, ..Default::default() };
    assert_eq!(alarm(lost.clone(), "{}").await["alarms"][0]["alarm"], "CORRUPT");
    let disarm = r#"{"action": "DEACTIVATE", "alarm": "CORRUPT"}"#;
    assert_eq!(alarm(lost, disarm).await["code"], Code::FailedPrecondition as i32);
}

#[tokio::test]
async fn a_removed_member_does_not_say_that_it_serves() {
    use caulk_node::State::{Lost, Serving, Waiting};
    for (state, said) in [(Serving, "removed"), (Waiting, "removed"), (Lost, "lost")] {
        let service = port(Settings::default());
        service.0.backend.handle.publish_status(caulk_node::Status {
            state,
            removed: true,
            ..Default::default()
        });
        let get = async |page| http_to(&service, Method::GET, page, "").await.1;
        assert!(get("/status").await.contains(&format!(r#""state":"{said}""#)));
        assert!(get("/metrics").await.contains(&format!(r#"caulk_state{{state="{said}"}} 1"#)));
    }
}

#[tokio::test]
async fn a_removed_member_refuses_serializable_reads() {
    let service = port(Settings::default());
    service.0.backend.handle.publish_status(caulk_node::Status { removed: true, ..Default::default() });
    let read = framed(pb::RangeRequest { key: "k".into(), serializable: true, ..Default::default() });
    let answer = futures_util::FutureExt::now_or_never(refusal(&service, grpc("KV/Range", read)));
    assert_eq!(answer, Some((Code::Unavailable, "etcdserver: no leader".to_owned())));
}

#[tokio::test]
async fn the_node_is_told_when_a_client_stops_waiting() {
    let handle = Handle::new(&crate::settings::tests::parse("").roster().unwrap());
    let service = Service::alone(handle.clone(), Settings::default());
    let call = refusal(&service, grpc("KV/Put", put(1)));
    tokio::time::timeout(Duration::from_millis(10), call).await.unwrap_err();
    tokio::task::yield_now().await;
    let mut inputs = Vec::new();
    handle.0.inbox.collect(&mut inputs);
    assert!(matches!(&inputs[..], [Input::Request(asked, ..), Input::Abandoned(gone)] if asked == gone));
}

#[tokio::test]
async fn a_stream_is_charged_for_its_request_until_it_ends() {
    let service = port(Settings::default());
    let request = framed(crate::proto::health::HealthCheckRequest { service: "x".repeat(1 << 20) });
    let mut open = Vec::new();
    while open.len() < 200 {
        let head = Request::post("/grpc.health.v1.Health/Watch").header("content-type", "application/grpc");
        let mut stream = service.call(head.body(Full::from(request.clone())).unwrap()).await.into_body();
        if stream.frame().await.unwrap().unwrap().is_trailers() {
            break;
        }
        open.push(stream);
    }
    assert!((120..=128).contains(&open.len()), "{} streams keep 1 MiB each", open.len());
    drop(open);
    assert_eq!(refusal(&service, grpc("Maintenance/Downgrade", put(1 << 20))).await.0, Code::Unimplemented);
}

/// How many requests reach the node when `count` of these calls are made at once, and then given up.
async fn requests_in_the_node(
    service: &std::sync::Arc<Service>,
    path: &str,
    body: &[u8],
    count: usize,
) -> usize {
    let (handle, mut calls, mut inputs) =
        (&service.0.backend.handle, tokio::task::JoinSet::new(), Vec::new());
    // However long this takes, the node is not to count as stuck.
    handle.publish_step(Default::default(), std::time::Instant::now() + Duration::from_secs(3600));
    for _ in 0..count {
        let request = match body {
            [] => Request::get(path),
            _ => Request::post(path).header("content-type", "application/grpc"),
        };
        let (service, request) = (service.clone(), request.body(Full::from(body.to_vec())).unwrap());
        calls.spawn(async move { service.call(request).await.into_body().collect().await.is_ok() });
    }
    for _ in 0..3000 {
        tokio::task::yield_now().await;
    }
    calls.shutdown().await;
    handle.0.inbox.collect(&mut inputs);
    let requests = inputs.iter().filter(|input| matches!(input, Input::Request(..))).count();
    // The node keeps them.
    handle.0.outbox.post_all(&mut Vec::from_iter(inputs.into_iter().filter_map(|input| match input {
        Input::Request(.., reply_to, _) => {
            Some(crate::handle::Delivery::Reply(reply_to, Err(caulk_node::Error::TimedOut)))
        }
        _ => None,
    })));
    requests
}

#[tokio::test]
async fn streams_locks_and_probes_stay_within_their_sources_room_and_renewals_have_a_reserve() {
    let (empty, keep_alive) = (framed(()), "/etcdserverpb.Lease/LeaseKeepAlive");
    for (path, body) in [
        ("/etcdserverpb.KV/RangeStream", &empty[..]),
        ("/v3lockpb.Lock/Lock", &empty),
        ("/v3electionpb.Election/Campaign", &empty),
        ("/v3electionpb.Election/Observe", &empty),
        ("/readyz/serializable_read", &[]),
    ] {
        let settings = Settings { request_timeout: Duration::from_secs(3600), ..Settings::default() };
        let service = std::sync::Arc::new(port(settings));
        let all_but_100 =
            service.0.client.account.enter_node((12 << 20) - (200 << 10), Duration::MAX / 8).await;
        assert_eq!(requests_in_the_node(&service, path, body, 150).await, 100, "{path}");
        assert_eq!(
            requests_in_the_node(&service, path, body, 1).await,
            0,
            "{path}, once those were given up"
        );
        assert_eq!(requests_in_the_node(&service, keep_alive, &empty, 300).await, 256);
        drop(all_but_100);
    }
}

#[tokio::test]
async fn one_stream_has_hundreds_of_renewals_under_way_while_none_is_answered() {
    let (service, renewals) = (std::sync::Arc::new(port(Settings::default())), framed(()).repeat(400));
    assert_eq!(requests_in_the_node(&service, "/etcdserverpb.Lease/LeaseKeepAlive", &renewals, 1).await, 400);
}

/// The change that a put of so many bytes makes.
const SOME_ENTRY: caulk_node::Receipt =
    caulk_node::Receipt { index: caulk_node::Index(1), hash: caulk_node::Hash([0; 16]) };

pub(crate) fn put_of(bytes: usize) -> std::sync::Arc<caulk_node::kv::Change> {
    use caulk_node::kv::{Change, Command, ExecContext, Op, Put, Store};
    let put = Put { key: "k".into(), value: vec![0; bytes].into(), ..Put::default() };
    let context = ExecContext { offset: 0, lease_clock: Duration::ZERO, salt: 0 };
    let (_, effects) = Store::default().execute(&Command::Op(Op::Put(put)), &[], context).unwrap();
    Change { record: effects.unwrap().changes()[0].0.clone(), previous: None }.into()
}

/// Makes `request`, which must create a watch, and has the node send it one revision of `count` events.
async fn watch_events(service: &Service, request: Request<Full<Bytes>>, count: usize) -> transport::Body {
    watch_revision(service, request, vec![put_of(50); count]).await
}

async fn watch_revision(
    service: &Service,
    request: Request<Full<Bytes>>,
    events: Vec<std::sync::Arc<caulk_node::kv::Change>>,
) -> transport::Body {
    use caulk_node::kv::{Revision, WatchId, WatchNews, WatchResponse};
    let (inbox, mut inputs) = (&service.0.backend.handle.0.inbox, Vec::new());
    let node = async {
        while inputs.is_empty() {
            tokio::task::yield_now().await;
            inbox.collect(&mut inputs);
        }
        let Input::WatchOpened(_, watcher) = &inputs[0] else { panic!("a stream is opened first") };
        let news = WatchNews::Events { watch: WatchId(7), prev_kv: false, events, left_in_log: None };
        watcher.send((Ok(WatchResponse { revision: Revision(2), news }), 0));
    };
    let body = tokio::join!(service.call(request), node).0.into_body();
    // The node keeps the stream open.
    service.0.backend.handle.0.inbox.post_all(&mut inputs);
    body
}

fn json_watch(version: Version) -> Request<Full<Bytes>> {
    Request::post("/v3/watch")
        .version(version)
        .body(Full::from(r#"{"create_request":{"key":"YQ=="}}"#))
        .unwrap()
}

#[tokio::test]
async fn a_large_message_of_a_json_stream_is_translated_on_another_thread() {
    let mut lines = watch_events(&port(Settings::default()), json_watch(Version::HTTP_2), 10_000).await;
    assert!(lines.frame().await.unwrap().unwrap().into_data().unwrap().len() > 500_000);
    assert_eq!(transport::LARGEST_DECODED.get(), 0);
}

#[tokio::test]
async fn a_json_response_is_one_chunk_and_is_charged_whole_unless_no_client_may_hold_so_much() {
    for (megabytes, is_one_chunk) in [(2, true), (50, true), (100, false)] {
        let service = port(Settings::default());
        let mut body =
            watch_revision(&service, json_watch(Version::HTTP_11), vec![put_of(1 << 20); megabytes]).await;
        let chunk = body.frame().await.unwrap().unwrap().into_data().unwrap();
        let parsed = serde_json::from_slice::<serde_json::Value>(&chunk).ok();
        let events = parsed.map(|line| line["result"]["events"].as_array().unwrap().len());
        assert_eq!(events, is_one_chunk.then_some(megabytes));
        assert_eq!(service.0.client.account.has_room(Resource::StreamedBytes, 0), megabytes != 50);
    }
}

/// The streams require a leader, and lose it after their first piece.
#[tokio::test]
async fn a_huge_revision_is_encoded_in_pieces_that_make_one_message_and_no_error_comes_between_them() {
    for (is_json, mut request) in [(false, grpc("Watch/Watch", vec![])), (true, json_watch(Version::HTTP_2))]
    {
        let service = port(Settings { election_timeout: Duration::from_millis(5), ..Settings::default() });
        let has_leader = if is_json { "grpc-metadata-hasleader" } else { "hasleader" };
        request.headers_mut().insert(has_leader, "true".parse().unwrap());
        let led = caulk_node::Headline { leader_silence: Some(Duration::ZERO), ..Default::default() };
        service.0.backend.handle.publish_step(led, std::time::Instant::now() + Duration::from_secs(3600));
        let (mut body, mut all) = (watch_events(&service, request, 50_000).await, Vec::new());
        while let Some(Ok(piece)) = body.frame().await.map(|frame| frame.unwrap().into_data()) {
            assert!(piece.len() < 1 << 20, "{} bytes at once", piece.len());
            all.extend(piece);
            step(&service, Some(Duration::from_secs(1)));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        if is_json {
            let lines = serde_json::Deserializer::from_slice(&all).into_iter::<serde_json::Value>();
            let [first, last] = &Vec::from_iter(lines.map(Result::unwrap))[..] else {
                panic!("not two lines")
            };
            assert_eq!(first["result"]["events"].as_array().unwrap().len(), 50_000);
            assert!(
                first["result"]["watch_id"] == "7" && last["error"]["message"] == "etcdserver: no leader"
            );
        } else {
            let message = pb::WatchResponse::decode(&all[5..]).unwrap();
            assert_eq!((message.events.len(), message.watch_id), (50_000, 7));
            assert_eq!(all[..5], framed(message)[..5]);
        }
    }
}

#[tokio::test]
async fn streams_that_are_not_read_keep_no_room_from_the_watches_of_others() {
    use futures_util::FutureExt;
    let handle = port(Settings::default()).0.backend.handle.clone();
    let (sender, _receiver) = handle.watch(Default::default());
    let ask = || Box::pin(tokio::task::unconstrained(sender.send(caulk_node::kv::WatchRequest::Progress)));
    let mut unread = Vec::from_iter((0..5000).map(|_| ask()));
    unread.retain_mut(|request| request.now_or_never().is_none());
    let mut other = ask();
    for _ in 0..10_000 {
        if (&mut other).now_or_never().is_some() {
            return assert!(!unread.is_empty());
        }
        handle.0.inbox.collect(&mut Vec::new());
        tokio::task::yield_now().await;
    }
    panic!("the node has taken all that it was sent, and there is still no room");
}

#[tokio::test]
async fn a_backup_counts_even_before_its_stream_has_come_for_it() {
    let service = port(Settings::default());
    let (handle, mut inputs) = (&service.0.backend.handle, Vec::new());
    handle.publish_step(Default::default(), std::time::Instant::now() + Duration::from_secs(3600));
    let (state, mut streams) = (std::sync::Arc::new(()), Vec::new());
    for _ in 0..5 {
        let mut stream = service.call(grpc("Maintenance/Snapshot", framed(()))).await.into_body();
        while inputs.is_empty() {
            assert!(futures_util::FutureExt::now_or_never(stream.frame()).is_none());
            tokio::task::yield_now().await;
            handle.0.inbox.collect(&mut inputs);
        }
        let Some(Input::Request(.., reply_to, _)) = inputs.pop() else { panic!("it asks the node") };
        let ((version, revision), chunks) = (Default::default(), [state.clone()].into_iter().map(|_| vec![]));
        let snapshot = caulk_node::Snapshot {
            version,
            revision,
            entry: SOME_ENTRY,
            chunks: Box::new(chunks),
            burden: Default::default(),
        };
        reply_to.send(Ok(caulk_node::Reply::Snapshot(snapshot))).unwrap();
        streams.push(stream);
    }
    for _ in 0..100 {
        tokio::task::yield_now().await;
    }
    assert_eq!(std::sync::Arc::strong_count(&state), 1 + 2);
}

#[tokio::test]
async fn a_json_error_does_not_quote_all_of_its_request() {
    let long = "\u{7f}".repeat(60_000);
    for (path, body) in [
        ("/v3/kv/range", format!(r#"{{"serializable":"{long}"}}"#)),
        ("/v3/watch", format!(r#"{{"create_request":{{"prev_kv":"{long}"}}}}"#)),
    ] {
        let (status, answer) = http(Method::POST, path, &body).await;
        assert!(status == 400 && answer.len() < 4096, "{path}: {status}, {} bytes", answer.len());
    }
}

#[tokio::test]
async fn a_page_counts_with_its_values_and_one_that_finds_no_room_is_read_again_later() {
    use caulk_node::kv::{KeyValue, Outcome, Response, Revision};
    let service = port(Settings::default());
    let (handle, account) = (&service.0.backend.handle, &service.0.backend.account);
    handle.publish_step(Default::default(), std::time::Instant::now() + Duration::from_secs(3600));
    let answer_reads = async || {
        for _ in 0..100 {
            tokio::task::yield_now().await;
        }
        let mut inputs = Vec::new();
        handle.0.inbox.collect(&mut inputs);
        for input in inputs {
            let Input::Request(.., reply_to, _) = input else { continue };
            let kvs = vec![KeyValue { value: vec![0; 1 << 20].into(), ..Default::default() }];
            let response =
                Response { revision: Revision(2), outcome: Outcome::Range { kvs, more: false, count: 1 } };
            reply_to.send(Ok(caulk_node::Reply::Kv(response))).unwrap();
        }
    };
    let _nearly_all = account.charge(Resource::AnswerBytes, (128 << 20) - 1000);
    let mut streams = Vec::new();
    for _ in 0..2 {
        let mut stream = service.call(grpc("KV/RangeStream", framed(()))).await.into_body();
        for _ in 0..100 {
            assert!(futures_util::FutureExt::now_or_never(stream.frame()).is_none());
            tokio::task::yield_now().await;
        }
        streams.push(stream);
    }
    answer_reads().await;
    answer_reads().await;
    assert!(!account.has_room(Resource::AnswerBytes, 0), "the first page waits for its stream");
    for stream in &mut streams {
        assert!(tokio::join!(stream.frame(), answer_reads()).0.unwrap().unwrap().is_data());
    }
}

/// The watch of a token is checked with a read first, which a removed member refuses.
#[tokio::test]
async fn a_removed_member_ends_watches_with_an_error_after_which_etcds_client_resumes_them() {
    let resumable = (Code::Unavailable, "etcdserver: request timed out".to_owned());
    let (service, mut inputs) = (port(Settings::default()), Vec::new());
    let handle = &service.0.backend.handle;
    handle.publish_status(caulk_node::Status { removed: true, ..Default::default() });
    let request_union = Some(pb::watch_request::RequestUnion::CreateRequest(Default::default()));
    let mut watch = grpc("Watch/Watch", framed(pb::WatchRequest { request_union }));
    let node = async {
        handle.0.inbox.arrival().await;
        handle.0.inbox.collect(&mut inputs);
        let Input::WatchOpened(_, watcher) = &inputs[0] else { panic!("a stream is opened first") };
        watcher.send((Err(caulk_node::Error::NoLeader), 0));
    };
    assert_eq!(tokio::join!(refusal(&service, watch.clone()), node).0, resumable);
    watch.headers_mut().insert("token", "t".parse().unwrap());
    assert_eq!(refusal(&service, watch).await, resumable);
}

#[tokio::test]
async fn a_source_may_leave_only_two_backups_unread() {
    let service = port(Settings::default());
    let handle = &service.0.backend.handle;
    handle.publish_step(Default::default(), std::time::Instant::now() + Duration::from_secs(3600));
    let begin = async || {
        let mut stream = service.call(grpc("Maintenance/Snapshot", framed(()))).await.into_body();
        let node = async {
            let mut inputs = Vec::new();
            while inputs.is_empty() {
                tokio::task::yield_now().await;
                handle.0.inbox.collect(&mut inputs);
            }
            let Some(Input::Request(.., reply_to, _)) = inputs.pop() else { panic!("it asks the node") };
            let (version, revision) = Default::default();
            let snapshot = caulk_node::Snapshot {
                version,
                revision,
                entry: SOME_ENTRY,
                chunks: Box::new([vec![1; 100], vec![2; 100]].into_iter()),
                burden: Default::default(),
            };
            reply_to.send(Ok(caulk_node::Reply::Snapshot(snapshot))).unwrap();
        };
        tokio::join!(stream.frame(), node).0.unwrap().unwrap().is_data().then_some(stream)
    };
    let (first, second) = (begin().await, begin().await);
    assert!(first.is_some() && second.is_some() && begin().await.is_none());
    drop(first);

    // W668: only the last piece says that nothing remains.
    let (mut rest, mut remaining) = (begin().await.unwrap(), Vec::new());
    while let Ok(piece) = rest.frame().await.unwrap().unwrap().into_data() {
        remaining.push(pb::SnapshotResponse::decode(&piece[5..]).unwrap().remaining_bytes);
    }
    assert!(remaining.pop() == Some(0) && !remaining.is_empty() && !remaining.contains(&0), "{remaining:?}");
}

#[tokio::test]
async fn a_request_counts_for_what_it_takes_once_decoded() {
    let step = pb::RequestOp { request: Some(pb::request_op::Request::RequestTxn(Default::default())) };
    let txn = |steps| pb::TxnRequest { success: vec![step.clone(); steps], ..Default::default() };
    let add = |urls| framed(pb::MemberAddRequest { peer_ur_ls: vec![String::new(); urls], is_learner: true });
    for (path, body, most) in
        [("/etcdserverpb.KV/Txn", framed(txn(4000)), 24), ("/etcdserverpb.Cluster/MemberAdd", add(4000), 263)]
    {
        let settings = Settings { request_timeout: Duration::from_secs(3600), ..Settings::default() };
        assert_eq!(requests_in_the_node(&port(settings).into(), path, &body, 300).await, most, "{path}");
    }
    let service = port(Settings::default());
    let too_long = refusal(&service, grpc("Cluster/MemberAdd", add(750_000))).await;
    assert_eq!(too_long.1, "etcdserver: request is too large");
    let mut cut_short = framed(txn(300_000));
    *cut_short.last_mut().unwrap() = 9;
    assert!(refusal(&service, grpc("KV/Txn", cut_short)).await.1.ends_with("it is malformed"));
}

#[tokio::test]
async fn a_lock_that_waits_counts_as_a_stream_and_leaves_room_to_unlock() {
    let service = std::sync::Arc::new(port(Settings::default()));
    let _all_but_10 = service.0.client.account.charge(Resource::Streams, 16_384 - 10);
    assert_eq!(requests_in_the_node(&service, "/v3lockpb.Lock/Lock", &framed(()), 20).await, 10);
    assert_eq!(requests_in_the_node(&service, "/v3lockpb.Lock/Unlock", &framed(()), 20).await, 20);
}

#[tokio::test]
async fn a_time_to_live_that_has_gone_stale_since_the_node_judged_it_is_not_told() {
    use caulk_node::kv::{Command, LeaseId, Margin, Outcome, Response, Revision};
    use caulk_node::{Clock, Freshness, Reply};
    let (lease, grace) = (LeaseId(7), Duration::from_millis(1));
    for (call, first) in [
        ("Lease/LeaseGrant", Outcome::Granted { lease, ttl_seconds: 5 }),
        ("Lease/LeaseKeepAlive", Outcome::Renewed { ttl_seconds: 5 }),
    ] {
        let service = port(Settings::default());
        let handle = service.0.backend.handle.clone();
        handle.publish_step(Default::default(), std::time::Instant::now() + Duration::from_secs(3600));
        let client = tokio::spawn(async move {
            let request = grpc(call, framed(pb::LeaseKeepAliveRequest { id: 7 }));
            drop(service.call(request).await.into_body().collect().await)
        });
        let (now, mut inputs, mut commands) = (crate::host::Monotonic.now(), Vec::new(), Vec::new());
        let mut answers = vec![
            (Outcome::Renewed { ttl_seconds: 5 }, now + Duration::from_secs(3600)),
            (first, now - 9 * grace),
        ];
        while !client.is_finished() {
            tokio::task::yield_now().await;
            handle.0.inbox.collect(&mut inputs);
            for input in inputs.drain(..) {
                let Input::Request(_, _, _, caulk_node::Request::Kv { command, .. }, to, _) = input else {
                    continue;
                };
                let (outcome, since) = answers.pop().unwrap();
                let freshness = Freshness { since, margin: Margin::NONE, grace, sync_time: Duration::ZERO };
                to.send(Ok(Reply::Promised(Response { revision: Revision(1), outcome }, freshness))).unwrap();
                commands.push(command);
            }
        }
        assert_eq!(commands[1..], [Command::Renew(lease, Margin(2))], "{call}");
    }
}
