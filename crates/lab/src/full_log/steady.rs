//! What a state of some size costs from one checkpoint to the next, and how long a cold start takes at the end of that.

use super::observer::{Observer, Totals};
use super::{Args, FULL_SPEED, Figure, PATIENCE, Subject};
use crate::load::{self, Pace, Shape, Window};
use crate::usage::{Usage, evict};
use anyhow::Result;
use std::time::{Duration, Instant};

/// What the filling has left behind is over by then.
const SETTLING: Duration = Duration::from_millis(500);
/// The newest checkpoint ages, and older files are deleted. That counts as part of it.
const AFTERMATH: Duration = Duration::from_secs(10);
/// With `--hurry`, how long the latency between checkpoints is measured.
const HURRIED_WINDOW: Duration = Duration::from_secs(30);

/// What caulk is designed to keep, for the sizes that it is designed for.
#[derive(Default)]
struct Limits {
    written_per_byte: Option<f64>,
    traffic_mb_per_s: Option<f64>,
    p99_ratio: Option<f64>,
    start_s: Option<f64>,
}

impl Limits {
    fn of(shape: Shape) -> Limits {
        let none = Limits::default();
        match (shape.keys, shape.value_bytes) {
            (1_000_000, 400..=430) => Limits { traffic_mb_per_s: Some(12.0), ..none },
            (1_000_000, 1950..=2048) => Limits { written_per_byte: Some(2.2), start_s: Some(2.0), ..none },
            (4_000_000, 1950..=2048) => Limits { start_s: Some(4.0), ..none },
            (10_000_000, ..=100) => Limits { p99_ratio: Some(3.0), start_s: Some(6.0), ..none },
            _ => none,
        }
    }
}

/// Writes at full speed until `goal` is reached. Returns how many watchers stayed behind.
async fn rush(subject: &Subject, args: &Args, goal: impl Future<Output = Result<Totals>>) -> Result<u64> {
    if args.hurry {
        return load::populate_until(&subject.endpoints, &subject.keys, goal).await.map(|_| 0);
    }
    let load = subject.load(&subject.endpoints, FULL_SPEED).await;
    goal.await?;
    Ok(load.stop().await)
}

/// What the steady load met with.
struct Cycle {
    /// Until the checkpoint was written, while it aged, and afterwards.
    windows: [Window; 3],
    began: Totals,
    /// `None` with `--hurry`.
    ended: Option<Totals>,
}

pub(super) async fn measure(subject: &mut Subject, args: &Args) -> Result<Vec<Figure>> {
    let (limits, cluster) = (Limits::of(subject.keys.shape), &subject.cluster);
    let mut observer = Observer::new(cluster);
    load::populate(&subject.endpoints, &subject.keys).await?;

    eprintln!("writing at full speed, until the log has been trimmed and a checkpoint begins");
    let mut watchers_behind = rush(subject, args, observer.steady_state()).await?;

    eprintln!("writing {} a second", args.rate);
    let began = Totals::of(&cluster[0])?;
    let mut load = subject.load(&subject.endpoints, Pace::Open { rate: args.rate }).await;
    let settling = load.measure(SETTLING).await;
    observer.end_of_checkpoint(&began).await?;
    let during = load.take_window();
    let aftermath = load.measure(AFTERMATH).await;
    let patience = if args.hurry { HURRIED_WINDOW } else { Duration::MAX };
    let ended = tokio::time::timeout(patience, observer.next_checkpoint()).await.ok().transpose()?;
    let windows = [during, aftermath, load.take_window()];
    let cycle = Cycle { windows, began, ended: ended.filter(|_| !args.hurry) };
    let mut figures = cycle.figures(settling.payload_bytes, &limits);
    watchers_behind += load.stop().await;
    if ended.is_none() {
        eprintln!("writing at full speed, until the next checkpoint begins");
        watchers_behind += rush(subject, args, observer.next_checkpoint()).await?;
    }
    figures.extend([
        Figure::megabytes("keys and values", subject.keys.shape.live_bytes()),
        Figure::megabytes("most disk", observer.most_disk_bytes),
        Figure::megabytes("peak memory", Usage::of_all(cluster.pids())?.peak_memory_bytes),
    ]);
    subject.checks.watchers_behind += watchers_behind;
    figures.extend(cold_start(subject, &limits).await?);
    Ok(figures)
}

impl Cycle {
    fn figures(&self, earlier_payload_bytes: u64, limits: &Limits) -> Vec<Figure> {
        let [during, aftermath, after] = &self.windows;
        let total = |read: fn(&Window) -> u64| self.windows.iter().map(read).sum::<u64>() as f64;
        let mut figures = vec![
            Figure::new("failed calls", total(|window| window.failed_calls)).at_most(0.0),
            Figure::new("writes a second", after.writes_per_s),
            Figure::new("a checkpoint takes, s", during.seconds + SETTLING.as_secs_f64()),
            Figure::new("p99 between checkpoints, ms", after.p99_ms),
            Figure::new("p99 during a checkpoint, ms", during.p99_ms),
            Figure::new("p99 in the 10 s after it, ms", aftermath.p99_ms),
            Figure::new(
                "the higher of those two, in times the first",
                during.p99_ms.max(aftermath.p99_ms) / after.p99_ms,
            )
            .at_most(limits.p99_ratio),
        ];
        let (began, Some(ended)) = (&self.began, &self.ended) else { return figures };
        let (written, read) =
            (ended.written_bytes - began.written_bytes, ended.read_bytes - began.read_bytes);
        let payload = total(|window| window.payload_bytes) + earlier_payload_bytes as f64;
        let seconds = (ended.at - began.at).as_secs_f64();
        figures.extend([
            Figure::new("from one checkpoint to the next, s", seconds),
            Figure::new("bytes that a node writes for a byte", written / payload)
                .at_most(limits.written_per_byte),
            Figure::new("bytes that it reads for a byte", read / payload),
            Figure::new("its disk traffic, MB/s", (written + read) / seconds / 1e6)
                .at_most(limits.traffic_mb_per_s),
        ]);
        figures
    }
}

/// A checkpoint has just begun, so the last one is as old as it gets.
async fn cold_start(subject: &mut Subject, limits: &Limits) -> Result<Vec<Figure>> {
    let (all, cluster) = (subject.cluster.all(), &mut subject.cluster);
    let status = cluster[0].status()?;
    cluster.power_loss_then_resume(&all)?;
    all.iter().try_for_each(|&i| evict(&cluster[i].data_dir))?;
    let began = Instant::now();
    cluster.start(&all)?;
    load::plant(&subject.endpoints, String::new()).await?;
    let first_write = began.elapsed();
    cluster.wait_for(&all, "its state loaded", PATIENCE, |status| status.loaded)?;
    Ok(vec![
        Figure::new(
            "entries since the last checkpoint",
            (status.last_index - status.checkpoint_index) as f64,
        ),
        Figure::new("from a cold start to the first write, s", first_write.as_secs_f64())
            .at_most(limits.start_s),
        Figure::new("and until every node has loaded, s", began.elapsed().as_secs_f64()),
        Figure::megabytes("peak memory in restarting", Usage::of_all(cluster.pids())?.peak_memory_bytes),
    ])
}
