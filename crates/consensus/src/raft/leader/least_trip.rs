//! R14: how long a majority take to hold even a small batch.
//!
//! A long round trip may come of a queue or of a slow sync, and one size of batch cannot tell which. A shorter backlog cures the first, and
//! only starves the second. So a leader that is held back by long round trips lets the queue drain, and times one small batch alone.

use crate::{Offset, Time};
use std::time::Duration;

/// The time between such probes. Each leaves a majority idle for one short round trip.
const PROBE_EVERY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct LeastTrip {
    /// By the last two batches that went alone. One may have met a save, or the end of a segment.
    samples: [Duration; 2],
    timed: Option<Timed>,
    is_probing: bool,
    probe_at: Time,
}

#[derive(Clone, Copy)]
struct Timed {
    end: Offset,
    sent_at: Time,
    /// Nothing was ahead of it, and it was as small as could be. So its time is the majority's own, which may have grown.
    is_alone: bool,
    /// One large write may be too much for a narrow disk, so only this part of its time counts.
    divisor: u32,
}

impl LeastTrip {
    pub fn get(&self) -> Duration {
        self.samples[0].min(self.samples[1])
    }

    pub fn is_probing(&self) -> bool {
        self.is_probing
    }

    /// The log has grown by `bytes` to `end`, and a majority have it up to `held`. Any disk writes `small` bytes quickly.
    pub fn on_batch(&mut self, bytes: u64, end: Offset, held: Offset, small: u64, now: Time) {
        let is_alone = end - bytes <= held && (self.is_probing || bytes <= small / 4);
        let divisor = bytes.div_ceil(small).clamp(1, u32::MAX.into()) as u32;
        self.timed.get_or_insert(Timed { end, sent_at: now, is_alone, divisor });
    }

    /// A majority have it up to `held`. A round trip that is `too_long` calls for a probe. Returns whether one has just ended.
    pub fn on_held(&mut self, held: Offset, too_long: Duration, now: Time) -> bool {
        let Some(timed) = self.timed.take_if(|timed| timed.end <= held) else { return false };
        let took = now.saturating_sub(timed.sent_at);
        if !timed.is_alone {
            self.samples = self.samples.map(|sample| sample.min(took));
            self.is_probing |= took > too_long && self.probe_at <= now;
            return false;
        }
        self.samples = [self.samples[1], took / timed.divisor];
        let was_probing = self.is_probing;
        if was_probing {
            // A time that has doubled is taken again at once.
            (self.is_probing, self.probe_at) = (self.samples[1] > self.samples[0] * 2, now + PROBE_EVERY);
        }
        was_probing
    }
}
