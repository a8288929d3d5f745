//! Counts what the backups that are being sent keep alive, and gives up those that keep too much while they are not read.
//!
//! A backup is made from a snapshot. That keeps each version which has since been replaced, until the backup has passed its key.
//! The node grows by that only as new values come, and a reader is blamed only for those that came since it last took a chunk.

use super::outbox::Outbox;
use crate::api::{Chunks, ClientAddress, MemoryShare};
use caulk_kv::{Change, Revision, Store};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

/// What a version takes besides its own bytes and a copy of its key: its place in the snapshot, and in the tally.
const VERSION_BYTES: u64 = 192;
/// An unread backup may make the node grow by this much, whatever else its client holds.
const ASSURED_BYTES: u64 = 8 << 20;

/// Every clone of a state has the same.
#[derive(Clone, Default)]
pub(super) struct Backups(Arc<Mutex<Vec<Weak<Backup>>>>);

pub(super) struct Backup {
    revision: Revision,
    share: Option<Arc<dyn MemoryShare>>,
    /// Its reader has this locked for as long as a chunk takes, so the node does not wait for it.
    chunks: Mutex<Option<Chunks>>,
    tally: Arc<Mutex<Tally>>,
    is_given_up: Arc<AtomicBool>,
}

#[derive(Default)]
struct Tally {
    /// The last key that has gone into a chunk.
    passed: Vec<u8>,
    /// The later keys that have been replaced, what each keeps, and the sum.
    replaced: BTreeMap<Vec<u8>, u64>,
    bytes: u64,
    /// Of all that has been put since its reader last took a chunk.
    put_bytes: u64,
    charge: Option<Box<dyn Send + Sync>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the process")
}

impl Backups {
    /// The chunks of `store`, and the flag that is set if they end early.
    pub fn begin(
        &self,
        store: &Store,
        chunk_bytes: u64,
        share: Option<Arc<dyn MemoryShare>>,
    ) -> (Chunks, Arc<AtomicBool>) {
        let (tally, is_given_up) = (Arc::<Mutex<Tally>>::default(), Arc::<AtomicBool>::default());
        let passing = tally.clone();
        let chunks = store.chunks_passing(chunk_bytes, move |key| lock(&passing).pass(key));
        let chunks = Mutex::new(Some(Box::new(chunks) as Chunks));
        let backup = Arc::new(Backup {
            revision: store.revision(),
            share,
            chunks,
            tally,
            is_given_up: is_given_up.clone(),
        });
        lock(&self.0).push(Arc::downgrade(&backup));
        (Box::new(std::iter::from_fn(move || backup.next_chunk())), is_given_up)
    }

    pub fn under_way(&self) -> Vec<Arc<Backup>> {
        let mut all = lock(&self.0);
        all.retain(|backup| backup.strong_count() > 0);
        all.iter().filter_map(Weak::upgrade).collect()
    }

    /// One client's unread backups may make the node grow by at `most` so many bytes together. The oldest comes first.
    pub fn review(&self, most: u64, out: &mut Outbox) {
        let mut kept = Vec::<(Option<ClientAddress>, u64)>::new();
        for backup in self.under_way() {
            let client = backup.share.as_ref().map(|share| share.address());
            let by_others = kept.iter().filter(|(each, _)| *each == client).map(|(_, bytes)| bytes).sum();
            match backup.charge(most.saturating_sub(by_others)) {
                Some(bytes) => kept.push((client, bytes)),
                None => backup.give_up().into_iter().for_each(|remains| out.discard(remains)),
            }
        }
    }
}

impl Backup {
    fn next_chunk(&self) -> Option<<Chunks as Iterator>::Item> {
        lock(&self.tally).put_bytes = 0;
        lock(&self.chunks).as_mut()?.next()
    }

    pub fn note(&self, Change { record, previous }: &Change) {
        if self.is_given_up.load(SeqCst) {
            return;
        }
        let (mut tally, overhead) = (lock(&self.tally), record.key().len() as u64 + VERSION_BYTES);
        if !record.is_deletion() {
            tally.put_bytes += record.bytes() + overhead;
        }
        let Some(old) = previous.as_ref().filter(|old| old.revision() <= self.revision) else { return };
        let bytes = old.bytes() + overhead;
        if *old.key() > *tally.passed && tally.replaced.insert(old.key().into(), bytes).is_none() {
            tally.bytes += bytes;
        }
    }

    /// Charges its client for all that it keeps. Returns what it has made the node grow by since it was last read, unless that
    /// is more than `most`, or than its client has room for.
    fn charge(&self, most: u64) -> Option<u64> {
        let mut tally = lock(&self.tally);
        tally.charge = None;
        let free = self.share.as_ref().map_or(u64::MAX, |share| share.free_bytes());
        let growth = tally.bytes.min(tally.put_bytes);
        if self.is_given_up.load(SeqCst) || growth > most.min(free).max(ASSURED_BYTES) {
            return None;
        }
        tally.charge = self.share.clone().map(|share| share.hold_for_a_backup(tally.bytes));
        Some(growth)
    }

    /// Returns what is to be freed, once its reader lets go of that.
    fn give_up(&self) -> Option<(Chunks, Tally)> {
        self.is_given_up.store(true, SeqCst);
        let chunks = self.chunks.try_lock().ok()?.take()?;
        Some((chunks, std::mem::take(&mut lock(&self.tally))))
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
        let megabytes = |most| backups.under_way()[0].charge(most).map(|bytes| bytes >> 20);
        put(&mut store, &backups, 1..31);
        let (mut chunks, is_given_up) = backups.begin(&store, 1024, None);
        put(&mut store, &backups, 1..4);
        assert_eq!(megabytes(0), Some(3));
        chunks.nth(10).unwrap();
        for keys in [1..8, 21..40, 21..40] {
            put(&mut store, &backups, keys);
        }
        assert_eq!([11 << 20, 10 << 20].map(megabytes), [Some(10), None]);
        assert!(backups.under_way()[0].give_up().is_some());
        assert!(chunks.next().is_none() && is_given_up.load(SeqCst));
    }

    /// H980.
    #[test]
    fn a_backup_goes_on_for_as_long_as_it_is_read() {
        let (mut store, backups) = (Store::default(), Backups::default());
        put(&mut store, &backups, 0..40);
        let (mut chunks, _) = backups.begin(&store, 1024, None);
        for first in (10..30).step_by(5) {
            put(&mut store, &backups, first..first + 5);
            assert!(backups.under_way()[0].charge(0).is_some());
            chunks.next().unwrap();
        }
        put(&mut store, &backups, 30..40);
        assert_eq!(backups.under_way()[0].charge(0), None);
    }
}
