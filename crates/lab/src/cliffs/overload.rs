//! The cases in which clients ask for more than the cluster can do. So that they can, its members share one core.

use super::writers::{Puts, at_rate, in_turn};
use super::{Figures, Stage, TIMEOUT, apart, quantiles};
use crate::grpc::Pool;
use anyhow::{Context, Result, ensure};
use caulk_server::proto::etcdserverpb::{LeaseGrantRequest, LeaseKeepAliveRequest};
use futures_util::{StreamExt, stream};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::collections::{HashSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

const CONNECTIONS: usize = 100;
const LASTS: Duration = Duration::from_secs(15);

impl Stage {
    fn share_one_core(&self) -> Result<()> {
        let (allowed, mut one) = (sched_getaffinity(None)?, CpuSet::new());
        one.set(
            fastrand::choice(Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it))))
                .context("no core")?,
        );
        for pid in self.cluster.pids() {
            for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
                // It may have ended.
                _ = sched_setaffinity(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?), &one);
            }
        }
        Ok(())
    }

    /// A connection each, to all the members in turn. The servers are told of a `deadline`.
    async fn spread(&self, deadline: Option<Duration>) -> Vec<Pool> {
        let pools = self.endpoints.iter().cycle().take(CONNECTIONS).map(|endpoint| {
            Pool::new([endpoint.with_deadline(deadline)], deadline.unwrap_or(TIMEOUT), &Handle::current())
        });
        let pools = Vec::from_iter(pools);
        futures_util::future::join_all(pools.iter().map(Pool::settle)).await;
        pools
    }
}

pub async fn deadlines(stage: &Stage, times_the_peak: u32) -> Result<Figures> {
    const DEADLINE: Duration = Duration::from_secs(1);
    stage.share_one_core()?;
    let patient = Arc::new(Puts::new(stage.spread(None).await, 256));
    let hasty = Arc::new(Puts::new(stage.spread(Some(DEADLINE)).await, 256));
    let peak = in_turn(&patient, 1000, Duration::from_secs(3)).await?;
    let outcomes = at_rate(&hasty, (peak * f64::from(times_the_peak)) as u32, LASTS).await?;
    let sent_for = outcomes.sent_for.max(LASTS).as_secs_f64();
    let percent = 100.0 * outcomes.answered.len() as f64 / sent_for / peak;
    // The last of those calls began up to a deadline ago.
    let afterwards = at_rate(&patient, 100, Duration::from_secs(2)).await?.all_answered();
    let afterwards =
        afterwards.with_context(|| format!("after {percent:.1}% of the peak had been answered"))?;
    let mut figures = quantiles(["afterwards_p50_ms", "afterwards_p99_ms"], afterwards);
    figures.extend([
        ("peak_per_s", peak),
        ("answered_percent_of_peak", percent),
        // A client that is short of CPU sends less than it should.
        ("sent_times_the_peak", f64::from(times_the_peak) * LASTS.as_secs_f64() / sent_for),
        ("refused_calls", outcomes.refused as f64),
        ("late_calls", outcomes.late as f64),
    ]);
    patient.check().await?;
    Ok(figures)
}

pub async fn renewals(stage: &Stage, leases: u32) -> Result<Figures> {
    stage.share_one_core()?;
    let (granting, all_granted) = watch::channel(());
    let hold = |(place, pool)| {
        let count = (place..leases as usize).step_by(CONNECTIONS).len();
        hold(pool, count, granting.subscribe(), granting.clone())
    };
    drop(all_granted);
    let holders = apart(stage.spread(None).await.into_iter().enumerate().map(hold));
    let (renewed, ended): (Vec<_>, Vec<_>) = holders.await?.into_iter().unzip();
    let [renewed, ended] = [renewed, ended].map(|counts| counts.iter().sum::<usize>() as f64);
    ensure!(ended == 0.0, "{ended} leases ended although they were renewed");
    Ok([("renewals_per_s", renewed / LASTS.as_secs_f64())].into())
}

/// Grants so many leases, and renews each three times in its time to live, on one stream, whether or not it has been answered.
/// It lets go of `granting` once it has them all, and ends some time after all holders have. Returns how many renewals were
/// answered in that time, and how many leases ended.
async fn hold(
    pool: Pool,
    count: usize,
    granting: watch::Receiver<()>,
    all: watch::Sender<()>,
) -> Result<(usize, usize)> {
    const TTL: Duration = Duration::from_secs(6);
    let request = LeaseGrantRequest { ttl: TTL.as_secs() as i64, id: 0 };
    let grant = async {
        let first = pool.call(&request).await?.id;
        anyhow::Ok((first, pool.stream(&[LeaseKeepAliveRequest { id: first }]).await?))
    };
    let (first, mut answers) = grant.await?;
    let mut grants = stream::iter(1..count).map(|_| pool.call(&request)).buffer_unordered(20);
    let (mut due, mut ended) = (VecDeque::from([(Instant::now() + TTL / 3, first)]), HashSet::new());
    let (mut granting, mut renewed) = (Some(granting), 0);
    let mut end = pin!(async {
        all.closed().await;
        sleep(LASTS).await;
    });
    loop {
        tokio::select! {
            biased;
            () = &mut end => return Ok((renewed, ended.len())),
            () = sleep_until(due[0].0) => {
                while let Some((_, id)) = due.pop_front_if(|(at, _)| *at <= Instant::now()) {
                    answers.send(&LeaseKeepAliveRequest { id })?;
                    due.push_back((Instant::now() + TTL / 3, id));
                }
            }
            granted = grants.next(), if granting.is_some() => match granted {
                // One that fails is only one lease fewer.
                Some(granted) => due.extend(granted.map(|it| (Instant::now() + TTL / 3, it.id))),
                None => granting = None,
            },
            answer = answers.next() => {
                let answer = answer?.context("a stream of renewals ended")?;
                ended.extend((answer.ttl <= 0).then_some(answer.id));
                renewed += usize::from(all.is_closed());
            }
        }
    }
}
