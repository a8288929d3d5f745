//! Permits and the away record, as they are saved and as they age.
//!
//! Whenever they come to forbid less, the node waits until that has aged before it makes a promise that the old ones would deny.

use crate::records::{Ageing, Mark, Records, Roster, Rosters};
use crate::{Member, Members, Term, TermIndex, Time};
use serde::{Deserialize, Serialize};

/// What version 1's records have in place of rosters. Void records count as having every permit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Permits {
    pub(super) trios: Vec<Members>,
    pub(super) absence: Absence,
}

/// The one member, if any, together with whom this node is never counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Absence {
    #[default]
    None,
    /// On the way to `Away`, or back from it. The node already behaves as under `Away`, but this forbids nothing. It moves
    /// on only once this has aged, so that no disk can show `None` and `Away` by turns.
    Unsettled(Member),
    Away(Member),
}

impl Permits {
    /// The rosters deny just what the away record does, and share one with any away record that the same disk could show.
    pub fn into_records(self, is_void: bool, floor: TermIndex, mark: Mark) -> Records {
        let away = |member| Roster { away: Members::default().with(member), ..Roster::default() };
        let rosters = match self.absence {
            Absence::None => Rosters::of([Roster::default()]),
            Absence::Unsettled(member) => Rosters::of([Roster::default(), away(member)]),
            Absence::Away(member) => Rosters::of([away(member)]),
        };
        Records {
            is_void,
            rosters,
            floor,
            lasting_term: Term::default(),
            mark,
            is_on_keepers: false,
            permits: Some(self),
        }
    }

    /// These, with the away record withdrawn.
    pub fn unsettled(self) -> Permits {
        let Absence::Away(member) = self.absence else { return self };
        Permits { absence: Absence::Unsettled(member), ..self }
    }

    /// See [`Records::may_stand_for`].
    pub fn may_stand_for(&self, new: &Permits, has_every_permit: bool) -> bool {
        let has_absence = match (self.absence, new.absence) {
            (Absence::Unsettled(_), Absence::None) => true,
            (Absence::Unsettled(old), Absence::Away(member)) => old == member,
            (old, new) => old == new,
        };
        has_absence && (has_every_permit || new.trios.iter().all(|trio| self.trios.contains(trio)))
    }

    /// Whether the node may have been counted in this `quorum` of five voters.
    pub fn allow(&self, quorum: Members, has_every_permit: bool) -> bool {
        let lacks_permit = quorum.is_trio() && !has_every_permit && !self.trios.contains(&quorum);
        !lacks_permit && !matches!(self.absence, Absence::Away(away) if quorum.contains(away))
    }
}

#[derive(Debug)]
struct Permit {
    trio: Members,
    recorded: Ageing,
    /// The highest promise made under it. A vote counts as index 0 of its term.
    owed: TermIndex,
}

/// The permits and the away record in memory. A method that returns true has changed what must be saved.
#[derive(Debug)]
pub(crate) struct PermitWriter {
    every_permit: Option<Ageing>,
    permits: Vec<Permit>,
    absence: (Absence, Ageing),
    floor: TermIndex,
    /// The highest promise that may have been made under a permit that is not listed.
    owed: TermIndex,
    /// The permits before the last drop, and whether it had them all. A disk can bring that back until the drop has aged.
    before_drop: (Vec<Members>, bool, Ageing),
}

impl PermitWriter {
    pub fn new(
        Permits { trios, absence }: Permits,
        has_every_permit: bool,
        floor: TermIndex,
    ) -> PermitWriter {
        let found = |trio| Permit { trio, recorded: Ageing::default(), owed: TermIndex::default() };
        PermitWriter {
            every_permit: has_every_permit.then(Ageing::default),
            permits: trios.into_iter().map(found).collect(),
            absence: (absence, Ageing::default()),
            floor,
            owed: TermIndex::default(),
            before_drop: Default::default(),
        }
    }

    pub fn to_saved(&self, mark: Mark) -> Records {
        let permits = Permits { trios: self.trios(), absence: self.absence.0 };
        permits.into_records(self.every_permit.is_some(), self.floor, mark)
    }

    pub fn on_synced(&mut self, aged_at: Time) {
        let permits = self.permits.iter_mut().map(|permit| &mut permit.recorded);
        let all = permits.chain(&mut self.every_permit).chain([&mut self.absence.1, &mut self.before_drop.2]);
        all.for_each(|ageing| ageing.on_synced(aged_at));
    }

    /// Whether the disk could show a permit for `trio` after a power loss.
    pub fn may_show(&self, trio: Members, now: Time) -> bool {
        let (before, had_every_permit, drop) = &self.before_drop;
        self.every_permit.is_some()
            || self.has_given(trio)
            || !drop.is_done(now) && (*had_every_permit || before.contains(&trio))
    }

    /// Whether a permit for just this trio has been recorded, and not dropped since.
    pub fn has_given(&self, trio: Members) -> bool {
        self.find(trio).is_some()
    }

    pub fn has_any(&self) -> bool {
        self.every_permit.is_some() || !self.permits.is_empty()
    }

    pub fn void(&self) -> Option<Ageing> {
        self.every_permit
    }

    pub fn is_aged(&self, trio: Members, now: Time) -> bool {
        self.find(trio).is_some_and(|permit| permit.recorded.is_done(now))
            || self.every_permit.is_some_and(|ageing| ageing.is_done(now))
    }

    /// The member with whom no promise of this node may be counted.
    pub fn without(&self) -> Option<Member> {
        match self.absence.0 {
            Absence::None => None,
            Absence::Unsettled(member) | Absence::Away(member) => Some(member),
        }
    }

    #[must_use]
    pub fn record(&mut self, trio: Members) -> bool {
        assert_eq!(trio.len(), 3);
        let is_new = self.find(trio).is_none();
        if is_new {
            let recorded = self.every_permit.unwrap_or_default();
            self.permits.push(Permit { trio, recorded, owed: TermIndex::default() });
        }
        is_new && self.every_permit.is_none()
    }

    pub fn owe(&mut self, trio: Members, promise: TermIndex) {
        let permit = self.permits.iter_mut().find(|permit| permit.trio == trio).expect("it was recorded");
        permit.owed = permit.owed.max(promise);
    }

    pub fn owe_exactly(&mut self, bound: TermIndex) {
        self.owed = bound;
        self.permits.iter_mut().for_each(|permit| permit.owed = bound);
    }

    /// `covered` is committed. Every permit under which nothing higher was promised is dropped, but for the one to `keep`. Its trio
    /// hides nothing from a recovery whose target reaches `covered`.
    #[must_use]
    pub fn release(&mut self, keep: Option<Members>, covered: TermIndex, now: Time) -> bool {
        let is_paid = |owed: TermIndex| covered >= owed;
        let is_spent = |permit: &Permit| Some(permit.trio) != keep && is_paid(permit.owed);
        // While every permit may have been given, dropping one that is listed would change nothing.
        let is_released =
            if self.every_permit.is_some() { is_paid(self.owed) } else { self.permits.iter().any(is_spent) };
        if is_released {
            let (mut before, mut had_every_permit) = (self.trios(), self.every_permit.is_some());
            let (earlier, had_them_earlier, drop) = &self.before_drop;
            if !drop.is_done(now) {
                had_every_permit |= had_them_earlier;
                before.extend(earlier.iter().filter(|&&trio| !self.has_given(trio)));
            }
            self.before_drop = (before, had_every_permit, Ageing::default());
            self.permits.retain(|permit| !is_spent(permit));
            (self.every_permit, self.floor) = (None, self.floor.max(covered));
        }
        is_released
    }

    /// Follows what a leader or a candidate says: it does not hear the `silent` voters serving, and four have gone on for a
    /// while without the one that is `away`. This node has promised nothing above `promised`.
    #[must_use]
    pub fn follow_attendance(
        &mut self,
        silent: Members,
        away: Option<Member>,
        promised: TermIndex,
        now: Time,
    ) -> bool {
        let (absence, ageing) = self.absence;
        let next = match (absence, away) {
            (Absence::None, Some(member)) => Absence::Unsettled(member),
            (Absence::Away(member), _) if !silent.contains(member) => Absence::Unsettled(member),
            (Absence::Unsettled(_), _) if !ageing.is_done(now) => return false,
            (Absence::Unsettled(member), _) if !silent.contains(member) => Absence::None,
            // A leader that calls another member away misses two, and then a record of either will do.
            (Absence::Unsettled(member), Some(_)) => {
                self.floor = self.floor.max(promised);
                Absence::Away(member)
            }
            _ => return false,
        };
        self.absence = (next, Ageing::default());
        true
    }

    /// The rosters that take their place. They name no trio, so the floor must cover what was promised in one. The log reaches `end`.
    pub fn converted(&self, mark: Mark, end: TermIndex) -> Records {
        let floor = if self.permits.is_empty() { self.floor } else { self.floor.max(end) };
        Records { floor, permits: None, ..self.to_saved(mark) }
    }

    fn trios(&self) -> Vec<Members> {
        self.permits.iter().map(|permit| permit.trio).collect()
    }

    fn find(&self, trio: Members) -> Option<&Permit> {
        self.permits.iter().find(|permit| permit.trio == trio)
    }
}
