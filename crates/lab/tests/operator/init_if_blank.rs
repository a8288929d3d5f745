//! `--init-if-blank` founds a cluster exactly when `caulk init` would.

use crate::{post, wait_for_words};
use anyhow::{Result, ensure};
use caulk_lab::cluster::{Cluster, Options};
use caulk_node::State;

fn cluster() -> Result<Cluster> {
    Cluster::new(&Options { args: vec!["--init-if-blank".into()], ..Options::default() })
}

#[test]
fn it_waits_for_every_member_and_its_consent() -> Result<()> {
    let mut cluster = cluster()?;
    cluster.start(&[0, 1, 2, 3])?;
    wait_for_words(&cluster[0].log, "waits: n5: ")?;
    cluster[4].args.push("--initial-cluster-state=existing".into());
    cluster.start(&[4])?;
    wait_for_words(&cluster[0].log, "waits: n5: it has no --init-if-blank")?;
    for i in cluster.all() {
        ensure!(cluster[i].status()?.state == State::Blank);
    }

    cluster[4].stop();
    cluster[4].args.pop();
    cluster.start(&[4])?;
    cluster.wait_for_leader()?;
    cluster.wait_until_whole().map(drop)
}

#[test]
fn blank_members_never_found_anew_while_another_has_data() -> Result<()> {
    let mut cluster = cluster()?;
    let all = cluster.all();
    cluster.start(&all)?;
    let leader = cluster.wait_for_leader()?;
    post(&cluster[leader].endpoint(), "/v3/kv/put", r#"{"key":"YQ==","value":"a2VwdA=="}"#)?;
    cluster.wait_until_whole()?;
    let id = cluster[leader].status()?.cluster_id;

    // The founder itself, and then every member at once.
    cluster.power_loss(&[0])?;
    cluster[0].wipe()?;
    cluster.start(&[0])?;
    cluster.wait_until_whole()?;
    cluster.power_loss(&all)?;
    cluster.start(&all)?;
    let leader = cluster.wait_for_leader()?;
    ensure!(post(&cluster[leader].endpoint(), "/v3/kv/range", r#"{"key":"YQ=="}"#)?.contains("a2VwdA=="));

    // With etcd's rule, these four would found an empty cluster, whether or not the fifth answered.
    cluster.power_loss(&all)?;
    (0..4).try_for_each(|i| cluster[i].wipe())?;
    std::fs::write(&cluster[0].log, "")?;
    cluster.start(&[0, 1, 2, 3])?;
    wait_for_words(&cluster[0].log, "waits: n5: ")?;
    cluster.start(&[4])?;
    cluster.wait_for(&all, "the old cluster", caulk_lab::cluster::PROMISED_RECOVERY, |status| {
        status.cluster_id == id
    })?;
    Ok(())
}
