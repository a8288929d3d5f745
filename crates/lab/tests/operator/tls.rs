//! Three members with mutual TLS on both ports, and one authority for members and clients alike.

use crate::authority::{Authority, Kind, Pair};
use crate::{Running, command, fails, outcome, succeeds, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, poll, program};
use caulk_lab::disk::damage::{Backup, Files};
use caulk_lab::usage::Usage;
use socket2::{Domain, Socket, Type};
use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

const SECRET: &str = "a-secret-for-members-only";
const HONEST_DISKS: &str = "--fsync-window=0";

struct Secured {
    running: Vec<Running>,
    /// For its addresses and folders. Its own idea of a node speaks plain text.
    cluster: Cluster,
    authority: Authority,
}

impl Secured {
    fn new() -> Result<Secured> {
        let cluster = Cluster::new(&Options { nodes: 3, ..Options::default() })?;
        Ok(Secured { running: Vec::new(), cluster, authority: Authority::new()? })
    }

    fn member(&self, node: usize, authority: &Authority) -> Result<Pair> {
        authority.issue(&self.cluster[node].name, Kind::Member(self.cluster[node].client_address.ip()))
    }

    /// `peer` is what it shows to the other members, if not its own certificate.
    fn start(&mut self, node: usize, peer: Option<Pair>, flags: &str) -> Result<()> {
        let (own, authority) = (self.member(node, &self.authority)?, self.authority.file());
        let (plain, log) = (self.cluster[node].command()?, &self.cluster[node].log);
        let mut command = program("caulk")?;
        command.args(plain.get_args().map(|arg| arg.to_string_lossy().replace("http://", "https://")));
        for (side, Pair { certificate, key }) in [("", &own), ("peer-", peer.as_ref().unwrap_or(&own))] {
            command.arg(format!("--{side}cert-file={certificate}")).arg(format!("--{side}key-file={key}"));
            command
                .arg(format!("--{side}trusted-ca-file={authority}"))
                .arg(format!("--{side}client-cert-auth"));
        }
        self.running
            .push(Running(command.args(flags.split_whitespace()).stderr(fs::File::create(log)?).spawn()?));
        wait_for_words(log, "has its data in").map(drop)
    }

    fn start_all(flags: &str) -> Result<Secured> {
        let mut secured = Secured::new()?;
        (0..3).try_for_each(|node| secured.start(node, None, flags))?;
        Ok(secured)
    }

    /// A node listens before it has looked at its disk, and calls itself `recovering` until then.
    fn wait_until_blank(&self) -> Result<()> {
        let status = format!("status {}", self.client("onlooker")?);
        poll(PROMISED_RECOVERY, || fails(&status, "blank: ").ok()).context("it is not blank").map(drop)
    }

    fn anonymous(&self) -> String {
        let endpoints = self.cluster.endpoints().join(",").replace("http://", "https://");
        format!("--endpoints {endpoints} --cacert {}", self.authority.file())
    }

    fn showing(&self, Pair { certificate, key }: &Pair) -> String {
        format!("{} --cert {certificate} --key {key}", self.anonymous())
    }

    fn client(&self, name: &str) -> Result<String> {
        Ok(self.showing(&self.authority.issue(name, Kind::Client)?))
    }
}

#[test]
fn only_an_administrator_founds_and_then_any_client_is_served() -> Result<()> {
    let secured = Secured::start_all("")?;
    let (root, app) = (secured.client("root")?, secured.client("app")?);
    secured.wait_until_blank()?;
    fails(&format!("init {app}"), "administrator's certificate")?;
    fails(&format!("status {app}"), "blank")?;
    succeeds(&format!("init {root}"))?;
    // `init` returns once there is a leader, which a member may not have heard yet.
    let is_healthy = || succeeds(&format!("status {app}")).ok().filter(|it| it.contains("healthy"));
    poll(PROMISED_RECOVERY, is_healthy)
        .with_context(|| format!("{:?}", succeeds(&format!("status {app}"))))?;

    let tools = std::env::var("CAULK_TEST_PYTHON").context("run this through `cargo xtask test`")?;
    for (words, answer) in [("put over tls", "OK"), ("get over", "tls")] {
        let mut etcdctl = std::process::Command::new(format!("{tools}/etcdctl"));
        etcdctl.args(app.split_whitespace()).args(words.split(' '));
        let (succeeded, printed) = outcome(etcdctl)?;
        ensure!(succeeded && printed.contains(answer), "etcdctl {words}: {printed}");
    }
    Ok(())
}

#[test]
fn only_an_administrator_recovers() -> Result<()> {
    let mut secured = Secured::start_all("")?;
    let (root, app) = (secured.client("root")?, secured.client("app")?);
    succeeds(&format!("init {root}"))?;
    secured.running.clear();
    secured.cluster.power_loss(&[0, 1, 2])?;
    (0..2).try_for_each(|node| secured.start(node, None, ""))?;
    (0..2).try_for_each(|node| wait_for_words(&secured.cluster[node].log, "waiting for n3,").map(drop))?;

    fails(&format!("recover {app} --accept-loss"), "administrator's certificate")?;
    fails(&format!("recover {} --accept-loss", secured.anonymous()), "no member answers")?;
    fails(&format!("status {app}"), "waits for n3")?;
    succeeds(&format!("recover {root} --accept-loss"))?;
    succeeds(&format!("status {app}")).map(drop)
}

#[test]
fn clients_without_a_good_certificate_are_refused() -> Result<()> {
    let secured = Secured::start_all("")?;
    let stranger = Authority::new()?;
    let expired = secured.authority.issue("root", Kind::ExpiredClient)?;
    for flags in [
        secured.anonymous(),
        secured.showing(&stranger.issue("root", Kind::Client)?),
        secured.showing(&expired),
        format!("--endpoints {}", secured.cluster.endpoints().join(",")),
    ] {
        fails(&format!("status {flags}"), "No member answers")?;
        fails(&format!("init {flags}"), "nothing was changed")?;
    }
    wait_for_words(&secured.cluster[0].log, "refused a client")?;
    fails(&format!("status {}", secured.client("app")?), "blank").map(drop)
}

#[test]
fn a_certificate_is_revoked_without_a_restart() -> Result<()> {
    let mut secured = Secured::new()?;
    let list = secured.authority.revoke(&[])?;
    secured.start(0, None, &format!("--client-crl-file {list}"))?;
    secured.wait_until_blank()?;
    let status = format!("status {}", secured.client("app")?);
    fails(&status, "blank")?;
    secured.authority.revoke(&["app"])?;
    fails(&status, "No member answers").map(drop)
}

#[test]
fn a_certificate_is_rotated_without_a_restart() -> Result<()> {
    let mut secured = Secured::new()?;
    secured.start(0, None, "")?;
    secured.wait_until_blank()?;
    let (next, installed) = (Authority::new()?, secured.member(0, &secured.authority)?);
    let trusting_old = format!("status {}", secured.client("app")?);
    let trusting_new = trusting_old.replace(&secured.authority.file(), &next.file());
    fails(&trusting_old, "blank")?;
    fails(&trusting_new, "UnknownIssuer")?;

    let fresh = secured.member(0, &next)?;
    fs::copy(fresh.certificate, installed.certificate)?;
    fails(&trusting_old, "blank").context("half way, with a key that does not match")?;
    fs::copy(fresh.key, installed.key)?;
    fails(&trusting_new, "blank")?;
    fails(&trusting_old, "UnknownIssuer").map(drop)
}

/// n3 shows `pair` on the peer port. n1 refuses it with `words`, and links to n2 alone.
fn refused_as_a_peer(mut secured: Secured, pair: Pair, flags: &str, words: &str) -> Result<()> {
    secured.start(0, None, flags)?;
    secured.start(1, None, flags)?;
    secured.start(2, Some(pair), "")?;
    wait_for_words(&secured.cluster[0].log, "the link to n2 is up")?;
    let log = wait_for_words(&secured.cluster[0].log, words)?;
    ensure!(!log.contains("the link to n3 is up"), "{log}");
    Ok(())
}

#[test]
fn a_clients_certificate_is_refused_on_the_peer_port() -> Result<()> {
    let secured = Secured::new()?;
    let pair = secured.authority.issue("root", Kind::Client)?;
    refused_as_a_peer(secured, pair, "", "the caller's certificate is not that of a member")
}

#[test]
fn another_authoritys_member_is_refused_on_the_peer_port() -> Result<()> {
    let (secured, stranger) = (Secured::new()?, Authority::new()?);
    let pair = secured.member(2, &stranger)?;
    refused_as_a_peer(secured, pair, "", "to the peer port: invalid peer certificate: UnknownIssuer")
}

#[test]
fn an_expired_member_is_refused_on_the_peer_port_until_its_certificate_is_rotated() -> Result<()> {
    let mut secured = Secured::new()?;
    let ip = secured.cluster[2].peer_address.ip();
    let expired = secured.authority.issue("peer", Kind::ExpiredMember(ip))?;
    secured.start(0, None, "")?;
    secured.start(2, Some(expired), "")?;
    let log = wait_for_words(
        &secured.cluster[0].log,
        "to the peer port: invalid peer certificate: certificate expired",
    )?;
    ensure!(!log.contains("the link to n3 is up"), "{log}");
    secured.authority.issue("peer", Kind::Member(ip))?;
    wait_for_words(&secured.cluster[0].log, "the link to n3 is up").map(drop)
}

#[test]
fn a_caller_with_no_certificate_is_refused_on_the_peer_port() -> Result<()> {
    let mut secured = Secured::new()?;
    secured.start(0, None, "")?;
    let (port, authority) = (secured.cluster[0].peer_address, secured.authority.file());
    fails(&format!("status --endpoints https://{port} --cacert {authority}"), "No member answers")?;
    wait_for_words(&secured.cluster[0].log, "to the peer port: peer sent no certificates").map(drop)
}

#[test]
fn a_common_name_that_is_not_listed_is_refused_on_the_peer_port() -> Result<()> {
    let secured = Secured::new()?;
    let pair = secured.authority.issue("intruder", Kind::Member(secured.cluster[2].peer_address.ip()))?;
    refused_as_a_peer(secured, pair, "--peer-cert-allowed-cn n1,n2,n3", "\"intruder\" is not in")
}

/// Another machine has a good certificate of its own from the same authority, n3's name and the cluster's token. It
/// starts while n3 is down, and gives either its own address or n3's.
fn a_stranger_gets_nothing(claims_the_address: bool) -> Result<()> {
    let mut secured = Secured::start_all("")?;
    let root = secured.client("root")?;
    succeeds(&format!("init {root}"))?;
    succeeds(&format!("log append {root} {SECRET}"))?;
    secured.running.pop();

    let member = secured.cluster.replace(2)?;
    let mut flags = String::new();
    if claims_the_address {
        secured.cluster[2].peers = member.peers.clone();
        flags = format!("--initial-advertise-peer-urls https://{}", member.peer_address);
    }
    secured.start(2, None, &flags)?;
    std::thread::sleep(Duration::from_secs(10));
    let stranger = std::mem::replace(&mut secured.cluster[2], member);
    ensure!(stranger.locate(Files::Any, SECRET.as_bytes())?.is_empty(), "the stranger has been sent the log");
    let log = fs::read_to_string(&stranger.log)?;
    ensure!(!log.contains("is up"), "{log}");

    // The member is not locked out, though the stranger still runs.
    secured.start(2, None, "")?;
    let healthy = || succeeds(&format!("status {root}")).ok().filter(|printed| printed.contains("healthy: "));
    poll(PROMISED_RECOVERY, healthy).context("the member did not get back in")?;
    ensure!(
        !secured.cluster[2].locate(Files::Any, SECRET.as_bytes())?.is_empty(),
        "the search finds nothing"
    );
    Ok(())
}

#[test]
fn a_stranger_with_a_valid_certificate_cannot_take_a_members_name() -> Result<()> {
    a_stranger_gets_nothing(false)
}

#[test]
fn a_stranger_with_a_valid_certificate_cannot_take_a_members_address() -> Result<()> {
    a_stranger_gets_nothing(true)
}

/// n1 is blank, and lists nobody else. Two machines with certificates from its authority say that it is their member.
fn a_blank_node_is_called_by_a_cluster(flags: &str) -> Result<Secured> {
    let mut secured = Secured::start_all("")?;
    let root = secured.client("root")?;
    succeeds(&format!("init {root}"))?;
    drop(secured.running.remove(0));
    secured.cluster.power_loss(&[0])?;
    secured.cluster[0].wipe()?;
    secured.cluster[0].peers.retain(|name, _| name == "n1");
    secured.start(0, None, flags)?;
    Ok(secured)
}

#[test]
fn a_certificate_alone_does_not_draw_a_blank_node_into_a_cluster() -> Result<()> {
    let secured = a_blank_node_is_called_by_a_cluster("--init-if-blank")?;
    wait_for_words(&secured.cluster[0].log, "start n1 with the --initial-cluster")?;
    std::thread::sleep(Duration::from_secs(10));
    let log = fs::read_to_string(&secured.cluster[0].log)?;
    ensure!(!log.contains("is up") && !log.contains("founding cluster"), "{log}");
    Ok(())
}

/// Its cluster has another authority than the blank node, to which it is a stranger.
#[test]
fn a_caller_without_a_peers_certificate_keeps_nobody_from_being_founded() -> Result<()> {
    let mut secured = Secured::start_all("")?;
    succeeds(&format!("init {}", secured.client("root")?))?;
    drop(secured.running.remove(0));
    secured.cluster.power_loss(&[0])?;
    secured.cluster[0].wipe()?;
    secured.cluster[0].peers.retain(|name, _| name == "n1");
    // The callers still accept its certificate, and so get as far as to show their own.
    let (pair, other) = (secured.member(0, &secured.authority)?, Authority::new()?);
    let _old = std::mem::replace(&mut secured.authority, other);
    secured.start(0, Some(pair), "--init-if-blank")?;
    wait_for_words(&secured.cluster[0].log, "to the peer port: invalid peer certificate")?;
    wait_for_words(&secured.cluster[0].log, "founded an empty cluster").map(drop)
}

#[test]
fn a_blank_node_joins_callers_whose_names_it_was_told_to_allow() -> Result<()> {
    let secured = a_blank_node_is_called_by_a_cluster("--peer-cert-allowed-cn=n2,n3")?;
    wait_for_words(&secured.cluster[0].log, "joining it").map(drop)
}

/// While n3 is down, n4 is added. Then only those two run, and n3 has nothing but n4's card to go by. It has missed 17 removals.
/// This also returns a copy of its disk from ten before those.
fn a_newcomer_shows_its_card() -> Result<(Secured, Backup)> {
    let mut secured = Secured::start_all(HONEST_DISKS)?;
    let root = secured.client("root")?;
    succeeds(&format!("init {root}"))?;
    let tools = std::env::var("CAULK_TEST_PYTHON").context("run this through `cargo xtask test`")?;
    let etcdctl = |client: &str, words: &str| {
        let run = || {
            let mut etcdctl = std::process::Command::new(format!("{tools}/etcdctl"));
            etcdctl.args(client.split_whitespace()).args(words.split(' '));
            outcome(etcdctl).ok().filter(|(succeeded, _)| *succeeded)
        };
        poll(PROMISED_RECOVERY, run).map(|(_, printed)| printed).with_context(|| format!("etcdctl {words}"))
    };
    let only = |secured: &Secured, node: usize| {
        let (_, credentials) = root.split_once(" --cacert").expect("it names an authority");
        format!("--endpoints https://{} --cacert{credentials}", secured.cluster[node].client_address)
    };
    let first = only(&secured, 0);
    let add_and_remove = || {
        let added = etcdctl(&first, "member add gone --learner --peer-urls https://127.0.0.1:1")?;
        etcdctl(&first, &format!("member remove {}", added.split_whitespace().nth(1).context("no id")?))
    };
    // A removal is answered before its secret is written, and a node that stops between the two believes no card (H55).
    let third = only(&secured, 2);
    let wait_for_last_secret = |key: &str| {
        etcdctl(&first, &format!("put {key} after-the-secret"))?;
        let printed = etcdctl(&third, &format!("get {key}"))?;
        ensure!(printed.contains("after-the-secret"), "{printed}");
        Ok(())
    };
    add_and_remove()?;
    // Without n2, a write shows that n3 has all that on its disk.
    secured.running.remove(1);
    etcdctl(&first, "put a b")?;
    secured.start(1, None, HONEST_DISKS)?;
    let is_healthy = || succeeds(&format!("status {root}")).ok().filter(|it| it.contains("healthy: "));
    poll(PROMISED_RECOVERY, is_healthy).context("n2 did not come back")?;
    wait_for_last_secret("one")?;
    secured.running.remove(1);
    etcdctl(&first, "put a c")?;
    let copy = secured.cluster[2].back_up()?;
    secured.start(2, None, HONEST_DISKS)?;
    (0..10).try_for_each(|_| add_and_remove().map(drop))?;
    wait_for_last_secret("eleven")?;
    secured.running.pop();
    (0..17).try_for_each(|_| add_and_remove().map(drop))?;
    let new = secured.cluster.add_machine()?;
    let address = secured.cluster[new].peer_address;
    etcdctl(&first, &format!("member add n4 --learner --peer-urls https://{address}"))?;
    etcdctl(&first, "put c caught-up")?;
    secured.start(new, None, HONEST_DISKS)?;
    let fourth = only(&secured, new);
    let has_caught_up =
        || etcdctl(&fourth, "get c --consistency=s").ok().filter(|it| it.contains("caught-up"));
    poll(PROMISED_RECOVERY, has_caught_up).context("n4 did not catch up")?;
    secured.running.drain(..2);
    secured.start(2, None, HONEST_DISKS)?;
    Ok((secured, copy))
}

#[test]
fn a_card_that_a_removed_member_could_have_made_admits_nobody_until_the_operator_does() -> Result<()> {
    let (mut secured, copy) = a_newcomer_shows_its_card()?;
    // The card still has the secret of a member that was away.
    wait_for_words(&secured.cluster[2].log, " is up")?;
    // It no longer has that of the copy, to which it is just what a removed member can forge.
    secured.running.pop();
    secured.cluster[2].restore(&copy)?;
    secured.start(2, None, HONEST_DISKS)?;
    let log = wait_for_words(&secured.cluster[2].log, "says that it joined while n3 was away")?;
    ensure!(!log.contains(" is up"), "{log}");
    secured.running.pop();
    secured.cluster[2].peers = secured.cluster[3].peers.clone();
    secured.start(2, None, HONEST_DISKS)?;
    wait_for_words(&secured.cluster[2].log, "the link to n4 is up").map(drop)
}

/// If all were read at once, they would take about 300 MB.
#[test]
fn a_strangers_unfinished_handshakes_take_little_memory_and_keep_nobody_out() -> Result<()> {
    caulk_server::process::raise_file_limit();
    let mut secured = Secured::new()?;
    secured.start(0, None, "")?;
    secured.wait_until_blank()?;
    let peak = || Usage::of(secured.running[0].0.id()).map(|usage| usage.peak_memory_bytes);
    let (before, hello) = (peak()?, [&b"\x01\x00\xff\xf0"[..], &[0; 65_000]].concat());
    let record = |part: &[u8]| [b"\x16\x03\x01", &(part.len() as u16).to_be_bytes()[..], part].concat();
    let records = Vec::from_iter(hello.chunks(16 << 10).flat_map(record));
    // From two addresses, since one may not have so many connections.
    let stall = |number: usize| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from((secured.cluster[1 + number % 2].client_address.ip(), 0)).into())?;
        socket.connect(&secured.cluster[0].client_address.into())?;
        socket.set_nonblocking(true)?;
        _ = socket.send(&records);
        Ok(socket)
    };
    let _stalled = (0..4000).map(stall).collect::<Result<Vec<_>>>()?;
    secured.wait_until_blank()?;
    std::thread::sleep(Duration::from_secs(2));
    let grown = peak()?.saturating_sub(before);
    ensure!(grown < 200_000_000, "it grew by {grown} bytes");
    Ok(())
}

#[test]
fn the_monitoring_port_offers_nothing_else() -> Result<()> {
    let mut secured = Secured::new()?;
    let url = secured.cluster[2].endpoint();
    secured.start(0, None, &format!("--listen-metrics-urls {url}"))?;
    let status = || outcome(command(&format!("status --endpoints {url}")).ok()?).ok();
    poll(PROMISED_RECOVERY, || status().filter(|(_, printed)| printed.contains("blank")))
        .context("no status")?;
    for path in ["/admin/founding", "/v3/kv/range"] {
        let answer = ureq::post(format!("{url}{path}")).content_type("application/json").send("{}");
        ensure!(matches!(answer, Err(ureq::Error::StatusCode(404))), "{path}: {answer:?}");
    }
    Ok(())
}

#[test]
fn a_certificate_names_a_user_and_users_survive_a_forced_recovery() -> Result<()> {
    let mut secured = Secured::start_all("--admin-cert-allowed-cn=operator")?;
    let [operator, root, app, stranger] =
        ["operator", "root", "app", "stranger"].map(|name| secured.client(name));
    let (operator, root, app, stranger) = (operator?, root?, app?, stranger?);
    succeeds(&format!("init {operator}"))?;
    let tools = std::env::var("CAULK_TEST_PYTHON").context("run this through `cargo xtask test`")?;
    let expect = |client: &str, words: &str, answer: &str| {
        let mut etcdctl = std::process::Command::new(format!("{tools}/etcdctl"));
        // With two of three, signing in and writing take an fsync window each.
        etcdctl
            .args(["--dial-timeout=20s", "--command-timeout=20s"])
            .args(client.split_whitespace())
            .args(words.split(' '));
        let (_, printed) = outcome(etcdctl)?;
        ensure!(printed.contains(answer), "etcdctl {words}: {printed}");
        Ok(())
    };
    expect(&root, "user add root:secret", "created")?;
    expect(&root, "user add app --no-password", "created")?;
    expect(&root, "role add app", "created")?;
    expect(&root, "role grant-permission app readwrite mine", "updated")?;
    expect(&root, "user grant-role app app", "granted")?;
    expect(&root, "auth enable", "Enabled")?;
    let check_permissions = || {
        expect(&app, "put mine 1", "OK")?;
        expect(&app, "put other 1", "permission denied")?;
        expect(&app, "--user root:secret put other 1", "OK")?;
        expect(&stranger, "get mine", "permission denied")?;
        // The administrator's certificate is for running the cluster, and opens no key.
        expect(&operator, "get mine", "permission denied")?;
        expect(&app, "defrag", "permission denied")?;
        expect(&operator, "defrag", "Finished")
    };
    check_permissions()?;

    secured.running.clear();
    secured.cluster.power_loss(&[0, 1, 2])?;
    (0..2).try_for_each(|node| secured.start(node, None, "--admin-cert-allowed-cn=operator"))?;
    (0..2).try_for_each(|node| wait_for_words(&secured.cluster[node].log, "waiting for n3,").map(drop))?;
    fails(&format!("recover {root} --accept-loss"), "administrator's certificate")?;
    succeeds(&format!("recover {operator} --accept-loss"))?;
    check_permissions()
}

/// etcd, like every authority that is written in Go, goes by the last.
#[test]
fn of_two_common_names_the_last_counts() -> Result<()> {
    let secured = Secured::start_all("")?;
    let named = |first, last| secured.authority.issue(first, Kind::ClientAlsoNamed(last));
    secured.wait_until_blank()?;
    fails(&format!("init {}", secured.showing(&named("root", "app")?)), "administrator's certificate")?;
    succeeds(&format!("init {}", secured.showing(&named("Users", "root")?))).map(drop)
}

/// A node with no state cannot know that authentication is on, and a local user need only wait for such a moment.
#[test]
fn plain_text_does_not_administer_a_node_that_can_check_certificates() -> Result<()> {
    let mut secured = Secured::new()?;
    let plain = format!("http://{}:2381", secured.cluster[0].client_address.ip());
    secured.start(0, None, &format!("--listen-client-http-urls={plain}"))?;
    let ask = || {
        let request = ureq::post(format!("{plain}/admin/recover")).header("content-type", "application/json");
        match request.send("{}") {
            Err(ureq::Error::StatusCode(status)) => Some(status),
            _ => None,
        }
    };
    let status = poll(PROMISED_RECOVERY, ask);
    ensure!(status == Some(403), "{status:?}");
    Ok(())
}

/// W1462. The links stay up throughout.
#[test]
fn a_renewal_that_cannot_work_is_reported_until_it_is_mended() -> Result<()> {
    let mut secured = Secured::new()?;
    let (ip, stranger) = (secured.cluster[0].client_address.ip(), Authority::new()?);
    let Pair { certificate, key } = secured.authority.issue("live", Kind::Member(ip))?;
    let bundle = secured.cluster.dir().join("bundle.pem");
    fs::write(&bundle, [fs::read(secured.authority.file())?, fs::read(stranger.file())?].concat())?;
    let live = Pair { certificate: certificate.clone(), key: key.clone() };
    secured.start(0, Some(live), &format!("--peer-trusted-ca-file={}", bundle.display()))?;
    (1..3).try_for_each(|node| secured.start(node, None, ""))?;
    let root = secured.client("root")?;
    succeeds(&format!("init {root}"))?;
    let comes_to_say = |words: &str| {
        let mut said = String::new();
        let says_it = || {
            said = succeeds(&format!("status {root}")).ok()?.split_whitespace().collect::<Vec<_>>().join(" ");
            said.contains(words).then(|| said.clone())
        };
        poll(PROMISED_RECOVERY, says_it).with_context(|| format!("no {words:?} in: {said}"))
    };
    let mismatched = Pair { key: key.clone(), ..secured.authority.issue("keyless", Kind::Member(ip))? };
    for (renewal, reason) in [
        (secured.authority.issue("server", Kind::Server(ip))?, "as a client's"),
        (stranger.issue("unknown", Kind::Member(ip))?, "UnknownCA"),
        (secured.authority.issue("expired", Kind::ExpiredMember(ip))?, "is not valid after"),
        (mismatched, "would fail a restart"),
    ] {
        comes_to_say("healthy")?;
        fs::write(&key, fs::read(renewal.key)?)?;
        fs::copy(renewal.certificate, &certificate)?;
        let said = comes_to_say(reason)?;
        ensure!(said.contains("degraded") && said.contains(&format!("On n1, {certificate} ")), "{said}");
        secured.authority.issue("live", Kind::Member(ip))?;
    }
    comes_to_say("healthy").map(drop)
}
