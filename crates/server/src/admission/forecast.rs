//! How many calls a node may hold, if one more is to be answered well within its client's deadline.
//!
//! A call that is answered after its deadline has cost as much as any other, and gained nothing. So when many have just been slow,
//! their times show what each place in the line costs, and a call that would wait for too long is refused before it costs anything.
//!
//! Small calls overtake large ones, so a call is judged only by others of its method that have about its deadline.
//!
//! Calls may also be slow whatever the line, for distance or a slow disk. That shows once the line has been cut to no avail, and
//! nothing is refused then for as long as they take about that time.
//!
//! Only answers count. Without a leader there are none, and a shorter line would not help. The forecast lasts only as long as those
//! answers took, so nothing of an overload outlasts it. See journal/deadlines-under-overload.md.

use parking_lot::Mutex;
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// A shorter line is never too long, and is not why a call was slow.
pub(super) const SHORT_LINE: usize = 128;
/// A call is let in if it is expected to take at most this part of its time. It may have spent some on its way here.
const EXPECTED_DIVISOR: u32 = 2;
/// One that took this part was slow.
const SLOW_DIVISOR: u32 = 4;
/// One that took this part was quick. If none lately was, distance or slow disks may be the cause, and a shorter line would not help.
const QUICK_DIVISOR: u32 = 8;
/// Refusals then begin only once calls take longer than they may be expected to. They go on down to this part of that.
const GOES_ON_FROM: f64 = 0.8;
/// A cut was to no avail if the line is down to the first part of what it was, and calls still take the second.
const IN_VAIN: (f64, f64) = (0.9, 0.97);
/// They then count as unchanged within this factor, unless they come as near to their deadlines.
const UNCHANGED: f64 = 1.15;
/// It takes so many slow answers, since a few large lists are slow without any line.
const SLOW_ANSWERS: u32 = 32;
/// And they must keep coming for this part of the time that they took. After a stall they all come at once.
const LASTING_DIVISOR: u32 = 4;

/// A call whose client waits only so long.
#[derive(Clone, Copy)]
pub(crate) struct Hurried {
    pub method: &'static str,
    pub allowed: Duration,
}

#[derive(Default)]
pub(super) struct Forecast(Mutex<HashMap<(&'static str, u32), State>>);

#[derive(Default)]
struct State {
    /// The time for each place in the line, and until when that holds.
    verdict: Option<(Duration, Instant)>,
    sample: Option<Sample>,
    quick_at: Option<Instant>,
    /// The longest line since refusals began, and how long calls took with that.
    before_the_cut: (u64, Duration),
    /// What calls have been found to take with any line.
    floor: Option<Duration>,
}

/// The slow answers since the last verdict.
struct Sample {
    began: Instant,
    answers: u32,
    took: Duration,
    places: u64,
    /// The other answers in that time.
    prompt: u32,
}

impl Hurried {
    /// Deadlines count as alike within a factor of four. So there are few kinds, whatever clients send.
    fn kind(self) -> (&'static str, u32) {
        (self.method, (self.allowed.as_millis() + 1).ilog(4))
    }
}

impl Sample {
    fn usual(&self) -> Duration {
        self.took / self.answers
    }
}

impl Forecast {
    /// A call that came when the node had so many `others` has been answered.
    pub fn note(&self, call: Hurried, others: usize, took: Duration, now: Instant) {
        if others < SHORT_LINE {
            return;
        }
        let mut kinds = self.0.lock();
        let State { verdict, sample, quick_at, before_the_cut, floor } =
            kinds.entry(call.kind()).or_default();
        if took < call.allowed / QUICK_DIVISOR {
            (*quick_at, *floor) = (Some(now), None);
        }
        sample.take_if(|sample| sample.began + 2 * sample.usual() < now);
        if took < call.allowed / SLOW_DIVISOR {
            return sample.iter_mut().for_each(|sample| sample.prompt += 1);
        }
        let it = sample.get_or_insert(Sample {
            began: now,
            answers: 0,
            took: Duration::ZERO,
            places: 0,
            prompt: 0,
        });
        (it.answers, it.took, it.places) = (it.answers + 1, it.took + took, it.places + others as u64);
        let lasted = now.saturating_duration_since(it.began);
        if let Some(it) =
            sample.take_if(|it| it.answers >= SLOW_ANSWERS && lasted >= it.usual() / LASTING_DIVISOR)
        {
            // Either alone can be too high: the first if a burst meets a long link, and the second if the line has other kinds.
            let per_place = it.took.div_f64(it.places as f64).min(lasted / it.answers);
            let (line, goes_on) =
                (it.places / u64::from(it.answers), verdict.is_some_and(|(_, until)| now < until));
            if !goes_on || line > before_the_cut.0 {
                *before_the_cut = (line, it.usual());
            } else if line as f64 <= before_the_cut.0 as f64 * IN_VAIN.0
                && it.usual() >= before_the_cut.1.mul_f64(IN_VAIN.1)
            {
                *floor = Some(it.usual());
            }
            floor.take_if(|floor| {
                let near =
                    floor.div_f64(UNCHANGED)..floor.mul_f64(UNCHANGED).min(call.allowed.div_f64(UNCHANGED));
                !near.contains(&it.usual())
            });
            let part = if goes_on { GOES_ON_FROM } else { 1.0 };
            let is_line = quick_at.is_some_and(|at| now < at + 2 * it.usual())
                || it.usual() >= (call.allowed / EXPECTED_DIVISOR).mul_f64(part);
            *verdict = (is_line && floor.is_none() && it.answers > it.prompt)
                .then_some((per_place, now + it.usual()));
        }
    }

    /// `None` if nothing speaks against any number.
    pub fn longest_line(&self, call: Hurried, now: Instant) -> Option<usize> {
        let (per_place, _) = self.0.lock().get(&call.kind())?.verdict.filter(|&(_, until)| now < until)?;
        Some(((call.allowed / EXPECTED_DIVISOR).div_duration_f64(per_place) as usize).max(SHORT_LINE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    const ALLOWED: Duration = Duration::from_secs(1);
    const PUT: Hurried = Hurried { method: "Put", allowed: ALLOWED };
    const MS: Duration = Duration::from_millis(1);

    /// It executes calls in order, each no sooner than `distance` after it came, and also those whose clients have given up.
    struct Cluster {
        forecast: Forecast,
        now: Instant,
        distance: Duration,
        line: VecDeque<(Instant, usize)>,
    }

    impl Cluster {
        fn new(distance: Duration) -> Cluster {
            Cluster { forecast: Forecast::default(), now: Instant::now(), distance, line: VecDeque::new() }
        }

        /// Both rates are for a millisecond. Returns how many calls were answered in time, and how many refused.
        fn run(&mut self, offered: usize, executed: usize, millis: usize) -> (usize, usize) {
            let (mut in_time, mut refused) = (0, 0);
            for _ in 0..millis {
                self.now += MS;
                let longest = self.forecast.longest_line(PUT, self.now).unwrap_or(usize::MAX);
                let taken = offered.min(longest.saturating_sub(self.line.len()));
                refused += offered - taken;
                (0..taken).for_each(|_| self.line.push_back((self.now, self.line.len())));
                for _ in 0..executed {
                    let due = self.line.pop_front_if(|(came, _)| *came + self.distance <= self.now);
                    let Some((came, others)) = due else { break };
                    self.forecast.note(PUT, others, self.now - came, self.now);
                    in_time += usize::from(self.now - came <= ALLOWED);
                }
            }
            (in_time, refused)
        }
    }

    #[test]
    fn an_overloaded_cluster_answers_in_time_and_is_well_within_a_second_afterwards() {
        for (peak, times) in [(1, 3), (10, 3), (100, 2), (10, 10)] {
            let mut cluster = Cluster::new(MS);
            let (in_time, _) = cluster.run(times * peak, peak, 15_000);
            assert!(in_time > peak * 15_000 * 8 / 10, "{in_time} at {times} times {peak}");
            cluster.run(0, peak, 1000);
            assert_eq!(cluster.run(peak, peak, 1000), (peak * 999, 0));
        }
    }

    #[test]
    fn distance_alone_refuses_nothing() {
        assert_eq!(Cluster::new(450 * MS).run(10, 100, 15_000).1, 0);
    }

    /// H3082.
    #[test]
    fn calls_that_are_slow_with_any_line_are_soon_let_in_again_and_an_overload_is_still_noticed() {
        for distance in [550, 600, 700, 800] {
            let mut cluster = Cluster::new(MS);
            cluster.run(10, 100, 1000);
            cluster.distance = distance * MS;
            cluster.run(10, 100, 5000);
            assert_eq!(cluster.run(10, 100, 15_000), (150_000, 0), "{distance} ms");
            cluster.distance = MS;
            let (in_time, _) = cluster.run(30, 10, 15_000);
            assert!(in_time > 150_000 * 7 / 10, "{in_time} after {distance} ms");
        }
    }

    /// H2161. Nor do they once an overload has passed.
    #[test]
    fn bursts_over_a_long_link_refuse_nothing() {
        for (distance, overload_ms) in [(260, 0), (450, 0), (300, 3000)] {
            let mut cluster = Cluster::new(distance * MS);
            cluster.run(3, 1, overload_ms);
            cluster.run(1, 1000, 2000);
            let refused = (0..10).map(|_| cluster.run(1, 1000, 950).1 + cluster.run(20, 1000, 50).1);
            assert_eq!(refused.sum::<usize>(), 0, "{distance} ms");
        }
    }

    #[test]
    fn an_outage_refuses_nothing_and_nor_does_its_end() {
        let mut cluster = Cluster::new(MS);
        let phases =
            [(100, 1000), (0, 900), (100_000, 1)].map(|(executed, ms)| cluster.run(2, executed, ms).1);
        assert_eq!((phases, cluster.run(2, 100, 1000).1), ([0; 3], 0));
    }

    #[test]
    fn a_stall_leaves_no_verdict() {
        let mut cluster = Cluster::new(MS);
        cluster.run(2, 0, 900);
        cluster.run(2, 100, 50);
        assert_eq!(cluster.forecast.longest_line(PUT, cluster.now), None);
    }

    #[test]
    fn slow_calls_say_nothing_of_another_kind_nor_of_their_own_if_most_of_that_are_prompt() {
        let others = [Hurried { method: "Range", ..PUT }, Hurried { allowed: ALLOWED / 8, ..PUT }];
        for (prompt, has_verdict) in [(0, true), (2, false)] {
            let (forecast, mut now) = (Forecast::default(), Instant::now());
            for _ in 0..1000 {
                now += MS;
                forecast.note(PUT, 1000, ALLOWED, now);
                (0..prompt).for_each(|_| forecast.note(PUT, 1000, MS, now));
            }
            assert_eq!(forecast.longest_line(PUT, now).is_some(), has_verdict);
            assert_eq!(others.map(|call| forecast.longest_line(call, now)), [None; 2]);
        }
    }

    #[test]
    fn a_slow_call_now_and_then_says_nothing_of_the_line() {
        let (forecast, began) = (Forecast::default(), Instant::now());
        for now in (0..100).map(|number| began + 100 * MS * number) {
            forecast.note(PUT, 1000, ALLOWED, now);
            assert_eq!(forecast.longest_line(PUT, now), None);
        }
    }
}
