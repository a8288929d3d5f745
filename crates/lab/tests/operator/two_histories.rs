//! R7's halt, as an operator meets it: disks that were declared honest go back in time.

use crate::{endpoints, fails, post, succeeds};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY};
use caulk_node::State;
use std::fs;

/// The keys `first` and `second`.
const FIRST: &str = "Zmlyc3Q=";
const SECOND: &str = "c2Vjb25k";

/// Returns once each of these nodes knows that the write is committed.
fn write(cluster: &Cluster, nodes: &[usize], key: &str) -> Result<()> {
    post(&cluster[cluster.wait_for_leader()?].endpoint(), "/v3/kv/put", &format!(r#"{{"key": "{key}"}}"#))?;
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
    write(&cluster, &all, FIRST)?;

    cluster[witness].pause();
    cluster.power_loss(&reverted)?;
    // Written in place, the files cannot be told for copies.
    image.iter().try_for_each(|(bytes, path)| fs::write(path, bytes))?;
    cluster.start(&reverted)?;
    write(&cluster, &reverted, SECOND)?;
    cluster[witness].resume();

    cluster.wait_for(&all, "lost", PROMISED_RECOVERY, |status| status.state == State::Lost)?;
    fails(&format!("status {}", endpoints(&cluster)), "Copy every data directory.")?;
    let recover = format!("recover --accept-loss {}", endpoints(&cluster));
    let question = fails(&recover, "Name one with --keep")?;
    let branches = Vec::from_iter(question.split("Branch").skip(1));
    ensure!(branches.len() == 2, "{question}");
    let first = branches.iter().find(|branch| branch.contains("  first\n") && !branch.contains("second"));
    let name = first.and_then(|branch| branch.split_whitespace().next()).context(question.clone())?;
    fails(&format!("{recover} --keep 1-00000000"), "there is no branch")?;
    let printed = succeeds(&format!("{recover} --keep {name}"))?;
    ensure!(printed.contains("of a second history, which was committed too"), "{printed}");
    cluster.wait_until_serving(&all)?;
    let keys = post(&cluster[witness].endpoint(), "/v3/kv/range", r#"{"key": "AA==", "range_end": "AA=="}"#)?;
    ensure!(keys.contains(FIRST) && !keys.contains(SECOND), "{keys}");
    Ok(())
}
