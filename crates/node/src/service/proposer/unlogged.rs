//! The renewals of leases that this leadership has not put into the log.
//!
//! The log says whether a lease has been granted or renewed since the last election. If so, the next leader will restart its
//! countdown, which outlasts whatever this one has promised. So a further renewal needs no entry: it changes only the
//! speculative store, by which this leader ends leases, and is answered once the leadership has been confirmed.
//! The restart includes the widest margin that has been logged, so only a wider one needs an entry.
//!
//! It waits for no commit, which may take W. So its answer must be true whichever of the proposed entries survive: it is made
//! only if the committed state and the speculative store both allow it, and it tells the committed revision.

use super::super::Context;
use super::super::forwarder::{CallId, ForwardResponse};
use super::super::state::State;
use super::{Proposer, QueuedWrite, is_confirmed};
use caulk_consensus::Index;
use caulk_kv::{Action, Effects, LeaseId, Margin, Meter, Response, Revision, Store};
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::time::Duration;

/// Bounds the time that one step spends on the permissions of renewals. The rest go into a batch.
const VISITS_PER_STEP: usize = 1 << 17;

#[derive(Default)]
pub(super) struct UnloggedRenewals {
    /// For each lease, the reading of the lease clock from which such renewals let it count. A margin puts that off.
    began: BTreeMap<LeaseId, Duration>,
    /// Renewals that may need no entry. They wait for the next step that has the speculative store.
    arrived: Vec<((LeaseId, Margin), QueuedWrite)>,
    replies: VecDeque<Reply>,
    /// The last entry that grants each lease, at least until it is applied. An id can be used again.
    grants: BTreeMap<LeaseId, Index>,
}

struct Reply {
    id: CallId,
    response: ForwardResponse,
    /// The confirmation that it waits for, once that has been requested.
    asked: Option<u64>,
}

impl Proposer {
    /// Call it before a batch is made, which might end their leases. Those that need an entry join the queue.
    pub(super) fn renew_without_entries(&mut self, cx: &Context) {
        if self.queue.in_background.is_some() {
            return;
        }
        let state = cx.visible_state().filter(|state| state.at.leader_id == self.leader_id);
        let mut visits = 0;
        for (renewal, mut work) in take(&mut self.unlogged.arrived) {
            let mut meter = Meter::new(work.kind.limit());
            if let Some(state) = state.filter(|_| visits < VISITS_PER_STEP)
                && let Some(response) = self.renew_without_entry(renewal, &mut work, state, &mut meter, cx)
            {
                let response = ForwardResponse::Promised {
                    response: Response { revision: self.committed_revision(state, cx), ..response },
                    led_for: cx.now.saturating_sub(work.arrived),
                };
                self.unlogged.replies.push_back(Reply { id: work.id, response, asked: None });
            } else {
                self.enqueue(work, cx);
            }
            visits += meter.used().visits;
        }
    }

    fn renew_without_entry(
        &mut self,
        (lease, margin): (LeaseId, Margin),
        work: &mut QueuedWrite,
        committed: &State,
        meter: &mut Meter,
        cx: &Context,
    ) -> Option<Response> {
        let (speculative, clock) = self.speculative.as_mut().zip(self.clock.as_ref())?;
        let is_the_same = self.unlogged.grants.get(&lease).is_none_or(|&index| index <= committed.at.index);
        if !(is_the_same && committed.store.election_restarts(lease, margin)) {
            return None;
        }
        for store in [&committed.store, speculative] {
            work.write.authorized(store, cx.replica.configuration().as_deref(), meter).ok()?;
        }
        let earlier = self.unlogged.began.get(&lease).copied().unwrap_or_default();
        let began = earlier.max(clock.reading + margin.time());
        let response = speculative.renew_without_entry(lease, began)?;
        self.unlogged.began.insert(lease, began);
        self.promises.count += 1;
        Some(response)
    }

    /// `state` may be a moment behind the commit, and so behind what a client has been told.
    fn committed_revision(&self, state: &State, cx: &Context) -> Revision {
        let count = self.effects.partition_point(|(index, _)| *index <= cx.replica.commit().index);
        let last = self.effects.range(..count).next_back();
        last.map_or(self.taken_revision, |(_, effects)| effects.revision()).max(state.store.revision())
    }
}

impl UnloggedRenewals {
    /// Gives back any write but a renewal.
    pub fn admit(&mut self, mut work: QueuedWrite) -> Option<QueuedWrite> {
        if let Some(renewal) = work.write.renewal() {
            self.arrived.push((renewal, work));
            return None;
        }
        Some(work)
    }

    pub fn call_count(&self) -> usize {
        self.arrived.len() + self.replies.len()
    }

    /// All that have not been answered.
    pub fn take_calls(&mut self) -> impl Iterator<Item = CallId> + use<> {
        let arrived = take(&mut self.arrived).into_iter().map(|(_, work)| work.id);
        take(&mut self.replies).into_iter().map(|reply| reply.id).chain(arrived)
    }

    pub fn confirm(&mut self, cx: &mut Context) {
        for reply in self.replies.iter_mut().rev().take_while(|reply| reply.asked.is_none()) {
            reply.asked = cx.replica.request_confirmation();
        }
    }

    pub fn has_reply(&self, confirmed: u64) -> bool {
        self.replies.front().is_some_and(|reply| is_confirmed(reply.asked, confirmed))
    }

    pub fn release(&mut self, confirmed: u64, cx: &mut Context) {
        while let Some(reply) = self.replies.pop_front_if(|reply| is_confirmed(reply.asked, confirmed)) {
            cx.forwarder.respond(reply.id, reply.response);
        }
    }

    pub fn note_grants(&mut self, proposed: &[(Index, Effects)]) {
        for (index, effects) in proposed {
            if let Action::Grant { lease, .. } = *effects.action() {
                self.grants.insert(lease, *index);
                self.began.remove(&lease);
            }
        }
    }

    pub fn forget_grants(&mut self, applied: Index, proposed: Index) {
        if self.grants.len() as u64 > 2 * proposed.0.saturating_sub(applied.0) {
            self.grants.retain(|_, index| *index > applied);
        }
    }

    pub fn forget_ended(&mut self, speculative: &Store) {
        if self.began.len() as u64 > 2 * speculative.lease_count() {
            self.began.retain(|&lease, _| speculative.lease_began(lease).is_some());
        }
    }

    /// Makes a speculative store out of one that has only what is in the log.
    pub fn add_to(&self, mut store: Store) -> Store {
        store.renew_all_without_entries(self.began.iter().map(|(&lease, &began)| (lease, began)));
        store
    }

    pub fn is_empty(&self) -> bool {
        self.began.is_empty()
    }
}

#[test]
fn a_store_that_is_made_afresh_gets_the_renewals_but_only_of_leases_that_an_election_would_restart() {
    let (mut logged, lease, at) = (Store::default(), LeaseId(7), Duration::from_secs);
    let context = caulk_kv::ExecContext { offset: 0, lease_clock: at(0), salt: 0 };
    logged.execute(&caulk_kv::Command::Grant { lease, ttl_seconds: 10 }, &[], context).unwrap();
    let mut renewals = UnloggedRenewals { began: [(lease, at(8))].into(), ..Default::default() };
    assert_eq!(renewals.add_to(logged.clone()).next_deadline(), Some(at(18)));
    // W443.
    logged.tick(caulk_kv::ExecContext { lease_clock: at(15), ..context });
    assert_eq!(renewals.add_to(logged.clone()).next_deadline(), Some(at(18)));
    logged.apply_leader_change();
    assert!(logged.renew_without_entry(lease, at(9)).is_none());
    renewals.forget_ended(&Store::default());
    assert!(renewals.is_empty());
}
