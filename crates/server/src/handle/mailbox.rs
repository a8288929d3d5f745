//! A queue between threads that wakes its reader once for a whole batch.
//!
//! A wake-up costs more than most of what is queued here. The mailbox has no bound of its own, because its senders
//! have: each request holds a place in a semaphore, and each reply answers a request.

use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) struct Mailbox<T> {
    items: Mutex<Vec<T>>,
    arrived: Notify,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Mailbox { items: Mutex::default(), arrived: Notify::new() }
    }
}

impl<T> Mailbox<T> {
    pub fn post(&self, item: T) {
        self.post_quietly(item);
        self.arrived.notify_one();
    }

    /// For what can wait until the reader is awake anyway.
    pub fn post_quietly(&self, item: T) {
        self.items.lock().push(item);
    }

    pub fn post_all(&self, items: &mut Vec<T>) {
        if !items.is_empty() {
            self.items.lock().append(items);
            self.arrived.notify_one();
        }
    }

    /// Returns once something waits to be collected.
    pub async fn arrival(&self) {
        // A notification may be left over from items that were collected without waiting for it.
        while self.items.lock().is_empty() {
            self.arrived.notified().await;
        }
    }

    /// Trades the empty `batch` for all that is waiting, so that neither side allocates.
    pub fn collect(&self, batch: &mut Vec<T>) {
        assert!(batch.is_empty());
        std::mem::swap(&mut *self.items.lock(), batch);
    }
}
