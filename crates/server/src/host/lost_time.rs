//! For how much of the time this process would not be run if it had work, because a host or a limit takes its processors.
//!
//! A thread that does nothing else asks to be woken, and looks how late that is. So the figure owes nothing to the node's role, load or
//! disk, and the members of a cluster can compare theirs. See journal/one-slow-machine.md.

use std::io;
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// One figure comes of so many probes.
const PROBES: u32 = 40;
/// A machine that has a processor to spare wakes a thread far sooner.
const LATE: Duration = Duration::from_millis(1);
/// The time between probes is that of so many of the node's steps, within these bounds. So they cost a quiet node little.
const STEPS_PER_PROBE: u32 = 3;
const INTERVAL: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(500));
/// The first figures come at the quickest pace, since the peers take a node that has none for prompt.
const FIRST_FIGURES: usize = 4;
const NO_FIGURE: u8 = u8::MAX;

/// The thread ends when this is dropped.
pub(crate) struct LostTime(Arc<Shared>);

struct Shared {
    steps: AtomicU32,
    percent: AtomicU8,
}

impl LostTime {
    pub fn start() -> io::Result<LostTime> {
        let shared = Arc::new(Shared { steps: 0.into(), percent: NO_FIGURE.into() });
        let weak = Arc::downgrade(&shared);
        std::thread::Builder::new().name("lost-time".into()).spawn(move || probe(&weak))?;
        Ok(LostTime(shared))
    }

    /// Call it with each step. Returns the share that was lost in a period which has just ended, in percent.
    pub fn poll(&self) -> Option<u8> {
        self.0.steps.fetch_add(1, Relaxed);
        Some(self.0.percent.swap(NO_FIGURE, Relaxed)).filter(|&percent| percent != NO_FIGURE)
    }
}

fn probe(shared: &Weak<Shared>) {
    let (mut period, mut interval, mut figures) = (Period::default(), INTERVAL.0, 0);
    loop {
        let began = Instant::now();
        std::thread::sleep(interval);
        let (took, Some(shared)) = (began.elapsed(), shared.upgrade()) else { return };
        if let Some(percent) = period.note(took.saturating_sub(interval), interval) {
            shared.percent.store(percent, Relaxed);
            figures += 1;
        }
        // The time that was lost had no steps, and says nothing of the load.
        let step = interval / shared.steps.swap(0, Relaxed).max(1);
        if figures >= FIRST_FIGURES {
            interval = ((interval + step * STEPS_PER_PROBE) / 2).clamp(INTERVAL.0, INTERVAL.1);
        }
    }
}

#[derive(Default)]
struct Period {
    probes: u32,
    late: u32,
}

impl Period {
    /// The probes that would have come during the `delay` are late too. However long it was, it spoils one period only.
    fn note(&mut self, delay: Duration, interval: Duration) -> Option<u8> {
        let late = delay.saturating_sub(LATE).as_micros().div_ceil(interval.as_micros());
        let late = late.min((PROBES - self.probes).into()) as u32;
        (self.probes, self.late) = (self.probes + late.max(1), self.late + late);
        (self.probes == PROBES).then(|| (std::mem::take(self).late * 100 / PROBES) as u8)
    }
}

#[test]
fn the_figure_is_the_share_of_the_time_however_long_the_bursts_are() {
    let figures = |delays_ms: &[u64]| {
        let (mut period, delays) = (Period::default(), delays_ms.iter().cycle());
        Vec::from_iter(delays.filter_map(|&ms| period.note(Duration::from_millis(ms), INTERVAL.0)).take(2))
    };
    assert_eq!(
        [figures(&[0, 1]), figures(&[0, 3]), figures(&[0, 0, 0, 0, 40])],
        [[0, 0], [50, 50], [50, 50]]
    );
    assert_eq!(figures(&[[60_000].as_slice(), &[0; 99]].concat()), [100, 0]);
}
