//! What a load measures: latencies and counts over a window of time, and gaps between acknowledgements.

use crate::grpc::Failure;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

/// A pause in acknowledgements is listed from this length on.
pub const NOTABLE_GAP: Duration = Duration::from_millis(50);
const GAPS_KEPT: usize = 10_000;
const FAILURE_KINDS_KEPT: usize = 20;

/// In microseconds.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

/// Each latency, with how often it occurred.
impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Vec<(u64, u64)> {
        latencies.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Latencies {
        let mut latencies = Latencies::default();
        for (micros, count) in counts {
            latencies.0.record_n(micros, count).expect("the histogram grows");
        }
        latencies
    }
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(2).expect("two digits are supported"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows");
    }

    pub fn add(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("the histogram grows");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

/// One thread's share of a window.
#[derive(Default)]
pub(super) struct Tally {
    pub writes: Latencies,
    pub reads: Latencies,
    pub events: Latencies,
    pub payload_bytes: u64,
    pub conflicts: u64,
    pub failures: BTreeMap<String, u64>,
}

impl Tally {
    pub fn fail(&mut self, failure: &Failure) {
        self.count_failures(failure.to_string(), 1);
    }

    pub fn count_failures(&mut self, kind: String, count: u64) {
        let room = self.failures.len() < FAILURE_KINDS_KEPT || self.failures.contains_key(&kind);
        *self.failures.entry(if room { kind } else { "other".into() }).or_default() += count;
    }

    pub fn add(&mut self, other: &Tally) {
        self.writes.add(&other.writes);
        self.reads.add(&other.reads);
        self.events.add(&other.events);
        self.payload_bytes += other.payload_bytes;
        self.conflicts += other.conflicts;
        other.failures.iter().for_each(|(kind, &count)| self.count_failures(kind.clone(), count));
    }

    fn summarise(&self, length: Duration, longest_gap: Duration) -> Window {
        let seconds = length.as_secs_f64();
        Window {
            seconds,
            writes: self.writes.0.len(),
            writes_per_s: self.writes.0.len() as f64 / seconds,
            p50_ms: self.writes.ms(0.5),
            p99_ms: self.writes.ms(0.99),
            p999_ms: self.writes.ms(0.999),
            max_ms: self.writes.ms(1.0),
            longest_gap_ms: longest_gap.as_micros() as f64 / 1e3,
            reads_per_s: self.reads.0.len() as f64 / seconds,
            read_p50_ms: self.reads.ms(0.5),
            read_p99_ms: self.reads.ms(0.99),
            events_per_s: self.events.0.len() as f64 / seconds,
            event_p99_ms: self.events.ms(0.99),
            payload_bytes: self.payload_bytes,
            conflicts: self.conflicts,
            failed_calls: self.failures.values().sum(),
            failures: self.failures.clone(),
        }
    }
}

/// All that was measured in some time. Unlike a [`Window`], it can be joined to the next.
#[derive(Default)]
pub struct Stretch {
    pub(super) tally: Tally,
    pub(super) length: Duration,
    pub(super) longest_gap: Duration,
}

impl Stretch {
    pub fn extend(&mut self, next: &Stretch) {
        self.tally.add(&next.tally);
        self.length += next.length;
        self.longest_gap = self.longest_gap.max(next.longest_gap);
    }

    pub fn length(&self) -> Duration {
        self.length
    }

    /// Those of acknowledged writes.
    pub fn latencies(&self) -> &Latencies {
        &self.tally.writes
    }

    pub fn window(&self) -> Window {
        self.tally.summarise(self.length, self.longest_gap)
    }
}

/// Latencies without a prefix are those of acknowledged writes. In an open loop they run from the time at
/// which a call was due, not from when it was sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Window {
    pub seconds: f64,
    pub writes: u64,
    pub writes_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub longest_gap_ms: f64,
    pub reads_per_s: f64,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    pub events_per_s: f64,
    /// From a write's sending to its event's arrival.
    pub event_p99_ms: f64,
    /// Keys and values of acknowledged writes.
    pub payload_bytes: u64,
    /// Guards that rightly failed. They count as reads.
    pub conflicts: u64,
    pub failed_calls: u64,
    pub failures: BTreeMap<String, u64>,
}

impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Window { writes_per_s, p50_ms, p99_ms, p999_ms, max_ms, longest_gap_ms, .. } = self;
        let Window { reads_per_s, read_p50_ms, read_p99_ms, events_per_s, event_p99_ms, .. } = self;
        write!(f, "writes   {writes_per_s:.0}/s, p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, ")?;
        writeln!(f, "p99.9 {p999_ms:.1} ms, slowest {max_ms:.1} ms, longest gap {longest_gap_ms:.1} ms")?;
        writeln!(f, "reads    {reads_per_s:.0}/s, p50 {read_p50_ms:.2} ms, p99 {read_p99_ms:.2} ms")?;
        writeln!(f, "events   {events_per_s:.0}/s, p99 {event_p99_ms:.2} ms")?;
        write!(f, "failed   {} calls", self.failed_calls)?;
        self.failures.iter().try_for_each(|(kind, count)| write!(f, "\n  {count}: {kind}"))
    }
}

/// A time in which no write was acknowledged to any client.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    pub from: Instant,
    pub until: Instant,
}

impl Gap {
    /// In the form that the nodes' logs use, so that its cause can be looked up there.
    pub fn ended(&self) -> impl fmt::Display {
        humantime::format_rfc3339_millis(SystemTime::now() - self.until.elapsed())
    }
}

/// Times are nanoseconds since `epoch`.
pub(super) struct GapMeter {
    epoch: Instant,
    last: AtomicU64,
    longest: AtomicU64,
    notable: Mutex<Vec<Gap>>,
    /// When the newest write was due, of those that were acknowledged before `deadline`.
    newest_in_time: AtomicU64,
    deadline: AtomicU64,
}

impl GapMeter {
    pub fn new() -> GapMeter {
        let (last, longest, notable, newest_in_time, deadline) = Default::default();
        GapMeter { epoch: Instant::now(), last, longest, notable, newest_in_time, deadline }
    }

    fn nanos(&self, moment: Instant) -> u64 {
        (moment - self.epoch).as_nanos() as u64
    }

    pub fn set_deadline(&self, deadline: Instant) {
        self.deadline.store(self.nanos(deadline), Relaxed);
    }

    pub fn newest_in_time(&self) -> Instant {
        self.epoch + Duration::from_nanos(self.newest_in_time.load(Relaxed))
    }

    /// A write that was `due`, and so sent no sooner, has been acknowledged.
    pub fn record_write(&self, due: Instant, now: Instant) {
        let nanos = self.nanos(now);
        if nanos < self.deadline.load(Relaxed) {
            self.newest_in_time.fetch_max(self.nanos(due), Relaxed);
        }
        let gap = nanos.saturating_sub(self.last.fetch_max(nanos, Relaxed));
        if gap > self.longest.load(Relaxed) {
            self.longest.fetch_max(gap, Relaxed);
        }
        let gap = Duration::from_nanos(gap);
        if gap >= NOTABLE_GAP {
            let mut notable = self.notable.lock();
            if notable.len() < GAPS_KEPT {
                notable.push(Gap { from: now - gap, until: now });
            }
        }
    }

    /// The gap that has not ended.
    pub fn open_gap(&self) -> Duration {
        self.epoch.elapsed().saturating_sub(Duration::from_nanos(self.last.load(Relaxed)))
    }

    /// The longest gap since the last call, counting one that has not ended.
    pub fn take_longest(&self) -> Duration {
        self.open_gap().max(Duration::from_nanos(self.longest.swap(0, Relaxed)))
    }

    pub fn take_notable(&self) -> Vec<Gap> {
        std::mem::take(&mut self.notable.lock())
    }
}
