//! What a restart reads, how long a cold one takes, how much memory it all needs, and what a flipped bit costs.

use super::{Figure, PATIENCE, Subject};
use crate::cluster::{Node, PROMISED_RECOVERY};
use crate::disk::damage::{Files, Harm, Spot};
use crate::load::{self, State};
use crate::usage::{Usage, evict};
use anyhow::{Context, Result, ensure};
use caulk_node::Status;
use std::time::Instant;

const READ_BEFORE_VOTING_MB: f64 = 16.0;
const USUAL_MEMORY_MB: f64 = 256.0;
const USUAL_RESTART_SECONDS: f64 = 2.0;
/// "Kilobytes, not a segment": a few blocks of the log, or a few chunks of a checkpoint.
const FLIP_REPAIR_KB: f64 = 256.0;

pub(super) async fn measure(subject: &mut Subject) -> Result<Vec<Figure>> {
    let (all, cluster) = (subject.cluster.all(), &mut subject.cluster);
    let status = cluster[cluster.wait_for_leader()?].status()?;
    let usual = subject.keys.shape == State::Usual.shape();
    let live_bytes = subject.keys.shape.live_bytes();
    let memory_limit = USUAL_MEMORY_MB + if usual { 0.0 } else { 1.3 * live_bytes as f64 / 1e6 };
    let peak = |name, pids| {
        anyhow::Ok(Figure::megabytes(name, Usage::of_all(pids)?.peak_memory_bytes).at_most(memory_limit))
    };
    let mut figures = vec![
        Figure::megabytes("log", status.log_bytes),
        Figure::megabytes("live data", live_bytes),
        peak("peak memory while filling at full speed", cluster.pids())?,
        Figure::new(
            "entries since the last checkpoint",
            (status.last_index - status.checkpoint_index) as f64,
        ),
    ];

    cluster.power_loss_then_resume(&all)?;
    figures.extend(read_before_voting(&mut cluster[0])?);

    cluster.power_loss_then_resume(&all)?;
    all.iter().try_for_each(|&i| evict(&cluster[i].data_dir))?;
    let began = Instant::now();
    cluster.start(&all)?;
    load::first_read(&subject.endpoints, &subject.keys).await?;
    let restart =
        Figure::new("from a cold start of all five to a linearizable read, s", began.elapsed().as_secs_f64());
    figures.push(restart.at_most(usual.then_some(USUAL_RESTART_SECONDS)));
    cluster.wait_for(&all, "its state loaded", PATIENCE, |status| status.loaded)?;
    figures.push(peak("peak memory in restarting", cluster.pids())?);

    for (kind, name) in [(Files::Segments, "the log"), (Files::Checkpoints, "a checkpoint")] {
        let fetched = flip_and_repair(subject, kind)? as f64 / 1e3;
        figures.push(
            Figure::new(format!("fetched for a bit flipped in {name}, kB"), fetched).at_most(FLIP_REPAIR_KB),
        );
    }
    Ok(figures)
}

/// The kernel's count is taken at the first status after start-up. It can only be higher than the node's own,
/// by what the node has gone on to load since.
fn read_before_voting(node: &mut Node) -> Result<[Figure; 2]> {
    evict(&node.data_dir)?;
    node.start()?;
    let began = Instant::now();
    let claimed = loop {
        match node.status().map(|status| status.counters.bytes_read_at_start) {
            Ok(claimed @ 1..) => break claimed,
            _ => ensure!(began.elapsed() < PROMISED_RECOVERY, "{} did not finish starting", node.name),
        }
    };
    let counted = Usage::of(node.pid().context("just started")?)?.disk_read_bytes;
    Ok([
        Figure::megabytes("read before voting", claimed).at_most(READ_BEFORE_VOTING_MB),
        Figure::megabytes("read by its first status, as the kernel counts", counted),
    ])
}

/// Returns the bytes that a follower of an idle cluster fetches once it has found the flip.
fn flip_and_repair(subject: &mut Subject, kind: Files) -> Result<u64> {
    let cluster = &mut subject.cluster;
    cluster.wait_until_serving(&cluster.all())?;
    let victim = cluster.all_but(&[cluster.wait_for_leader()?])[0];
    cluster[victim].crash();
    let files = kind.on(&cluster[victim].disk()?)?;
    // The newest two segments are the spare and the log's end. The one before holds ordinary writes.
    let chosen = match kind {
        Files::Segments => files.iter().nth_back(2),
        _ => files.last(),
    };
    let (file, length) = chosen.with_context(|| format!("too few {kind:?}"))?;
    cluster[victim].harm(&Harm::Flip(0), &Spot { file: file.clone(), offset: length * 7 / 8 })?;

    cluster[victim].start()?;
    let repaired =
        |status: &Status| status.verified && status.counters.damage_found > 0 && status.damage.is_empty();
    cluster.wait_for(&[victim], "the flip found and repaired", PATIENCE, repaired)?;
    Ok(cluster[victim].status()?.counters.bytes_fetched)
}
