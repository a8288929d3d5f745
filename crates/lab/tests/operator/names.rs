//! Members are named in DNS, and the name servers are down or out of date.

use crate::{post, run, succeeds};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, poll};
use caulk_staging::in_namespaces;
use std::net::{IpAddr, UdpSocket};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

const RACK: [usize; 3] = [0, 1, 2];
const NAME_SERVERS: [&str; 2] = ["127.0.0.53", "127.0.0.54"];

/// Five members, n1.test to n5.test, behind two name servers.
struct Named {
    cluster: Cluster,
    /// So many of the name servers, from the first, are silent.
    silent: Arc<AtomicUsize>,
}

impl Named {
    fn found() -> Result<Named> {
        let (mut cluster, silent) = (Cluster::new(&Options::default())?, Arc::<AtomicUsize>::default());
        let hosts = Vec::from_iter(cluster.peers().values().map(|address| address.ip()));
        for (rank, address) in NAME_SERVERS.into_iter().enumerate() {
            let (socket, hosts, silent) = (UdpSocket::bind((address, 53))?, hosts.clone(), silent.clone());
            std::thread::spawn(move || {
                serve_names(&socket, &hosts, || rank < silent.load(Ordering::Relaxed))
            });
        }
        let settings = cluster.dir().join("resolv.conf");
        std::fs::write(&settings, NAME_SERVERS.map(|address| format!("nameserver {address}\n")).concat())?;
        run(Command::new("mount").arg("--bind").arg(settings).arg("/etc/resolv.conf"))?;

        let port = cluster[0].peer_address.port();
        let url = |name: &String| format!("http://{name}.test:{port}");
        let members = Vec::from_iter(cluster.peers().keys().map(|name| format!("{name}={}", url(name))));
        for i in cluster.all() {
            let advertised = format!("--initial-advertise-peer-urls={}", url(&cluster[i].name));
            cluster[i].left_out = vec!["--initial-cluster", "--initial-advertise-peer-urls"];
            cluster[i].args = vec![
                format!("--initial-cluster={}", members.join(",")),
                advertised,
                "--host-whitelist=*".into(),
            ];
        }
        cluster.start(&cluster.all())?;
        cluster.init()?;
        cluster.wait_until_whole()?;
        Ok(Named { cluster, silent })
    }

    fn start_elsewhere(&mut self, nodes: &[usize]) -> Result<()> {
        for &i in nodes {
            let node = &mut self.cluster[i];
            node.left_out.push("--listen-peer-urls");
            node.args.push(format!(
                "--listen-peer-urls=http://127.0.1.{}:{}",
                i + 1,
                node.peer_address.port()
            ));
        }
        self.cluster.start(nodes)
    }

    fn wait_for_a_write(&self) -> Result<()> {
        let put = || post(&self.cluster[3].endpoint(), "/v3/kv/put", r#"{"key": "a2V5"}"#).ok();
        poll(PROMISED_RECOVERY, put).map(drop).with_context(|| self.cluster.describe())
    }

    /// The command goes by names too.
    fn wait_for_status(&self, words: &str) -> Result<()> {
        let port = self.cluster[0].client_address.port();
        let endpoints = Vec::from_iter((1..=5).map(|n| format!("n{n}.test:{port}"))).join(",");
        let status = || succeeds(&format!("status --endpoints {endpoints}"));
        let is_said = poll(PROMISED_RECOVERY, || status().ok().filter(|said| said.contains(words))).is_some();
        ensure!(is_said, "status never said {words:?}: {:?}", status());
        Ok(())
    }
}

/// Answers a question for the IPv4 address of `n1.test` with the first of `hosts`, and so on, and any other with no record.
fn serve_names(socket: &UdpSocket, hosts: &[IpAddr], is_silent: impl Fn() -> bool) -> Result<()> {
    const HEADER_BYTES: usize = 12;
    let mut query = [0; 512];
    loop {
        let (length, asker) = socket.recv_from(&mut query)?;
        let question = &query[HEADER_BYTES..length];
        let record = match question {
            [2, b'n', digit, rest @ ..] if rest == b"\x04test\0\0\x01\0\x01" => {
                let IpAddr::V4(host) = hosts[usize::from(digit - b'1')] else { unreachable!() };
                [&b"\xc0\x0c\0\x01\0\x01\0\0\0\x1e\0\x04"[..], &host.octets()].concat()
            }
            _ => Vec::new(),
        };
        let header = [query[0], query[1], 0x85, 0x80, 0, 1, 0, u8::from(!record.is_empty()), 0, 0, 0, 0];
        if !is_silent() {
            socket.send_to(&[&header, question, &record].concat(), asker)?;
        }
    }
}

fn with_names(story: impl FnOnce(Named) -> Result<()>) -> Result<()> {
    in_namespaces(&[], || story(Named::found()?))
}

#[test]
fn a_rack_returns_without_the_first_name_server() -> Result<()> {
    with_names(|mut named| {
        named.cluster.power_loss(&RACK)?;
        named.silent.store(1, Ordering::Relaxed);
        named.cluster.start(&RACK)?;
        named.wait_for_a_write()?;
        named.wait_for_status("the look-up of n4.test takes over")
    })
}

#[test]
fn all_return_without_any_name_server() -> Result<()> {
    with_names(|mut named| {
        let all = named.cluster.all();
        let has_hints = |&i: &usize| named.cluster[i].data_dir.join("peer-hints").exists();
        poll(PROMISED_RECOVERY, || all.iter().all(has_hints).then_some(())).context("no hints are kept")?;
        named.cluster.power_loss_then_resume(&all)?;
        named.silent.store(NAME_SERVERS.len(), Ordering::Relaxed);
        named.cluster.start(&all)?;
        named.wait_for_a_write()
    })
}

#[test]
fn a_rack_returns_at_addresses_that_the_name_servers_do_not_know() -> Result<()> {
    with_names(|mut named| {
        named.cluster.power_loss(&RACK)?;
        named.start_elsewhere(&RACK)?;
        named.wait_for_a_write()?;
        named.cluster.wait_until_serving(&RACK)?;
        named.wait_for_status("is answered where it calls from")
    })
}

#[test]
fn a_wiped_member_refills_at_an_address_that_the_name_servers_do_not_know() -> Result<()> {
    with_names(|mut named| {
        named.cluster.power_loss(&[0])?;
        named.cluster[0].wipe()?;
        named.start_elsewhere(&[0])?;
        named.cluster.wait_until_whole().map(drop)
    })
}
