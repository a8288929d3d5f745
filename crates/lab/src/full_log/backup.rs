//! One node is loaded, writes a checkpoint and restarts, and its backup is taken and restored. No step may need much more
//! memory than the state is large.

use super::observer::Observer;
use super::{Args, Figure, PATIENCE, Subject};
use crate::cluster::program;
use crate::load::{self, Checks, Pace};
use crate::usage::{Usage, evict};
use anyhow::{Context, Result, ensure};
use std::process::Command;
use std::time::{Duration, Instant};

const MEMORY_PER_BYTE: f64 = 1.4;
/// With less, or with shorter values, what the program and each key need anyway is more than that allows.
const LEAST_LIVE_BYTES: u64 = 1_500_000_000;
const LEAST_VALUE_BYTES: usize = 1500;
const GLANCE: Duration = Duration::from_millis(20);

/// The time and the memory of each step.
struct Steps {
    began: Instant,
    memory_limit_mb: Option<f64>,
    figures: Vec<Figure>,
}

impl Steps {
    fn end(&mut self, step: &str, peak_memory_bytes: u64) {
        let seconds = std::mem::replace(&mut self.began, Instant::now()).elapsed().as_secs_f64();
        eprintln!("{step}: {seconds:.1} s, {} MB", peak_memory_bytes / 1_000_000);
        self.figures.extend([
            Figure::new(format!("{step}: time, s"), seconds),
            Figure::megabytes(format!("{step}: peak memory"), peak_memory_bytes)
                .at_most(self.memory_limit_mb),
        ]);
    }

    fn end_of_node(&mut self, step: &str, subject: &Subject) -> Result<()> {
        self.end(step, Usage::of_all(subject.cluster.pids())?.peak_memory_bytes);
        Ok(())
    }

    fn run(&mut self, step: &str, command: &mut Command) -> Result<()> {
        self.began = Instant::now();
        let (mut child, mut peak) = (command.stdout(std::io::stderr()).spawn()?, 0);
        let status = loop {
            // It has no figures once it has begun to exit.
            peak = Usage::of(child.id()).map_or(peak, |usage| usage.peak_memory_bytes);
            match child.try_wait()? {
                Some(status) => break status,
                None => std::thread::sleep(GLANCE),
            }
        };
        ensure!(status.success(), "{step} failed: {status}");
        self.end(step, peak);
        Ok(())
    }

    fn start_node(&mut self, step: &str, subject: &mut Subject) -> Result<()> {
        evict(&subject.cluster[0].data_dir)?;
        self.began = Instant::now();
        subject.cluster.start(&[0])?;
        subject.cluster.wait_for(&[0], "its state loaded", PATIENCE, |it| it.loaded && it.takes_writes)?;
        self.end_of_node(step, subject)
    }
}

pub(super) async fn measure(subject: &mut Subject, args: &Args) -> Result<Vec<Figure>> {
    let (shape, live_bytes) = (subject.keys.shape, subject.keys.shape.live_bytes());
    let has_limit = live_bytes >= LEAST_LIVE_BYTES && shape.value_bytes >= LEAST_VALUE_BYTES;
    let mut steps = Steps {
        began: Instant::now(),
        memory_limit_mb: has_limit.then_some(MEMORY_PER_BYTE * live_bytes as f64 / 1e6),
        figures: vec![Figure::megabytes("keys and values", live_bytes)],
    };
    load::populate(&subject.endpoints, &subject.keys).await?;
    steps.end_of_node("loading", subject)?;
    write_until_checkpoint(subject, args).await?;
    steps.end_of_node("writing until there is a checkpoint of all", subject)?;

    subject.cluster.power_loss(&[0])?;
    steps.start_node("a cold start", subject)?;
    subject.checks.add(&Checks::read_back(&subject.endpoints, &subject.keys).await?);

    let (folder, endpoint) = (subject.cluster.dir().join("backups"), subject.cluster[0].endpoint());
    let take = ["backup", "take", "--endpoints", &endpoint, "--dir"];
    steps.run("`caulk backup take`", program("caulk")?.args(take).arg(&folder))?;
    let node_peak = Usage::of_all(subject.cluster.pids())?.peak_memory_bytes;
    steps
        .figures
        .push(Figure::megabytes("the node's peak memory by then", node_peak).at_most(steps.memory_limit_mb));

    subject.cluster.power_loss(&[0])?;
    subject.cluster[0].wipe()?;
    let file = std::fs::read_dir(&folder)?.next().context("no backup was left")??.path();
    let data_dir = &subject.cluster[0].data_dir;
    steps.run(
        "`caulk restore`",
        program("caulk")?.arg("restore").arg(&file).arg("--data-dir").arg(data_dir),
    )?;
    std::fs::remove_file(file)?;
    steps.start_node("the first start after that", subject)?;
    Ok(steps.figures)
}

/// The log grows at full speed until the checkpoint begins, and at `--rate` while it is written.
async fn write_until_checkpoint(subject: &mut Subject, args: &Args) -> Result<()> {
    let (loaded, mut observer) = (subject.cluster[0].status()?.last_index, Observer::new(&subject.cluster));
    // The last one of the loading may be of only a part.
    while subject.cluster[0].status()?.checkpoint_index < loaded {
        let began =
            load::populate_until(&subject.endpoints, &subject.keys, observer.next_checkpoint()).await?;
        let load = subject.load(&subject.endpoints, Pace::Open { rate: args.rate }).await;
        observer.end_of_checkpoint(&began).await?;
        subject.checks.watchers_behind += load.stop().await;
    }
    Ok(())
}
