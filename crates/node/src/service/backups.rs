//! Counts what the backups that are being sent keep alive, and tells their senders when that is too much.
//!
//! A backup is made from a snapshot. That keeps each version which has since been replaced, until the backup has passed its key.
//! The node grows by that only as new values come, so a deletion alone makes no backup a burden. And none is unbearable
//! while its chunks are being taken.

use crate::api::{Burden, Chunks, ClientAddress, MemoryShare};
use caulk_kv::{Change, Revision, Store};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

/// What a version takes besides its own bytes and a copy of its key: its place in the snapshot, and in the tally.
const VERSION_BYTES: u64 = 192;
/// A backup may make the node grow by this much, whatever else its client holds.
const ASSURED_BYTES: u64 = 8 << 20;
/// It is heavy from this part of what it may have, since writes go on while it leaves memory.
const HEAVY_DIVISOR: u64 = 4;

/// Every clone of a state has the same.
#[derive(Clone, Default)]
pub(super) struct Backups(Arc<Mutex<Vec<Weak<Backup>>>>);

pub(super) struct Backup {
    revision: Revision,
    share: Option<Arc<dyn MemoryShare>>,
    tally: Mutex<Tally>,
    burden: Arc<Mutex<Burden>>,
}

#[derive(Default)]
struct Tally {
    /// The last key that has gone into a chunk.
    passed: Vec<u8>,
    /// The later keys that have been replaced, what each keeps, and the sum.
    replaced: BTreeMap<Vec<u8>, u64>,
    bytes: u64,
    /// Of all that has been put since the backup began, and since a chunk was last taken.
    put_bytes: u64,
    put_while_unread: u64,
    charge: Option<Box<dyn Send + Sync>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the process")
}

impl Backups {
    /// The chunks of `store`, and how much of a burden those that have not been taken are.
    pub fn begin(
        &self,
        store: &Store,
        chunk_bytes: u64,
        share: Option<Arc<dyn MemoryShare>>,
    ) -> (Chunks, Arc<Mutex<Burden>>) {
        let (tally, burden) = (Mutex::default(), Arc::<Mutex<Burden>>::default());
        let backup = Arc::new(Backup { revision: store.revision(), share, tally, burden: burden.clone() });
        lock(&self.0).push(Arc::downgrade(&backup));
        let passing = backup.clone();
        let chunks = store.chunks_passing(chunk_bytes, move |key| lock(&passing.tally).pass(key));
        (Box::new(chunks.inspect(move |_| lock(&backup.tally).put_while_unread = 0)), burden)
    }

    pub fn under_way(&self) -> Vec<Arc<Backup>> {
        let mut all = lock(&self.0);
        all.retain(|backup| backup.strong_count() > 0);
        all.iter().filter_map(Weak::upgrade).collect()
    }

    /// One client's unread backups may make the node grow by at `most` so many bytes together. The oldest comes first.
    pub fn review(&self, most: u64) {
        let mut kept = Vec::<(Option<ClientAddress>, u64)>::new();
        for backup in self.under_way() {
            let client = backup.share.as_ref().map(|share| share.address());
            let by_others = kept.iter().filter(|(each, _)| *each == client).map(|(_, bytes)| bytes).sum();
            kept.push((client, backup.charge(most.saturating_sub(by_others))));
        }
    }
}

impl Backup {
    pub fn note(&self, Change { record, previous }: &Change) {
        let (mut tally, overhead) = (lock(&self.tally), record.key().len() as u64 + VERSION_BYTES);
        if !record.is_deletion() {
            tally.put_bytes += record.bytes() + overhead;
            tally.put_while_unread += record.bytes() + overhead;
        }
        let Some(old) = previous.as_ref().filter(|old| old.revision() <= self.revision) else { return };
        let bytes = old.bytes() + overhead;
        if *old.key() > *tally.passed && tally.replaced.insert(old.key().into(), bytes).is_none() {
            tally.bytes += bytes;
        }
    }

    /// Charges its client for all that it keeps, and returns what it has made the node grow by since it was last read.
    fn charge(&self, most: u64) -> u64 {
        let mut tally = lock(&self.tally);
        tally.charge = None;
        let free = self.share.as_ref().map_or(u64::MAX, |share| share.free_bytes());
        let (growth, allowed) = (tally.bytes.min(tally.put_bytes), most.min(free).max(ASSURED_BYTES));
        let unread_growth = growth.min(tally.put_while_unread);
        *lock(&self.burden) = match growth {
            _ if unread_growth > allowed => Burden::Unbearable,
            _ if growth > allowed / HEAVY_DIVISOR => Burden::Heavy,
            _ => Burden::Light,
        };
        tally.charge = self.share.clone().map(|share| share.hold_for_a_backup(tally.bytes));
        unread_growth
    }
}

impl Tally {
    fn pass(&mut self, key: &[u8]) {
        key.clone_into(&mut self.passed);
        self.bytes -= self.replaced.remove(key).unwrap_or(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_kv::{Command, ExecContext, Op, Put};

    /// A megabyte for each key.
    fn put(store: &mut Store, backups: &Backups, keys: std::ops::Range<u8>) {
        for key in keys {
            let put = Put { key: vec![key].into(), value: vec![0; 1 << 20].into(), ..Put::default() };
            let context = ExecContext { offset: 0, lease_clock: Default::default(), salt: 0 };
            let effects = store.clone().execute(&Command::Op(Op::Put(put)), &[], context).unwrap().1.unwrap();
            store
                .apply(&effects, |change| backups.under_way().iter().for_each(|it| it.note(&change)))
                .unwrap();
        }
    }

    #[test]
    fn a_backup_counts_once_for_each_key_that_is_replaced_before_it_is_sent() {
        let (mut store, backups) = (Store::default(), Backups::default());
        put(&mut store, &backups, 1..31);
        let (mut chunks, burden) = backups.begin(&store, 1024, None);
        let megabytes = |most: u64| (backups.under_way()[0].charge(most << 20) >> 20, *lock(&burden));
        put(&mut store, &backups, 1..4);
        assert_eq!(megabytes(0), (3, Burden::Heavy));
        chunks.nth(10).unwrap();
        for keys in [1..8, 21..40, 21..40] {
            put(&mut store, &backups, keys);
        }
        assert_eq!(
            [41, 11, 10].map(megabytes),
            [Burden::Light, Burden::Heavy, Burden::Unbearable].map(|it| (10, it))
        );
        chunks.by_ref().for_each(drop);
        backups.review(0);
        assert!(backups.under_way().iter().all(|it| lock(&it.tally).bytes == 0));
    }

    /// H980 and H1171.
    #[test]
    fn a_backup_is_bearable_for_as_long_as_it_is_read() {
        let (mut store, backups) = (Store::default(), Backups::default());
        put(&mut store, &backups, 1..40);
        let (mut chunks, burden) = backups.begin(&store, 1024, None);
        let burdens = [10..15, 15..20, 20..25, 25..40].map(|keys| {
            chunks.next().unwrap();
            put(&mut store, &backups, keys);
            backups.review(0);
            *lock(&burden)
        });
        assert_eq!(burdens, [Burden::Heavy, Burden::Heavy, Burden::Heavy, Burden::Unbearable]);
    }
}
