//! Finds out how much background work the disk can take, as congestion control does for a link (journal/sharing-the-disk.md).
//!
//! The *spare* rate is what the disk gets through without holding up the logs. It falls when their syncs take longer than the *base*, by
//! more than an allowance, and rises otherwise.
//! The base is what they take without background work. So a disk that is slow by nature, or busy with other programs, is not mistaken
//! for one that we crowd.
//!
//! Times are in seconds, and rates in bytes a second.

use std::time::Duration;

/// While clients write, a background call is made in pieces of this size, one after another.
pub(super) const PIECE_BYTES: usize = 256 << 10;
/// The rate changes once in this time.
const EPOCH: f64 = 0.05;
/// The rate begins here, and returns here while nothing speaks against it. It goes higher only as it is used.
pub(super) const FIRST_RATE: f64 = 1e9;
pub(super) const LEAST_RATE: f64 = 2e6;
/// In one epoch it is multiplied by something between these.
const SHARPEST_FALL: f64 = 0.5;
const STEEPEST_RISE: f64 = 1.25;
/// Background work may add this much to a sync, or half of the base. On a slow disk it may add the time of one piece, up to a bound.
const LEAST_ALLOWANCE: f64 = 0.002;
const LONGEST_PIECE: f64 = 0.02;
/// A node's syncs count as late by so many allowances at most, so that one that was paused does not speak for the machine.
const MOST_ALLOWANCES: f64 = 4.0;
/// A sync that is late by so many allowances shows that clients have a backlog.
const BACKLOG_ALLOWANCES: f64 = 2.0;
/// A larger write takes long by itself, so its lateness counts for less.
const SMALL_WRITE_BYTES: f64 = 262_144.0;
/// How long the base takes to follow the syncs. It rises slowly, so that the backlog after an outage does not pass for the disk's nature.
const BASE_FALLS_IN: f64 = 1.0;
const BASE_RISES_IN: f64 = 15.0;
/// Whatever the syncs take, the machine may have one background call in flight for this part of the time.
const FLOOR_OF_TIME: f64 = 0.125;
/// And it may move this part of what the logs do, since checkpoints and scrubbing grow with those.
const FLOOR_OF_LOGS: f64 = 0.04;
/// The sums over recent work fade in this time. Those over calls say nothing once they are down to so many bytes.
const MEMORY: f64 = 0.25;
const FORGOTTEN_BYTES: f64 = 1000.0;
/// With no sync for this long, the spare rate rises again. Before that, silence may be a stall.
const SILENCE: f64 = 0.2;
/// With none for this long, no client is taken to be writing.
const IDLE: f64 = 2.0;

/// Some of a log's syncs, each with the writes that it covered.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Syncs {
    pub count: u32,
    pub bytes: u64,
    pub time: Duration,
}

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
struct Epoch {
    length: f64,
    syncs: f64,
    /// The sum over those syncs of what each took beyond the base.
    lateness: f64,
    urgent_bytes: f64,
    spare_bytes: f64,
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub(super) struct Steering {
    spare: f64,
    base: Option<f64>,
    /// Of the syncs in the last epoch that had any, in allowances.
    lateness: f64,
    since_sync: f64,
    /// What recent background calls have moved, and how long they took.
    calls: (f64, f64),
    /// What the logs have written lately.
    log_bytes: f64,
    epoch: Epoch,
}

impl Default for Steering {
    fn default() -> Steering {
        let (spare, epoch) = (FIRST_RATE, Epoch::default());
        Steering {
            spare,
            base: None,
            lateness: 0.0,
            since_sync: IDLE,
            calls: (0.0, 0.0),
            log_bytes: 0.0,
            epoch,
        }
    }
}

impl Steering {
    pub fn adds_up(&self) -> bool {
        (LEAST_RATE..1e15).contains(&self.spare) && (0.0..1e6).contains(&self.base())
    }

    pub fn spare(&self) -> f64 {
        self.spare
    }

    pub fn base(&self) -> f64 {
        self.base.unwrap_or(0.0)
    }

    /// How many bytes may be in flight, at no more than the rate `most`. A write of the log and its sync may each have to wait for those.
    pub fn window(&self, most: f64) -> f64 {
        self.spare.min(most) * (self.base() + LEAST_ALLOWANCE / 2.0)
    }

    pub fn are_clients_writing(&self) -> bool {
        self.since_sync < IDLE
    }

    pub fn have_clients_a_backlog(&self) -> bool {
        self.since_sync < SILENCE && self.lateness > BACKLOG_ALLOWANCES
    }

    /// How quickly one background call moves its bytes, its wait in the disk's queue included.
    pub fn speed_of_a_call(&self) -> Option<f64> {
        (self.calls.0 > FORGOTTEN_BYTES).then(|| self.calls.0 / self.calls.1.max(1e-6))
    }

    fn allowance(&self) -> f64 {
        let piece = PIECE_BYTES as f64 / ((self.calls.0 + self.log_bytes) / MEMORY);
        LEAST_ALLOWANCE.max(self.base() / 2.0).max(piece.min(LONGEST_PIECE))
    }

    pub fn note_syncs(&mut self, Syncs { count, bytes, time }: Syncs) {
        let (count, bytes) = (f64::from(count), bytes as f64);
        let mean = time.as_secs_f64() / count;
        let late = (mean - *self.base.get_or_insert(mean)) * (SMALL_WRITE_BYTES * count / bytes).min(1.0);
        self.epoch.lateness += count * late.min(MOST_ALLOWANCES * self.allowance());
        self.epoch.syncs += count;
        self.log_bytes += bytes;
        self.since_sync = 0.0;
    }

    pub fn note_call(&mut self, bytes: usize, time: Duration) {
        self.calls = (self.calls.0 + bytes as f64, self.calls.1 + time.as_secs_f64());
    }

    /// So much time has `passed`, in which urgent work and the rest were granted so many bytes.
    pub fn advance(&mut self, passed: f64, urgent_bytes: u64, spare_bytes: u64) {
        self.since_sync += passed;
        self.epoch.length += passed;
        self.epoch.urgent_bytes += urgent_bytes as f64;
        self.epoch.spare_bytes += spare_bytes as f64;
        if self.epoch.length >= EPOCH {
            let epoch = std::mem::take(&mut self.epoch);
            let kept = (-epoch.length / MEMORY).exp();
            self.calls = (self.calls.0 * kept, self.calls.1 * kept);
            self.log_bytes *= kept;
            self.steer(&epoch);
        }
    }

    fn steer(&mut self, epoch: &Epoch) {
        let used = epoch.spare_bytes / epoch.length;
        let floor = (self.speed_of_a_call().unwrap_or(0.0) * FLOOR_OF_TIME)
            .max(self.log_bytes / MEMORY * FLOOR_OF_LOGS)
            .max(LEAST_RATE);
        if epoch.syncs > 0.0 {
            let late = epoch.lateness / epoch.syncs;
            self.lateness = late / self.allowance();
            // Only a delay that giving way has not cured can be the disk's own.
            let has_given_way = used + epoch.urgent_bytes / epoch.length < 1.5 * floor;
            let follows_in = match late < 0.0 {
                true => BASE_FALLS_IN,
                false if has_given_way => BASE_RISES_IN,
                false => f64::INFINITY,
            };
            self.base = Some((self.base() + late * epoch.length.min(BASE_FALLS_IN) / follows_in).max(0.0));
        } else if self.since_sync < SILENCE {
            return;
        } else {
            self.lateness = 0.0;
        }
        let factor =
            (1.0 + (1.0 - self.lateness) * (STEEPEST_RISE - 1.0)).clamp(SHARPEST_FALL, STEEPEST_RISE);
        // An epoch lasts until somebody looks, which on a quiet machine may be long.
        let factor = factor.max(factor.powf(epoch.length / EPOCH));
        self.spare = (self.spare * factor).min(FIRST_RATE.max(2.0 * used)).max(floor);
    }
}
