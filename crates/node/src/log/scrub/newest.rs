//! The start of the first pass, for a node whose boot has left the newest commits unread. Its vote waits for this.

use super::{Place, ScrubJob, UNITS_PER_BOUT};
use crate::config::Config;
use crate::log::{Context, Open};
use caulk_consensus::{Offset, Rng, Time};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// For how many election timeouts a node that acknowledges leaves a crowded disk to its clients and the machine's other starts.
const TIMEOUTS_OF_COURTESY: u32 = 2;
/// If it is still crowded then, the node waits for up to so many more.
const TIMEOUTS_OF_SPREAD: u32 = 1;
/// How many of its own syncs it waits for a leader that has kept its term.
const SYNCS_FOR_A_LEADER: u32 = 4;
/// A backlog begins to arrive within this many heartbeats.
const HEARTBEATS_TO_BEGIN: u32 = 2;
/// It lasts while the log grows this fast, which is about twice the reference load.
const BUSY_BYTES_PER_HEARTBEAT: u64 = 1 << 20;
/// It is taken to be over this many heartbeats after the log has stopped growing, at most.
const MOST_BUSY_HEARTBEATS: u32 = 4;

/// The moments after a node is proven, in which its clients make up for the outage.
#[derive(Clone, Copy)]
pub(super) struct Resumption {
    since: Time,
    grown_to: Offset,
    busy_until: Time,
}

impl Resumption {
    fn new(now: Time, end: Offset, config: &Config) -> Resumption {
        Resumption {
            since: now,
            grown_to: end,
            busy_until: now + config.heartbeat_interval * HEARTBEATS_TO_BEGIN,
        }
    }

    fn observe(&mut self, now: Time, end: Offset, config: &Config) {
        let heartbeats = end.saturating_sub(self.grown_to) as f64 / BUSY_BYTES_PER_HEARTBEAT as f64;
        let earned = config.heartbeat_interval.mul_f64(heartbeats.min(MOST_BUSY_HEARTBEATS.into()));
        let latest = now + config.heartbeat_interval * MOST_BUSY_HEARTBEATS;
        (self.grown_to, self.busy_until) = (end, (self.busy_until + earned).min(latest));
    }
}

/// A whole rack is proven at once, and must not read at once.
fn wait_on_a_crowded_disk(seed: u64, config: &Config) -> Duration {
    let timeout = config.election_timeout;
    timeout * TIMEOUTS_OF_COURTESY + Rng::new(seed).up_to(timeout * TIMEOUTS_OF_SPREAD)
}

impl Open {
    /// Whether the first pass, which goes backwards, has yet to get past the newest log.
    pub(in crate::log) fn owes_newest_log(&self) -> bool {
        let Place::Log(rest) = &self.scrubber.place else { return false };
        let log = self.consensus.log();
        let is_ahead = |from| from < rest.end && log.holdings().touching(from..rest.end).next().is_some();
        !self.scrubber.has_seen_everything() && log.unread().is_some_and(|unread| is_ahead(unread.start))
    }

    /// Tells consensus once the start's verifying is over.
    pub(in crate::log) fn review_unread(&mut self, context: &Context) {
        let scrubber = &self.scrubber;
        let has_read_all = scrubber.has_seen_everything() || matches!(scrubber.place, Place::Fill(_));
        if self.consensus.log().unread().is_some()
            && !self.owes_newest_log()
            && (has_read_all || scrubber.thorough_until <= context.now())
        {
            self.consensus.handle_read(context.now());
        }
    }

    pub(super) fn job_before_a_vote(&mut self, context: &mut Context) -> Option<ScrubJob> {
        let now = context.now();
        let makes_way = self.consensus.is_about_to_acknowledge() || now < self.makes_way_until(context);
        self.scrubber.makes_way.store(makes_way, Relaxed);
        if now < self.scrubber.pacing.due_at() {
            return None;
        }
        if makes_way {
            self.scrubber.pacing.put_off_until(now + context.config.heartbeat_interval / 8);
            return None;
        }
        let job = self.next_job(context, UNITS_PER_BOUT)?;
        self.scrubber.pacing.begin_job(now);
        Some(job)
    }

    /// A node that acknowledges needs its vote only if there is to be an election.
    fn makes_way_until(&mut self, context: &Context) -> Time {
        let (consensus, config) = (&self.consensus, &context.config);
        if !consensus.is_proven() {
            return Time::ZERO;
        }
        let (now, end) = (context.now(), consensus.log().end().end);
        let resumption = self.scrubber.resumption.get_or_insert(Resumption::new(now, end, config));
        match consensus.leader() {
            Some(_) => resumption.observe(now, end, config),
            None => *resumption = Resumption { since: resumption.since, ..Resumption::new(now, end, config) },
        }
        let Resumption { since, busy_until, .. } = *resumption;
        let longest = config.election_timeout * TIMEOUTS_OF_COURTESY;
        match consensus.leader() {
            Some(_) if consensus.recent_congestion().is_zero() => busy_until.min(since + longest),
            Some(_) => since + wait_on_a_crowded_disk(self.opening, config),
            None => {
                since
                    + (consensus.sync_time() * SYNCS_FOR_A_LEADER)
                        .max(config.heartbeat_interval / 4)
                        .min(longest)
            }
        }
    }
}

#[test]
fn a_backlog_lasts_while_the_log_grows_faster_than_any_usual_load() {
    let config = Config::new("n1".into(), "N1".into(), Vec::new());
    let ends_at = |megabytes_per_s: u64| {
        let mut resumption = Resumption::new(Time::ZERO, 0, &config);
        (0..).find(|&ms| {
            resumption.observe(Time::from_millis(ms), ms.min(1500) * megabytes_per_s * 1000, &config);
            resumption.busy_until <= Time::from_millis(ms)
        })
    };
    assert_eq!([0, 5, 22].map(ends_at), [200, 383, 1900].map(Some));
}

#[test]
fn a_rack_on_a_crowded_disk_does_not_read_at_once() {
    let (config, mut by_fifth) = (Config::new("n1".into(), "N1".into(), Vec::new()), [0; 16]);
    (0..600).for_each(|seed| by_fifth[wait_on_a_crowded_disk(seed, &config).as_millis() as usize / 200] += 1);
    assert!(by_fifth[..10] == [0; 10] && by_fifth.iter().all(|&nodes| nodes < 160), "{by_fifth:?}");
}
