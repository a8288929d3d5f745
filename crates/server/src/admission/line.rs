//! Where a source's reads wait for room for their answers.
//!
//! Room comes when earlier answers have been read, and nothing tells when that will be. So a read waits for as long as the
//! line moves, and no longer: behind a client that has stopped reading, it is better told so.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// Room that another source gives up wakes nobody, so the first in line looks for it this often.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Those who wait outside a line may be thousands, and each looks for itself. So their pauses double, from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

/// Returns once the source's own release rings `released`, or there is room without that.
pub(super) async fn until_released(released: &Notify, has_room: impl Fn() -> bool) {
    let (mut rung, [mut pause, longest]) = (std::pin::pin!(released.notified()), PAUSES);
    while timeout(pause, &mut rung).await.is_err() && !has_room() {
        pause = longest.min(2 * pause);
    }
}

/// When an answer of one pool was last read or dropped.
pub(super) struct LastRelease(Mutex<Instant>);

impl Default for LastRelease {
    fn default() -> LastRelease {
        LastRelease(Mutex::new(Instant::now()))
    }
}

impl LastRelease {
    pub fn note(&self) {
        *self.0.lock() = Instant::now();
    }

    pub fn at(&self) -> Instant {
        *self.0.lock()
    }
}

/// One source's, for one pool.
#[derive(Default)]
pub(super) struct Line {
    /// It is given out in the order of asking.
    front: tokio::sync::Mutex<()>,
    released: Notify,
    pub last_release: LastRelease,
}

impl Line {
    pub fn note_release(&self) {
        self.last_release.note();
        self.released.notify_one();
    }

    /// Waits for all who came earlier, and then until `take` gives something.
    pub async fn take_in_turn<T>(&self, take: impl Fn() -> Option<T>) -> T {
        let _front = self.front.lock().await;
        loop {
            if let Some(taken) = take() {
                return taken;
            }
            _ = timeout(LOOK_EVERY, self.released.notified()).await;
        }
    }
}
