//! etcd's semantics as plainly as they can be put: a whole copy of the keys for every revision.

use bytes::Bytes;
use caulk_kv::*;
use std::collections::BTreeMap;

type Map = BTreeMap<Bytes, KeyValue>;

#[derive(Clone)]
pub struct Model {
    /// By revision.
    maps: Vec<Map>,
    pub events: Vec<Event>,
    leases: BTreeMap<LeaseId, i64>,
    pub compacted: i64,
}

pub fn contains(keys: &Keys, key: &Bytes) -> bool {
    match &keys.end[..] {
        [] => *key == keys.key,
        [0] => *key >= keys.key,
        _ => *key >= keys.key && *key < keys.end,
    }
}

fn select(map: &Map, keys: &Keys) -> Vec<KeyValue> {
    map.values().filter(|kv| contains(keys, &kv.key)).cloned().collect()
}

impl Model {
    pub fn new() -> Model {
        Model { maps: vec![Map::new(); 2], events: Vec::new(), leases: BTreeMap::new(), compacted: -1 }
    }

    pub fn revision(&self) -> Revision {
        Revision(self.maps.len() as i64 - 1)
    }

    pub fn run(&mut self, command: &Command) -> Result<Response, Error> {
        let mut run = Run { before: self, map: self.maps.last().unwrap().clone(), events: Vec::new() };
        let (mut leases, mut compacted) = (self.leases.clone(), self.compacted);
        let outcome = match *command {
            Command::Op(ref op) => run.check(op).map(|()| run.op(op))?,
            Command::Compact(at) if at.0 <= compacted => return Err(Error::Compacted),
            Command::Compact(at) if at > self.revision() => return Err(Error::FutureRevision),
            Command::Compact(at) => {
                compacted = at.0;
                Outcome::Compacted
            }
            Command::Grant { lease, .. } if leases.contains_key(&lease) => return Err(Error::LeaseExists),
            Command::Grant { lease, ttl_seconds } => {
                Outcome::Granted { lease, ttl_seconds: *leases.entry(lease).or_insert(ttl_seconds.max(2)) }
            }
            Command::Revoke(lease) => {
                leases.remove(&lease).ok_or(Error::LeaseNotFound)?;
                run.map.clone().into_values().filter(|kv| kv.lease == lease).for_each(|kv| run.delete(kv));
                Outcome::Revoked
            }
            Command::Renew(lease, _) => {
                Outcome::Renewed { ttl_seconds: leases.get(&lease).copied().unwrap_or(0) }
            }
            _ => unreachable!("not generated"),
        };
        let Run { map, events, .. } = run;
        if !events.is_empty() {
            self.maps.push(map);
            self.events.extend(events);
        }
        (self.leases, self.compacted) = (leases, compacted);
        Ok(Response { revision: self.revision(), outcome })
    }

    fn branch<'a>(&self, txn: &'a Txn) -> (bool, &'a [Op]) {
        let succeeded = txn.compares.iter().all(|compare| {
            let mut kvs = select(self.maps.last().unwrap(), &compare.keys);
            if kvs.is_empty() && matches!(compare.operand, Operand::Value(_)) {
                return false;
            }
            kvs.resize(kvs.len().max(1), KeyValue::default());
            kvs.iter().all(|kv| {
                let order = match &compare.operand {
                    Operand::Version(version) => kv.version.cmp(version),
                    Operand::Create(revision) => kv.create_revision.cmp(revision),
                    Operand::Mod(revision) => kv.mod_revision.cmp(revision),
                    Operand::Value(value) => kv.value.cmp(value),
                    Operand::Lease(lease) => kv.lease.cmp(lease),
                };
                match compare.relation {
                    Relation::Equal => order.is_eq(),
                    Relation::NotEqual => order.is_ne(),
                    Relation::Less => order.is_lt(),
                    Relation::Greater => order.is_gt(),
                }
            })
        });
        (succeeded, if succeeded { &txn.success } else { &txn.failure })
    }

    fn leaves<'a>(&self, op: &'a Op) -> Vec<&'a Op> {
        let Op::Txn(txn) = op else { return vec![op] };
        self.branch(txn).1.iter().flat_map(|op| self.leaves(op)).collect()
    }
}

struct Run<'a> {
    before: &'a Model,
    map: Map,
    events: Vec<Event>,
}

impl Run<'_> {
    fn next_revision(&self) -> Revision {
        Revision(self.before.revision().0 + 1)
    }

    fn check(&self, op: &Op) -> Result<(), Error> {
        for leaf in self.before.leaves(op) {
            let Op::Put(put) = leaf else { continue };
            let no_key = (put.ignore_value || put.ignore_lease) && !self.map.contains_key(&put.key);
            let no_lease = put.lease.0 != 0 && !self.before.leases.contains_key(&put.lease);
            let mut errors = [no_lease.then_some(Error::LeaseNotFound), no_key.then_some(Error::KeyNotFound)];
            if matches!(op, Op::Txn(_)) {
                errors.reverse();
            }
            errors.into_iter().flatten().next().map_or(Ok(()), Err)?;
        }
        self.before.leaves(op).into_iter().try_for_each(|leaf| match leaf {
            Op::Range(range) if range.revision > self.before.revision() => Err(Error::FutureRevision),
            Op::Range(range) if (1..self.before.compacted).contains(&range.revision.0) => {
                Err(Error::Compacted)
            }
            _ => Ok(()),
        })
    }

    fn op(&mut self, op: &Op) -> Outcome {
        match op {
            Op::Range(range) => self.range(range),
            Op::Put(put) => {
                let (previous, revision) = (self.map.get(&put.key).cloned(), self.next_revision());
                let old =
                    previous.clone().unwrap_or(KeyValue { create_revision: revision, ..KeyValue::default() });
                let kv = KeyValue {
                    key: put.key.clone(),
                    value: if put.ignore_value { old.value } else { put.value.clone() },
                    lease: if put.ignore_lease { old.lease } else { put.lease },
                    create_revision: old.create_revision,
                    mod_revision: revision,
                    version: old.version + 1,
                };
                self.map.insert(kv.key.clone(), kv.clone());
                self.events.push(Event { deleted: false, kv, previous: previous.clone() });
                Outcome::Put { previous: previous.filter(|_| put.prev_kv) }
            }
            Op::Delete(delete) => {
                let doomed = select(&self.map, &delete.keys);
                doomed.iter().for_each(|kv| self.delete(kv.clone()));
                Outcome::Delete {
                    deleted: doomed.len() as i64,
                    previous: if delete.prev_kv { doomed } else { Vec::new() },
                }
            }
            Op::Txn(txn) => {
                let (succeeded, ops) = self.before.branch(txn);
                let responses = ops.iter().map(|op| {
                    let outcome = self.op(op);
                    let revision = self.before.revision().0 + i64::from(!self.events.is_empty());
                    Response {
                        revision: Revision(if matches!(op, Op::Txn(_)) { 0 } else { revision }),
                        outcome,
                    }
                });
                Outcome::Txn { succeeded, responses: responses.collect() }
            }
        }
    }

    fn delete(&mut self, old: KeyValue) {
        self.map.remove(&old.key);
        let kv = KeyValue { key: old.key.clone(), mod_revision: self.next_revision(), ..KeyValue::default() };
        // An event shows what was there before its revision, even if that revision has just put the key.
        let put = self.events.iter().rfind(|put| put.kv == old && old.mod_revision == kv.mod_revision);
        let previous = put.map_or(Some(old), |put| put.previous.clone());
        self.events.push(Event { deleted: true, kv, previous });
    }

    fn range(&self, range: &Range) -> Outcome {
        let map = if range.revision.0 > 0 { &self.before.maps[range.revision.0 as usize] } else { &self.map };
        let mut kvs = select(map, &range.keys);
        let (count, limit) = (kvs.len() as i64, if range.limit > 0 { range.limit as usize } else { 1000 });
        if range.sort_order == SortOrder::None
            && range.min_mod_revision.0 == 0
            && range.max_create_revision.0 == 0
        {
            kvs.truncate(limit + 1);
        }
        kvs.retain(|kv| !range.count_only && kv.mod_revision >= range.min_mod_revision);
        kvs.retain(|kv| range.max_create_revision.0 == 0 || kv.create_revision <= range.max_create_revision);
        let rank = |kv: &KeyValue| match range.sort_target {
            SortTarget::Key => (0, kv.key.clone()),
            SortTarget::Value => (0, kv.value.clone()),
            SortTarget::Version => (kv.version, Bytes::new()),
            SortTarget::Create => (kv.create_revision.0, Bytes::new()),
            SortTarget::Mod => (kv.mod_revision.0, Bytes::new()),
        };
        match range.sort_order {
            SortOrder::Descend => kvs.sort_by_key(|kv| std::cmp::Reverse(rank(kv))),
            _ => kvs.sort_by_key(rank),
        }
        let more = kvs.len() > limit;
        kvs.truncate(limit);
        kvs.iter_mut().filter(|_| range.keys_only).for_each(|kv| kv.value.clear());
        Outcome::Range { kvs, more, count }
    }
}
