//! A node that is called by members that it has forgotten, or has never heard of.

use crate::{fails, post, succeeds, wait_for_words};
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

#[test]
fn another_token_founds_nothing_until_the_old_cluster_has_removed_the_address() -> Result<()> {
    let mut cluster = with_a_wiped_founder(&["--initial-cluster-token=new", "--init-if-blank"])?;
    let init = format!("init --endpoints {}", cluster[0].endpoint());
    wait_for_words(&cluster[0].log, "--init-if-blank founds nothing")?;
    fails(&init, "first remove this address")?;

    let listed: serde_json::Value =
        serde_json::from_str(&eventually(&cluster[1], "/v3/cluster/member/list", "{}")?)?;
    let members = listed["members"].as_array().context("no members")?;
    let id = &members.iter().find(|member| member["name"] == "n1").context("no n1")?["ID"];
    eventually(&cluster[1], "/v3/cluster/member/remove", &format!(r#"{{"ID":{id}}}"#))?;
    cluster[0].args.pop();
    // The others go on calling for a moment.
    let restart_and_init = || {
        cluster.crash(&[0]);
        cluster.start(&[0]).and_then(|()| succeeds(&init)).ok()
    };
    poll(PROMISED_RECOVERY, restart_and_init).context("the address cannot be used again")?;
    ensure!(!has_the_key(&cluster[0])? && has_the_key(&cluster[1])?);
    Ok(())
}

fn add_voter(cluster: &mut Cluster, through: usize) -> Result<usize> {
    let new = cluster.add_machine()?;
    let request = format!(r#"{{"peerURLs":["http://{}"]}}"#, cluster[new].peer_address);
    eventually(&cluster[through], "/v3/cluster/member/add", &request)?;
    cluster.start(&[new])?;
    cluster.wait_for(&[new], "its vote", PROMISED_RECOVERY, |it| it.counts && it.change.is_none())?;
    poll(PROMISED_RECOVERY, || cluster[new].is_ready().then_some(())).context("it is never ready")?;
    Ok(new)
}

/// With honest disks, so that the three that are left need not wait for the two.
#[test]
fn a_member_that_was_down_while_others_joined_goes_on_with_them_alone() -> Result<()> {
    let options = Options { nodes: 3, args: vec!["--fsync-window=0".into()], ..Options::default() };
    let mut cluster = Cluster::found(&options)?;
    cluster.wait_until_whole()?;
    cluster.crash(&[2]);
    let (fourth, _) = (add_voter(&mut cluster, 0)?, add_voter(&mut cluster, 0)?);
    eventually(&cluster[fourth], "/v3/kv/put", PUT)?;
    cluster.crash(&[0, 1]);
    cluster.start(&[2])?;
    ensure!(has_the_key(&cluster[2])?);
    eventually(&cluster[2], "/v3/kv/put", PUT).map(drop)
}

#[test]
fn a_lone_voter_from_before_its_cluster_grew_stops_serving_when_it_is_called() -> Result<()> {
    let mut cluster = Cluster::found(&Options::of_one_that_may_grow())?;
    eventually(&cluster[0], "/v3/kv/put", PUT)?;
    cluster.power_loss(&[0])?;
    let files = std::fs::read_dir(&cluster[0].data_dir)?.map(|file| {
        let path = file?.path();
        Ok((std::fs::read(&path)?, path))
    });
    let image = files.collect::<Result<Vec<_>>>()?;
    cluster.start(&[0])?;
    (0..2).try_for_each(|_| add_voter(&mut cluster, 0).map(drop))?;

    // Over the same files, so that it cannot be told from a power loss.
    cluster.power_loss(&[0])?;
    for file in std::fs::read_dir(&cluster[0].data_dir)? {
        let path = file?.path();
        if image.iter().all(|(_, old)| *old != path) {
            std::fs::remove_file(path)?;
        }
    }
    image.iter().try_for_each(|(bytes, path)| std::fs::write(path, bytes))?;
    cluster.start(&[0])?;
    wait_for_words(&cluster[0].log, "its disk is out of date")?;
    let serializable = r#"{"key":"YQ==","serializable":true}"#;
    ensure!(post(&cluster[0].endpoint(), "/v3/kv/range", serializable).is_err());
    ensure!(post(&cluster[0].endpoint(), "/v3/kv/put", PUT).is_err());
    eventually(&cluster[1], "/v3/kv/put", PUT).map(drop)
}
