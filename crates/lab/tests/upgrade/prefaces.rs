//! A huge deletion gets a preface only once no member may run a program that cannot read one.

use crate::step::{Step, serve_with};
use crate::stories::finalize;
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Node, Options, PROMISED_RECOVERY, poll};
use caulk_server::proto::etcdserverpb::{DeleteRangeRequest, PutRequest, RangeRequest, StatusRequest};

/// Their names have 7 MB.
const KEYS: usize = 12;

/// It asks until it is answered, which does no harm with any of these requests.
macro_rules! ask {
    ($node:expr, $request:expr) => {
        poll(PROMISED_RECOVERY, || $node.call(&$request).ok()?.ok()).context("no answer")?
    };
}

pub fn delete_much_before_and_after(step: Step) -> Result<()> {
    let mut cluster =
        Cluster::found(&Options { nodes: 3, program: serve_with(step.old)?, ..Options::default() })?;
    // The last is started again, so that a new program leads it.
    for (member, name) in [(0, step.new), (1, step.new), (2, step.old)] {
        restart(&mut cluster, member, name)?;
    }
    let (first, _) = put_and_delete(&cluster[0])?;
    ensure!([count(&cluster[2], 0)?, count(&cluster[2], first)?] == [0, KEYS]);

    restart(&mut cluster, 2, step.new)?;
    finalize(step, &cluster)?;
    let (second, entries) = put_and_delete(&cluster[0])?;
    ensure!(entries > 4, "the deletion took only {entries} entries");
    restart(&mut cluster, 2, step.new)?;
    for revision in [first, second] {
        ensure!([count(&cluster[2], 0)?, count(&cluster[2], revision)?] == [0, KEYS]);
    }
    Ok(())
}

fn restart(cluster: &mut Cluster, member: usize, name: &str) -> Result<()> {
    cluster[member].stop();
    cluster[member].program = serve_with(name)?;
    cluster.start(&[member])?;
    poll(PROMISED_RECOVERY, || cluster[member].is_ready().then_some(())).context("it is not ready")
}

/// Returns the last revision that has the keys, and how many entries followed it.
fn put_and_delete(node: &Node) -> Result<(i64, u64)> {
    for number in 0..KEYS {
        ask!(node, PutRequest { key: format!("k{number:02}").repeat(200_000).into(), ..Default::default() });
    }
    let before = ask!(node, StatusRequest {}).raft_index;
    let revision = ask!(node, RangeRequest { key: "k".into(), ..Default::default() }).header;
    ask!(node, DeleteRangeRequest { key: "k".into(), range_end: "l".into(), ..Default::default() });
    ensure!(count(node, 0)? == 0);
    Ok((revision.context("no header")?.revision, ask!(node, StatusRequest {}).raft_index - before))
}

fn count(node: &Node, revision: i64) -> Result<usize> {
    let (key, range_end) = ("k".into(), "l".into());
    let all = RangeRequest { key, range_end, revision, count_only: true, ..Default::default() };
    Ok(ask!(node, all).count as usize)
}
