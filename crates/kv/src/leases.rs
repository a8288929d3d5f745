//! Leases, and the keys that are attached to them.
//!
//! A client cannot renew a lease during an outage, so an outage must not use the lease up. Deadlines are
//! therefore readings of the *lease clock*: milliseconds that are part of the replicated state, and pass only
//! while the cluster has a working leader.

use crate::api::{LeaseId, Margin};
use crate::tree::{Builder, Item, Run, Tree};
use std::sync::Arc;

/// etcd's limits.
pub(crate) const MIN_TTL_SECONDS: i64 = 2;
pub(crate) const MAX_TTL_SECONDS: i64 = 9_000_000_000;

/// A change of leader restarts every lease, and the new leader takes no write until that is done.
pub(crate) const MAX_LEASES: usize = 1_000_000;
/// The end of a lease cannot be refused, so these keep it within what a client may delete at once.
pub(crate) const MAX_KEYS_PER_LEASE: usize = 2_000_000;
pub(crate) const MAX_KEY_BYTES_PER_LEASE: usize = 128 << 20;
/// To move one deadline in their order takes about as long as to sort this many afresh.
const SORTED_PER_MOVE: usize = 16;

#[derive(Clone)]
pub(crate) struct Lease {
    pub id: LeaseId,
    pub ttl_seconds: i64,
    pub deadline: u64,
    /// If it was granted or renewed since the last change of leader: the largest margin since then.
    pub fresh: Option<Margin>,
    pub keys: Tree<Arc<[u8]>>,
    /// The length of all of `keys`.
    pub key_bytes: usize,
}

impl Lease {
    /// A lease without keys.
    pub fn new(id: LeaseId, ttl_seconds: i64, deadline: u64, fresh: Option<Margin>) -> Lease {
        Lease { id, ttl_seconds, deadline, fresh, keys: Tree::default(), key_bytes: 0 }
    }

    /// It takes back nothing that an earlier margin gave.
    fn restart(&mut self, margin: Margin, clock: u64) {
        self.deadline = self.deadline.max(deadline(clock, self.ttl_seconds) + u64::from(margin.0));
    }

    pub fn has_room_for(&self, key: &[u8]) -> bool {
        self.keys.len() < MAX_KEYS_PER_LEASE && self.key_bytes + key.len() <= MAX_KEY_BYTES_PER_LEASE
    }
}

#[derive(Clone, Default)]
pub(crate) struct Leases {
    pub by_id: Tree<Lease>,
    /// One item for each lease.
    by_deadline: Tree<(u64, LeaseId)>,
    /// Those that are [fresh](Lease::fresh). A replay may have thousands of changes of leader, and each must cost only these.
    fresh: Tree<LeaseId>,
}

impl Leases {
    pub fn get(&self, id: LeaseId) -> Option<&Lease> {
        self.by_id.get(&id)
    }

    /// Deadlines and their leases, soonest first.
    pub fn deadlines(&self) -> impl Iterator<Item = (u64, LeaseId)> {
        self.by_deadline.iter().copied()
    }

    pub fn insert(&mut self, lease: Lease) {
        self.revoke(lease.id);
        self.by_deadline.insert((lease.deadline, lease.id));
        if lease.fresh.is_some() {
            self.fresh.insert(lease.id);
        }
        self.by_id.insert(lease);
    }

    pub fn grant(&mut self, id: LeaseId, ttl_seconds: i64, clock: u64) {
        self.insert(Lease::new(id, ttl_seconds, deadline(clock, ttl_seconds), Some(Margin::NONE)));
    }

    pub fn renew(&mut self, id: LeaseId, margin: Margin, clock: u64) {
        let mut was_fresh = true;
        self.amend(1, [(id, ())].into_iter(), |lease, ()| {
            lease.restart(margin, clock);
            was_fresh = lease.fresh.is_some();
            lease.fresh = lease.fresh.max(Some(margin));
        });
        if !was_fresh {
            self.fresh.insert(id);
        }
    }

    /// Renews those that are fresh, each from its own reading of the clock.
    pub fn renew_fresh(&mut self, renewals: impl ExactSizeIterator<Item = (LeaseId, u64)>) {
        self.amend(renewals.len(), renewals, |lease, clock| {
            if lease.fresh.is_some() {
                lease.restart(Margin::NONE, clock);
            }
        });
    }

    /// A lease's holder may need a while to find the new leader, so its countdown restarts, as in etcd. Unlike
    /// in etcd that happens only once for each renewal, or a string of elections would keep a dead holder's
    /// lease alive.
    pub fn change_leader(&mut self, clock: u64) {
        let fresh = std::mem::take(&mut self.fresh);
        self.amend(fresh.len(), fresh.iter().map(|&id| (id, ())), |lease, ()| {
            let margin = lease.fresh.take().expect("only fresh leases are listed");
            lease.restart(margin, clock);
        });
    }

    /// Lets `change` move the deadlines of a `count` of leases.
    fn amend<T>(
        &mut self,
        count: usize,
        leases: impl Iterator<Item = (LeaseId, T)>,
        mut change: impl FnMut(&mut Lease, T),
    ) {
        let sorts_afresh = count > 1 + self.by_id.len() / SORTED_PER_MOVE;
        for (id, detail) in leases {
            let Some(lease) = self.by_id.get_mut(&id) else { continue };
            let before = lease.deadline;
            change(lease, detail);
            if !sorts_afresh {
                self.by_deadline.remove(&(before, id));
                self.by_deadline.insert((lease.deadline, id));
            }
        }
        if sorts_afresh {
            let mut deadlines = Vec::from_iter(self.by_id.iter().map(|lease| (lease.deadline, lease.id)));
            deadlines.sort_unstable();
            let (mut run, mut tree) = (Run::default(), Builder::default());
            let pushed = deadlines.into_iter().try_for_each(|item| run.push(item));
            pushed.and_then(|()| tree.append(run)).expect("they are sorted, and no id comes twice");
            self.by_deadline = tree.finish();
        }
    }

    pub fn revoke(&mut self, id: LeaseId) {
        if let Some(lease) = self.by_id.remove(&id) {
            self.by_deadline.remove(&(lease.deadline, id));
            self.fresh.remove(&id);
        }
    }

    /// Notes that `key` has gone from one lease to another. Either may be none.
    pub fn reattach(&mut self, key: &[u8], from: LeaseId, to: LeaseId) {
        if from == to {
            return;
        }
        if let Some(lease) = self.by_id.get_mut(&from) {
            lease.key_bytes -= lease.keys.remove(key).map_or(0, |key| key.len());
        }
        if let Some(lease) = self.by_id.get_mut(&to) {
            lease.keys.insert(key.into());
            lease.key_bytes += key.len();
        }
    }
}

fn deadline(clock: u64, ttl_seconds: i64) -> u64 {
    clock + ttl_seconds.cast_unsigned() * 1000
}

impl Item for Lease {
    type Key = LeaseId;
    type Separator = LeaseId;

    fn key(&self) -> &LeaseId {
        &self.id
    }

    fn separator(&self) -> LeaseId {
        self.id
    }
}

impl Item for LeaseId {
    type Key = Self;
    type Separator = Self;

    fn key(&self) -> &Self {
        self
    }

    fn separator(&self) -> Self {
        *self
    }
}

impl Item for (u64, LeaseId) {
    type Key = Self;
    type Separator = Self;

    fn key(&self) -> &Self {
        self
    }

    fn separator(&self) -> Self {
        *self
    }
}

impl Item for Arc<[u8]> {
    type Key = [u8];
    type Separator = Self;

    fn key(&self) -> &[u8] {
        self
    }

    fn separator(&self) -> Self {
        self.clone()
    }

    fn sort_bytes(key: &[u8]) -> &[u8] {
        key
    }
}

/// A change of leader looks only at the listed leases, so its work does not grow with the others.
#[test]
fn h2601_just_the_fresh_leases_are_listed() {
    let (mut leases, mut rng) = (Leases::default(), fastrand::Rng::with_seed(1));
    for clock in 0..10_000 {
        let id = LeaseId(rng.i64(1..6));
        match rng.u8(..5) {
            0 => leases.grant(id, 5, clock),
            1 => leases.renew(id, Margin(7), clock),
            2 => leases.revoke(id),
            3 => leases.insert(Lease::new(id, 5, clock, None)),
            _ => {
                leases.change_leader(clock);
                assert_eq!(leases.fresh.len(), 0);
            }
        }
        let fresh = leases.by_id.iter().filter(|lease| lease.fresh.is_some()).map(|lease| &lease.id);
        assert!(fresh.eq(leases.fresh.iter()));
    }
}

/// H3060.
#[test]
fn h3060_few_deadlines_are_moved_and_many_are_sorted_afresh_with_the_same_result() {
    let mut rng = fastrand::Rng::with_seed(1);
    for renewed in [0, 5, 60, 70, 1000] {
        let mut leases = Leases::default();
        (1..=1000)
            .for_each(|id| leases.insert(Lease::new(LeaseId(id), rng.i64(2..9), rng.u64(..9000), None)));
        (1..=renewed).for_each(|id| leases.renew(LeaseId(id), Margin(rng.u32(..99)), 1000));
        let mut expected = Vec::from_iter(leases.by_id.iter().map(|lease| {
            let restarted = lease.fresh.map(|margin| deadline(3000, lease.ttl_seconds) + u64::from(margin.0));
            (lease.deadline.max(restarted.unwrap_or(0)), lease.id)
        }));
        expected.sort_unstable();
        leases.change_leader(3000);
        assert!(leases.deadlines().eq(expected));
    }
}
