//! A member's files must fit on the disk that the manual tells operators to give it.
//!
//! A fault that holds up a majority's checkpoints rightly keeps the log long for a while. So a seed fails only if a member goes on
//! taking entries for as long as promise 5 allows, and is too large throughout.

use super::World;
use crate::nodes::NodeId;
use crate::outcome::{Check, require};
use caulk_consensus::{LeaderId, Offset};
use caulk_storage::Disk;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const GRACE: Duration = Duration::from_secs(30);

pub struct DiskUse {
    /// `None` turns the check off. Scripts hold up the very jobs that free room, so they are checked only if they ask for it.
    pub grace: Option<Duration>,
    /// The keys and values. This and the next are the most so far, since a member that is down keeps what it had.
    state_bytes: u64,
    log_bytes_per_second: u64,
    era: LeaderId,
    /// Where its commits have lately ended.
    commits: VecDeque<(Duration, Offset)>,
    /// For each member that is too large: where its log ends, and for how long that has moved since.
    too_large: BTreeMap<NodeId, (Offset, Duration)>,
}

impl Default for DiskUse {
    fn default() -> DiskUse {
        let (era, commits, too_large) = Default::default();
        DiskUse { grace: Some(GRACE), state_bytes: 0, log_bytes_per_second: 0, era, commits, too_large }
    }
}

impl World {
    pub fn stated_disk_bytes(&self) -> u64 {
        let (config, DiskUse { state_bytes, log_bytes_per_second, .. }) =
            (&self.setup.config, &self.disk_use);
        // The manual asks for nine times a large state.
        let large = if *state_bytes > config.large_state_bytes { 3 * state_bytes } else { 0 };
        config.needed_disk_bytes(config.most_retained_bytes(), *state_bytes)
            + large
            + config.disk_bytes_for_writes(*log_bytes_per_second)
    }

    pub(super) fn check_disk_use(&mut self) -> Check {
        let (era, commit) = match &self.eras {
            None => (LeaderId::default(), self.oracle.newest_commit()),
            Some(eras) if eras.revisions_alone.is_none() => eras.judged,
            // Histories have parted, and nothing follows their commits.
            Some(_) => return Ok(()),
        };
        let (now, config, seen) = (self.now, &self.setup.config, &mut self.disk_use);
        let pause = config.election_timeout / 2;
        let is_due = seen.commits.back().is_none_or(|&(at, _)| at + pause <= now);
        let Some(grace) = seen.grace.filter(|_| is_due) else { return Ok(()) };
        // The checkpoints of so long are ageing at once, so a burst of that length counts as the busiest rate.
        let span = config.fsync_window + config.election_timeout;
        // What a forced recovery keeps beyond the last commit was not written just now.
        if std::mem::replace(&mut seen.era, era) != era {
            seen.commits.clear();
        }
        while seen.commits.pop_front_if(|(at, _)| *at + span < now).is_some() {}
        seen.commits.push_back((now, commit.end));
        let rate = commit.end.saturating_sub(seen.commits[0].1) as f64 / span.as_secs_f64();
        seen.log_bytes_per_second = seen.log_bytes_per_second.max(rate as u64);
        for member in self.setup.everyone().iter() {
            let Some(process) = &self[member].process else { continue };
            let (end, state_bytes) = (process.node.end().end, process.status.state_bytes);
            self.disk_use.state_bytes = self.disk_use.state_bytes.max(state_bytes);
            let (used, stated) = (self.used_disk_bytes(member, end), self.stated_disk_bytes());
            if used <= stated {
                self.disk_use.too_large.remove(&member);
                continue;
            }
            let (last_end, time) = self.disk_use.too_large.entry(member).or_insert((0, Duration::ZERO));
            if std::mem::replace(last_end, end) < end {
                *time += pause;
            }
            require!(*time <= grace, "{member:?}'s files take up {used} bytes, where {stated} are stated");
        }
        Ok(())
    }

    /// Its log ends at `end`.
    fn used_disk_bytes(&self, member: NodeId, end: Offset) -> u64 {
        let charged = |(name, bytes): (String, u64)| match Vec::from_iter(name.split('-'))[..] {
            ["log", start, ..] if u64::from_str_radix(start, 16).is_ok_and(|start| start <= end) => bytes,
            // Blocks are so large beside these states that most of a checkpoint is padding.
            ["checkpoint", ..] => bytes.min(self.disk_use.state_bytes),
            // The stock and the index are given up when room is short, and the rest is small beside a real segment.
            _ => 0,
        };
        self[member].host.disk.list().unwrap_or_default().into_iter().map(charged).sum()
    }
}
