//! Lets one reader at a time hold bulky entries.
//!
//! One entry can have 128 MiB, if it deletes that many keys' names, and a client can have a dozen jobs pass over it at once. None
//! of them knows beforehand. So a job claims the turn when it comes to such an entry, before it allocates, and keeps it to its end.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, Once};

/// An entry is bulky if it takes more than this, as bytes or decoded.
pub const BULKY_BYTES: u64 = 4 << 20;

/// What a node's readers queue for.
#[derive(Default)]
pub struct BulkGate {
    is_taken: Mutex<bool>,
    freed: Condvar,
}

impl BulkGate {
    /// Whether some reader has the turn just now.
    pub fn is_taken(&self) -> bool {
        *self.lock()
    }

    fn lock(&self) -> MutexGuard<'_, bool> {
        self.is_taken.lock().expect("a panic ends the process")
    }
}

/// One reader's place at the gate. A clone is another reader's, and does not have the turn.
pub(crate) struct BulkTurn {
    gate: Arc<BulkGate>,
    taken: Once,
}

impl BulkTurn {
    pub fn new(gate: Arc<BulkGate>) -> BulkTurn {
        BulkTurn { gate, taken: Once::new() }
    }

    pub fn take(&self) {
        self.taken.call_once(|| {
            let waited = self.gate.freed.wait_while(self.gate.lock(), |is_taken| *is_taken);
            *waited.expect("a panic ends the process") = true;
        });
    }

    pub fn is_held(&self) -> bool {
        self.taken.is_completed()
    }
}

impl Clone for BulkTurn {
    fn clone(&self) -> BulkTurn {
        BulkTurn::new(self.gate.clone())
    }
}

impl Drop for BulkTurn {
    fn drop(&mut self) {
        if self.is_held() {
            *self.gate.lock() = false;
            self.gate.freed.notify_one();
        }
    }
}

#[test]
fn a_turn_lasts_as_long_as_its_reader_and_no_clone_prolongs_it() {
    let gate = Arc::<BulkGate>::default();
    let first = BulkTurn::new(gate.clone());
    first.take();
    first.take();
    let second = first.clone();
    drop(first.clone());
    assert!(gate.is_taken() && !second.is_held());
    drop(first);
    assert!(!gate.is_taken());
}
