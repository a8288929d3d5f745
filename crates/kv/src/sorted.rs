//! Gives a store all its keys at once, from records that come in order.
//!
//! This is several times as quick as putting each, and nearly all of the work is in making a [`Stretch`], which needs
//! nothing else. So stretches can be made on several threads.

use crate::api::LeaseId;
use crate::codec::Malformed;
use crate::record::Record;
use crate::sizes::Sizes;
use crate::store::Store;
use crate::tree::{Builder, Run};

/// Records of neighbouring keys, in order.
#[derive(Default)]
pub(crate) struct Stretch {
    run: Run<Record>,
    sizes: Sizes,
    /// Those that have a lease.
    leased: Vec<Record>,
}

impl Stretch {
    /// Fails if it is a deletion, or its key is not above all the others.
    pub fn push(&mut self, record: Record) -> Result<(), Malformed> {
        if record.is_deletion() {
            return Err(Malformed);
        }
        self.sizes += Sizes::of(&record);
        if record.header().lease != LeaseId(0) {
            self.leased.push(record.clone());
        }
        self.run.push(record)
    }
}

/// The keys of a store that is being loaded.
#[derive(Default)]
pub(crate) struct SortedKeys {
    tree: Builder<Record>,
    sizes: Sizes,
}

impl SortedKeys {
    pub fn is_empty(&self) -> bool {
        self.tree.is_empty()
    }

    /// Attaches its keys to their leases, which `store` must have already. Fails unless they are above all the others.
    pub fn append(&mut self, stretch: Stretch, store: &mut Store) -> Result<(), Malformed> {
        self.tree.append(stretch.run)?;
        self.sizes += stretch.sizes;
        for record in stretch.leased {
            store.leases.reattach(record.key(), LeaseId(0), record.header().lease);
        }
        Ok(())
    }

    /// `store` has no keys until now.
    pub fn finish(self, store: &mut Store) {
        assert_eq!(store.key_count(), 0);
        store.keys = self.tree.finish();
        store.sizes = self.sizes;
    }
}
