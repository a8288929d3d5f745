//! What a client can cost a node by asking for much and reading nothing.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use caulk_lab::cluster::{BACKGROUND, Cluster, Options};
use caulk_lab::usage::Usage;
use caulk_server::proto::etcdserverpb::kv_client::KvClient;
use caulk_server::proto::etcdserverpb::{PutRequest, RangeRequest};
use tokio::net::TcpStream;

const VALUE_BYTES: usize = 1 << 20;
const READS: usize = 2000;

/// Asks for the key `k` again and again on one connection, and returns the heads of the answers.
async fn ask_without_reading(cluster: &Cluster, path: &str) -> Result<Vec<http::Response<h2::RecvStream>>> {
    let (kind, body): (_, &[u8]) = match path {
        "/v3/kv/range" => ("application/json", br#"{"key": "aw=="}"#),
        _ => ("application/grpc", b"\0\0\0\0\x03\x0a\x01k"),
    };
    let socket = TcpStream::connect(cluster[0].client_address).await?;
    let (mut sender, connection) = h2::client::handshake(socket).await?;
    tokio::spawn(connection);
    let mut answers = Vec::new();
    for _ in 0..READS {
        let head = http::Request::post(cluster[0].endpoint() + path).header("content-type", kind).body(())?;
        sender = sender.ready().await?;
        let (answer, mut request) = sender.send_request(head, false)?;
        request.send_data(Bytes::from_static(body), true)?;
        answers.push(answer);
    }
    Ok(futures_util::future::try_join_all(answers).await?)
}

#[test]
fn a_client_that_never_reads_holds_bounded_memory_and_others_are_still_served() -> Result<()> {
    for path in ["/etcdserverpb.KV/Range", "/v3/kv/range"] {
        let cluster = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
        BACKGROUND.block_on(async {
            let mut other = KvClient::connect(cluster[0].endpoint()).await?;
            let value = vec![7; VALUE_BYTES].into();
            other.put(PutRequest { key: "k".into(), value, ..Default::default() }).await?;

            let unread = ask_without_reading(&cluster, path).await?;
            let peak = Usage::of(cluster[0].pid().context("it died")?)?.peak_memory_bytes;
            ensure!(peak < 3 << 29, "{READS} unread answers to {path} took {peak} bytes");
            let refused = |head: &&http::Response<_>| {
                head.status() == 503 || head.headers().get("grpc-status").is_some_and(|code| code == "14")
            };
            ensure!(unread.iter().filter(refused).count() > READS / 2);

            let read = other.range(RangeRequest { key: "k".into(), ..Default::default() }).await?;
            ensure!(read.into_inner().kvs[0].value.len() == VALUE_BYTES);
            Ok(())
        })?;
    }
    Ok(())
}
