//! A node that is called by members that it has forgotten, or has never heard of.

use crate::{fails, post, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Node, Options, PROMISED_RECOVERY, poll};

const PUT: &str = r#"{"key":"YQ==","value":"a2VwdA=="}"#;

fn eventually(node: &Node, path: &str, body: &str) -> Result<String> {
    poll(PROMISED_RECOVERY, || post(&node.endpoint(), path, body).ok())
        .with_context(|| format!("{} never answered {path}", node.name))
}

fn has_the_key(node: &Node) -> Result<bool> {
    Ok(eventually(node, "/v3/kv/range", r#"{"key":"YQ=="}"#)?.contains("a2VwdA=="))
}

/// Three members with one key. n1 is then wiped, and its command line names nobody else, as a founder's may not.
fn with_a_wiped_founder(flags: &[&str]) -> Result<Cluster> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    eventually(&cluster[0], "/v3/kv/put", PUT)?;
    cluster.wait_until_whole()?;
    cluster.power_loss(&[0])?;
    cluster[0].wipe()?;
    cluster[0].peers.retain(|name, _| name == "n1");
    cluster[0].args.extend(flags.iter().map(|&flag| flag.into()));
    cluster.start(&[0])?;
    Ok(cluster)
}

#[test]
fn a_wiped_founder_founds_nothing_and_rejoins_those_who_call_it() -> Result<()> {
    let cluster = with_a_wiped_founder(&["--init-if-blank"])?;
    ensure!(has_the_key(&cluster[0])?, "it serves an empty cluster");
    cluster.wait_until_whole().map(drop)
}

/// With other settings it cannot rejoin, so nothing but the calls keeps it from being founded.
#[test]
fn init_is_refused_by_a_node_that_a_cluster_has_called() -> Result<()> {
    let mut cluster = with_a_wiped_founder(&["--fsync-window=1s"])?;
    wait_for_words(&cluster[0].log, "start n1 with the --initial-cluster")?;
    cluster.crash(&[1, 2]);
    fails(&format!("init --endpoints {}", cluster[0].endpoint()), "a cluster already has a member").map(drop)
}
