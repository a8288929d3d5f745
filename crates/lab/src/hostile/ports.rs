//! Attacks on connections and on HTTP, most of which need no credentials.

use super::attacks::{self, Attacker, Swarm};
use super::target::{Target, metrics_address};
use super::trial::Row;
use crate::cluster::{BACKGROUND, Cluster, caulk, tls};
use anyhow::{Context, Result, ensure};
use caulk_node::OverloadCause;
use caulk_server::proto::etcdserverpb::PutRequest;
use caulk_server::proto::etcdserverpb::kv_client::KvClient;
use std::net::Ipv4Addr;
use std::time::Duration;

const LARGE_KEY: &str = "large";
const OPEN_FILES: usize = 256;

pub const ENDLESS_BODIES: Row = Row {
    name: "endless-bodies",
    attack: |target| {
        let swarms = target.victims().map(|node| {
            let (attacker, to) = (target.attacker, node.client_address);
            [
                attacker.swarm(to, 109, attacks::never_end_a_message),
                attacker.swarm(to, 109, attacks::never_end_a_json_body),
            ]
        });
        target.endure(swarms.as_flattened())?;
        expect_blame(target, OverloadCause::Requests, "too many requests")
    },
    ..Row::USUAL
};

pub const UNREAD_ANSWERS: Row = Row {
    name: "unread-answers",
    prepare: put_large_value,
    attack: |target| {
        target.endure(&never_read(target, target.attacker, 12))?;
        expect_blame(target, OverloadCause::UnreadAnswers, "unread")
    },
    ..Row::USUAL
};

/// The same twelve connections, each from an address of its own.
pub const UNREAD_ANSWERS_OF_MANY: Row = Row {
    name: "unread-answers-of-many",
    prepare: put_large_value,
    attack: |target| {
        target.endure(&Vec::from_iter((0..12).flat_map(|_| never_read(target, Attacker::new(), 1))))
    },
    ..Row::USUAL
};

/// 800 MB in the windows of streams whose calls do not read them.
pub const FULL_WINDOWS: Row = Row {
    name: "full-windows",
    attack: |target| {
        let to = target.cluster[target.leader].client_address;
        target.endure(&[target.attacker.swarm(to, 200, attacks::fill_idle_streams)])
    },
    ..Row::USUAL
};

/// More requests at once than a node will hold.
pub const WRITE_FLOOD: Row = Row {
    name: "write-flood",
    attack: |target| {
        let flood = |socket| attacks::flood_with_writes(socket, 4000, 10);
        target.endure(&target.victims().map(|node| target.attacker.swarm(node.client_address, 10, flood)))
    },
    ..Row::USUAL
};

pub const IDLE_ON_METRICS_PORT: Row = Row {
    name: "idle-on-metrics-port",
    configure: tls::secure,
    attack: |target| {
        let to = metrics_address(&target.cluster[target.leader]);
        target.endure(&[target.attacker.swarm(to, 10_000, attacks::stay_idle)])
    },
    ..Row::USUAL
};

/// A member restarts meanwhile, and must rejoin. Some of the connections come from the members' own address.
pub const STRANGERS_ON_PEER_PORT: Row = Row {
    name: "strangers-on-peer-port",
    configure: tls::secure,
    attack: |target| {
        let to = target.cluster[target.leader].peer_address;
        let attackers = [target.attacker, Attacker(Ipv4Addr::LOCALHOST)];
        let swarms = attackers.map(|attacker| attacker.swarm(to, 300, attacks::stay_idle));
        swarms.iter().try_for_each(Swarm::wait_until_gathered)?;
        let member = target.cluster.all_but(&[target.leader, target.follower])[0];
        target.cluster[member].crash();
        target.cluster[member].start()?;
        target.wait_until_serving(member)?;
        target.endure(&swarms)
    },
    ..Row::USUAL
};

/// On every port of every node, while storage opens new files all the time.
pub const MORE_CONNECTIONS_THAN_FILES: Row = Row {
    name: "more-connections-than-files",
    configure: few_files_and_small_segments,
    attack: |target| {
        let (attacker, mut swarms) = (target.attacker, Vec::new());
        for node in target.cluster.all().into_iter().map(|node| &target.cluster[node]) {
            let ports = [node.client_address, node.peer_address, metrics_address(node)];
            swarms.extend(ports.map(|to| attacker.swarm(to, OPEN_FILES, attacks::stay_idle)));
            swarms.push(attacker.swarm(node.client_address, OPEN_FILES, attacks::ask_once_and_stay));
        }
        let writes = |socket| attacks::flood_with_writes(socket, 1, 8 << 10);
        swarms.push(Attacker::new().swarm(target.cluster[target.leader].client_address, 1, writes));
        target.endure(&swarms)?;
        for node in target.cluster.all() {
            let status = target.status(node)?;
            ensure!(
                status.counters.damage_found == 0 && status.damage.is_empty(),
                "storage failed: {status:?}"
            );
        }
        expect_blame(target, OverloadCause::Connections, "closed a connection")
    },
    ..Row::USUAL
};

/// What a browser sends for a page of another origin, and for one whose name has been pointed at the node.
pub const WEB_PAGE: Row = Row {
    name: "web-page",
    attack: |target| {
        let to = target.cluster[target.leader].client_address;
        let (other_origin, rebound) =
            (format!("Host: {to}\r\nOrigin: http://evil.example"), "Host: evil.example");
        for (line, headers, status) in [
            ("POST /v3/kv/deleterange", other_origin.as_str(), 403),
            ("OPTIONS /v3/kv/deleterange", &other_origin, 403),
            ("POST /admin/recover", &other_origin, 403),
            ("POST /v3/kv/deleterange", rebound, 421),
            ("POST /admin/recover", rebound, 421),
            ("GET /status", rebound, 421),
        ] {
            let every_key = r#"{"key": "AA==", "range_end": "AA=="}"#;
            let rest = format!(
                "Content-Type: text/plain\r\nConnection: close\r\nContent-Length: {}",
                every_key.len()
            );
            let answer = target
                .attacker
                .http(to, &format!("{line} HTTP/1.1\r\n{headers}\r\n{rest}\r\n\r\n{every_key}"))?;
            ensure!(
                answer.starts_with(&format!("HTTP/1.1 {status}")),
                "{line} with {headers:?} got {answer}"
            );
        }
        // The well-behaved client goes on reading its large value, which would be gone.
        std::thread::sleep(target.duration.min(Duration::from_secs(1)));
        Ok(())
    },
    ..Row::USUAL
};

fn put_large_value(target: &Target) -> Result<()> {
    let put = PutRequest { key: LARGE_KEY.into(), value: vec![7; 1 << 20].into(), ..Default::default() };
    BACKGROUND.block_on(async {
        let channel = target.attacker.channel(target.cluster[target.leader].client_address).await?;
        Ok(KvClient::new(channel).put(put).await.map(drop)?)
    })
}

fn never_read(target: &Target, attacker: Attacker, connections: usize) -> [Swarm; 2] {
    let ask = |socket| attacks::never_read(socket, LARGE_KEY);
    target.victims().map(|node| attacker.swarm(node.client_address, connections, ask))
}

fn few_files_and_small_segments(cluster: &mut Cluster) -> Result<()> {
    for node in cluster.all() {
        let limit = format!(r#"ulimit -n {OPEN_FILES} && exec "$@""#);
        cluster[node].launcher = vec!["sh".into(), "-c".into(), limit, "sh".into()];
        cluster[node].args.extend(["--segment-bytes=64KiB".into(), "--retain-bytes=1MiB".into()]);
    }
    Ok(())
}

/// `caulk status` names the overload and the attacker. So does the leader's log, in `words`, and in few lines.
fn expect_blame(target: &Target, cause: OverloadCause, words: &str) -> Result<()> {
    let attacker = target.attacker.0.to_string();
    let output = caulk(["status", "--json", "--endpoints", &target.cluster.endpoints().join(",")])?;
    let report: serde_json::Value =
        serde_json::from_slice(&output.stdout).context("caulk status printed no JSON")?;
    let blames = |advice: &serde_json::Value| {
        advice["kind"] == "reduce_load"
            && advice["cause"] == serde_json::json!(cause)
            && advice["sources"][0] == attacker
    };
    let advice = report["advice"].as_array().cloned().unwrap_or_default();
    ensure!(
        report["condition"] == "overloaded" && advice.iter().any(blames),
        "caulk status says {}",
        report["summary"]
    );

    let log = std::fs::read_to_string(&target.cluster[target.leader].log)?;
    let lines = log.lines().filter(|line| line.contains(words) && line.contains(&attacker)).count();
    ensure!(
        (1..10 + target.duration.as_secs() as usize).contains(&lines),
        "the log has {lines} lines with {words:?}"
    );
    Ok(())
}
