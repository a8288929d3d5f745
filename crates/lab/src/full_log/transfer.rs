//! Repairs and transfers that race trimming: the log moves on at full rate while a slow link carries them.

use super::{Args, Figure, Subject};
use crate::cluster::{Cluster, Link};
use crate::disk::damage::{Files, Harm, Spot};
use crate::load::Pace;
use anyhow::{Context, Result};
use caulk_node::{State, Status};
use std::time::{Duration, Instant};

const RECEIVER: usize = 0;
const MISSING_SEGMENTS: usize = 3;
/// Well short of three segments, and of the usual state's checkpoint.
const MIDWAY_BYTES: u64 = 10_000_000;
const PATIENCE: Duration = Duration::from_secs(180);

#[derive(Clone, Copy)]
enum Need {
    Repair,
    Transfer,
}

#[derive(Clone, Copy)]
enum Interruption {
    SourceDies,
    ReceiverLosesPower,
}

pub(super) async fn measure(subject: &mut Subject, args: &Args) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    let mut load = subject.load(&subject.endpoints[RECEIVER + 1..], Pace::Open { rate: args.rate }).await;
    let link = Link::Slow { bytes_per_second: args.link.try_into().context("--link is too fast")? };
    for (need, what) in [(Need::Repair, "three segments missing"), (Need::Transfer, "wiped")] {
        for (interruption, how) in [
            (None, ""),
            (Some(Interruption::SourceDies), ", source dies"),
            (Some(Interruption::ReceiverLosesPower), ", receiver loses power"),
        ] {
            let (cluster, name) = (&mut subject.cluster, format!("{what}{how}"));
            settle(cluster)?;
            cluster.set_border(&[RECEIVER], link);
            load.take_window();
            let (took, trimmed) = race(cluster, need, interruption).context(name.clone())?;
            eprintln!("{name}: {took:.1?}");
            figures.extend([
                Figure::new(format!("{name}: finished in, s"), took.as_secs_f64()),
                Figure::new(format!("{name}: entries trimmed meanwhile"), trimmed as f64),
                Figure::new(format!("{name}: writes a second meanwhile"), load.take_window().writes_per_s),
            ]);
        }
    }
    settle(&mut subject.cluster)?;
    subject.checks.watchers_behind += load.stop().await;
    Ok(figures)
}

/// Brings back a source that died, and waits until the receiver has segments to lose.
fn settle(cluster: &mut Cluster) -> Result<()> {
    cluster.heal();
    let down: Vec<_> = cluster.all().into_iter().filter(|&i| cluster[i].pid().is_none()).collect();
    cluster.start(&down)?;
    cluster.all().into_iter().try_for_each(|i| wait_until_whole(cluster, i))?;
    let disk = cluster[RECEIVER].disk()?;
    let enough = || Files::Segments.on(&disk).ok().filter(|all| all.len() >= MISSING_SEGMENTS + 2);
    crate::cluster::poll(PATIENCE, enough).map(drop).context("--transfer-log-size holds too few segments")
}

/// Returns how long the receiver took to become whole, and how many entries its peers trimmed in that time.
fn race(cluster: &mut Cluster, need: Need, interruption: Option<Interruption>) -> Result<(Duration, u64)> {
    cluster.power_loss(&[RECEIVER])?;
    match need {
        Need::Transfer => cluster[RECEIVER].wipe()?,
        Need::Repair => {
            // The newest, apart from the spare and the log's end: trimming does not make these needless at once.
            let segments = Files::Segments.on(&cluster[RECEIVER].disk()?)?;
            for (file, _) in segments.into_iter().rev().skip(2).take(MISSING_SEGMENTS) {
                cluster[RECEIVER].harm(&Harm::Remove, &Spot { file, offset: 0 })?;
            }
        }
    }
    let peers = cluster.all_but(&[RECEIVER]);
    let before = peers.iter().map(|&i| cluster[i].status()).collect::<Result<Vec<_>>>()?;
    let progress = |cluster: &Cluster, read: fn(&Status) -> u64| {
        let since = |(&i, before)| Some((read(&cluster[i].status().ok()?) - read(before), i));
        peers.iter().zip(&before).filter_map(since).max().context("no peer answers")
    };
    let began = Instant::now();
    cluster.start(&[RECEIVER])?;
    if let Some(interruption) = interruption {
        let midway = |status: &Status| status.counters.bytes_fetched >= MIDWAY_BYTES;
        cluster.wait_for(&[RECEIVER], "a transfer under way", PATIENCE, midway)?;
        match interruption {
            Interruption::SourceDies => {
                cluster.crash(&[progress(cluster, |status| status.counters.bytes_served)?.1])
            }
            Interruption::ReceiverLosesPower => {
                cluster.power_loss(&[RECEIVER])?;
                cluster.start(&[RECEIVER])?;
            }
        }
    }
    wait_until_whole(cluster, RECEIVER)?;
    Ok((began.elapsed(), progress(cluster, |status| status.first_index)?.0))
}

/// Whole is serving with no damage, and no further behind than the leader was when it got that far.
fn wait_until_whole(cluster: &Cluster, node: usize) -> Result<()> {
    let serving = |status: &Status| status.state == State::Serving && status.damage.is_empty();
    cluster.wait_for(&[node], "serving", PATIENCE, serving)?;
    let commit = cluster[cluster.wait_for_leader()?].status()?.commit_index;
    let caught_up = |status: &Status| serving(status) && status.applied_index >= commit;
    cluster.wait_for(&[node], "caught up", PATIENCE, caught_up).map(drop)
}
