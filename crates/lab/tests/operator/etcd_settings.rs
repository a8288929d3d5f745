//! Configurations that were written for etcd, given to `caulk serve` as they are.

use crate::authority::{Authority, Kind, Pair};
use crate::{Running, command, fails, outcome, post, succeeds, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Node, Options, PROMISED_RECOVERY, poll};
use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

/// One member's addresses and certificates.
struct Site {
    cluster: Cluster,
    authority: Authority,
    member: Pair,
}

impl Site {
    fn new() -> Result<Site> {
        let (cluster, authority) =
            (Cluster::new(&Options { nodes: 2, ..Options::default() })?, Authority::new()?);
        let member = authority.issue("n1", Kind::Member(cluster[0].client_address.ip()))?;
        Ok(Site { cluster, authority, member })
    }

    /// Puts this site's addresses and paths in place of the words in capitals.
    fn fill_in(&self, text: &str) -> String {
        let node = &self.cluster[0];
        let words = [
            ("@CLIENT", format!("https://{}", node.client_address)),
            ("@PEER", format!("https://{}", node.peer_address)),
            ("@SPARE", self.cluster[1].client_address.to_string()),
            ("@DATA", node.data_dir.display().to_string()),
            ("@CERT", self.member.certificate.clone()),
            ("@KEY", self.member.key.clone()),
            ("@CA", self.authority.file()),
        ];
        words.iter().fold(text.into(), |text, (word, value)| text.replace(word, value))
    }

    /// Returns the lines of its log that are about ignored settings, once it has founded its cluster.
    fn start(&self, mut serve: Command) -> Result<(Running, Vec<String>)> {
        let node = &self.cluster[0];
        serve.env("CAULK_RUN_DIR", &node.run_dir).env("CAULK_INIT_IF_BLANK", "true");
        let running = Running(serve.stderr(fs::File::create(&node.log)?).spawn()?);
        let log = wait_for_words(&node.log, "founded an empty cluster")?;
        Ok((running, log.lines().filter(|line| line.contains(" is ignored")).map(String::from).collect()))
    }

    fn status_as(&self, Pair { certificate, key }: &Pair) -> String {
        self.fill_in(&format!("status --endpoints @CLIENT --cacert @CA --cert {certificate} --key {key}"))
    }

    fn expect_mutual_tls(&self) -> Result<()> {
        let served = poll(PROMISED_RECOVERY, || succeeds(&self.status_as(&self.member)).ok());
        served.context("it takes no writes")?;
        fails(&self.fill_in("status --endpoints @CLIENT --cacert @CA"), "No member answers").map(drop)
    }
}

#[track_caller]
fn expect_warnings(warnings: &[String], about: &[&str]) {
    let once = |words: &&str| warnings.iter().filter(|line| line.contains(words)).count() == 1;
    assert!(warnings.len() == about.len() && about.iter().all(once), "{warnings:#?}");
}

/// The flags of kubeadm's manifest: those for etcd 3.5, and those that replace two of them for 3.6.
#[test]
fn kubeadms_manifest_starts() -> Result<()> {
    let site = Site::new()?;
    let flags = "--advertise-client-urls=@CLIENT --cert-file=@CERT --client-cert-auth=true --data-dir=@DATA \
        --experimental-initial-corrupt-check=true --experimental-watch-progress-notify-interval=5s \
        --feature-gates=InitialCorruptCheck=true --watch-progress-notify-interval=5s \
        --initial-advertise-peer-urls=@PEER --initial-cluster=node=@PEER --key-file=@KEY \
        --listen-client-urls=https://127.0.0.1:0,@CLIENT --listen-metrics-urls=http://@SPARE --listen-peer-urls=@PEER \
        --name=node --peer-cert-file=@CERT --peer-client-cert-auth=true --peer-key-file=@KEY \
        --peer-trusted-ca-file=@CA --snapshot-count=10000 --trusted-ca-file=@CA";
    let (_running, warnings) = site.start(command(&format!("serve {}", site.fill_in(flags)))?)?;
    expect_warnings(
        &warnings,
        &["--experimental-initial-corrupt-check", "--feature-gates", "--snapshot-count"],
    );
    site.expect_mutual_tls()?;
    for probe in
        ["/livez", "/readyz", "/health?exclude=NOSPACE&serializable=true", "/health?serializable=false"]
    {
        ureq::get(site.fill_in(&format!("http://@SPARE{probe}"))).call()?;
    }
    Ok(())
}

#[test]
fn etcds_variables_count_and_a_misspelt_one_is_named() -> Result<()> {
    let site = Site::new()?;
    let variables = format!(
        "ETCD_DATA_DIR=@DATA ETCD_LISTEN_CLIENT_URLS=@CLIENT ETCD_LISTEN_PEER_URLS=http://@SPARE ETCD_CERT_FILE=@CERT \
         ETCD_KEY_FILE=@KEY ETCD_TRUSTED_CA_FILE=@CA ETCD_CLIENT_CERT_ALLOWED_HOSTNAME={} ETCD_PROXY=off ETCD_WAL_DIR= \
         ETCD_MAX_WALS=5 ETCD_CIPHER_SUITES=TLS_RSA_WITH_AES_128_CBC_SHA,TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305 \
         ETCD_TLS_MAX_VERSION=TLS1.2 CAULK_RETAIN_BYTE=1GB",
        site.cluster[0].client_address.ip()
    );
    let mut serve = command("serve")?;
    serve.envs(site.fill_in(&variables).split_whitespace().filter_map(|pair| pair.split_once('=')));
    let (_running, warnings) = site.start(serve)?;
    expect_warnings(&warnings, &["ETCD_MAX_WALS", "did you mean CAULK_RETAIN_BYTES?"]);
    wait_for_words(&site.cluster[0].log, "TLS_RSA_WITH_AES_128_CBC_SHA will not be offered")?;
    site.expect_mutual_tls()?;
    fails(&site.status_as(&site.authority.issue("no-host", Kind::Client)?), "No member answers")?;

    let mut status = command("status --endpoints 127.0.0.1:1")?;
    status.env("CAULK_ENDPOINT", "127.0.0.1:2");
    ensure!(outcome(status)?.1.contains("did you mean CAULK_ENDPOINTS?"));
    Ok(())
}

#[test]
fn etcds_configuration_file_counts() -> Result<()> {
    let site = Site::new()?;
    let text = "# As in etcd's sample.\nname: 'n1'\ndata-dir: @DATA\nwal-dir:\nsnapshot-count: 10000\nquota-backend-bytes: 0\n\
        listen-client-urls: @CLIENT\nlisten-peer-urls: @PEER\ncors:\ndiscovery:\nforce-new-cluster: false\n\
        auto-compaction-mode: periodic\nauto-compaction-retention: \"1\"\nlog-outputs: [stderr]\n\
        client-transport-security:\n  cert-file: @CERT\n  key-file: @KEY\n  trusted-ca-file: @CA\n  auto-tls: false\n\
        peer-transport-security:\n  cert-file: @CERT\n  key-file: @KEY\n  trusted-ca-file: @CA\n  allowed-cn: [n1]\n";
    let file = site.cluster.dir().join("etcd.conf.yml");
    let line = format!("serve --config-file {}", file.display());
    fs::write(&file, site.fill_in(&text.replace("force-new-cluster: false", "force-new-cluster: true")))?;
    fails(&line, "`caulk recover` names them first")?;
    fs::write(&file, site.fill_in(text))?;
    let (_running, warnings) = site.start(command(&line)?)?;
    expect_warnings(&warnings, &["snapshot-count in", "log-outputs in"]);
    site.expect_mutual_tls()
}

/// Returns the revision.
fn put(node: &Node) -> Result<i64> {
    let answer: serde_json::Value =
        serde_json::from_str(&post(&node.endpoint(), "/v3/kv/put", r#"{"key":"YQ=="}"#)?)?;
    Ok(answer["header"]["revision"].as_str().context("no revision")?.parse()?)
}

fn is_compacted(node: &Node, revision: i64) -> bool {
    let answer =
        post(&node.endpoint(), "/v3/kv/range", &format!(r#"{{"key":"YQ==","revision":{revision}}}"#));
    answer.is_err_and(|error| matches!(error.downcast_ref(), Some(ureq::Error::StatusCode(400))))
}

/// Runs `check` on the leader, kills it, and runs `check` on the next.
fn under_two_leaders(flags: &str, check: impl Fn(&Node) -> Result<()>) -> Result<()> {
    let mut cluster = Cluster::found(&Options {
        args: flags.split(' ').map(String::from).collect(),
        ..Options::default()
    })?;
    for _ in 0..2 {
        let leader = cluster.wait_for_leader()?;
        check(&cluster[leader])?;
        cluster.crash(&[leader]);
    }
    Ok(())
}

#[test]
fn each_leader_compacts_what_is_older_than_the_retention() -> Result<()> {
    under_two_leaders("--auto-compaction-retention=2s", |leader| {
        let (old, began, new) = (put(leader)?, Instant::now(), put(leader)?);
        poll(PROMISED_RECOVERY, || is_compacted(leader, old).then_some(())).context("it never compacts")?;
        ensure!(began.elapsed() >= Duration::from_secs(2) && !is_compacted(leader, new));
        Ok(())
    })
}

#[test]
fn each_leader_compacts_all_but_the_newest_revisions() -> Result<()> {
    let flags =
        "--auto-compaction-mode=revision --auto-compaction-retention=10 --auto-compaction-interval=500ms";
    under_two_leaders(flags, |leader| {
        let newest = (0..30).try_fold(0, |_, _| put(leader))?;
        poll(PROMISED_RECOVERY, || is_compacted(leader, newest - 11).then_some(()))
            .context("it never compacts")?;
        ensure!(!is_compacted(leader, newest - 10));
        Ok(())
    })
}
