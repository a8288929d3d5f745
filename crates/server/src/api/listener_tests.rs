//! The stages of a connection, over real sockets and with short deadlines. The node behind them never answers.

use super::Settings;
use super::deadlines::Deadlines;
use super::listener::{Listener, Routes};
use crate::admission::ConnectionLimits;
use crate::net::{self, Port};
use crate::{Handle, Url};
use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::{TokioExecutor, TokioIo};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SHORT: Duration = Duration::from_millis(200);
const NEVER: Duration = Duration::from_secs(3600);
const LENIENT: Deadlines = Deadlines { greeting: SHORT, period: NEVER, idle_periods: 1 };

fn listen(flags: &str, deadlines: Deadlines) -> Url {
    listen_for(Routes::Everything, flags, deadlines)
}

fn listen_for(routes: Routes, flags: &str, deadlines: Deadlines) -> Url {
    listen_with_handle(routes, flags, deadlines).0
}

fn listen_with_handle(routes: Routes, flags: &str, deadlines: Deadlines) -> (Url, Handle) {
    let (listener, handle) = listener(flags, deadlines);
    (serve(listener, routes), handle)
}

fn listener(flags: &str, deadlines: Deadlines) -> (Listener, Handle) {
    let args = crate::settings::tests::parse(flags);
    let (limits, handle) =
        (ConnectionLimits::within(1024, 10).unwrap(), Handle::new(&args.roster().unwrap()));
    let mut listener = Listener::new(
        &args,
        Settings { body_timeout: SHORT, ..Settings::default() },
        limits,
        None,
        handle.clone(),
    );
    listener.deadlines = deadlines;
    (listener, handle)
}

fn serve(listener: Listener, routes: Routes) -> Url {
    let port = Port::bind(&Url::loopback(0), false).unwrap();
    let url = port.url();
    tokio::spawn(Arc::new(listener).listen(port, routes));
    url
}

async fn in_time<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(30), work).await.expect("the node kept the connection open")
}

/// All that comes back before the node closes the connection.
async fn exchange(url: &Url, request: &str) -> String {
    let (mut socket, mut answer) = (net::connect(url).await.unwrap(), String::new());
    socket.write_all(request.as_bytes()).await.unwrap();
    let _ = in_time(socket.read_to_string(&mut answer)).await;
    answer
}

#[tokio::test]
async fn a_connection_that_never_finishes_its_first_head_is_closed() {
    let url = listen("", LENIENT);
    for sent in ["", "PRI * HT", "GET /version HTTP/1.1\r\nHost: a"] {
        assert_eq!(exchange(&url, sent).await, "", "{sent}");
    }
    let huge = format!("GET /version HTTP/1.1\r\nX: {}", "x".repeat(17_000));
    assert!(!exchange(&url, &huge).await.contains("200"));
}

#[tokio::test]
async fn a_body_that_never_ends_is_refused() {
    let url = listen("", LENIENT);
    for path in ["kv/put", "watch"] {
        let request = format!("POST /v3/{path} HTTP/1.1\r\nContent-Length: 9\r\nConnection: close\r\n\r\n{{");
        assert!(exchange(&url, &request).await.starts_with("HTTP/1.1 408"), "{path}");
    }
}

#[tokio::test]
async fn the_metrics_port_has_the_checks_below_its_pages_and_no_keys() {
    let url = listen_for(Routes::Monitoring, "", Deadlines { greeting: NEVER, ..LENIENT });
    for (line, status) in
        [("GET /livez/process", 200), ("POST /v3/kv/put", 404), ("POST /readyz/../v3/kv/put", 405)]
    {
        let answer = exchange(&url, &format!("{line} HTTP/1.1\r\nConnection: close\r\n\r\n")).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{line}: {answer}");
    }
}

#[tokio::test]
async fn head_gets_no_body_in_http2() {
    let url = listen("", Deadlines { greeting: NEVER, ..LENIENT });
    let (mut sender, connection) = h2::client::handshake(net::connect(&url).await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::head(format!("{url}/livez")).body(()).unwrap();
    let mut response = in_time(sender.send_request(request, true).unwrap().0).await.unwrap();
    assert_eq!(response.headers()["content-length"], "3");
    assert!(in_time(response.body_mut().data()).await.is_none());
}

/// The second call names all its fields by their places in the table.
#[tokio::test]
async fn calls_are_answered_whatever_their_authority_is_and_however_it_is_sent() {
    const HEADERS: u8 = 1;
    const RESET: u8 = 3;
    let call =
        |stream, block: &[u8]| [&[0, 0, block.len() as u8, HEADERS, 5, 0, 0, 0, stream], block].concat();
    let first = call(1, b"\x83\x86\x45\x04/a/b\x41\x08http://a\x5f\x10application/grpc");
    let second = call(3, b"\x83\x86\xc0\xbf\xbe");
    let others: [&[u8]; 4] = [
        b"\x81",
        b"\x01\x05a%2Fb",
        b"\0\x0a:authority\x01#",
        b"\0\x88\xb8\x3b\x53\x39\xec\x32\x7d\x7f\x02/a",
    ];
    let others = (5..)
        .step_by(2)
        .zip(others)
        .flat_map(|(stream, it)| call(stream, &[it, b"\x83\x86\xc0\xbe"].concat()));
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let mut socket = net::connect(&listen("", Deadlines { greeting: NEVER, ..LENIENT })).await.unwrap();
    socket.write_all(&[&preface[..], &first, &second, &Vec::from_iter(others)].concat()).await.unwrap();
    let (mut head, mut answers) = ([0; 9], 0);
    while answers < 6 {
        in_time(socket.read_exact(&mut head)).await.unwrap();
        assert_ne!(head[3], RESET);
        in_time(socket.read_exact(&mut vec![0; head[2].into()])).await.unwrap();
        answers += usize::from(head[3] == HEADERS);
    }
}

/// A source's share of the pool is 128 MiB. None of these bodies ends.
#[tokio::test]
async fn an_administrators_bodies_are_charged() {
    let (url, mut open) = (listen("", Deadlines { greeting: NEVER, ..LENIENT }), Vec::new());
    let head =
        "POST /admin/recover HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 60000001\r\n\r\n";
    let body = vec![b' '; 60_000_000];
    for _ in 0..4 {
        let mut socket = net::connect(&url).await.unwrap();
        socket.write_all(head.as_bytes()).await.unwrap();
        if in_time(socket.write_all(&body)).await.is_err() {
            break;
        }
        open.push(socket);
    }
    assert!((1..4).contains(&open.len()));
}

#[test]
fn a_request_for_recovery_cannot_have_millions_of_chunks() {
    let at = caulk_node::EntryId::GENESIS;
    let store = |chunks| serde_json::json!({"Store": {"at": at, "first": 1, "bytes": vec![""; chunks]}});
    let is_read = |chunks| serde_json::from_value::<caulk_node::RecoverStep>(store(chunks)).is_ok();
    assert_eq!([1000, 100_000].map(is_read), [true, false]);
}

#[tokio::test]
async fn an_idle_connection_is_closed_and_one_with_a_quiet_stream_is_not() {
    let url = listen("", Deadlines { period: SHORT, ..LENIENT });
    let mut watching = net::connect(&url).await.unwrap();
    watching.write_all(b"POST /v3/watch HTTP/1.1\r\nContent-Length: 99\r\n\r\n\n").await.unwrap();
    for _ in 0..3 {
        assert!(exchange(&url, "GET /version HTTP/1.1\r\n\r\nGET /vers").await.starts_with("HTTP/1.1 200"));
    }
    assert!(tokio::time::timeout(SHORT, watching.read_u8()).await.is_err());
}

#[tokio::test]
async fn a_connection_that_never_reads_is_closed() {
    let url = listen("", Deadlines { greeting: SHORT, period: SHORT, idle_periods: u32::MAX });
    let mut http2 = hyper::client::conn::http2::Builder::new(TokioExecutor::new());
    let socket = TokioIo::new(net::connect(&url).await.unwrap());
    let (mut sender, connection) = http2.initial_stream_window_size(1).handshake(socket).await.unwrap();
    let connection = tokio::spawn(connection);
    let request = http::Request::get(format!("{url}/metrics")).body(Full::<Bytes>::default()).unwrap();
    let unread = sender.send_request(request).await.unwrap();
    let _ = in_time(connection).await;
    assert!(unread.into_body().collect().await.is_err());
}

/// H943. A real cut would take the test minutes.
#[tokio::test]
async fn the_kernel_keeps_a_client_through_a_cut_of_15_minutes() {
    let socket = net::connect(&listen("", LENIENT)).await.unwrap();
    super::listener::tune(&socket).unwrap();
    let socket = socket2::SockRef::from(&socket);
    let probing = socket.tcp_keepalive_interval().unwrap() * socket.tcp_keepalive_retries().unwrap();
    let patience =
        socket.tcp_user_timeout().unwrap().unwrap_or(socket.tcp_keepalive_time().unwrap() + probing);
    assert_eq!((socket.keepalive().unwrap(), patience.as_secs() / 60), (true, 15));
}

#[tokio::test]
async fn a_listed_page_is_told_that_it_may_call_and_read() {
    let url = listen("--cors https://ui.example", LENIENT);
    for line in ["OPTIONS /v3/kv/put", "GET /version"] {
        let request = format!("{line} HTTP/1.1\r\nOrigin: https://ui.example\r\nConnection: close\r\n\r\n");
        let answer = exchange(&url, &request).await;
        assert!(
            answer.starts_with("HTTP/1.1 200") && answer.contains("allow-origin: https://ui.example"),
            "{answer}"
        );
    }
}

/// None of these answers has a body. A source may leave 49,152 unread, which is a little over what 12 connections ask for.
#[tokio::test]
async fn a_source_that_never_reads_its_refusals_loses_connections() {
    for path in ["/no.Such/Call", "/etcdserverpb.KV/Put", "/etcdserverpb.Lease/LeaseKeepAlive"] {
        let args = crate::settings::tests::parse("");
        let (limits, handle) =
            (ConnectionLimits::within(1024, 99).unwrap(), Handle::new(&args.roster().unwrap()));
        let listener = Arc::new(Listener::new(&args, Settings::default(), limits, None, handle));
        // In HPACK: POST, http, the path and the content type.
        let head =
            [&[0x83, 0x86, 4, path.len() as u8], path.as_bytes(), b"\x0f\x10\x10application/grpc"].concat();
        let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
        for stream in (1u32..).step_by(2).take(4000) {
            bytes.extend([&[0, 0, head.len() as u8, 1, 5], &stream.to_be_bytes()[..], &head].concat());
        }
        let (mut connections, mut unread) = (tokio::task::JoinSet::new(), Vec::new());
        for _ in 0..20 {
            let (listener, (mut near, far)) = (listener.clone(), tokio::io::duplex(1024));
            connections.spawn(async move { listener.serve_stream(far).await });
            let _ = in_time(near.write_all(&bytes)).await;
            unread.push(near);
        }
        while connections.len() > 14 {
            in_time(connections.join_next()).await;
        }
    }
}

/// S85. Each burst leaves 7 MB behind, and a source's share is 64 MiB.
#[tokio::test]
async fn a_source_whose_connections_keep_room_for_their_bursts_is_asked_to_reconnect() {
    let args = crate::settings::tests::parse("");
    let (limits, handle) =
        (ConnectionLimits::within(1024, 99).unwrap(), Handle::new(&args.roster().unwrap()));
    handle.publish_step(Default::default(), std::time::Instant::now() + NEVER);
    let listener = Arc::new(Listener::new(&args, Settings::default(), limits, None, handle.clone()));
    let (mut connections, mut senders) = (tokio::task::JoinSet::new(), Vec::new());
    for number in 0..12 {
        let (listener, (near, far)) = (listener.clone(), tokio::io::duplex(1 << 20));
        tokio::spawn(async move { listener.serve_stream(far).await });
        let (mut sender, connection) =
            hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(near)).await.unwrap();
        connections.spawn(async move { connection.await.map(|()| number) });
        let mut answers = FuturesUnordered::from_iter((0..4000).map(|_| {
            let mut put = super::tests::grpc("KV/Put", super::tests::put(1));
            *put.uri_mut() = format!("http://a{}", put.uri()).parse().unwrap();
            sender.send_request(put)
        }));
        let (mut unanswered, mut inputs) = (Vec::new(), Vec::new());
        let (mut arrived, mut answered, mut is_cut_short) = (0, 0, false);
        while !answers.is_empty() {
            tokio::select! {
                () = in_time(handle.0.inbox.arrival()) => handle.0.inbox.collect(&mut inputs),
                Some(answer) = answers.next() => match answer {
                    Ok(_) => answered += 1,
                    Err(_) => is_cut_short = true,
                },
            }
            arrived += inputs.len();
            unanswered.append(&mut inputs);
            if arrived == 4000 || is_cut_short {
                unanswered.clear();
            }
        }
        // One that is past the share may be asked to leave in the middle of its burst. The rest then never reach the node.
        assert!(answered == arrived && (arrived == 4000 || number >= 9), "{number}: {answered} of {arrived}");
        senders.push(sender);
    }
    for _ in 0..3 {
        assert!(in_time(connections.join_next()).await.unwrap().unwrap().unwrap() >= 9);
    }
}

type Sender = h2::client::SendRequest<Bytes>;

async fn connect_in_http2(url: &Url) -> (Sender, tokio::task::JoinHandle<Result<(), h2::Error>>) {
    let (sender, connection) = h2::client::handshake(net::connect(url).await.unwrap()).await.unwrap();
    (sender, tokio::spawn(connection))
}

async fn has_a_page(sender: &Sender, url: &Url) -> bool {
    let request = http::Request::head(format!("{url}/livez")).body(()).unwrap();
    let mut sender = in_time(sender.clone().ready()).await.unwrap();
    in_time(sender.send_request(request, true).unwrap().0).await.is_ok_and(|it| it.status() == 200)
}

/// H664.
#[tokio::test]
async fn streams_beyond_the_limit_are_refused_and_leave_room_for_other_calls() {
    let url = listen("--max-concurrent-streams 6", Deadlines { greeting: NEVER, ..LENIENT });
    let ((sender, _), mut streams) = (connect_in_http2(&url).await, Vec::new());
    for call in ["Watch/Watch"; 10].into_iter().chain(["Lease/LeaseKeepAlive"; 3]) {
        let request = http::Request::post(format!("{url}/etcdserverpb.{call}"));
        let request = request.header("content-type", "application/grpc").body(()).unwrap();
        let (response, requests) =
            in_time(sender.clone().ready()).await.unwrap().send_request(request, false).unwrap();
        let mut body = in_time(response).await.unwrap().into_body();
        if !matches!(streams.len(), 0..4 | 10) {
            assert_eq!(in_time(body.trailers()).await.unwrap().unwrap()["grpc-status"], "8");
        }
        streams.push((requests, body));
    }
    assert!(has_a_page(&sender, &url).await);
    let is_open = |at: usize| futures_util::FutureExt::now_or_never(streams[at].1.trailers()).is_none();
    assert_eq!([0, 1, 2, 3, 10].map(is_open), [true; 5]);
}

/// H666.
#[tokio::test]
async fn a_removed_member_sends_grpc_clients_away_and_still_has_its_pages() {
    let (url, handle) = listen_with_handle(Routes::Everything, "", Deadlines { greeting: NEVER, ..LENIENT });
    let (sender, connection) = connect_in_http2(&url).await;
    assert!(has_a_page(&sender, &url).await);
    handle.publish_status(caulk_node::Status { removed: true, ..Default::default() });
    in_time(connection).await.unwrap().unwrap();

    assert_eq!(exchange(&url, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await, "");
    assert!(has_a_page(&connect_in_http2(&url).await.0, &url).await);
    assert!(exchange(&url, "GET /status HTTP/1.1\r\nConnection: close\r\n\r\n").await.contains("200 OK"));
}

/// W2613. This test runs between any two turns of the node's tasks, and so stands for the thousands that could.
#[tokio::test]
async fn a_time_to_live_is_on_the_socket_in_the_turn_in_which_it_is_judged() {
    use caulk_node::kv::{LeaseId, Outcome, Response};
    const LEASE: i64 = 0x5a;
    for (name, outcome) in [
        ("etcdserverpb.Lease/LeaseKeepAlive", Outcome::Renewed { ttl_seconds: 5 }),
        ("etcdserverpb.Lease/LeaseGrant", Outcome::Granted { lease: LeaseId(LEASE), ttl_seconds: 5 }),
    ] {
        let (listener, handle) = listener("", Deadlines { greeting: NEVER, ..LENIENT });
        handle.publish_step(Default::default(), std::time::Instant::now() + NEVER);
        let metrics = listener.calls.iter().find(|call| call.name == name).unwrap().metrics.clone();
        let url = serve(listener, Routes::Everything);
        let socket = net::connect(&url).await.unwrap();
        let unread = std::net::TcpStream::from(socket2::SockRef::from(&socket).try_clone().unwrap());
        let (mut sender, mut connection) = h2::client::handshake(socket).await.unwrap();
        let request = http::Request::post(format!("{url}/{name}")).header("content-type", "application/grpc");
        let (_answer, mut body) = sender.send_request(request.body(()).unwrap(), false).unwrap();
        let message = crate::proto::etcdserverpb::LeaseKeepAliveRequest { id: LEASE };
        body.send_data(super::tests::framed(message).into(), true).unwrap();

        let mut inputs = Vec::new();
        let arrival = async {
            while inputs.is_empty() {
                tokio::task::yield_now().await;
                handle.0.inbox.collect(&mut inputs);
            }
        };
        tokio::select! {
            () = in_time(arrival) => {}
            end = &mut connection => panic!("{end:?}"),
        }
        let Some(crate::handle::Input::Request(.., reply_to, _)) = inputs.pop() else { panic!() };
        reply_to.send(Ok(caulk_node::Reply::Kv(Response { revision: Default::default(), outcome }))).unwrap();
        let judged = std::future::poll_fn(move |context| {
            if metrics.sent_bytes.get() == 0 {
                context.waker().wake_by_ref();
                return std::task::Poll::Pending;
            }
            // This blocks the thread, so only the kernel can still deliver anything.
            let (mut bytes, began) = ([0; 1000], std::time::Instant::now());
            let mut has_left = || {
                unread.peek(&mut bytes).is_ok_and(|length| {
                    bytes[..length].windows(4).any(|it| it == [0x10, LEASE as u8, 0x18, 5])
                })
            };
            while !has_left() {
                assert!(
                    began.elapsed() < Duration::from_secs(10),
                    "the answer to {name} waits for another turn"
                );
                std::thread::yield_now();
            }
            std::task::Poll::Ready(())
        });
        in_time(tokio::spawn(judged)).await.unwrap();
    }
}
