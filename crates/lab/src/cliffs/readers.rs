//! The cases with many or large reads, and the other client whose puts they must not hold up.

use super::{Figures, SHARING, Stage, TIMEOUT, apart, quantiles};
use crate::bulk::prefix::Prefix;
use crate::grpc::Pool;
use anyhow::{Result, ensure};
use caulk_server::proto::etcdserverpb::RangeRequest;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::{Builder, Handle};
use tokio::time::{Instant, sleep};

const KEYS: u32 = 100_000;
const READ_FOR: Duration = Duration::from_secs(4);
const BETWEEN_PUTS: Duration = Duration::from_millis(10);

/// Times small puts until `end`. It has a thread of its own, or it would time this program's other tasks.
pub async fn bystander(stage: &Stage, end: Instant) -> Result<Figures> {
    let endpoint = stage.endpoints[0].clone();
    let puts = async move {
        let (node, mut times) = (Pool::new([endpoint], TIMEOUT, &Handle::current()), Vec::new());
        node.settle().await;
        while times.is_empty() || Instant::now() < end {
            let began = Instant::now();
            node.call(&Prefix::empty("bystander", 1, 100).put(0)).await?;
            times.push(began.elapsed());
            sleep(BETWEEN_PUTS).await;
        }
        Ok(quantiles(["put_p50_ms", "put_p99_ms"], times))
    };
    tokio::task::spawn_blocking(|| Builder::new_current_thread().enable_all().build()?.block_on(puts)).await?
}

pub async fn old_keys(stage: &Stage, callers: u32) -> Result<Figures> {
    let (node, mut prefix) = (stage.connect().await, Prefix::empty("old", KEYS, 400));
    prefix.fill(&node).await?;
    let revision = prefix.last_revision();
    prefix.fill(&node).await?;
    let request = move |prefix: &Prefix| {
        // Half of the reads are of a hundredth of the keys.
        let number = fastrand::u32(..if fastrand::bool() { KEYS / 100 } else { KEYS });
        (number..number + 1, RangeRequest { key: prefix.key(number), revision, ..Default::default() })
    };
    read(stage, prefix, callers as usize, SHARING, request).await
}

pub async fn large_lists(stage: &Stage, callers: u32) -> Result<Figures> {
    let mut prefix = Prefix::empty("listed", KEYS, 250);
    prefix.fill(&stage.connect().await).await?;
    read(stage, prefix, callers as usize, 1, |prefix| (prefix.all(), prefix.range(prefix.all()))).await
}

/// `request` also gives the numbers of the keys that it asks for.
async fn read(
    stage: &Stage,
    prefix: Prefix,
    callers: usize,
    per_connection: usize,
    request: impl Fn(&Prefix) -> (std::ops::Range<u32>, RangeRequest) + Copy + Send + 'static,
) -> Result<Figures> {
    let shared = Arc::new((prefix, stage.connections(callers.div_ceil(per_connection)).await));
    let began = Instant::now();
    let call = |(caller, shared): (usize, Arc<(Prefix, Vec<Pool>)>)| async move {
        let ((prefix, pools), mut reads) = (&*shared, 0);
        while began.elapsed() < READ_FOR {
            let (numbers, request) = request(prefix);
            let answer = pools[caller / per_connection].call(&request).await?;
            let found = answer.kvs.iter().map(|kv| prefix.version_of(kv)).collect::<Result<Vec<_>>>()?;
            let revision = if request.revision == 0 { i64::MAX } else { request.revision };
            ensure!(prefix.versions_at(numbers, revision).eq(found), "a read was wrong");
            reads += 1;
        }
        Ok(reads)
    };
    let work = async {
        let readers = apart(std::iter::repeat_n(shared, callers).enumerate().map(call));
        let (reads, mut figures) = tokio::try_join!(readers, bystander(stage, began + READ_FOR))?;
        let reads = f64::from(reads.iter().sum::<u32>());
        figures.extend([("reads", reads), ("reads_per_s", reads / began.elapsed().as_secs_f64())]);
        Ok(figures)
    };
    stage.metered(work).await
}
