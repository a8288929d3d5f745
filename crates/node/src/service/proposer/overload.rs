//! Refuses the writes that exceed what the log can take.
//!
//! Otherwise the queue would grow until each write had its turn just as its call timed out, and none would be answered. But a queue
//! that a burst or a pause has left is worked off, and must cost nobody a write. So only one that is long, and does not shrink
//! although batches are made, is cut short.

use super::super::Context;
use super::super::forwarder::ForwardResponse;
use super::super::pacer::log_bytes;
use super::lanes::Kind;
use super::{Proposer, QueuedWrite};
use crate::api::Error;
use crate::config::Config;
use caulk_consensus::Time;
use std::time::Duration;

/// The queue is judged over periods of at least this part of a request's timeout. Once it is cut short, it holds half a period's work, or one batch.
const PERIODS_PER_TIMEOUT: u32 = 7;
/// It must be too long after so many in a row, since the first may have been a pause.
const BAD_PERIODS: u32 = 2;

#[derive(Default)]
pub(super) struct Overload {
    /// When this period began, and what was queued then.
    began: (Time, usize),
    /// What batches have taken since.
    taken: usize,
    bad_periods: u32,
    /// How much the next batch may take. If batches are far apart, a queue that held less would make each smaller than the last.
    batch_bytes: usize,
    /// When a batch took all that was queued, if nothing has come since.
    emptied_at: Option<Time>,
    /// What they took in the last period, for each second.
    rate: f64,
    until: Time,
}

impl Overload {
    /// A rate that included an idle spell would be that of the clients, and not of the log. So all is judged afresh after one.
    fn on_write(&mut self, now: Time, config: &Config) {
        if self.emptied_at.take().is_some_and(|at| at + period(config) / 4 <= now) {
            *self = Overload { began: (now, 0), ..Overload::default() };
        }
    }

    /// A batch has `taken` so many bytes, and left others `queued`. Returns whether the queue is to be cut short.
    fn on_batch(&mut self, taken: usize, queued: usize, now: Time, config: &Config) -> bool {
        self.taken += taken;
        // A few writes arrive while a large batch is built.
        let took_all = queued <= taken / 8;
        self.batch_bytes = if took_all { self.batch_bytes.max(taken * 2) } else { taken };
        if queued == 0 {
            (self.bad_periods, self.emptied_at) = (0, self.emptied_at.or(Some(now)));
        }
        let (length, before) = (now.saturating_sub(self.began.0), self.began.1);
        if length < period(config) {
            return now < self.until;
        }
        self.rate = self.taken as f64 / length.as_secs_f64();
        let is_bad = queued > self.work_of(config.request_timeout / 3) && queued + self.taken / 4 > before;
        self.bad_periods = if is_bad { self.bad_periods.saturating_add(1) } else { 0 };
        (self.began, self.taken) = ((now, queued), 0);
        if self.bad_periods >= BAD_PERIODS {
            self.prolong(now, config);
        }
        now < self.until
    }

    /// The same for a batch that was kept small to time a round trip. It does not show how much the next may take.
    fn on_probe(&mut self, taken: usize, queued: usize, now: Time, config: &Config) -> bool {
        let (before, is_cut_short) = (self.batch_bytes, self.on_batch(taken, queued, now, config));
        self.batch_bytes = self.batch_bytes.max(before);
        is_cut_short
    }

    /// Whether a new write is refused that would wait behind so many `bytes`.
    fn turns_away(&mut self, bytes: usize, now: Time, config: &Config) -> bool {
        bytes > self.batch_bytes && self.refuses(bytes, now, config)
    }

    /// The same for one that a batch has left behind.
    fn refuses(&mut self, bytes: usize, now: Time, config: &Config) -> bool {
        let refuses = now < self.until && bytes > self.work_of(period(config) / 2);
        if refuses {
            self.prolong(now, config);
        }
        refuses
    }

    fn prolong(&mut self, now: Time, config: &Config) {
        self.until = now + config.request_timeout / 2;
    }

    fn work_of(&self, time: Duration) -> usize {
        (self.rate * time.as_secs_f64()) as usize
    }
}

fn period(config: &Config) -> Duration {
    config.request_timeout / PERIODS_PER_TIMEOUT
}

impl Proposer {
    /// Whether a write of this `kind` is to be refused now. Each kind answers only for its own queue.
    pub(super) fn is_excess(&mut self, kind: Kind, cx: &Context) -> bool {
        self.overload.on_write(cx.now, cx.config);
        let ahead = if kind == Kind::Large { self.lanes.large_bytes() } else { self.ordinary_bytes() };
        self.overload.turns_away(ahead, cx.now, cx.config)
    }

    /// A batch has taken so many `writes`, of this `weight`. The oldest of any excess are refused, since they have the least time left.
    pub(super) fn shed_excess(&mut self, writes: usize, weight: usize, cx: &mut Context) {
        let queued = self.queue.log_bytes() + self.lanes.large_bytes();
        let on_batch = if cx.replica.is_probing() { Overload::on_probe } else { Overload::on_batch };
        if !on_batch(&mut self.overload, log_bytes(writes, weight), queued, cx.now, cx.config) {
            return;
        }
        let mut refuse_if = |is_excess: bool, work: &QueuedWrite| {
            if is_excess {
                cx.forwarder.respond(work.id, ForwardResponse::Done(Err(Error::Overloaded)));
            }
            is_excess
        };
        let (now, config, mut ahead) = (cx.now, cx.config, self.ordinary_bytes());
        self.queue.ready.retain_mut(|work| {
            // A lease must not end for it.
            let may_refuse = work.kind == Kind::Ordinary && work.write.renewal().is_none();
            let is_refused = refuse_if(may_refuse && self.overload.refuses(ahead, now, config), work);
            if is_refused {
                ahead = ahead.saturating_sub(log_bytes(1, work.write.weight()));
                self.queue.bytes -= work.write.weight();
            }
            !is_refused
        });
        self.lanes.drop_large_while(|work, bytes| refuse_if(self.overload.refuses(bytes, now, config), work));
    }

    fn ordinary_bytes(&self) -> usize {
        let in_background = self.queue.in_background.map_or(0, |(_, weight)| weight);
        self.queue.log_bytes().saturating_sub(in_background.max(self.lanes.turn_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// H2527. Each burst needs two batches, and the last period has long ended when it comes.
    #[test]
    fn bursts_on_an_idle_cluster_are_no_overload() {
        let (config, mut overload) = (Config::new("n1".into(), "n1".into(), Vec::new()), Overload::default());
        for now in (1..10).map(|burst| 6000 * MS * burst) {
            overload.on_write(now, &config);
            assert!(!overload.refuses(800_000, now, &config));
            assert!(!overload.on_batch(250_000, 550_000, now + MS, &config));
            assert!(!overload.on_batch(550_000, 0, now + 50 * MS, &config));
        }
    }

    /// H2526. The log takes all that is queued, but only every 2.4 s.
    #[test]
    fn an_overload_ends_although_batches_are_far_apart() {
        let (config, mut overload) = (Config::new("n1".into(), "n1".into(), Vec::new()), Overload::default());
        let verdicts = [1, 2].map(|second| overload.on_batch(1000, 9000, 1000 * MS * second, &config));
        let admitted = Vec::from_iter((1..9).map(|batch| {
            let now = 2000 * MS + 2400 * MS * batch;
            let queued =
                (0..50).take_while(|writes| !overload.turns_away(writes * 1000, now, &config)).count();
            overload.on_batch(queued * 1000, 0, now, &config);
            queued
        }));
        assert_eq!((verdicts, admitted), ([false, true], vec![2, 5, 11, 23, 47, 50, 50, 50]));
    }

    /// H2526.
    #[test]
    fn a_write_that_comes_while_a_batch_is_built_does_not_keep_the_queue_short() {
        let (config, mut overload) = (Config::new("n1".into(), "n1".into(), Vec::new()), Overload::default());
        overload.on_batch(1000, 900_000, 5000 * MS, &config);
        overload.on_batch(1000, 900_000, 10_000 * MS, &config);
        assert!(overload.on_batch(60_000, 900, 12_000 * MS, &config));
        let is_refused = |ahead| overload.turns_away(ahead, 12_001 * MS, &config);
        assert_eq!([120_000, 120_001].map(is_refused), [false, true]);
    }

    /// H2526. The queue would otherwise begin again from the probe's size, and double only once in each long round trip.
    #[test]
    fn a_probe_does_not_shorten_the_queue() {
        let (config, mut overload) = (Config::new("n1".into(), "n1".into(), Vec::new()), Overload::default());
        overload.on_batch(130_000, 900_000, 5000 * MS, &config);
        assert!(overload.on_probe(4000, 2_000_000, 10_000 * MS, &config));
        let is_refused = |ahead| overload.turns_away(ahead, 10_001 * MS, &config);
        assert_eq!([130_000, 130_001].map(is_refused), [false, true]);
    }

    #[test]
    fn an_idle_spell_ends_an_overload() {
        let (config, mut overload) = (Config::new("n1".into(), "n1".into(), Vec::new()), Overload::default());
        let verdicts = [1, 2].map(|second| overload.on_batch(1000, 9000, 1000 * MS * second, &config));
        assert_eq!((verdicts, overload.refuses(9000, 2000 * MS, &config)), ([false, true], true));
        overload.on_batch(500, 0, 2100 * MS, &config);
        overload.on_write(2500 * MS, &config);
        assert!(!overload.refuses(9000, 2500 * MS, &config));
    }
}
