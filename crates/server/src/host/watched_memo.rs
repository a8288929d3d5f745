//! Makes the memo again if it is deleted while its node runs, as systemd's `RemoveIPC` does when the node's user logs out.
//!
//! Safety does not wait for this. Without its memo, a node only takes a crash for a power loss.

use super::Hardware;
use super::run_dir::Memo;
use caulk_node::storage::Memory;
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct WatchedMemo(Arc<Mutex<Memo>>, Arc<Hardware>);

impl WatchedMemo {
    /// This takes a thread, since an idle node may not write its memo for days.
    pub fn new(memo: Memo, hardware: Arc<Hardware>) -> io::Result<WatchedMemo> {
        let memo = Arc::new(Mutex::new(memo));
        let watched = memo.clone();
        std::thread::Builder::new().name("memo".into()).spawn(move || watch(&watched))?;
        Ok(WatchedMemo(memo, hardware))
    }
}

fn watch(memo: &Mutex<Memo>) {
    let mut misses = 0_u64;
    loop {
        std::thread::sleep(LOOK_EVERY);
        misses = if memo.lock().is_deleted() { misses + 1 } else { 0 };
        // At the first, whoever is emptying the folder may not have finished.
        if misses < 2 {
            continue;
        }
        let renewed = memo.lock().renew();
        match renewed {
            Ok(()) => tracing::warn!(
                "the memo was deleted, and has been made again. If systemd's RemoveIPC did that, turn it off"
            ),
            Err(error) if misses == 2 => tracing::warn!(
                "the memo was deleted, and cannot be made again yet ({error}), so a restart would count as a power loss"
            ),
            Err(_) => {}
        }
    }
}

impl Memory for WatchedMemo {
    fn machine(&self) -> u64 {
        self.0.lock().machine()
    }

    fn is_clone(&self) -> bool {
        self.1.is_clone()
    }

    fn load(&mut self) -> Option<Vec<u8>> {
        self.0.lock().load()
    }

    fn is_inherited(&self) -> bool {
        self.0.lock().is_inherited()
    }

    fn store(&mut self, memo: &[u8]) -> io::Result<()> {
        self.0.lock().store(memo)
    }

    fn delete(&mut self) -> io::Result<()> {
        self.0.lock().delete()
    }
}
