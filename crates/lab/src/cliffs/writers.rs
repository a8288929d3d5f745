//! The cases that time plain puts, on a machine or a network that is less than ideal.

use super::{Figures, Stage, TIMEOUT, apart, quantiles};
use crate::bulk::prefix::Prefix;
use crate::cluster::Link;
use crate::grpc::{Failure, Pool};
use crate::load::{self, revision_of};
use anyhow::{Result, ensure};
use caulk_server::proto::etcdserverpb::RangeRequest;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};
use tonic::Code;

const KEYS: u32 = 500;
const LASTS: Duration = Duration::from_secs(6);

/// Puts of random keys, and the last revision at which each was acknowledged.
pub struct Puts {
    pools: Vec<Pool>,
    prefix: Prefix,
    acknowledged: Vec<AtomicI64>,
}

#[derive(Default)]
pub struct Outcomes {
    /// How long each took.
    pub answered: Vec<Duration>,
    pub refused: usize,
    pub late: usize,
    /// Until the last call began. Its task may have waited for a processor.
    pub sent_for: Duration,
}

impl Puts {
    pub fn new(pools: Vec<Pool>, value_bytes: usize) -> Puts {
        let acknowledged = (0..KEYS).map(|_| AtomicI64::new(0)).collect();
        Puts { pools, prefix: Prefix::empty("put", KEYS, value_bytes), acknowledged }
    }

    async fn put(&self) -> Result<Duration, Failure> {
        let (began, number) = (Instant::now(), fastrand::u32(..KEYS));
        let answer = self.pools[fastrand::usize(..self.pools.len())].call(&self.prefix.put(number)).await?;
        self.acknowledged[number as usize].fetch_max(revision_of(&answer.header), Relaxed);
        Ok(began.elapsed())
    }

    /// Every key must be at least as new as its last acknowledged put.
    pub async fn check(&self) -> Result<()> {
        let mut found = vec![0; KEYS as usize];
        for first in (0..KEYS).step_by(50) {
            for kv in self.pools[0].call(&self.prefix.range(first..first + 50)).await?.kvs {
                let (number, revision) = self.prefix.version_of(&kv)?;
                found[number as usize] = revision;
            }
        }
        ensure!(
            self.acknowledged.iter().zip(found).all(|(at, found)| at.load(Relaxed) <= found),
            "a put was lost"
        );
        Ok(())
    }
}

impl Outcomes {
    pub fn all_answered(self) -> Result<Vec<Duration>> {
        ensure!(self.refused + self.late == 0, "{} puts were refused, and {} late", self.refused, self.late);
        Ok(self.answered)
    }
}

/// So many `clients` each wait for their answers. Returns their puts a second.
pub async fn in_turn(puts: &Arc<Puts>, clients: usize, time: Duration) -> Result<f64> {
    let began = Instant::now();
    let client = |puts: Arc<Puts>| async move {
        let mut count = 0;
        while began.elapsed() < time {
            puts.put().await?;
            count += 1;
        }
        Ok(count)
    };
    let counts = apart(std::iter::repeat_n(puts.clone(), clients).map(client)).await?;
    Ok(f64::from(counts.iter().sum::<u32>()) / began.elapsed().as_secs_f64())
}

/// So many a second, whatever the answers do.
pub async fn at_rate(puts: &Arc<Puts>, rate: u32, time: Duration) -> Result<Outcomes> {
    let (began, mut calls, mut outcomes) = (Instant::now(), Vec::new(), Outcomes::default());
    let dues = (0..).map(|number| Duration::from_secs(number) / rate).take_while(|&due| due < time);
    for due in dues {
        if began.elapsed() < due {
            sleep_until(began + due).await;
        }
        let puts = puts.clone();
        calls.push(tokio::spawn(async move { (began.elapsed(), puts.put().await) }));
    }
    for call in calls {
        let (sent_at, outcome) = call.await?;
        outcomes.sent_for = outcomes.sent_for.max(sent_at);
        match outcome {
            Ok(took) => outcomes.answered.push(took),
            Err(failure) if failure.code() == Some(Code::ResourceExhausted) => outcomes.refused += 1,
            Err(Failure::Garbled) => return Err(Failure::Garbled.into()),
            Err(_) => outcomes.late += 1,
        }
    }
    Ok(outcomes)
}

impl Stage {
    /// To the leader, or to the member so many places `after` it.
    async fn connect_to_leader(&self, after: usize) -> Result<Pool> {
        let place = (load::leader(&self.endpoints).await? + after) % self.endpoints.len();
        let pool = Pool::new([self.endpoints[place].clone()], TIMEOUT, &Handle::current());
        pool.settle().await;
        Ok(pool)
    }
}

pub async fn busy_machine(stage: &Stage, percent: u32) -> Result<Figures> {
    let (puts, end) =
        (Arc::new(Puts::new(vec![stage.connect_to_leader(1).await?], 256)), Instant::now() + 2 * LASTS);
    for _ in 0..std::thread::available_parallelism()?.get() * percent as usize / 100 {
        std::thread::spawn(move || while Instant::now() < end {});
    }
    at_rate(&puts, 300, LASTS).await?;
    let times = at_rate(&puts, 300, LASTS).await?.all_answered()?;
    puts.check().await?;
    Ok(quantiles(["put_p50_ms", "put_p99_ms"], times))
}

pub async fn far_members(stage: &Stage, round_trip_ms: u32) -> Result<Figures> {
    const VALUE_BYTES: usize = 100_000;
    let all = stage.cluster.all();
    stage.cluster.set_links(&all, &all, Link::Far { micros: round_trip_ms * 500 });
    let puts = Arc::new(Puts::new(vec![stage.connect_to_leader(0).await?], VALUE_BYTES));
    let lone_rate = in_turn(&puts, 1, LASTS / 6).await?;
    let rate = in_turn(&puts, 400, LASTS).await?;
    puts.check().await?;
    Ok([("lone_put_ms", 1e3 / lone_rate), ("mb_per_s", rate * VALUE_BYTES as f64 / 1e6)].into())
}

pub async fn light_load(stage: &Stage, rate: u32) -> Result<Figures> {
    let puts = Arc::new(Puts::new(vec![stage.connect_to_leader(0).await?], 256));
    let (follower, lone_rate) = (stage.connect_to_leader(1).await?, in_turn(&puts, 1, LASTS / 2).await?);
    let reads = async {
        let (began, mut times) = (Instant::now(), Vec::new());
        while began.elapsed() < LASTS {
            let (key, asked) = (puts.prefix.key(fastrand::u32(..KEYS)), Instant::now());
            let answer =
                follower.call(&RangeRequest { key, serializable: true, ..Default::default() }).await?;
            times.push(asked.elapsed());
            answer.kvs.iter().try_for_each(|kv| puts.prefix.version_of(kv).map(drop))?;
            sleep_until(asked + Duration::from_millis(5)).await;
        }
        Ok(times)
    };
    let (outcomes, times) = tokio::try_join!(at_rate(&puts, rate, LASTS), reads)?;
    puts.check().await?;
    let mut figures = quantiles(["read_p50_ms", "read_p99_ms"], times);
    figures.extend(quantiles(["put_p50_ms", "put_p99_ms"], outcomes.all_answered()?));
    figures.insert("lone_put_ms", 1e3 / lone_rate);
    Ok(figures)
}
