//! A long steady load: disk use and memory must level off, and no checkpoint or trim may hold up writes.

use super::probes::Probes;
use super::{Args, Figure, Subject};
use crate::load::{NOTABLE_GAP, Pace, Window};
use crate::page::{Page, Series};
use crate::usage::{Usage, directory_bytes};
use anyhow::Result;
use std::time::{Duration, Instant};

const SAMPLES: u32 = 360;
/// How far the last third of the soak may rise above the middle third, in percent, and still be level.
const LEVEL_PERCENT: f64 = 10.0;

/// Of the node that has most.
struct Sample {
    seconds: f64,
    disk_mb: f64,
    memory_mb: f64,
    window: Window,
}

pub(super) async fn measure(subject: &mut Subject, args: &Args) -> Result<Vec<Figure>> {
    let cluster = &subject.cluster;
    let mut load = subject.load(&subject.endpoints, Pace::Open { rate: args.rate }).await;
    let mut probes = Probes::start(&args.dir)?;
    // The filling ran at full speed, and has left work behind.
    load.measure(Duration::from_secs(3)).await;
    load.take_gaps();
    let checkpoints = || anyhow::Ok(cluster[0].status()?.counters.checkpoints_written);
    let (began, checkpoints_before, mut samples, mut gaps) =
        (Instant::now(), checkpoints()?, Vec::new(), Vec::new());
    while began.elapsed() < *args.soak {
        probes.watch(&cluster[0], (*args.soak / SAMPLES).max(Duration::from_millis(200))).await;
        for gap in load.take_gaps() {
            eprintln!("a gap of {:.0?} ended at {}", gap.until - gap.from, gap.ended());
            gaps.push(gap);
        }
        let disks: Result<Vec<_>> =
            cluster.all().iter().map(|&i| directory_bytes(&cluster[i].data_dir)).collect();
        samples.push(Sample {
            seconds: began.elapsed().as_secs_f64(),
            disk_mb: disks?.into_iter().max().unwrap_or(0) as f64 / 1e6,
            memory_mb: Usage::of_all(cluster.pids())?.memory_bytes as f64 / 1e6,
            window: load.take_window(),
        });
    }
    // Only now is it known what came after each.
    for gap in &gaps {
        eprintln!("in the gap that ended at {}: {}", gap.ended(), probes.explain(gap));
    }
    let mut figures = summarise(&samples);
    figures.push(Figure::new(format!("gaps of {NOTABLE_GAP:?} or more"), gaps.len() as f64).at_most(0.0));
    figures.extend(probes.figures());
    figures.push(Figure::new("checkpoints written", (checkpoints()? - checkpoints_before) as f64));
    subject.checks.watchers_behind += load.stop().await;
    if let Some(path) = &args.report {
        std::fs::write(path, page(&samples)?)?;
    }
    Ok(figures)
}

fn summarise(samples: &[Sample]) -> Vec<Figure> {
    let highest = |samples: &[Sample], read: fn(&Sample) -> f64| samples.iter().map(read).fold(0.0, f64::max);
    let total = |read: fn(&Sample) -> f64| samples.iter().map(read).sum::<f64>();
    let (middle, last) = samples[samples.len() / 3..].split_at(samples.len() / 3);
    let rise = |name, read| {
        let percent = 100.0 * (highest(last, read) / highest(middle, read) - 1.0);
        Figure::new(format!("rise in {name} from the middle third to the last, %"), percent)
            .at_most(LEVEL_PERCENT)
    };
    vec![
        Figure::new("writes a second", total(|at| at.window.writes as f64) / total(|at| at.window.seconds)),
        Figure::new("failed calls", total(|at| at.window.failed_calls as f64)).at_most(0.0),
        Figure::new("most disk, MB", highest(samples, |at| at.disk_mb)),
        rise("disk", |at| at.disk_mb),
        Figure::new("most memory, MB", highest(samples, |at| at.memory_mb)),
        rise("memory", |at| at.memory_mb),
        Figure::new("longest gap, ms", highest(samples, |at| at.window.longest_gap_ms)),
    ]
}

fn page(samples: &[Sample]) -> Result<String> {
    let series =
        |name, read: fn(&Sample) -> f64| Series::new(name, samples.iter().map(|at| (at.seconds, read(at))));
    let mut page = Page::new("A long steady load");
    page.lines("Disk use of the fullest node", ("seconds", "MB"), &[series("disk", |at| at.disk_mb)])?;
    page.lines("Memory of the largest node", ("seconds", "MB"), &[series("memory", |at| at.memory_mb)])?;
    let latency =
        [series("p99", |at| at.window.p99_ms), series("longest gap", |at| at.window.longest_gap_ms)];
    page.lines("Writes", ("seconds", "ms"), &latency)?;
    Ok(page.finish())
}
