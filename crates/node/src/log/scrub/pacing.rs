//! When the scrubber reads next, and how much.
//!
//! The first pass covers what the boot had no time for, and goes as fast as the machine's budget lets it. Later passes
//! are a trickle. Damage comes in bouts, so the trickle is fastest after a start or a find, and then slows. But it
//! never slows so far that two passes would take longer than `--scrub-interval`: only the budget can make them late.

use caulk_consensus::Time;
use std::time::Duration;

/// Between two jobs.
const TRICKLE: Pause = Pause { least: Duration::from_millis(500), most: Duration::from_secs(7), part: 64 };
/// Between two passes.
const REST: Pause = Pause { least: Duration::from_secs(5), most: Duration::from_secs(600), part: 2 };
/// On a slow disk the pause between two jobs grows towards this one, to be so many times as long as the read.
const SLOW_TRICKLE: Pause = Pause { least: Duration::ZERO, most: Duration::from_secs(20), part: 16 };
const PAUSE_PER_READ: u32 = 100;
/// A pass is planned to end after this much of the interval. What is written as one begins is read as the next ends, so
/// two must fit. The rest is slack, for a busy disk or a state that grew.
const PLANNED_PERCENT: u32 = 45;

/// Within its bounds, a pause is one `part`th of the time since the disk was opened or damage was last found.
struct Pause {
    least: Duration,
    most: Duration,
    part: u32,
}

pub struct Pacing {
    interval: Duration,
    /// `Time::MAX` while a job is running.
    due_at: Time,
    job_began_at: Time,
    /// When the last pass ended, or the disk was opened.
    pass_began_at: Time,
    /// When the last pass began. Every byte has been read or written since.
    checked_since: Time,
    passes: u64,
    /// About how many I/O units this pass has still to read. It is not kept up during the first.
    units_left: u64,
    /// The units of the last job that was not much smaller than those before it, and how long it took.
    measured: Option<(u64, Duration)>,
    calm_since: Time,
    has_met_damage: bool,
}

impl Pacing {
    pub fn new(now: Time, interval: Duration) -> Pacing {
        Pacing {
            interval,
            due_at: now,
            job_began_at: now,
            pass_began_at: now,
            checked_since: now,
            passes: 0,
            units_left: 0,
            measured: None,
            calm_since: now,
            has_met_damage: false,
        }
    }

    pub fn due_at(&self) -> Time {
        self.due_at
    }

    pub fn passes(&self) -> u64 {
        self.passes
    }

    pub fn calm_since(&self) -> Time {
        self.calm_since
    }

    pub fn has_met_damage(&self) -> bool {
        self.has_met_damage
    }

    /// Whether some byte may have gone unread for longer than the interval.
    pub fn is_overdue(&self, now: Time) -> bool {
        now - self.checked_since > self.interval
    }

    /// How long so many `units` of it will take at the last job's pace, or at the present one's, if that is already slower.
    pub fn first_pass_left(&self, now: Time, units: u64) -> Option<Duration> {
        let (done, took) = self.measured.filter(|_| self.passes == 0)?;
        let running = if self.due_at == Time::MAX { now - self.job_began_at } else { Duration::ZERO };
        let pace = took.max(running);
        Some(pace.mul_f64(units as f64 / done as f64).saturating_sub(running))
    }

    pub fn put_off_until(&mut self, time: Time) {
        self.due_at = time;
    }

    /// Whether the next job can still wait for a disk that is busy.
    pub fn has_slack(&self, now: Time) -> bool {
        self.passes > 0 && now < (self.job_began_at + SLOW_TRICKLE.most).min(self.latest_start())
    }

    /// How many units the next job should read: one, unless the jobs would then have to follow each other closely.
    pub fn units_per_job(&self, now: Time) -> u64 {
        let jobs = (self.planned_end().saturating_sub(now).as_millis() / TRICKLE.least.as_millis()) as u64;
        if self.passes == 0 || jobs == 0 { u64::MAX } else { self.units_left.div_ceil(jobs).max(1) }
    }

    pub fn begin_job(&mut self, now: Time) {
        (self.due_at, self.job_began_at) = (Time::MAX, now);
    }

    pub fn end_job(&mut self, now: Time, units: u64) {
        self.units_left = self.units_left.saturating_sub(units);
        if self.measured.is_none_or(|(most, _)| 2 * units > most) {
            self.measured = Some((units, now - self.job_began_at));
        }
        self.due_at = now;
        if self.passes > 0 {
            let earned = now + (now - self.job_began_at) * PAUSE_PER_READ;
            let gentle = self.after(SLOW_TRICKLE, now).min(earned).max(self.after(TRICKLE, now));
            self.due_at = gentle.min(self.latest_start());
        }
    }

    /// The next pass has about so many `units` to read.
    pub fn end_pass(&mut self, now: Time, units: u64) {
        self.checked_since = self.pass_began_at;
        (self.passes, self.pass_began_at, self.units_left) = (self.passes + 1, now, units);
        self.due_at = self.after(REST, now).min(now + self.interval / 16);
        self.job_began_at = self.due_at;
    }

    pub fn on_damage(&mut self, now: Time) {
        (self.calm_since, self.has_met_damage) = (now, true);
        if self.due_at != Time::MAX {
            self.due_at = self.due_at.min(now + REST.least);
        }
    }

    fn after(&self, pause: Pause, now: Time) -> Time {
        now + ((now - self.calm_since) / pause.part).clamp(pause.least, pause.most)
    }

    fn planned_end(&self) -> Time {
        self.pass_began_at + self.interval / 100 * PLANNED_PERCENT
    }

    /// When the next job must begin, if those that are left are to be spread evenly over the time that is left.
    fn latest_start(&self) -> Time {
        let jobs = self.units_left.div_ceil(self.units_per_job(self.job_began_at)) + 1;
        self.job_began_at
            + self.planned_end().saturating_sub(self.job_began_at) / jobs.min(u32::MAX.into()) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// Runs a pass on a disk that has been calm for a week. Returns how long it took, and its largest job.
    fn pass(units: u64, interval: Duration, per_unit: Duration, is_busy: bool) -> (Duration, u64) {
        let (mut pacing, start) = (Pacing::new(Time::ZERO, interval), 168 * HOUR);
        pacing.end_pass(start, units);
        pacing.end_pass(start, units);
        let (mut now, mut left, mut largest) = (start, units, 0);
        while left > 0 {
            now = now.max(pacing.due_at());
            while is_busy && pacing.has_slack(now) {
                now += Duration::from_secs(1);
            }
            let job = pacing.units_per_job(now).min(left);
            pacing.begin_job(now);
            (now, left, largest) = (now + per_unit * job as u32, left - job, largest.max(job));
            pacing.end_job(now, job);
        }
        assert_eq!(pacing.is_overdue(now), now - start > interval);
        (now - start, largest)
    }

    #[test]
    fn two_passes_end_within_the_interval_however_much_there_is_and_even_on_a_busy_disk() {
        for (units, interval) in [(1, HOUR), (2400, HOUR), (100_000, HOUR), (2400, HOUR / 120)] {
            for is_busy in [false, true] {
                let (took, _) = pass(units, interval, Duration::from_millis(2), is_busy);
                assert!(2 * took < interval, "{units} units took {took:?}");
            }
        }
    }

    #[test]
    fn the_usual_log_is_read_one_unit_at_a_time_over_most_of_its_time() {
        let (took, largest) = pass(2400, HOUR, Duration::from_millis(2), false);
        assert!(took > HOUR * 2 / 5 && largest == 1, "{took:?}, {largest}");
    }

    #[test]
    fn what_a_pass_left_out_is_overdue_an_interval_after_it_began() {
        let mut pacing = Pacing::new(Time::ZERO, HOUR);
        pacing.end_pass(HOUR * 3 / 4, 1);
        assert!(!pacing.is_overdue(HOUR) && pacing.is_overdue(HOUR * 5 / 4));
    }

    #[test]
    fn the_rest_of_the_first_pass_is_reckoned_from_the_last_job_or_a_slower_one_that_runs() {
        let (mut pacing, second) = (Pacing::new(Time::ZERO, HOUR), Duration::from_secs(1));
        assert_eq!(pacing.first_pass_left(second, 100), None);
        pacing.begin_job(second);
        pacing.end_job(3 * second, 10);
        pacing.begin_job(3 * second);
        assert_eq!(pacing.first_pass_left(4 * second, 90), Some(17 * second));
        assert_eq!(pacing.first_pass_left(13 * second, 90), Some(80 * second));
        pacing.end_pass(20 * second, 100);
        assert_eq!(pacing.first_pass_left(20 * second, 100), None);
    }

    #[test]
    fn a_pass_that_the_budget_holds_back_is_overdue() {
        assert!(pass(2400, HOUR, Duration::from_secs(2), false).0 > HOUR);
    }
}
