//! The replicated state, and the only code that changes it.

use crate::api::{Command, Credential, Error, Keys, LeaseId, Resource, Revision};
use crate::auth::{Auth, Grants};
use crate::codec::Malformed;
use crate::effects::{Action, Effects, PrevVersion};
use crate::footprints::Footprints;
use crate::gaps::{Gaps, Resumed, RevisionGap};
use crate::leases::Leases;
use crate::meter::Meter;
use crate::record::{Change, LogOffset, Record};
use crate::sizes::Sizes;
use crate::tree::Tree;
use crate::trim_units::{TrimUnit, TrimUnits};
use std::sync::Arc;
use std::time::Duration;

/// Few enough that their records stay in the processor's cache.
const DELETED_AT_A_TIME: usize = 1024;
/// What a lease takes up in memory, in the two trees of leases and with its own empty tree of keys.
const LEASE_MEMORY_BYTES: u64 = 320;

/// The keys, the leases and the revision. Its trees are copy-on-write, so a clone is a snapshot that costs
/// O(1).
#[derive(Clone)]
pub struct Store {
    pub(crate) keys: Tree<Record>,
    /// Of the records in `keys`.
    pub(crate) sizes: Sizes,
    pub(crate) leases: Leases,
    /// The lease clock, in milliseconds.
    pub(crate) clock: u64,
    pub(crate) revision: Revision,
    /// The revision of the clients' last compaction: -1 at first, as in etcd. Trimming the log also ends
    /// history; that limit is `trim_units.floor`.
    pub(crate) compacted: Revision,
    pub(crate) trim_units: TrimUnits,
    pub(crate) gaps: Gaps,
    /// Only a store that applies entries keeps them, and only since [`Store::keep_footprints`].
    pub(crate) footprints: Option<Footprints>,
    /// The last era that was begun, or zero.
    pub(crate) era: u32,
    /// The revision of the last forced recovery or restore, or zero.
    pub(crate) history_began: Revision,
    /// The index that the log began after. It is zero unless the cluster was restored.
    pub(crate) log_began: u64,
    pub(crate) auth: Arc<Auth>,
}

impl Default for Store {
    fn default() -> Store {
        Store {
            keys: Tree::default(),
            sizes: Sizes::default(),
            leases: Leases::default(),
            clock: 0,
            revision: Revision(1),
            compacted: Revision(-1),
            trim_units: TrimUnits::default(),
            gaps: Gaps::default(),
            footprints: None,
            era: 0,
            history_began: Revision(0),
            log_began: 0,
            auth: Arc::default(),
        }
    }
}

impl Store {
    /// How many commands or entries to [`Store::prefetch`] at a time.
    pub const LOOK_AHEAD: usize = 32;

    /// Old keys, to execute a command on and then throw away. Their size is not known, and must only not run out.
    pub(crate) fn scratch(keys: Tree<Record>, revision: Revision) -> Store {
        let sizes = Sizes { bytes: 1 << 60, memory_bytes: 1 << 60, encoded_bytes: 1 << 60 };
        Store { keys, revision, sizes, ..Store::default() }
    }

    /// The revision of the last change.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// The last era that was begun, or zero. Each forced recovery (`caulk recover`) begins one.
    pub fn era(&self) -> u32 {
        self.era
    }

    /// Where the last forced recovery or restore took the revision, or zero. Unlike an era's number, it is never used again.
    pub fn history_began(&self) -> Revision {
        self.history_began
    }

    /// The gaps since then, oldest first. One that lies before all the history may have been forgotten.
    pub fn gaps(&self) -> &[RevisionGap] {
        &self.gaps.list
    }

    /// The gap that has skipped `revision`.
    pub fn gap_at(&self, revision: Revision) -> Option<RevisionGap> {
        self.gaps().iter().rfind(|gap| gap.after < revision).copied().filter(|gap| gap.contains(revision))
    }

    /// Whether `revision` was skipped or is in doubt, so that whoever has seen it may have seen a write that has vanished.
    pub fn may_be_of_a_lost_write(&self, revision: Revision) -> bool {
        self.gap_at(revision).is_some() || self.gaps.end_after_doubt_of(revision).is_some()
    }

    /// The last forced recoveries that kept the history, oldest first.
    pub fn resumptions(&self) -> &[Resumed] {
        &self.gaps.resumptions
    }

    /// What [`Store::apply_doubt`] has been told since the last gap. If it is not zero, the next entry must leave one.
    pub fn leaps_in_doubt(&self) -> u32 {
        self.gaps.leaps_in_doubt
    }

    /// This cluster never had an entry with this index, or a lower one.
    pub fn log_began(&self) -> u64 {
        self.log_began
    }

    /// How many keys exist.
    pub fn key_count(&self) -> u64 {
        self.keys.len() as u64
    }

    /// How many of `keys` exist.
    pub fn count(&self, keys: &Keys) -> usize {
        keys.ranks(&self.keys).len()
    }

    /// How many leases exist.
    pub fn lease_count(&self) -> u64 {
        self.leases.by_id.len() as u64
    }

    /// The size of the records and the leases. With short keys, a checkpoint is much smaller.
    pub fn bytes(&self) -> u64 {
        self.sizes.bytes + 32 * self.lease_count()
    }

    /// The size of the keys and values alone.
    pub fn data_bytes(&self) -> u64 {
        self.sizes.bytes - Record::HEADER_BYTES * self.key_count()
    }

    /// About what the keys, leases, users, roles and tokens take up in memory. The quota limits this, and not the size
    /// of a checkpoint, because a key of ten bytes takes up some twenty times that.
    pub fn memory_bytes(&self) -> u64 {
        self.sizes.memory_bytes + LEASE_MEMORY_BYTES * self.lease_count() + self.auth.memory_bytes()
    }

    /// The lease clock as of the last entry. It counts only the time in which the cluster had a working leader.
    pub fn lease_clock(&self) -> Duration {
        Duration::from_millis(self.clock)
    }

    /// The lease that ends first, and when by the lease clock.
    pub fn next_expiry(&self) -> Option<(Duration, LeaseId)> {
        self.expiries().next()
    }

    /// The same for every lease, soonest first.
    pub fn expiries(&self) -> impl Iterator<Item = (Duration, LeaseId)> {
        self.leases.deadlines().map(|(deadline, lease)| (Duration::from_millis(deadline), lease))
    }

    /// When the countdown of a lease last began, by the lease clock. A margin puts that off.
    pub fn lease_began(&self, lease: LeaseId) -> Option<Duration> {
        let lease = self.leases.get(lease)?;
        let ttl = Duration::from_secs(lease.ttl_seconds.cast_unsigned());
        Some(Duration::from_millis(lease.deadline).saturating_sub(ttl))
    }

    /// When the first lease or token ends. The lease clock must be kept running until then.
    pub fn next_deadline(&self) -> Option<Duration> {
        let token = self.auth.next_deadline().map(Duration::from_millis);
        self.next_expiry().map(|(deadline, _)| deadline).into_iter().chain(token).min()
    }

    /// The reading of the last [`Store::note_missed_member`]. `None` while there is no token that it could matter to.
    pub fn member_missed_at(&self) -> Option<Duration> {
        self.auth.missed_at().map(Duration::from_millis)
    }

    /// Whether requests need permission.
    pub fn is_auth_enabled(&self) -> bool {
        self.auth.enabled
    }

    /// What the holder of `credential` may do in this state.
    pub fn grants(&self, credential: &Credential) -> Grants<'_> {
        self.auth.grants(credential)
    }

    /// To be called on the state that `command` is about to run on: `execute` and `read` check nothing. It is refused as
    /// too costly, and not denied, if the check exceeds the limits of `meter`.
    pub fn authorize(
        &self,
        credential: &Credential,
        command: &Command,
        meter: &mut Meter,
    ) -> Result<(), Error> {
        let mut grants = self.grants(credential);
        grants.most_visits = meter.visits_left();
        let verdict = grants.require_for(command, &self.leases);
        meter.charge(Resource::Visits, grants.visits.get())?;
        Ok(verdict?)
    }

    /// Where in the log the current trim unit began.
    pub fn trim_unit_start(&self) -> LogOffset {
        self.trim_units.start()
    }

    /// Where in the log the last checkpoint point lies. Zero if there has been none since the history began.
    pub fn last_checkpoint_point(&self) -> LogOffset {
        self.trim_units.checkpointed
    }

    /// That unit, unless the log has had only one.
    pub fn current_trim_unit(&self) -> Option<&TrimUnit> {
        self.trim_units.current()
    }

    /// The trim units to whose start the log may be trimmed, oldest first. Each comes with the unit where history would then
    /// begin.
    pub fn trim_points(&self) -> impl Iterator<Item = (&TrimUnit, &TrimUnit)> {
        self.trim_units.trim_points()
    }

    /// The oldest unit whose changes can all be undone, if history begins later than it once did.
    pub fn first_unit_of_history(&self) -> Option<&TrimUnit> {
        self.trim_units.first_of_history().filter(|_| self.trim_units.floor > self.history_began)
    }

    /// The first revision that a watch can start from, at or after `start`.
    pub(crate) fn first_event_from(&self, start: Revision) -> Revision {
        // A recovery or a restore jumps to a revision that has no events, so a watch from there lacks none.
        let floor = self.trim_units.floor;
        let start = start.max(self.compacted).max(Revision(floor.0 + i64::from(floor != self.history_began)));
        // A watch from the first revision of a gap has seen only what was kept.
        self.gap_at(start).filter(|gap| start.0 > gap.after.0 + 1).map_or(start, |gap| gap.end)
    }

    /// Where a watch of `keys` from `start` can go on without missing an event. That is later than `start` only if the log has
    /// lost that revision, and the keys are known to have been quiet. What clients compacted, or a gap skipped, stays gone.
    pub(crate) fn after_quiet_time(&self, keys: &Keys, start: Revision) -> Revision {
        if !self.has_only_trimmed(start) {
            return start;
        }
        // The first revision of a history has no events.
        let start = start.max(Revision(self.history_began.0.max(1) + 1));
        let is_unchanged =
            keys.is_single() && self.keys.get(&keys.key).is_some_and(|it| it.revision() < start);
        let first_change = match &self.footprints {
            _ if is_unchanged => None,
            Some(footprints) => footprints.first_change(keys, start, &self.keys),
            None => Some(start),
        };
        first_change.unwrap_or(Revision(self.revision.0 + 1))
    }

    /// Whether a watch of `keys` that has missed nothing from `start` on could go on from there, even if the keys then change and
    /// half the history is trimmed before it resumes.
    pub(crate) fn keeps_place(&self, keys: &Keys, start: Revision) -> bool {
        let start = start.max(Revision(self.history_began.0.max(1) + 1));
        let is_whole = self.trim_units.floor == self.history_began;
        let is_known_quiet = || self.footprints.as_ref().is_some_and(|it| it.vouch_for(keys, start));
        let is_served = start == self.first_event_from(start) || self.has_only_trimmed(start);
        is_served && (is_whole || start > self.middle_of_history() || is_known_quiet())
    }

    fn middle_of_history(&self) -> Revision {
        Revision(self.trim_units.floor.0.midpoint(self.revision.0))
    }

    /// Whether a watch from `start` has lost its place in the log, and would have been served by a longer one.
    fn has_only_trimmed(&self, start: Revision) -> bool {
        let (seen, floor) = (Revision(start.0 - 1), self.trim_units.floor);
        (self.compacted..=floor).contains(&start)
            && floor != self.history_began
            && self.gap_at(start).is_none_or(|gap| seen == gap.after)
            && self.gaps.end_after_doubt_of(seen).is_none()
            && !self.gaps.may_have_forgotten(seen)
    }

    /// Whether the log has the entry of the current revision. What that replaced may be gone.
    pub(crate) fn logs_last_change(&self) -> bool {
        self.trim_units.oldest().is_none_or(|unit| unit.revision < self.revision)
    }

    /// The error that a read at `revision` gets, if any.
    pub fn check_readable(&self, revision: Revision) -> Result<(), Error> {
        if revision > self.revision {
            Err(Error::FutureRevision)
        } else if revision.0 > 0 && revision < self.compacted.max(self.trim_units.floor)
            || self.may_be_of_a_lost_write(revision)
        {
            Err(Error::Compacted)
        } else {
            Ok(())
        }
    }

    /// Loads the paths to these keys into the processor's cache, so that the work which follows is quicker.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let records = self.keys.warm(keys.take(2 * Store::LOOK_AHEAD));
        std::hint::black_box(records.iter().fold(0, |all, record| all ^ record.touch_front()));
    }

    /// Repeats what the leader did when it executed a command, and shows `observe` each change. Effects whose
    /// revision does not follow on from this state are an error, and change nothing.
    pub fn apply(&mut self, effects: &Effects, mut observe: impl FnMut(Change)) -> Result<(), Malformed> {
        let jumps = effects.revision > self.revision && effects.changes.is_empty();
        let follows = match effects.action {
            Action::Era(_) => jumps,
            Action::GapAfter(after) => jumps && after == self.revision,
            _ => effects.revision.0 == self.revision.0 + i64::from(!effects.changes.is_empty()),
        };
        if !follows {
            return Err(Malformed);
        }
        if !effects.omitted.is_empty() {
            return self.apply(&self.spell_out(effects)?, observe);
        }
        // As in executing it, this spares taking each key off the lease.
        if let Action::Revoke(lease) = effects.action {
            self.leases.revoke(lease);
        }
        for (record, prev) in &effects.changes {
            let previous = self.set(record.clone());
            if let (Some(previous), PrevVersion::Inline(copy)) = (&previous, prev) {
                previous.fill_from(copy);
            }
            observe(Change { record: record.clone(), previous });
        }
        if let Some(footprints) = &mut self.footprints {
            footprints.note(effects.changes.iter().map(|(record, _)| record), effects.revision);
        }
        self.conclude(effects);
        Ok(())
    }

    /// From now on, remembers which keys change for longer than the log does. Checkpoints then need version 5.
    pub fn keep_footprints(&mut self) {
        self.footprints.get_or_insert_with(|| Footprints::after(self.revision));
    }

    /// Restarts the countdown of leases, as etcd does. Call it at the first entry of each new leader.
    pub fn apply_leader_change(&mut self) {
        self.leases.change_leader(self.clock);
    }

    /// Notes that acknowledged writes may be missing at this point of the log, from as many as `leaps` leaps of the term.
    pub fn apply_doubt(&mut self, leaps: u32) {
        self.gaps.leaps_in_doubt = self.gaps.leaps_in_doubt.saturating_add(leaps);
    }

    /// Notes that the log before `to` is no longer kept, and with it the history that it held.
    pub fn apply_trim(&mut self, to: LogOffset) {
        self.trim_units.trim(to, self.revision);
        let middle = self.middle_of_history();
        if let Some(footprints) = &mut self.footprints {
            footprints.age(middle);
        }
    }

    /// Compacts every old revision, so that no later entry refers to an earlier one.
    pub(crate) fn end_history(&mut self) {
        (self.compacted, self.history_began) = (self.revision, self.revision);
        self.trim_units = TrimUnits::after(self.revision);
        self.gaps = self.gaps.without_revisions();
        self.footprints = self.footprints.take().map(|_| Footprints::after(self.revision));
    }

    /// Puts or deletes one key, and returns the version that it had.
    pub(crate) fn set(&mut self, record: Record) -> Option<Record> {
        let previous = if record.is_deletion() {
            self.keys.remove(record.key())
        } else {
            self.sizes += Sizes::of(&record);
            self.keys.insert(record.clone())
        };
        self.uncount(previous.as_ref());
        let lease = previous.as_ref().map(|previous| previous.header().lease).unwrap_or_default();
        self.leases.reattach(record.key(), lease, record.header().lease);
        previous
    }

    /// Deletes the keys with these ranks, and shows `each` the version that it had. For many keys this is several
    /// times as quick as `set`, and all other writes wait for it.
    pub(crate) fn delete_ranks(&mut self, ranks: std::ops::Range<usize>, mut each: impl FnMut(Record)) {
        for first in ranks.clone().step_by(DELETED_AT_A_TIME) {
            let count = DELETED_AT_A_TIME.min(ranks.end - first);
            for record in self.keys.remove_ranks(ranks.start..ranks.start + count) {
                self.uncount(Some(&record));
                self.leases.reattach(record.key(), record.header().lease, LeaseId(0));
                each(record);
            }
        }
    }

    fn uncount(&mut self, record: Option<&Record>) {
        self.sizes -= record.map(Sizes::of).unwrap_or_default();
    }

    /// Applies all of an entry's effects but its changes to keys.
    pub(crate) fn conclude(&mut self, effects: &Effects) {
        self.revision = effects.revision;
        self.clock = effects.clock;
        self.trim_units.note_entry(effects.changes.len());
        if effects.changes.iter().any(|(_, prev)| matches!(prev, PrevVersion::Forgotten)) {
            self.trim_units.floor = self.revision;
        }
        match &effects.action {
            Action::Auth(change) => Arc::make_mut(&mut self.auth).apply(change),
            Action::None | Action::LogRecord(_) | Action::Preface(_) => {}
            Action::Grant { lease, ttl_seconds } => self.leases.grant(*lease, *ttl_seconds, self.clock),
            Action::Renew(lease, margin) => self.leases.renew(*lease, *margin, self.clock),
            Action::Revoke(lease) => self.leases.revoke(*lease),
            Action::Compact(revision) => self.compacted = *revision,
            Action::Era(era) => {
                self.era = *era;
                self.end_history();
            }
            &Action::GapAfter(after) => {
                self.gaps.leaps_in_doubt = 0;
                if let Some(forgotten) = self.gaps.push(RevisionGap { after, end: self.revision }) {
                    self.trim_units.floor = self.trim_units.floor.max(forgotten.end);
                }
            }
            &Action::Resumed(after, resumed) => self.gaps.resume(resumed, after, self.revision),
            Action::TrimUnit { checkpoint, anchor } => {
                let unit =
                    TrimUnit { start: effects.offset, anchor: anchor.clone(), revision: self.revision };
                self.trim_units.begin(unit, *checkpoint);
            }
        }
        if self.auth.next_deadline().is_some_and(|deadline| deadline <= self.clock) {
            Arc::make_mut(&mut self.auth).expire_tokens(self.clock);
        }
    }
}
