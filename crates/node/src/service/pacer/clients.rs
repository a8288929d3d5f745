//! Tells clients that wait for each answer from writes that come at their own pace.
//!
//! A fixed number of clients that each wait (a closed loop) have no more to send between beats, and would only be slowed by
//! them. So now and then the leader leaves the beat out for a few batches, and looks whether more requests come. Chance can
//! mislead one such trial, so a verdict lasts only briefly until another has agreed with it.

use caulk_consensus::Time;
use std::time::Duration;

/// A rate is taken over at least this many batches and requests.
const SAMPLE_BATCHES: u32 = 8;
const SAMPLE_REQUESTS: usize = 100;
/// The first batches after the beat has begun or stopped are not counted.
const SETTLING_BATCHES: u32 = 2;
/// Nor is one that follows a longer pause than this, which no beat has caused.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// Two rates differ if they are apart by this share, and by this many standard deviations.
const LEAST_DIFFERENCE: f64 = 0.15;
const DEVIATIONS: f64 = 2.5;
/// A new verdict lasts as long as its sample on the beat, within these bounds.
const VERDICT_LASTS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));
/// One that repeats the last has this many times that.
const REPEATED_VERDICT_LASTS: u32 = 32;
/// Chance changes no rate by this factor. A verdict ends early if its own does, since the clients may then be others.
const BEYOND_CHANCE: f64 = 2.0;
/// A trickle has many batches of one write too, so only this many in a row stop the beat.
const LONE_BATCHES: u32 = 4;

pub(super) struct Clients {
    /// How many batches in a row were for one request, with none coming while they were under way.
    lone_batches: u32,
    sample: Sample,
    verdict: Verdict,
    /// During a trial, in which the leader does the opposite of its verdict: the last sample before that.
    trial: Option<Sample>,
}

#[derive(Default)]
struct Sample {
    batches: u32,
    requests: usize,
    time: Duration,
}

#[derive(Default)]
struct Verdict {
    is_closed_loop: bool,
    rate: f64,
    until: Time,
}

impl Default for Clients {
    fn default() -> Clients {
        Clients {
            lone_batches: LONE_BATCHES,
            sample: Sample::default(),
            verdict: Verdict::default(),
            trial: None,
        }
    }
}

impl Sample {
    fn rate(&self) -> f64 {
        self.requests as f64 / self.time.as_secs_f64()
    }

    fn is_faster_than(&self, other: &Sample) -> bool {
        let deviation = (1.0 / self.requests as f64 + 1.0 / other.requests as f64).sqrt();
        self.rate() > other.rate() * (1.0 + LEAST_DIFFERENCE.max(DEVIATIONS * deviation))
    }
}

impl Clients {
    pub fn arrived(&mut self, is_alone: bool) {
        self.lone_batches *= u32::from(is_alone);
    }

    pub fn executed(&mut self, is_alone: bool) {
        self.lone_batches = if is_alone { self.lone_batches.saturating_add(1) } else { 0 };
    }

    /// While the machine called for a beat, a batch has `gathered` so many `requests` in so much time.
    pub fn gathered(&mut self, now: Time, requests: usize, time: Duration) {
        let sample = &mut self.sample;
        sample.batches += 1;
        if sample.batches > SETTLING_BATCHES && time < LONGEST_PAUSE {
            (sample.requests, sample.time) = (sample.requests + requests, sample.time + time);
        }
        if sample.batches >= SETTLING_BATCHES + SAMPLE_BATCHES && sample.requests >= SAMPLE_REQUESTS {
            let sample = std::mem::take(sample);
            match self.trial.take() {
                Some(before) => self.verdict.review(now, &before, &sample),
                None => self.trial = Some(sample).filter(|sample| self.verdict.is_over(now, sample)),
            }
        }
    }

    /// Whether there seems to be just one.
    pub fn is_lone(&self) -> bool {
        self.lone_batches > 0
    }

    pub fn wait_for_answers(&self) -> bool {
        self.lone_batches >= LONE_BATCHES || self.verdict.is_closed_loop != self.trial.is_some()
    }
}

impl Verdict {
    fn is_over(&self, now: Time, sample: &Sample) -> bool {
        now >= self.until || !(self.rate / BEYOND_CHANCE..self.rate * BEYOND_CHANCE).contains(&sample.rate())
    }

    fn review(&mut self, now: Time, before: &Sample, trial: &Sample) {
        let (on_beat, off_beat) = if self.is_closed_loop { (trial, before) } else { (before, trial) };
        let is_closed_loop = off_beat.is_faster_than(on_beat);
        let lasts = if is_closed_loop == self.is_closed_loop { REPEATED_VERDICT_LASTS } else { 1 };
        let rate = if is_closed_loop { off_beat.rate() } else { on_beat.rate() };
        let until = now + on_beat.time.clamp(VERDICT_LASTS.0, VERDICT_LASTS.1) * lasts;
        *self = Verdict { is_closed_loop, rate, until };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of each minute, in percent, that is spent on a beat of 10 ms and not with a batch every 2 ms. In each minute
    /// there are so many clients that wait, and so many other writes a millisecond.
    fn shares_on_the_beat<const N: usize>(minutes: [(usize, usize); N]) -> [usize; N] {
        let (mut clients, mut now) = (Clients::default(), Time::ZERO);
        clients.executed(false);
        minutes.map(|(waiting, steady)| {
            let (end, mut on_beat) = (now + Duration::from_secs(60), 0);
            while now < end {
                let ms = if clients.wait_for_answers() { 2 } else { 10 };
                let time = Duration::from_millis(ms as u64);
                (now, on_beat) = (now + time, on_beat + usize::from(ms == 10));
                clients.gathered(now, waiting + steady * ms, time);
            }
            on_beat / 60
        })
    }

    #[test]
    fn the_beat_is_kept_only_while_it_costs_the_clients_no_requests() {
        let shares = shares_on_the_beat([(0, 8), (16, 0), (1, 8), (16, 1)]);
        assert!(matches!(shares, [95..=100, 0..5, 80..=100, 0..5]), "{shares:?}");
    }
}
