//! `caulk recover` in plain text, on a cluster that has users and cannot load the state that says so.

use crate::{endpoints, fails, post, succeeds};
use anyhow::{Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, poll};
use caulk_node::State;
use caulk_sim::disk::damage::{Files, Harm};
use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

const REFUSAL: &str = "authentication is on, or has been";
const DOOMED: &str = r#"{"key": "YQ==", "value": "RE9PTUVE"}"#;

/// Returns the leader's endpoint.
fn add_root(cluster: &Cluster) -> Result<String> {
    let url = cluster[cluster.wait_for_leader()?].endpoint();
    post(&url, "/v3/auth/user/add", r#"{"name": "root", "password": "secret"}"#)?;
    post(&url, "/v3/auth/role/add", r#"{"name": "root"}"#)?;
    post(&url, "/v3/auth/user/grant", r#"{"user": "root", "role": "root"}"#)?;
    Ok(url)
}

fn turn_authentication_on(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    post(&add_root(cluster)?, "/v3/auth/enable", "{}")?;
    cluster.wait_for(nodes, "authentication", PROMISED_RECOVERY, |status| status.auth_enabled).map(drop)
}

/// Returns the flag that shows it.
fn share_secret(cluster: &Cluster, nodes: &[usize]) -> Result<String> {
    let file = |node: usize| cluster[node].run_dir.join("admin-secret");
    for &node in nodes {
        fs::File::options().write(true).create_new(true).mode(0o600).open(file(node))?.write_all(&[7; 32])?;
    }
    Ok(format!("--admin-secret-file {}", file(nodes[0]).display()))
}

/// Ruins every copy of that put, and returns the command with which an administrator accepts its loss.
fn lose_what_is_doomed(cluster: &mut Cluster) -> Result<String> {
    let all = cluster.all();
    cluster.power_loss_then_resume(&all)?;
    for &node in &all {
        let spots = cluster[node].locate(Files::Segments, b"DOOMED")?;
        spots.iter().try_for_each(|spot| cluster[node].harm(&Harm::Flip(0), spot))?;
    }
    cluster.start(&all)?;
    cluster.wait_for(&all, "lost", PROMISED_RECOVERY, |status| status.state == State::Lost)?;
    Ok(format!("recover --accept-loss {} {}", endpoints(cluster), share_secret(cluster, &all)?))
}

#[test]
fn a_node_without_its_state_does_not_take_authentication_for_off() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let (all, [kept, wiped]) = (cluster.all(), [0, 1]);
    turn_authentication_on(&cluster, &all)?;
    cluster.power_loss_then_resume(&all)?;
    cluster[wiped].wipe()?;
    cluster.start(&[kept])?;
    cluster.wait_for(&[kept], "waiting", PROMISED_RECOVERY, |status| status.state == State::Waiting)?;
    fails(&format!("recover --endpoints {}", cluster[kept].endpoint()), REFUSAL)?;

    // It could otherwise be given a history, and pass that on to the others.
    cluster.start(&[wiped])?;
    cluster.wait_for(&[wiped], "joining", PROMISED_RECOVERY, |status| status.cluster_id != 0)?;
    fails(&format!("recover --endpoints {}", cluster[wiped].endpoint()), REFUSAL)?;

    let recover = format!("recover --accept-loss {}", endpoints(&cluster));
    let (secret, guess) = (share_secret(&cluster, &[kept, wiped])?, cluster.dir().join("guess"));
    fs::write(&guess, [8; 32])?;
    fails(&format!("{recover} --admin-secret-file {}", guess.display()), REFUSAL)?;
    succeeds(&format!("{recover} {secret}"))?;
    ensure!(cluster[kept].status()?.auth_enabled);
    Ok(())
}

#[test]
fn authentication_is_not_turned_on_behind_a_members_back() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let (url, leader) = (add_root(&cluster)?, cluster.wait_for_leader()?);
    let (all, away) = (cluster.all(), (leader + 1) % 3);
    cluster.power_loss(&[away])?;
    let enable = || {
        let request =
            ureq::post(format!("{url}/v3/auth/enable")).config().http_status_as_error(false).build();
        let answer = request.send("{}").ok().filter(|answer| !answer.status().is_server_error());
        answer?.body_mut().read_to_string().ok()
    };
    let answer = poll(PROMISED_RECOVERY, enable).unwrap_or_default();
    ensure!(answer.contains(&format!("no answer from {}", cluster[away].name)), "{answer}");

    cluster.start(&[away])?;
    ensure!(poll(PROMISED_RECOVERY, || enable().filter(|answer| !answer.contains("error"))).is_some());
    cluster.power_loss_then_resume(&all)?;
    cluster.start(&[away])?;
    cluster.wait_for(&[away], "waiting", PROMISED_RECOVERY, |status| status.state == State::Waiting)?;
    fails(&format!("recover --endpoints {}", cluster[away].endpoint()), REFUSAL).map(drop)
}

/// It has no term and no entry, like one whose `caulk init` was interrupted. That is told the cluster's secret id.
#[test]
fn a_wiped_node_that_has_joined_a_waiting_cluster_is_not_founded_again() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let all = cluster.all();
    turn_authentication_on(&cluster, &all)?;
    cluster.power_loss_then_resume(&all)?;
    cluster[1].wipe()?;
    cluster.start(&[0, 1])?;
    cluster.wait_for(&[1], "joining", PROMISED_RECOVERY, |status| status.cluster_id != 0)?;
    let answer = post(&cluster[1].endpoint(), "/admin/founding", r#"{"Reserve":1}"#)?;
    ensure!(answer.contains("AlreadyFounded"), "{answer}");
    Ok(())
}

#[test]
fn the_memo_of_an_empty_directory_knows_of_authentication() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let all = cluster.all();
    turn_authentication_on(&cluster, &all)?;
    cluster.crash(&all);
    cluster[0].wipe()?;
    cluster.start(&[0])?;
    cluster.wait_for(&[0], "waiting", PROMISED_RECOVERY, |status| status.state == State::Waiting)?;
    fails(&format!("recover --endpoints {}", cluster[0].endpoint()), REFUSAL).map(drop)
}

#[test]
fn recover_does_not_turn_authentication_off_unasked() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let all = cluster.all();
    post(&cluster[cluster.wait_for_leader()?].endpoint(), "/v3/kv/put", DOOMED)?;
    turn_authentication_on(&cluster, &all)?;
    let recover = lose_what_is_doomed(&mut cluster)?;
    let printed = fails(&recover, "--accept-auth-off")?;
    ensure!(
        ["Maybe open", "auth enable", "user root", "role root"].iter().all(|it| printed.contains(it)),
        "{printed}"
    );
    succeeds(&format!("{recover} --accept-auth-off")).map(drop)
}

#[test]
fn recover_does_not_undo_a_revocation_unasked() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let (all, url) = (cluster.all(), cluster[cluster.wait_for_leader()?].endpoint());
    post(&url, "/v3/auth/user/add", r#"{"name": "eve", "password": "eve"}"#)?;
    turn_authentication_on(&cluster, &all)?;
    let answer = post(&url, "/v3/auth/authenticate", r#"{"name": "root", "password": "secret"}"#)?;
    let answer: serde_json::Value = serde_json::from_str(&answer)?;
    for (path, body) in [("kv/put", DOOMED), ("auth/user/delete", r#"{"name": "eve"}"#)] {
        let token = answer["token"].as_str().unwrap_or_default();
        ureq::post(format!("{url}/v3/{path}")).header("Authorization", token).send(body)?;
    }
    let recover = lose_what_is_doomed(&mut cluster)?;
    let printed = fails(&recover, "--accept-old-access")?;
    ensure!(printed.contains("user eve"), "{printed}");
    succeeds(&format!("{recover} --accept-old-access")).map(drop)
}
