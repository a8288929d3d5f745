//! Separate authorities for peers, clients and monitoring, and the log of who did what.

use super::trial::{FILE, TLS, Trial, WAIT, urls};
use crate::{post, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, poll};
use serde_json::Value;
use std::fs;
use std::path::PathBuf;

fn one_small_cluster() -> String {
    FILE.replace("  cell", "#").replace("voters: 3", "voters: 3, keepers: 0")
}

#[test]
fn a_certificate_is_good_only_for_what_its_authority_is_for() -> Result<()> {
    let more = ", peers: {ca: /p/ca, cert: /p/cert, key: /p/key}, monitoring-ca: /m/ca}";
    let file = one_small_cluster().replace("machine.key}", &format!("machine.key{more}"));
    let trial = &Trial::found(&file)?;
    let endpoints = format!("--endpoints {}", urls(&trial.members()?["small"]).join(","));
    let as_a = |kind: &str| {
        format!("{endpoints} --cacert tls/ca.pem --cert tls/{kind}cert.pem --key tls/{kind}key.pem")
    };
    trial.comes_to_say(0, &format!("log append precious {}", as_a("")), "")?;

    // Each is named `root`, as the administrator is.
    let monitor = as_a("monitoring-");
    trial.comes_to_say(0, &format!("status {monitor}"), "")?;
    for command in ["log append forged", "log read", "backup take --dir stolen", "finalize"] {
        let said = trial.caulk(1, &format!("{command} {monitor}"))?;
        ensure!(!said.contains("precious"), "{said}");
    }
    trial.caulk(1, &format!("log read {}", as_a("peer-")))?;
    let log = trial.caulk(0, &format!("log read {endpoints} {TLS}"))?;
    ensure!(log.contains("precious") && !log.contains("forged"), "{log}");

    // A member that shows a client's certificate to its peers is refused.
    for name in ["cert", "key"] {
        fs::copy(trial.path(format!("tls/{name}.pem")), trial.path(format!("tls/peer-{name}.pem")))?;
    }
    trial.comes_to_say(1, "fleet status", "peer-cert.pem fails in a new handshake")?;

    fs::write(
        trial.path("fleet.yaml"),
        file.replace("settings: {", "settings: {peer-trusted-ca-file: /p, "),
    )?;
    trial.says(2, "fleet plan", "put `peers: {ca: FILE, cert: FILE, key: FILE}` into `tls`")
}

#[test]
fn administrative_calls_and_range_deletions_are_logged_with_their_caller_and_no_secret() -> Result<()> {
    let trial = &Trial::found(&one_small_cluster().replace("tls:", "#"))?;
    trial.caulk(0, &format!("fleet status {WAIT}"))?;
    let url = &trial.members()?["small"][0].1.replace("https", "http");
    let dir =
        trial.lock()?["clusters"]["small"]["members"][0]["dir"].as_str().context("no directory")?.to_owned();
    let log = PathBuf::from(format!("{dir}.log"));
    let call = |path: &str, body: &str| {
        poll(PROMISED_RECOVERY, || post(url, &format!("/v3/{path}"), body).ok())
            .with_context(|| format!("{path} fails"))
    };
    // The key is "a", the range ends at "b", and the value is "secret".
    let (put, range) = (
        r#"{"key": "YQ==", "value": "c2VjcmV0"}"#,
        r#"{"key": "YQ==", "range_end": "Yg==", "prev_kv": true}"#,
    );
    call("kv/put", put)?;
    call("kv/deleterange", range)?;
    call("kv/deleterange", r#"{"key": "Yw=="}"#)?;
    let inner = format!(
        r#"{{"success": [{{"request_delete_range": {range}}}], "failure": [{{"request_put": {put}}}]}}"#
    );
    call("kv/txn", &format!(r#"{{"success": [{{"request_txn": {inner}}}]}}"#))?;
    // S3083.
    for _ in 0..150 {
        call("kv/put", put)?;
        call("kv/deleterange", range)?;
        call("kv/deleterange", range)?;
    }
    call("auth/user/add", r#"{"name": "root", "password": "secret"}"#)?;
    call("auth/user/changepw", r#"{"name": "root", "password": "secret2"}"#)?;
    call("auth/user/grant", r#"{"user": "root", "role": "root"}"#)?;
    call("auth/enable", "{}")?;
    let login: Value =
        serde_json::from_str(&call("auth/authenticate", r#"{"name": "root", "password": "secret2"}"#)?)?;
    let token = login["token"].as_str().context("no token")?;
    (0..300).for_each(|_| _ = post(url, "/v3/auth/role/add", r#"{"name": "two\nlines"}"#));
    let add_role = || {
        ureq::post(format!("{url}/v3/auth/role/add")).header("authorization", token).send(r#"{"name": "r"}"#)
    };
    poll(PROMISED_RECOVERY, || add_role().ok()).context("no role was added")?;

    let text = wait_for_words(&log, r#" as "root": done"#)?;
    ensure!(text.matches("audit: RoleAdd").count() < 300, "the flood was logged in full");
    ensure!(text.matches("done (1 deleted").count() == 151, "a deletion was left out:\n{text}");
    for words in [
        r#"audit: DeleteRange ("a" up to "b") by 127."#,
        "done (1 deleted, revision 3)",
        r#"audit: Txn (may delete ["a" up to "b"]) by 127."#,
        r#"audit: UserAdd (name: "root") by 127."#,
        r#"audit: UserGrantRole (user: "root", role: "root") by 127."#,
        "audit: AuthEnable by 127.",
        r#"audit: Admin ("/admin/founding") by 127."#,
        r#"audit: RoleAdd (name: "two\nlines") by 127."#,
    ] {
        ensure!(text.contains(words), "no {words}:\n{text}");
    }
    ensure!(
        ["secret", "c2VjcmV0", token, r#"DeleteRange ("c""#].iter().all(|it| !text.contains(it)),
        "{text}"
    );
    Ok(())
}
