//! R14: a leader whose clients flood its disk asks not to be suspected early.
//!
//! It is silent while it syncs a batch, or makes a segment that the log has outrun. Under a flood that takes longer than a busy
//! leader is allowed. Its successor would get the same flood, so one client could cause election after election.

use super::Leader;
use crate::Time;
use crate::context::Context;
use crate::message::AppendPayload;

/// In election timeouts. The disk stays busy after the last large batch, with the next segments and a checkpoint.
const LASTS: u32 = 3;

#[derive(Default)]
pub struct Flood {
    until: Time,
}

impl Flood {
    /// While a disk keeps up with ordinary writes, a batch is a small part of an I/O unit. A huge one has its own allowance.
    pub fn on_batch(&mut self, bytes: u64, cx: &Context) {
        if bytes >= cx.config.io_unit_bytes / 2 && cx.long_write.is_none() {
            self.until = cx.now + cx.config.election_timeout * LASTS;
        }
    }

    pub fn lasts(&self, now: Time) -> bool {
        now < self.until
    }
}

impl Leader {
    /// Large writes of so many `bytes` are about to be proposed. If they begin a flood, tells the followers, and returns true.
    pub fn warn_of_flood(&mut self, bytes: u64, cx: &mut Context) -> bool {
        if self.flood.lasts(cx.now) {
            return false;
        }
        self.flood.on_batch(bytes, cx);
        let begins = self.flood.lasts(cx.now);
        if begins {
            self.stay_busy(cx);
            self.alive(cx).iter().for_each(|peer| self.send_append(peer, AppendPayload::Nothing, cx));
        }
        begins
    }
}
