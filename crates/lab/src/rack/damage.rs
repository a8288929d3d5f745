//! Deals a dead node the damage that the plan has for it, and says what it hit.

use super::plan::Damage;
use super::record::Metadata;
use crate::disk::damage::{self, Files, Harm, Spot};
use crate::disk::drill::{PlannedDamage, last_append, segments_to_lose};
use crate::disk::{Folder, lose_power};
use anyhow::{Context, Result};
use caulk_storage::Disk;
use fastrand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;

const METADATA_COPIES: usize = 4;
/// How much further back the rest of a doomed entry is looked for, once a part of it has been found.
const SEARCH_BYTES: u64 = 64 << 20;

pub struct Damager<'a> {
    disk: &'a Folder,
    random: Rng,
    dealt: Vec<String>,
    metadata_hit: BTreeSet<String>,
}

impl Damager<'_> {
    /// `cut` is when the node died, by the wall clock.
    pub fn deal(
        disk: &Folder,
        planned: PlannedDamage,
        kind: Damage,
        cut: Duration,
        random: Rng,
    ) -> Result<(Vec<String>, Metadata)> {
        let mut damager = Damager { disk, random, dealt: Vec::new(), metadata_hit: BTreeSet::new() };
        if planned.wiped {
            damage::wipe(disk)?;
            return Ok((vec!["wiped".into()], Metadata::Lost));
        }
        let torn = damager.lose_power(planned, cut)?;
        damager.lose_segments(planned.missing_segments, kind)?;
        for _ in 0..planned.flipped_bits {
            let bit = damager.random.u8(..8);
            damager.harm("flipped", Harm::Flip(bit))?;
        }
        if planned.misplaced_block {
            let source = damager.spot()?;
            damager.harm("misplaced on", Harm::Misplace(source))?;
        }
        let doubtful = damager.metadata_hit.len() + torn >= METADATA_COPIES;
        Ok((damager.dealt, if doubtful { Metadata::Doubtful } else { Metadata::Readable }))
    }

    /// Returns how many writes the power loss itself tore, in files that it does not name.
    fn lose_power(&mut self, planned: PlannedDamage, at: Duration) -> Result<usize> {
        let last_append = last_append(self.disk)?;
        let loss = planned.power_loss(at, &mut self.random);
        let forget = loss.forget.as_millis();
        let aftermath = lose_power(self.disk, loss, &mut self.random)?;
        if planned.dropped_fsyncs {
            let (changes, torn) = (aftermath.broken_promises, aftermath.torn);
            self.dealt.push(format!("forgot {changes} synced changes of its last {forget} ms, {torn} torn"));
        } else if let Some((spot, old)) = last_append.filter(|_| planned.torn_tail) {
            // A kill seldom falls inside a write, so the last one is torn even if its sync had returned.
            let point = self.random.usize(..old.len());
            self.disk.open(&spot.file)?.write(spot.offset + point as u64, &old[point..])?;
            self.dealt.push(format!("torn after {point} of {} bytes at {}", old.len(), brief(&spot)));
        }
        Ok(aftermath.torn as usize)
    }

    fn lose_segments(&mut self, count: usize, kind: Damage) -> Result<()> {
        let names = if kind == Damage::LostSegments {
            // They neither hold the log's end, nor are about to be trimmed.
            let all = Files::Segments.on(self.disk)?;
            let mut middle = all[all.len() / 4..all.len() * 2 / 3].to_vec();
            self.random.shuffle(&mut middle);
            middle.into_iter().take(count).map(|(name, _)| name).collect()
        } else {
            segments_to_lose(self.disk, count, &mut self.random)?
        };
        for name in &names {
            self.disk.remove(name)?;
            self.dealt.push(format!("lost {}", short_name(name)));
        }
        Ok(())
    }

    /// Each file is as likely as another, which is harder on the metadata than choosing among bytes.
    fn spot(&mut self) -> Result<Spot> {
        Files::Any.spot(self.disk, &mut self.random)?.context("the node has no files")
    }

    fn harm(&mut self, what: &str, harm: Harm) -> Result<()> {
        let spot = self.spot()?;
        harm.apply(self.disk, &spot)?;
        self.dealt.push(format!("{what} {}", brief(&spot)));
        if Files::Metadata.on(self.disk)?.iter().any(|(name, _)| *name == spot.file) {
            self.metadata_hit.insert(spot.file);
        }
        Ok(())
    }
}

/// Flips a bit in a value that was written lately, without reading the whole log to find it. Any number of empty segments may lie
/// ready beyond it.
pub fn ruin_recent(disk: &Folder, files: Files, value: &[u8]) -> Result<Vec<String>> {
    let (mut searched, mut dealt) = (0, Vec::new());
    for (file, length) in files.on(disk)?.into_iter().rev() {
        let mut bytes = vec![0; length as usize];
        disk.open(&file)?.read(0, &mut bytes)?;
        // Either half will do, because the value may lie across two segments.
        let halves = value.chunks(value.len().div_ceil(2));
        for offset in halves.flat_map(|half| memchr::memmem::find_iter(&bytes, half)) {
            let spot = Spot { file: file.clone(), offset: offset as u64 };
            Harm::Flip(0).apply(disk, &spot)?;
            dealt.push(format!("ruined the doomed entry at {}", brief(&spot)));
        }
        searched += if dealt.is_empty() { 0 } else { length };
        if searched >= SEARCH_BYTES {
            break;
        }
    }
    Ok(dealt)
}

fn brief(spot: &Spot) -> String {
    format!("{}+{}", short_name(&spot.file), spot.offset)
}

/// A file's kind and number, without leading zeros, or a segment's length and cluster.
fn short_name(file: &str) -> String {
    let mut parts = file.split('-');
    let (kind, number) = (parts.next().unwrap_or_default(), parts.next());
    number.map_or(kind.into(), |number| format!("{kind}-{:0>1}", number.trim_start_matches('0')))
}
