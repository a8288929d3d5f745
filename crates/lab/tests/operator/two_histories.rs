//! R7's halt, as an operator meets it: disks that were declared honest go back in time.

use crate::{endpoints, fails, post, succeeds};
use anyhow::{Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY};
use caulk_node::State;
use std::fs;

/// Returns once each of these nodes knows that the write is committed.
fn write(cluster: &Cluster, nodes: &[usize]) -> Result<()> {
    post(&cluster[cluster.wait_for_leader()?].endpoint(), "/v3/kv/put", r#"{"key": "YQ=="}"#)?;
    cluster.wait_for(nodes, "the write", PROMISED_RECOVERY, |status| status.revision == 2).map(drop)
}

#[test]
fn recover_says_that_it_gives_up_committed_writes_of_a_second_history() -> Result<()> {
    let args = vec!["--fsync-window=0".into()];
    let mut cluster = Cluster::found(&Options { nodes: 3, args, ..Options::default() })?;
    let (all, reverted, witness) = (cluster.all(), [0, 1], 2);
    cluster.wait_for(&all, "a commit", PROMISED_RECOVERY, |status| status.commit_index > 0)?;
    cluster.crash(&all);
    let mut image = Vec::new();
    for node in reverted {
        for file in fs::read_dir(&cluster[node].data_dir)? {
            let path = file?.path();
            image.push((fs::read(&path)?, path));
        }
    }
    cluster.start(&all)?;
    write(&cluster, &all)?;

    cluster[witness].pause();
    cluster.power_loss(&reverted)?;
    // Written in place, the files cannot be told for copies.
    image.iter().try_for_each(|(bytes, path)| fs::write(path, bytes))?;
    cluster.start(&reverted)?;
    write(&cluster, &reverted)?;
    cluster[witness].resume();

    cluster.wait_for(&all, "lost", PROMISED_RECOVERY, |status| status.state == State::Lost)?;
    fails(&format!("status {}", endpoints(&cluster)), "Copy every data directory.")?;
    let printed = succeeds(&format!("recover --accept-loss {}", endpoints(&cluster)))?;
    ensure!(printed.contains("of a second history, which was committed too"), "{printed}");
    cluster.wait_until_serving(&all).map(drop)
}
