//! How `caulk serve` starts and stops, and what it will not start with.

use crate::{Running, command, fails, wait_for_words};
use anyhow::{Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, poll};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixDatagram, UnixStream};

fn lone(args: &[&str]) -> Options {
    Options { nodes: 1, args: args.iter().map(|&arg| arg.into()).collect(), ..Options::default() }
}

#[test]
fn bad_flags_get_a_clear_error_and_leave_no_trace() -> Result<()> {
    let cluster = Cluster::new(&lone(&[]))?;
    let (dir, taken) = (cluster.dir().join("never"), std::net::TcpListener::bind("127.0.0.1:0")?);
    for (flags, words) in [
        ("--retain-bytes lots", "expected a size"),
        ("--fsync-window 2", "expected a duration"),
        ("--initial-cluster n1", "expected NAME=URL"),
        ("--name n9 --initial-cluster n1=127.0.0.1:1", "not in --initial-cluster"),
        ("--listen-client-urls http://0.0.0.0:2379", "--allow-plain-text"),
        ("--listen-client-urls 127.0.0.1:0 --listen-peer-urls http://0.0.0.0:2380", "--allow-plain-text"),
        ("--listen-client-urls https://127.0.0.1:0", "needs --cert-file"),
        ("--listen-peer-urls https://127.0.0.1:0", "needs --peer-cert-file"),
        ("--client-cert-auth", "needs --trusted-ca-file"),
        ("--cert-file /no/such.pem --key-file /no/such.key", "cannot read /no/such.pem"),
        (&format!("--listen-client-urls {}", taken.local_addr()?), "cannot listen on"),
    ] {
        fails(&format!("serve --data-dir {} {flags}", dir.display()), words)?;
        ensure!(!dir.exists(), "{flags} made the data directory");
    }
    Ok(())
}

#[test]
fn a_start_that_fails_ends_although_standard_error_is_full() -> Result<()> {
    let cluster = Cluster::new(&lone(&[]))?;
    let (_unread, mut full) = UnixStream::pair()?;
    full.set_nonblocking(true)?;
    while full.write(b"x").is_ok() {}
    full.set_nonblocking(false)?;
    let start = |flags| {
        let mut serve = command(&format!("serve --data-dir {} {flags}", cluster[0].data_dir.display()))?;
        anyhow::Ok(Running(serve.stderr(OwnedFd::from(full.try_clone()?)).spawn()?))
    };
    for (mut node, code) in [(start("--client-cert-auth")?, 1), (start("--retain-bytes lots")?, 2)] {
        let end = poll(PROMISED_RECOVERY, || node.0.try_wait().ok().flatten());
        ensure!(end.and_then(|end| end.code()) == Some(code), "{end:?}");
    }
    Ok(())
}

#[test]
fn no_cluster_is_founded_or_joined_in_an_etcd_data_directory() -> Result<()> {
    let cluster = Cluster::new(&lone(&[]))?;
    let dir = &cluster[0].data_dir;
    ["member/wal", "member/snap"].iter().try_for_each(|name| std::fs::create_dir_all(dir.join(name)))?;
    for dir in [dir, &dir.join("member")] {
        let flags = "--listen-client-urls 127.0.0.1:0 --listen-peer-urls 127.0.0.1:0";
        fails(&format!("serve --data-dir {} {flags}", dir.display()), "is an etcd data directory")?;
    }
    ensure!(std::fs::read_dir(dir)?.count() == 1 && std::fs::read_dir(dir.join("member"))?.count() == 2);
    Ok(())
}

#[test]
fn the_environment_sets_flags_and_systemd_hears_when_it_listens() -> Result<()> {
    let cluster = Cluster::new(&lone(&[]))?;
    let (node, socket) = (&cluster[0], cluster.dir().join("notify"));
    let systemd = UnixDatagram::bind(&socket)?;
    systemd.set_read_timeout(Some(PROMISED_RECOVERY))?;
    let mut serve = command("serve")?;
    serve.env("CAULK_NAME", "from-the-environment").env("CAULK_STRICT_RECOVERY", "true");
    serve.env("CAULK_DATA_DIR", &node.data_dir).env("CAULK_RUN_DIR", &node.run_dir);
    serve
        .env("CAULK_LISTEN_CLIENT_URLS", node.endpoint())
        .env("CAULK_LISTEN_PEER_URLS", node.peer_address.to_string());
    let _running =
        Running(serve.env("NOTIFY_SOCKET", socket).stderr(std::fs::File::create(&node.log)?).spawn()?);

    let mut heard = [0; 64];
    let length = systemd.recv(&mut heard)?;
    ensure!(heard[..length] == *b"READY=1");
    fails(&format!("status --endpoints {}", node.endpoint()), "from-the-environment").map(drop)
}

#[test]
fn plain_text_off_loopback_is_served_once_it_is_allowed() -> Result<()> {
    let flags = ["--allow-plain-text", "--listen-metrics-urls", "http://0.0.0.0:0"];
    Cluster::found(&lone(&flags)).map(drop)
}

#[test]
fn files_are_private() -> Result<()> {
    let mut cluster = Cluster::new(&lone(&[]))?;
    cluster[0].data_dir.push("made-by-caulk");
    cluster.start(&[0])?;
    cluster.init()?;
    cluster[0].stop();
    let mut paths = vec![cluster[0].data_dir.clone()];
    for dir in [&cluster[0].data_dir, &cluster[0].run_dir] {
        paths.extend(std::fs::read_dir(dir)?.flatten().map(|entry| entry.path()));
    }
    for path in paths {
        ensure!(path.metadata()?.permissions().mode() & 0o077 == 0, "{} is open to others", path.display());
    }
    Ok(())
}

#[test]
fn connections_past_the_limit_are_closed_until_others_leave() -> Result<()> {
    let mut cluster = Cluster::new(&lone(&["--max-client-connections=4"]))?;
    cluster.start(&[0])?;
    wait_for_words(&cluster[0].log, "has its data in")?;
    let mut held =
        (0..5).map(|_| TcpStream::connect(cluster[0].client_address)).collect::<Result<Vec<_>, _>>()?;
    held[4].set_read_timeout(Some(PROMISED_RECOVERY))?;
    ensure!(held[4].read(&mut [0])? == 0);
    drop(held);
    cluster.init()
}

#[test]
fn a_leader_that_is_stopped_hands_over_first() -> Result<()> {
    let mut cluster = Cluster::found(&Options::default())?;
    let leader = cluster.wait_for_leader()?;
    ensure!(cluster[leader].stop().is_some_and(|status| status.success()));
    let log = std::fs::read_to_string(&cluster[leader].log)?;
    ensure!(log.contains("leads now; stopping"), "it left before it knew its successor:\n{log}");
    cluster[leader].inspect()
}
