//! Bad input gets a clear error, and changes nothing.

use crate::story::{LONG_ENOUGH, Story, contents};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{BACKGROUND, Cluster, Node, Options, PROMISED_RECOVERY, caulk, poll};
use caulk_lab::disk::Rng;
use caulk_node::State;
use caulk_server::proto::etcdserverpb::PutRequest;
use caulk_server::proto::etcdserverpb::kv_client::KvClient;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use tonic::Code;

/// An idle cluster with one write in it is given `input`. No entry is added, and no election held.
fn changes_nothing(input: impl FnOnce(&mut Story) -> Result<()>) -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let all = story.cast::<5>()?;
    story.landmark(&all)?;
    let positions = |story: &Story| -> Result<Vec<_>> {
        let of = |node: usize| story[node].status().map(|at| (at.cluster_id, at.term, at.last_index));
        all.into_iter().map(of).collect()
    };
    let before = positions(&story)?;
    input(&mut story)?;
    let after = positions(&story)?;
    ensure!(before == after, "(cluster, term, last index) went from {before:?} to {after:?}");
    story.landmark(&all)?;
    story.finish()
}

/// Returns what came back before the other side closed the connection.
fn send(to: SocketAddr, bytes: &[u8]) -> Result<String> {
    let mut stream = TcpStream::connect(to)?;
    stream.set_read_timeout(Some(PROMISED_RECOVERY))?;
    // It may hang up, with a reset, before it has heard everything.
    let _ = stream.write_all(bytes);
    let mut answer = Vec::new();
    let hung =
        stream.read_to_end(&mut answer).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock);
    ensure!(!hung, "{to} kept the connection open");
    Ok(String::from_utf8_lossy(&answer).into_owned())
}

fn noise(seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; 100_000];
    Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

fn expect_in_log(node: &Node, words: &str) -> Result<()> {
    let said = || fs::read_to_string(&node.log).ok().filter(|log| log.contains(words));
    poll(PROMISED_RECOVERY, said).map(drop).with_context(|| format!("{} never said {words:?}", node.name))
}

#[test]
fn malformed_requests() -> Result<()> {
    changes_nothing(|story| {
        for body in [
            "{",
            "[]",
            r#"{"key": "not base64!"}"#,
            r#"{"value": "YQ=="}"#,
            r#"{"key": "YQ==", "lease": "x"}"#,
        ] {
            let head = "POST /v3/kv/put HTTP/1.1\r\nHost: caulk\r\nConnection: close";
            let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
            let answer = send(story[0].client_address, request.as_bytes())?;
            ensure!(answer.starts_with("HTTP/1.1 400") && answer.contains("message"), "{body} got {answer}");
        }
        send(story[0].client_address, &noise(1))?;
        send(story[0].client_address, &[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &noise(2)[..]].concat())
            .map(drop)
    })
}

#[test]
fn oversized_requests() -> Result<()> {
    changes_nothing(|story| {
        for (node, bytes) in [(0, 1600 << 10), (1, 1600 << 10), (2, 50 << 20)] {
            let put = PutRequest { key: "large".into(), value: vec![7; bytes].into(), ..Default::default() };
            let mut kv = BACKGROUND.block_on(KvClient::connect(story[node].endpoint()))?;
            let error = BACKGROUND.block_on(kv.put(put)).err().context("it was accepted")?;
            let as_etcd = error.message() == "etcdserver: request is too large";
            // etcd leaves the very largest to gRPC to refuse.
            ensure!(as_etcd || (bytes > 2 << 20 && error.code() == Code::ResourceExhausted), "{error:?}");
        }
        Ok(())
    })
}

#[test]
fn garbage_on_the_peer_port() -> Result<()> {
    changes_nothing(|story| {
        for node in story.all() {
            for garbage in
                [noise(node as u64), vec![0; 1000], vec![0xff; 1000], b"GET / HTTP/1.1\r\n\r\n".to_vec()]
            {
                send(story[node].peer_address, &garbage)?;
            }
        }
        Ok(())
    })
}

#[test]
fn another_clusters_node_on_the_peer_port() -> Result<()> {
    changes_nothing(|story| {
        let mut other = Cluster::found(&Options { args: story[0].args.clone(), ..Options::default() })?;
        other.crash(&other.all());
        for node in 1..5 {
            other[0].peers.insert(story[node].name.clone(), story[node].peer_address);
        }
        other.start(&[0])?;
        expect_in_log(&story[1], "another cluster")?;
        std::thread::sleep(LONG_ENOUGH);
        let (stranger, ours) = (other[0].status()?, story[1].status()?);
        ensure!(stranger.cluster_id != ours.cluster_id && stranger.leader.is_none(), "{stranger:?}");
        Ok(())
    })
}

#[test]
fn a_second_init() -> Result<()> {
    changes_nothing(|story| {
        let output = caulk(["init", "--endpoints", &story.endpoints().join(",")])?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(!output.status.success() && said.contains("already"), "{}: {said}", output.status);
        Ok(())
    })
}

/// Their memos show that there was a cluster, so they are not blank.
#[test]
fn a_second_init_on_five_wiped_disks_whose_machines_kept_their_power() -> Result<()> {
    let mut story = Story::begin()?;
    let all = story.cast::<5>()?;
    story.crash(&all);
    story.wipe(&all)?;
    story.start(&all)?;
    story.expect_refusal(&all, "lost", |status| status.state == State::Lost)?;
    let output = caulk(["init", "--endpoints", &story.endpoints().join(",")])?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(!output.status.success() && said.contains("already"), "{}: {said}", output.status);
    story.expect_refusal(&all, "still lost", |status| status.state == State::Lost)?;
    story.end()
}

#[test]
fn a_second_init_while_one_member_is_wiped_and_cut_off() -> Result<()> {
    let mut story = Story::begin()?;
    story.power_loss(&[0])?;
    story[0].wipe()?;
    story.cut_off(&[0]);
    story.start(&[0])?;
    story.wait_for(&[0], "blank", PROMISED_RECOVERY, |status| status.state == State::Blank)?;
    ensure!(story.init().is_err(), "it founded a second cluster");
    ensure!(story[0].status()?.state == State::Blank);
    story.finish()
}

/// Starts a process on a data directory that it must refuse.
fn expect_refused(node: &mut Node, data_dir: &Path, words: &str) -> Result<()> {
    let own = std::mem::replace(&mut node.data_dir, data_dir.to_owned());
    node.start()?;
    let status = poll(PROMISED_RECOVERY, || node.exited()).context("it kept running")?;
    ensure!(status.code().is_some_and(|code| code != 0 && code != 101), "it ended with {status}");
    expect_in_log(node, words)?;
    node.crash();
    node.data_dir = own;
    Ok(())
}

#[test]
fn the_data_directory_of_another_member() -> Result<()> {
    let mut story = Story::begin()?;
    let [.., d, e] = story.cast::<5>()?;
    story.crash(&[d, e]);
    let (dir, owner) = (story[d].data_dir.clone(), story[d].name.clone());
    let before = contents(&dir)?;
    expect_refused(&mut story[e], &dir, &format!("belongs to member {owner}"))?;
    ensure!(contents(&dir)? == before, "the files were changed");
    story.finish()
}

#[test]
fn a_data_directory_that_is_in_use() -> Result<()> {
    changes_nothing(|story| {
        let mut spare = Cluster::new(&Options::default())?;
        expect_refused(&mut spare[0], &story[0].data_dir, "in use")
    })
}
