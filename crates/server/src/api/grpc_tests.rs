//! Compressed messages and clients' deadlines, in front of a node that never answers.

use super::tests::{framed, grpc, port, put, refusal};
use super::transport::grpc::Brief;
use super::{Service, Settings};
use crate::admission::Resource;
use crate::handle::Input;
use crate::proto::etcdserverpb as pb;
use caulk_node::kv::{Outcome, Response};
use flate2::{Compression, write::GzEncoder};
use http_body_util::Full;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tonic::Code;

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn flagged(compressed: &[u8]) -> Vec<u8> {
    [&[1], &(compressed.len() as u32).to_be_bytes()[..], compressed].concat()
}

fn compressed(framed: Vec<u8>) -> Vec<u8> {
    flagged(&gzip(&framed[5..]))
}

async fn send(
    service: &Service,
    call: &str,
    (name, value): (&'static str, &str),
    body: Vec<u8>,
) -> (Code, String) {
    let mut request = grpc(call, body);
    request.headers_mut().insert(name, value.parse().unwrap());
    refusal(service, request).await
}

const GZIP: (&str, &str) = ("grpc-encoding", "gzip");

/// Only its last bytes show what is wrong with this put.
#[tokio::test]
async fn a_compressed_message_is_read_to_its_end_in_one_member_or_several() {
    let service = port(Settings::default());
    let value = Vec::from_iter((0..300_000u32).flat_map(u32::to_le_bytes)).into();
    let plain = framed(pb::PutRequest { key: "k".into(), value, ..Default::default() });
    let plain = [&[0], &(plain.len() as u32 - 4).to_be_bytes()[..], &plain[5..], &[0xff]].concat();
    let expected = send(&service, "KV/Put", GZIP, plain.clone()).await;
    assert!(expected.1.contains("unmarshalling"), "{expected:?}");
    let in_two = flagged(&[gzip(&plain[5..99]), gzip(&plain[99..])].concat());
    for body in [compressed(plain), in_two] {
        assert_eq!(send(&service, "KV/Put", GZIP, body).await, expected);
    }
}

#[tokio::test]
async fn a_compressed_message_is_refused_if_it_is_damaged_or_expands_past_a_limit() {
    let (service, whole) = (port(Settings::default()), gzip(&put(100)[5..]));
    let mut flipped = whole.clone();
    flipped[whole.len() - 6] ^= 1;
    let cut = (0..whole.len()).map(|length| whole[..length].to_vec());
    for damaged in cut.chain([flipped, [&whole[..], b"more"].concat()]) {
        let (code, text) = send(&service, "KV/Put", GZIP, flagged(&damaged)).await;
        assert!(code == Code::Internal && text.contains("decompress"), "{text}");
    }
    assert_eq!(send(&service, "KV/Put", GZIP, compressed(put(1600 << 10))).await.0, Code::InvalidArgument);
    // A gigabyte, and then what would be refused for another reason.
    let mut megabyte = GzEncoder::new(Vec::new(), Compression::best());
    megabyte.write_all(&vec![0; 1 << 20]).unwrap();
    let bomb = flagged(&[megabyte.finish().unwrap().repeat(1000), vec![0; 20]].concat());
    for call in ["KV/Put", "Watch/Watch"] {
        let (code, text) = send(&service, call, GZIP, bomb.clone()).await;
        assert!(code == Code::ResourceExhausted && text.contains("after decompression"), "{text}");
        let unknown = send(&service, call, ("grpc-encoding", "snappy"), flagged(&whole)).await;
        assert_eq!(unknown.0, Code::Unimplemented);
    }
}

#[tokio::test]
async fn a_compressed_message_is_charged_as_it_expands() {
    let service = port(Settings::default());
    let _all_but_a_megabyte = service.0.client.account.charge(Resource::RequestBytes, 127 << 20);
    let call = async |bytes| send(&service, "Maintenance/Downgrade", GZIP, compressed(put(bytes))).await;
    assert_eq!(call(1000).await, refusal(&service, grpc("Maintenance/Downgrade", put(1000))).await);
    assert_eq!(call(1400 << 10).await.1, "etcdserver: too many requests");
}

#[tokio::test]
async fn a_call_ends_at_its_clients_deadline() {
    let service = port(Settings::default());
    for (call, body) in [("KV/Put", put(1)), ("Watch/Watch", vec![])] {
        let ended = send(&service, call, ("grpc-timeout", "20m"), body.clone()).await;
        assert_eq!(ended, (Code::DeadlineExceeded, "context deadline exceeded".to_owned()));
        assert_eq!(send(&service, call, ("grpc-timeout", "soon"), body).await.0, Code::Internal);
    }
    let longest = ("grpc-timeout", "99999999H");
    assert_eq!(send(&service, "Lease/LeaseKeepAlive", longest, vec![]).await.0, Code::Ok);
    let json = http::Request::post("/v3/kv/put").header("grpc-timeout", "20m");
    assert_eq!(service.call(json.body(Full::from(r#"{"key":"YQ=="}"#)).unwrap()).await.status(), 504);
}

/// H1261.
#[tokio::test]
async fn a_stream_that_requires_a_leader_may_begin_just_after_a_start() {
    let service = port(Settings { election_timeout: Duration::from_secs(3600), ..Settings::default() });
    let mut request = grpc("Lease/LeaseKeepAlive", vec![]);
    request.headers_mut().insert("hasleader", "true".parse().unwrap());
    assert_eq!(refusal(&service, request).await.0, Code::Ok);
}

/// The node has 400 puts, and answers 40 after 5 s, and 40 more after 7.
#[tokio::test]
async fn a_call_that_would_miss_its_deadline_in_a_slow_line_is_refused_at_once() {
    let (service, second) = (Arc::new(port(Settings::default())), Duration::from_secs(1));
    service.0.backend.handle.publish_step(Default::default(), Instant::now() + 3600 * second);
    let begin = || {
        let service = service.clone();
        tokio::spawn(async move { send(&service, "KV/Put", ("grpc-timeout", "10S"), put(1)).await.0 })
    };
    let (mut calls, mut line) = (Vec::from_iter((0..400).map(|_| begin())), Vec::new());
    while line.len() < calls.len() {
        let mut more = Vec::new();
        tokio::task::yield_now().await;
        service.0.backend.handle.0.inbox.collect(&mut more);
        line.append(&mut more);
    }
    for (pause, left) in [(5, 360), (2, 320)] {
        tokio::time::sleep(pause * second).await;
        for input in line.split_off(left) {
            let Input::Request(.., reply_to, _) = input else { panic!() };
            let put = Response { revision: Default::default(), outcome: Outcome::Put { previous: None } };
            let _ = reply_to.send(Ok(caulk_node::Reply::Kv(put)));
        }
        futures_util::future::join_all(calls.split_off(left)).await;
    }
    // By now a place takes about 13 ms, so there is room for about 400.
    calls.extend((0..160).map(|_| begin()));
    assert_eq!(calls.pop().unwrap().await.unwrap(), Code::ResourceExhausted);

    // In HTTP/2 it gets the same answer from its head alone, and is counted. One without a deadline goes on.
    let from_its_head =
        |timeout: Option<&'static str>| {
            let mut request = grpc("KV/Put", put(1));
            request.headers_mut().extend(timeout.map(|it| {
                (http::HeaderName::from_static("grpc-timeout"), http::HeaderValue::from_static(it))
            }));
            let refusal = Brief::asked_for(&service.0, &request).unwrap().begin(request).0.refusal()?;
            let status = tonic::Status::from_header_map(refusal.headers())?;
            Some((status.code(), status.message().to_owned()))
        };
    let puts = service.0.calls.iter().find(|call| call.name.ends_with("KV/Put")).unwrap();
    let refused = || puts.metrics.handled[Code::ResourceExhausted as usize].get();
    let (before, shed) = (refused(), (Code::ResourceExhausted, "etcdserver: too many requests".to_owned()));
    assert_eq!([Some("10S"), None].map(from_its_head), [Some(shed), None]);
    assert_eq!(refused(), before + 1);
}
