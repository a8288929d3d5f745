//! A node that is not where its peers look for it says so, and what to do.

use crate::{Running, command, endpoints, fails, succeeds, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, poll};

/// Three members, of which only n1 runs, so that there is no leader to admit anyone at a new address.
fn leaderless() -> Result<Cluster> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    cluster.wait_until_whole()?;
    cluster.crash(&[1, 2]);
    cluster.wait_for(&[0], "no leader", PROMISED_RECOVERY, |status| status.leader.is_none())?;
    Ok(cluster)
}

fn expect_advice(cluster: &Cluster, problem: &str, advice: &str) -> Result<()> {
    let status = format!("status {}", endpoints(cluster));
    let printed =
        poll(PROMISED_RECOVERY, || fails(&status, advice).ok()).with_context(|| cluster.describe())?;
    ensure!(printed.contains(&format!("n3: {problem}")), "{printed}");
    wait_for_words(&cluster[2].log, advice).map(drop)
}

#[test]
fn a_start_at_a_wrong_address_is_named_and_can_be_undone() -> Result<()> {
    let mut cluster = leaderless()?;
    let (right, wrong) = (cluster[2].peer_address, cluster[1].peer_address);
    cluster[2].peer_address = wrong;
    cluster[2].peers.insert("n3".into(), wrong);
    cluster[2].peers.insert("n2".into(), right);
    cluster.start(&[2])?;
    let problem = format!("it was started at http://{wrong}, but the cluster has n3 at http://{right}");
    expect_advice(&cluster, &problem, &format!("start it with http://{right} as its peer URL"))?;

    cluster.crash(&[2]);
    cluster[2].peer_address = right;
    cluster[2].peers = cluster[0].peers.clone();
    cluster.start(&[1, 2])?;
    cluster.wait_until_whole()?;
    cluster.wait_for(&cluster.all(), "no advice", PROMISED_RECOVERY, |status| status.misplaced.is_none())?;
    cluster.wait_for_leader()?;
    succeeds(&format!("status {}", endpoints(&cluster))).map(drop)
}

#[test]
fn a_blank_node_that_nobody_admits_says_where_it_is_expected() -> Result<()> {
    let mut cluster = leaderless()?;
    let (old, new) = (cluster.replace(2)?.peer_address, cluster[2].peer_address);
    cluster.start(&[2])?;
    let problem = format!("it was started at http://{new}, but the cluster has n3 at http://{old}");
    expect_advice(&cluster, &problem, "without a leader `caulk recover` does")
}

#[test]
fn a_node_that_listens_elsewhere_than_it_advertises_says_so() -> Result<()> {
    let cluster = leaderless()?;
    let (advertised, mut serve) = (cluster[2].peer_address, command("")?);
    let mut args: Vec<_> = cluster[2].command()?.get_args().map(|arg| arg.to_owned()).collect();
    let flag = args.iter().position(|arg| arg == "--listen-peer-urls").context("no such flag")?;
    args[flag + 1] = "http://127.0.0.1:0".into();
    let _running = Running(serve.args(args).stderr(std::fs::File::create(&cluster[2].log)?).spawn()?);
    let problem = format!("it reaches its peers, but their calls to http://{advertised} do not arrive");
    expect_advice(&cluster, &problem, "leads to n3's --listen-peer-urls")
}
