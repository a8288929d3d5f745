//! What probes, metrics, the log and `caulk status` show while something is wrong.

use crate::{Running, command, endpoints, fails, post, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Node, Options, PROMISED_RECOVERY, Program, poll, tls};
use caulk_lab::disk::Faults;
use caulk_lab::disk::damage::{Files, Harm};
use caulk_node::State;
use serde_json::Value;
use std::fs;
use std::io::Read;
use std::net::TcpListener;

const VALUE: &[u8] = b"a value to aim at!";

/// Three members that have each written [`VALUE`], and something after it.
fn written() -> Result<Cluster> {
    let cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    // Through a follower, its revision could show a write that it has answered and not yet written.
    let leader = cluster[cluster.wait_for_leader()?].endpoint();
    for value in ["YSB2YWx1ZSB0byBhaW0gYXQh", "YQ=="] {
        post(&leader, "/v3/kv/put", &format!(r#"{{"key": "YQ==", "value": "{value}"}}"#))?;
    }
    cluster.wait_for(&cluster.all(), "the writes", PROMISED_RECOVERY, |status| status.revision == 3)?;
    Ok(cluster)
}

fn ruin(node: &Node) -> Result<()> {
    node.harm(&Harm::Flip(0), node.locate(Files::Segments, VALUE)?.first().context("no such value")?)
}

pub fn get(node: &Node, path: &str) -> Result<(u16, String)> {
    let request = ureq::get(format!("{}{path}", node.endpoint())).config().http_status_as_error(false);
    let mut response = request.build().call()?;
    Ok((response.status().as_u16(), response.body_mut().read_to_string()?))
}

/// The codes of `/livez`, `/readyz` and `/health`.
fn probes(node: &Node) -> Result<[u16; 3]> {
    Ok([get(node, "/livez")?.0, get(node, "/readyz")?.0, get(node, "/health")?.0])
}

pub fn metric(node: &Node, name: &str) -> Result<f64> {
    let (_, page) = get(node, "/metrics")?;
    let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    Ok(value.with_context(|| format!("there is no {name}"))?.parse()?)
}

fn times_logged(node: &Node, words: &str) -> Result<usize> {
    Ok(wait_for_words(&node.log, words)?.matches(words).count())
}

#[test]
fn a_node_is_alive_while_it_repairs_and_shows_how_far_it_is() -> Result<()> {
    let mut cluster = written()?;
    cluster.crash(&cluster.all());
    ruin(&cluster[0])?;
    cluster.start(&[0])?;
    cluster.wait_for(&[0], "damage", PROMISED_RECOVERY, |status| status.lacking_bytes > 0)?;
    let node = &cluster[0];
    ensure!(probes(node)? == [200, 503, 503]);
    ensure!(metric(node, "caulk_damage")? == 1.0 && metric(node, "caulk_lacking_bytes")? > 0.0);
    ensure!(metric(node, "etcd_server_has_leader")? == 0.0 && metric(node, "caulk_loss")? == 0.0);
    fails(&format!("status {}", endpoints(&cluster)), "left to fetch")?;

    cluster.start(&[1, 2])?;
    cluster.wait_until_whole()?;
    let node = &cluster[0];
    poll(PROMISED_RECOVERY, || (probes(node).ok()? == [200; 3]).then_some(())).context("it is not ready")?;
    ensure!(metric(node, "caulk_damage")? == 0.0 && metric(node, "caulk_permits")? == 0.0);
    for counter in ["damage_found", "fetched_bytes", "scrubbed_bytes", "scrub_passes"] {
        ensure!(metric(node, &format!("caulk_{counter}_total"))? > 0.0, "{counter}");
    }
    Ok(())
}

#[test]
fn a_node_is_alive_after_a_loss_and_the_metrics_show_it() -> Result<()> {
    let mut cluster = written()?;
    cluster.crash(&cluster.all());
    cluster.all().into_iter().try_for_each(|node| ruin(&cluster[node]))?;
    cluster.start(&cluster.all())?;
    cluster.wait_for(&cluster.all(), "lost", PROMISED_RECOVERY, |status| status.state == State::Lost)?;
    ensure!(probes(&cluster[0])? == [200, 503, 503]);
    for name in ["caulk_loss", "caulk_loss_certain", r#"caulk_state{state="lost"}"#] {
        ensure!(metric(&cluster[0], name)? == 1.0, "{name}");
    }
    fails(&format!("status {}", endpoints(&cluster)), "`caulk recover` says what can be kept").map(drop)
}

#[test]
fn each_decision_of_a_recovery_is_logged_once_with_its_evidence() -> Result<()> {
    let mut cluster = written()?;
    cluster.power_loss(&[0])?;
    cluster.crash(&[2]);
    cluster.start(&[0])?;
    // Long enough for the survey to be repeated many times, and its round renewed.
    wait_for_words(&cluster[0].log, "waiting for n3,")?;
    std::thread::sleep(std::time::Duration::from_secs(4));
    cluster.start(&[2])?;
    cluster.wait_until_whole()?;
    for words in [
        "starts unproven, and will recover: it may have lost power",
        "waiting for n3, who may hold writes",
        "recovers to entry",
        "recovered: proven up to entry",
    ] {
        ensure!(times_logged(&cluster[0], words)? == 1, "{words}:\n{}", fs::read_to_string(&cluster[0].log)?);
    }
    let log = fs::read_to_string(&cluster[0].log)?;
    ensure!(
        log.contains("n2, n3 are serving and hold every commit") || log.contains("every member answered")
    );
    Ok(())
}

#[test]
fn a_disk_that_hangs_is_logged_and_so_is_the_request_that_waited_for_it() -> Result<()> {
    let cluster = Cluster::found(&Options { nodes: 1, program: Program::Lab, ..Options::default() })?;
    let (node, endpoint) = (&cluster[0], cluster[0].endpoint());
    node.steer(Faults { stalled: true, ..Faults::default() })?;
    // The disk notices its orders after a moment, so it takes more than one write to be sure of meeting them.
    let writer = std::thread::spawn(move || {
        for _ in 0..50 {
            let _ = post(&endpoint, "/v3/kv/put", r#"{"key": "YQ=="}"#);
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
    wait_for_words(&node.log, "s for its disk.")?;
    ensure!(node.status()?.overloads.is_empty(), "the disk is to blame, and not the load");
    node.steer(Faults::default())?;
    wait_for_words(&node.log, "slow disk: one step of the node waited")?;
    wait_for_words(&node.log, "slow request: etcdserverpb.KV/Put from 127.0.0.1:")?;
    writer.join().ok().context("the writer panicked")
}

#[test]
fn the_metrics_say_when_each_certificate_expires() -> Result<()> {
    let mut cluster = Cluster::new(&Options { nodes: 1, ..Options::default() })?;
    tls::secure(&mut cluster)?;
    let url = format!("http://{}:{}", cluster[0].peer_address.ip(), cluster[0].peer_address.port() + 1);
    cluster[0].args.push(format!("--listen-metrics-urls={url}"));
    cluster.start(&[0])?;
    wait_for_words(&cluster[0].log, "has its data in")?;
    let page = ureq::get(format!("{url}/metrics")).call()?.body_mut().read_to_string()?;
    let ends: Vec<_> = page.lines().filter(|line| line.starts_with("caulk_certificate_expiry")).collect();
    // Both ports use the same two files, which last until the year 4096.
    ensure!(ends.len() == 2 && ends.iter().all(|line| line.ends_with(" 67090118400")), "{ends:?}");
    ensure!(
        ends[0].contains(r#"/cert.pem",subject="CN=root"}"#) && ends[1].contains("/trusted-ca.pem"),
        "{ends:?}"
    );
    let unusable = |page: &str| {
        page.lines().find_map(|it| it.strip_prefix("caulk_certificate_unusable{file=\"").map(String::from))
    };
    let sample = unusable(&page).context("it is not said whether the certificate works")?;
    let file = sample.strip_suffix("\"} 0").context("it does not work")?;
    std::fs::write(file, "")?;
    let page = ureq::get(format!("{url}/metrics")).call()?.body_mut().read_to_string()?;
    ensure!(unusable(&page) == Some(format!("{file}\"}} 1")));
    Ok(())
}

#[test]
fn a_node_names_its_build_and_status_sees_a_setting_that_differs() -> Result<()> {
    let mut cluster = written()?;
    let build = cluster[0].status()?.build;
    ensure!(!build.is_empty() && crate::succeeds("--version")?.contains(&format!("(build {build})")));
    cluster.crash(&[0]);
    cluster[0].args.push("--max-txn-ops=7".into());
    cluster.start(&[0])?;
    cluster.wait_until_whole()?;
    let (_, printed) = crate::outcome(command(&format!("status {}", endpoints(&cluster)))?)?;
    ensure!(printed.contains("--max-txn-ops is 128 on n2 and n3, but 7 on n1"), "{printed}");
    Ok(())
}

#[test]
fn status_names_a_member_that_does_not_answer() -> Result<()> {
    let mut cluster = written()?;
    let follower = (cluster.wait_for_leader()? + 1) % 3;
    cluster.crash(&[follower]);
    let (_, printed) = crate::outcome(command(&format!("status {}", endpoints(&cluster)))?)?;
    let row = printed.lines().find(|line| line.contains("unreachable")).context("it answers")?;
    ensure!(row.starts_with(&format!("n{} ", follower + 1)), "{printed}");
    Ok(())
}

#[test]
fn status_watches_a_fleet_of_1200_with_dead_hosts() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
    let silent = TcpListener::bind("127.0.0.1:0")?;
    let dead = vec![silent.local_addr()?.to_string(); 5].join(",");
    let (file, output) = (cluster.dir().join("fleet"), cluster.dir().join("output"));
    let racks: String = (1..1200).map(|n| format!("dead-{n} {dead}\n")).collect();
    fs::write(&file, format!("alive {}\n{racks}", cluster[0].endpoint()))?;
    let mut watch = command(&format!("status --json --watch --clusters {}", file.display()))?;
    let _watching = Running(watch.stdout(fs::File::create(&output)?).spawn()?);

    let wait_until_unreachable = |count: u64| {
        let report = || {
            let printed = fs::read_to_string(&output).ok()?;
            let mut reports = printed.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
            reports.find(|report| report["conditions"]["unreachable"] == count)
        };
        poll(PROMISED_RECOVERY, report).with_context(|| format!("{count} are never unreachable"))
    };
    let report = wait_until_unreachable(1199)?;
    ensure!(report["takes_writes"] == false && report["clusters"][1199]["cluster"] == "alive");
    cluster.crash(&[0]);
    wait_until_unreachable(1200).map(drop)
}

#[test]
fn a_watched_fleet_fits_the_terminal_with_the_worst_on_top() -> Result<()> {
    use rustix::pty::{self, OpenptFlags};
    const CLEAR: &str = "\x1b[H\x1b[2J";
    let (lines, columns) = (15, 70);
    let cluster = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
    let (file, dead) = (cluster.dir().join("fleet"), format!("{}:1", cluster[0].client_address.ip()));
    let alive: String = (0..50).map(|n| format!("alive-{n} {}\n", cluster[0].endpoint())).collect();
    fs::write(&file, format!("{alive}dead {dead}\n"))?;

    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = pty::openpt(flags)?;
    pty::unlockpt(&terminal)?;
    let size = rustix::termios::Winsize { ws_row: lines, ws_col: columns, ws_xpixel: 0, ws_ypixel: 0 };
    rustix::termios::tcsetwinsize(&terminal, size)?;
    let mut watch =
        command(&format!("status --all --watch 10ms --timeout 30s --clusters {}", file.display()))?;
    let _watching = Running(watch.stdout(pty::ioctl_tiocgptpeer(&terminal, flags)?).spawn()?);
    drop(watch);

    let mut shown = String::new();
    fs::File::from(terminal).take(10_000).read_to_string(&mut shown)?;
    let screen = shown.split(CLEAR).nth(1).context("it never cleared the screen")?;
    let used: usize = screen.lines().map(|line| line.len().div_ceil(columns.into()).max(1)).sum();
    ensure!(used < lines.into() && screen.starts_with("dead "), "{screen}");
    ensure!(screen.contains("more, none of them worse") && screen.contains("50 of 51 clusters"), "{screen}");
    Ok(())
}
