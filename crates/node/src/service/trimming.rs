//! The leader's rules for how long a trim unit is, how often one calls for a checkpoint, and where the log is trimmed.
//!
//! A change carries a copy of the version that it replaced if that is more than two units old, and a checkpoint costs as
//! much as the state is large. With units of a fixed size a large state would pay for both many times over. So its units
//! are *scaled*: each is as long as its keys and values, and every fourth calls for a checkpoint.
//!
//! That makes the log longer, as `--retain-time` does. Both use only the *spare room*: what the smallest of the members'
//! disks has beyond [`Config::needed_disk_bytes`]. The decisions are in the log, so followers need none of this.
//! journal/scaled-units.md has the figures.

use crate::config::Config;
use crate::log::{Capacity, Replica};
use bytes::Bytes;
use caulk_consensus::{EntryId, Time};
use caulk_kv::{CheckpointInterval, LogOffset, Store, TrimUnit};
use caulk_storage::Compression;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

const UNITS_PER_CHECKPOINT: u64 = 4;
/// How much longer the log gets. It has two units before its history, and is trimmed once it has a third too many. Or it
/// reaches back to the last checkpoint, which with usual units is a state's length.
const UNITS_OF_GROWTH: u64 = 3;

/// What a trim unit says of the place where it begins.
struct Anchor {
    /// The entry before it.
    entry: EntryId,
    /// Entries of version 1 have none.
    circumstances: Option<Circumstances>,
    /// Checkpoints are compressed from here to the next unit. From version 4, and only written if it is true.
    compresses: bool,
}

#[derive(Serialize, Deserialize)]
struct Circumstances {
    /// By the leader's wall clock, rounded up.
    seconds: u64,
    /// What it scaled units to, or zero.
    scaled_bytes: u64,
}

impl Anchor {
    fn encode(&self) -> Bytes {
        let entry = postcard::to_stdvec(&self.entry);
        let whole = self.circumstances.iter().fold(entry, |bytes, more| postcard::to_extend(more, bytes?));
        let mut whole = whole.expect("numbers can be encoded");
        whole.extend(self.compresses.then_some(1));
        whole.into()
    }

    fn of(unit: &TrimUnit) -> Option<Anchor> {
        let (entry, rest) = postcard::take_from_bytes(&unit.anchor).ok()?;
        let (circumstances, rest) = postcard::take_from_bytes(rest).ok().unzip();
        Some(Anchor { entry, circumstances, compresses: rest.is_some_and(|rest| rest.starts_with(&[1])) })
    }
}

/// Whether a checkpoint of `store` is compressed. The state says so, and no flag, since all members' must be the same.
pub(super) fn compresses_checkpoints(store: &Store) -> bool {
    store.current_trim_unit().and_then(Anchor::of).is_some_and(|anchor| anchor.compresses)
}

/// When this process first saw each unit in the committed log, by its monotonic clock.
///
/// A unit says when it began by one leader's wall clock, which may be hours from another's. What is trimmed is gone on every
/// member, so a leader goes only by the time that it has seen pass.
#[derive(Default)]
pub(super) struct Sightings(VecDeque<(LogOffset, Time)>);

impl Sightings {
    fn note(&mut self, store: &Store, replica: &Replica) {
        if self.0.back().is_none_or(|&(start, _)| start < store.trim_unit_start()) {
            while self.0.pop_front_if(|(start, _)| *start < replica.trim().end).is_some() {}
            self.0.push_back((store.trim_unit_start(), replica.now()));
        }
    }

    /// `unit` began at least so long ago.
    fn least_age(&self, unit: &TrimUnit, now: Time) -> Duration {
        let first = self.0.get(self.0.partition_point(|&(start, _)| start < unit.start));
        first.map_or(Duration::ZERO, |&(_, seen)| now.saturating_sub(seen))
    }
}

/// By the wall clock of the leader that began it, if it says.
fn began(unit: &TrimUnit) -> Option<Duration> {
    Some(Duration::from_secs(Anchor::of(unit)?.circumstances?.seconds))
}

/// How far back in time the history reaches. `None` if no trim has cut it short, or that time is not known.
pub(super) fn history_age(store: &Store, sightings: &Sightings, replica: &Replica) -> Option<Duration> {
    let unit = store.first_unit_of_history()?;
    let by_wall_clocks = Duration::from_micros(replica.wall_clock()).saturating_sub(began(unit)?);
    Some(by_wall_clocks.max(sightings.least_age(unit, replica.now())))
}

/// Tells the replica what it needs to know for these rules. Every node does, at every step.
pub(super) fn inform(store: &Store, sightings: &mut Sightings, config: &Config, replica: &mut Replica) {
    sightings.note(store, replica);
    if config.is_large(store.data_bytes()) || !config.retain_time.is_zero() {
        replica.ask_capacities();
    }
    replica.expect_checkpoint_of(store.checkpoint_bytes());
    // A trim that has waited for a checkpoint is of several units.
    replica.expect_trims_of(last_scaled_bytes(store).saturating_mul(UNITS_OF_GROWTH));
}

/// What the last unit was scaled to, or zero.
fn last_scaled_bytes(store: &Store) -> u64 {
    let said = store.current_trim_unit().and_then(Anchor::of).and_then(|anchor| anchor.circumstances);
    said.map_or(0, |said| said.scaled_bytes)
}

/// The rules, for one state and one set of disks.
pub(super) struct Trimming<'a> {
    store: &'a Store,
    config: &'a Config,
    /// What a unit is scaled to, or zero. It may be less than the usual size.
    scaled_bytes: u64,
    /// The most log that `--retain-time` may keep. Without that it is `--retain-bytes`.
    most_retained_bytes: u64,
}

impl<'a> Trimming<'a> {
    pub fn new(store: &'a Store, config: &'a Config, capacity: Capacity) -> Trimming<'a> {
        let (data, usual) = (store.data_bytes(), config.trim_unit_bytes());
        let spare = capacity.least_bytes.saturating_sub(config.needed_disk_bytes(config.retain_bytes, data));
        let mut growth = if config.is_large(data) { spare / UNITS_OF_GROWTH } else { 0 };
        if !capacity.is_of_all {
            // A member that is away must find no longer a log than those that were there with it chose.
            growth = growth.min(last_scaled_bytes(store).saturating_sub(usual));
        }
        let scaled_bytes = if growth > 0 { data.min(usual + growth) } else { 0 };
        let left = spare - UNITS_OF_GROWTH * scaled_bytes.saturating_sub(usual);
        let most_retained_bytes = config.most_retained_bytes().min(config.retain_bytes.saturating_add(left));
        Trimming { store, config, scaled_bytes, most_retained_bytes }
    }

    /// The anchor of the unit that is to begin after `end`, if one is.
    pub fn new_unit(&self, end: EntryId, wall_clock: u64, compression: Compression) -> Option<Bytes> {
        let unit_bytes = self.config.trim_unit_bytes().max(self.scaled_bytes);
        let circumstances =
            Circumstances { seconds: wall_clock.div_ceil(1_000_000), scaled_bytes: self.scaled_bytes };
        let compresses = compression == Compression::Lz4;
        let anchor = Anchor { entry: end, circumstances: Some(circumstances), compresses };
        (end.end - self.store.trim_unit_start() >= unit_bytes).then(|| anchor.encode())
    }

    pub fn checkpoint_interval(&self) -> CheckpointInterval {
        // Half a unit less, since the state may have grown a little since the earlier units ended.
        let least_bytes = UNITS_PER_CHECKPOINT * self.scaled_bytes - self.scaled_bytes / 2;
        CheckpointInterval { replay_bytes: self.config.longest_replay_bytes(), least_bytes }
    }

    /// The newest start of a unit that leaves enough of a log that ends at `end`, and that a quorum's checkpoints allow.
    pub fn trim_point(
        &self,
        end: EntryId,
        trimmable: impl FnOnce() -> Option<EntryId>,
        sightings: &Sightings,
        now: Time,
    ) -> Option<EntryId> {
        // The first is where the log already begins, or too near to that to be worth an entry.
        let points = self.store.trim_points().skip(1);
        let mut wanted = points
            .take_while(|(first, history)| {
                self.leaves_enough(first, history, end, sightings.least_age(history, now))
            })
            .peekable();
        wanted.peek()?;
        let allowed = trimmable()?.end;
        let (first, _) = wanted.take_while(|(first, _)| first.start <= allowed).last()?;
        Some(Anchor::of(first)?.entry)
    }

    /// Whether the log may begin with the unit `first`, and its history with the unit `history`.
    fn leaves_enough(&self, first: &TrimUnit, history: &TrimUnit, end: EntryId, age: Duration) -> bool {
        let (config, log_bytes) = (self.config, end.end.saturating_sub(first.start));
        // Longer units must leave as much history as usual ones. The margin is for the last batch of each of those.
        let usual = 2 * config.trim_unit_bytes();
        let has_bytes = history.start <= first.start + usual + config.large_state_bytes / 8
            || end.end.saturating_sub(history.start) >= config.history_bytes();
        let has_time =
            || log_bytes >= self.most_retained_bytes || age >= config.retain_time || began(history).is_none();
        log_bytes >= config.retain_bytes && has_bytes && has_time()
    }
}
