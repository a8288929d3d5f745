//! Tests of the [`Share`] on a modelled machine, in modelled time.
//!
//! Its disk serves whole calls in order, and each call takes a fixed latency besides. Each of 45 logs has one write in flight, of all
//! that its clients have sent meanwhile. Each job always wants another megabyte.

use super::ledger::Shared;
use super::queues::{QueuePosition, STARTING, class_of};
use super::share::{Place, Share, TURNS};
use super::steering::{PIECE_BYTES, Syncs};
use caulk_node::Priority;
use std::time::Duration;

const TICK: Duration = Duration::from_micros(50);
const MS: Duration = Duration::from_millis(1);
const UNIT: usize = 1 << 20;
const LOGS: u32 = 45;
/// A log writes no more often than this.
const BEAT: Duration = Duration::from_millis(9);
const QUORUM: Priority = Priority::Quorum { lacking_bytes: 0 };

#[derive(Default)]
struct Disk {
    megabytes_per_s: u64,
    latency: Duration,
    free_at: Duration,
}

impl Disk {
    /// Returns when it ends.
    fn call(&mut self, bytes: u64, now: Duration) -> Duration {
        self.free_at = self.free_at.max(now) + Duration::from_nanos(bytes * 1000 / self.megabytes_per_s);
        self.free_at + self.latency
    }
}

struct Log {
    /// What clients had sent by then is written, or in flight.
    taken_until: Duration,
    /// Its bytes, when it ends, and when its first byte was sent.
    write: Option<(u64, Duration, Duration)>,
}

enum Step {
    Ready,
    Queued(QueuePosition),
    Admitted,
    Calling { place: Place, began: Duration, left: usize },
}

struct Job {
    class: usize,
    step: Step,
    wakes_at: Duration,
}

/// Rates are in MB/s.
#[derive(Debug, Default)]
struct Seen {
    /// The 99th percentile of the time from a byte's sending to its sync.
    p99: Duration,
    /// For each kind of job, in the order of their adding.
    rates: Vec<u64>,
    /// The same in units.
    moved: Vec<u64>,
    most_in_flight: usize,
}

#[derive(Default)]
struct Machine {
    now: Duration,
    share: Share,
    disk: Disk,
    /// In MB/s, of all logs together.
    load: u64,
    /// Likewise, of a program that knows nothing of the share.
    stranger: u64,
    logs: Vec<Log>,
    jobs: Vec<Vec<Job>>,
}

impl Machine {
    fn new(megabytes_per_s: u64, latency: Duration, load: u64) -> Machine {
        let logs = (0..LOGS).map(|number| Log { taken_until: BEAT * number / LOGS, write: None }).collect();
        let disk = Disk { megabytes_per_s, latency, ..Disk::default() };
        Machine { disk, load, logs, ..Machine::default() }
    }

    fn with(mut self, count: usize, priority: Priority) -> Machine {
        let job = |_| Job { class: class_of(priority).unwrap(), step: Step::Ready, wakes_at: self.now };
        self.jobs.push((0..count).map(job).collect());
        self
    }

    /// The clients have held back what they sent in so many seconds.
    fn add_backlog(&mut self, seconds: u64) {
        self.logs.iter_mut().for_each(|log| log.taken_until -= Duration::from_secs(seconds));
    }

    fn run(&mut self, seconds: u64) -> Seen {
        let (mut seen, mut delays) =
            (Seen { moved: vec![0; self.jobs.len()], ..Seen::default() }, Vec::new());
        for tick in 0..seconds * 1000 * MS.div_duration_f64(TICK) as u64 {
            self.now += TICK;
            self.share.advance(self.now);
            if tick % 20 == 0 {
                self.disk.call(self.stranger * 1000, self.now);
            }
            self.step_logs(&mut delays);
            self.step_jobs(&mut seen);
        }
        delays.sort();
        seen.p99 = delays.get(delays.len() * 99 / 100).copied().unwrap_or_default();
        seen.rates = seen.moved.iter().map(|units| units * UNIT as u64 / seconds / 1_000_000).collect();
        println!("{seen:?} {:?}", self.share.steering());
        seen
    }

    fn step_logs(&mut self, delays: &mut Vec<Duration>) {
        let (now, per_ms) = (self.now, self.load * 1000 / u64::from(LOGS));
        for log in self.logs.iter_mut().filter(|_| per_ms > 0) {
            if let Some((bytes, _, sent)) = log.write.take_if(|(_, ends, _)| *ends <= now) {
                self.share.note_syncs(Syncs { count: 1, bytes, time: now - log.taken_until });
                delays.push(now - sent);
            }
            if log.write.is_none() && log.taken_until + BEAT <= now {
                let sent = std::mem::replace(&mut log.taken_until, now);
                let bytes = (now - sent).as_micros() as u64 * per_ms / 1000;
                log.write = Some((bytes, self.disk.call(bytes, now), sent));
            }
        }
    }

    fn step_jobs(&mut self, seen: &mut Seen) {
        let Machine { now, share, disk, .. } = self;
        for (jobs, moved) in self.jobs.iter_mut().zip(&mut seen.moved) {
            for job in jobs.iter_mut().filter(|job| job.wakes_at <= *now) {
                match job.step {
                    Step::Ready => {
                        job.step = Step::Queued(share.queues().next_position(job.class));
                        share.enqueue(job.class, UNIT as u64);
                    }
                    Step::Queued(position) => match share.wait(position) {
                        Duration::ZERO => job.step = Step::Admitted,
                        wait => job.wakes_at = *now + wait.min(100 * MS),
                    },
                    Step::Admitted => match share.begin_call(job.class, UNIT, None) {
                        Some(place) => job.step = Step::Calling { place, began: *now, left: UNIT },
                        None => job.wakes_at = *now + MS / 2,
                    },
                    Step::Calling { place, began, left: 0 } => {
                        share.end_call(place, UNIT, *now - began);
                        (job.step, *moved) = (Step::Ready, *moved + 1);
                    }
                    Step::Calling { place, ref mut left, .. } => {
                        let piece = place.piece_bytes.min(*left);
                        (*left, job.wakes_at) = (*left - piece, disk.call(piece as u64, *now));
                    }
                }
            }
        }
        let calling = self.jobs.iter().flatten().filter(|job| matches!(job.step, Step::Calling { .. }));
        seen.most_in_flight = seen.most_in_flight.max(calling.count());
    }
}

/// A machine that has written for a while, and whose 27 returning nodes now begin to scrub.
fn scrubbing(megabytes_per_s: u64, latency: Duration, load: u64) -> Machine {
    let mut machine = Machine::new(megabytes_per_s, latency, load);
    machine.run(6);
    machine.with(27, Priority::Scrub)
}

#[test]
fn scrubbing_gets_most_of_what_is_spare_on_any_disk_and_the_logs_hardly_notice() {
    for (speed, micros, load) in
        [(1000, 100, 250), (7000, 20, 250), (250, 5000, 100), (1000, 5000, 250), (100, 100, 50), (22, 100, 5)]
    {
        let latency = Duration::from_micros(micros);
        let mut machine = scrubbing(speed, latency, load);
        machine.run(1);
        let (seen, piece) = (machine.run(3), Duration::from_micros(PIECE_BYTES as u64 / speed));
        assert!(seen.rates[0] * 3 >= (speed - load) * 2, "{speed} MB/s: {seen:?}");
        assert!(seen.p99 <= 2 * (BEAT + latency) + 5 * MS + 4 * piece, "{speed} MB/s: {seen:?}");
    }
}

#[test]
fn a_disk_that_halves_and_recovers_is_followed() {
    let mut machine = scrubbing(1000, MS / 10, 300);
    machine.run(2);
    machine.disk.megabytes_per_s = 500;
    let seen = machine.run(3);
    assert!(seen.p99 < 20 * MS && seen.rates[0] >= 133, "{seen:?}");
    machine.disk.megabytes_per_s = 1000;
    assert!(machine.run(3).rates[0] >= 466);
}

#[test]
fn another_programs_work_is_made_way_for() {
    let mut machine = scrubbing(1000, MS / 10, 250);
    machine.run(2);
    machine.stranger = 600;
    let seen = machine.run(3);
    assert!(seen.p99 < 20 * MS && seen.rates[0] >= 100, "{seen:?}");
}

#[test]
fn a_disk_whose_syncs_become_slow_for_good_is_not_taken_for_crowded_for_good() {
    let mut machine = scrubbing(1000, MS / 10, 250);
    machine.disk.latency = 5 * MS;
    machine.run(30);
    assert!(machine.run(3).rates[0] >= 500);
}

#[test]
fn a_backlog_has_the_disk_and_no_checkpoint_begins_meanwhile() {
    let mut machine = scrubbing(500, MS / 10, 250);
    machine.run(1);
    machine.add_backlog(5);
    // Without any background work, each round would be half as long as the last.
    assert!(machine.run(3).rates[0] < 10);
    assert!(machine.share.begin_turn().is_none());
    machine.run(3);
    let seen = machine.run(3);
    assert!(seen.p99 < 20 * MS && seen.rates[0] > 100, "{seen:?}");
    assert!(machine.share.begin_turn().is_some());
}

#[test]
fn repair_and_scrubbing_go_on_beside_clients_who_fill_the_disk() {
    let mut machine = scrubbing(500, MS / 10, 490).with(4, Priority::Repair);
    machine.run(5);
    let seen = machine.run(20);
    assert!(seen.moved[0] >= 1 && seen.rates[1] >= 2, "{seen:?}");
}

#[test]
fn what_a_first_write_waits_for_goes_first_even_if_no_log_is_written() {
    for load in [0, 100] {
        let mut machine = scrubbing(500, MS / 10, load).with(27, QUORUM);
        machine.run(1);
        let seen = machine.run(2);
        assert!(seen.rates[1] * 10 >= (500 - load) * 8 && seen.rates[0] < 50, "{seen:?}");
    }
}

/// By its rank in the queues alone, it would get a part of the disk like that of any other job.
#[test]
fn one_job_that_is_awaited_is_not_crowded_out_by_many_that_are_not() {
    let loading = Priority::Loading { behind_bytes: 100 << 20 };
    for (priority, micros, load) in [(loading, 100, 0), (loading, 1000, 100), (Priority::Room, 1000, 100)] {
        let mut alone = Machine::new(600, Duration::from_micros(micros), load).with(1, priority);
        let mut crowded = scrubbing(600, Duration::from_micros(micros), load).with(1, priority);
        let [alone, crowded] = [&mut alone, &mut crowded].map(|machine| (machine.run(1), machine.run(2)).1);
        assert!(2 * crowded.rates[1] >= alone.rates[0] * 9 / 10, "{alone:?}, but {crowded:?}");
        assert!(crowded.rates[0] > 0, "{crowded:?}");
    }
}

#[test]
fn while_a_node_starts_the_others_load_and_scrub_one_call_at_a_time() {
    let places = |share: &Share, priority| {
        let mut share = share.clone();
        std::iter::from_fn(|| share.begin_call(class_of(priority).unwrap(), UNIT, None)).count()
    };
    let mut share = Share::default();
    share.note_syncs(Syncs { count: 1, bytes: 4096, time: 20 * MS });
    let start = share.begin_call(STARTING, UNIT, None).unwrap();
    share.end_call(start, UNIT, MS);
    let kinds = [QUORUM, Priority::Repair, Priority::Room, Priority::Checkpoint, Priority::Scrub];
    assert_eq!(kinds.map(|priority| places(&share, priority)), [48, 1, 1, 2, 1]);
    share.advance(101 * MS);
    assert_eq!(kinds.map(|priority| places(&share, priority)), [48, 24, 24, 24, 24]);
}

#[test]
fn few_calls_are_in_flight_on_a_disk_that_stalls() {
    let mut machine = scrubbing(1000, MS / 10, 250);
    machine.run(1);
    machine.disk.free_at += 50 * MS;
    assert!(machine.run(1).most_in_flight * PIECE_BYTES <= 2 * UNIT);
}

#[test]
fn the_places_and_turns_of_nodes_that_die_come_free() {
    let (mut machine, class) = (Machine::new(1000, MS / 10, 250), class_of(Priority::Scrub).unwrap());
    machine.run(1);
    while machine.share.begin_call(class, UNIT, None).is_some() {}
    assert_eq!(std::iter::from_fn(|| machine.share.begin_turn()).count(), TURNS);
    let mut machine = machine.with(27, Priority::Scrub);
    assert!(machine.run(3).rates[0] >= 400);
    assert!(machine.share.begin_turn().is_some());
}

#[test]
fn a_turn_lasts_while_it_is_renewed_and_ends_when_it_is_given_back() {
    let mut machine = Machine::new(1000, MS / 10, 0);
    let mut turns = Vec::from_iter(std::iter::from_fn(|| machine.share.begin_turn()));
    for _ in 0..3 {
        machine.run(2);
        turns.iter_mut().for_each(|turn| *turn = machine.share.renew_turn(*turn).unwrap());
        assert!(machine.share.begin_turn().is_none());
    }
    machine.share.end_turn(turns[0]);
    assert!(machine.share.begin_turn().is_some());
}

#[test]
fn a_low_cap_leaves_few_places_although_the_first_syncs_were_slow() {
    let places = |cap| {
        let mut share = Share::default();
        share.note_syncs(Syncs { count: 1, bytes: 4096, time: 20 * MS });
        std::iter::from_fn(|| share.begin_call(class_of(Priority::Repair).unwrap(), UNIT, cap)).count()
    };
    assert_eq!([None, Some(20_000_000)].map(places), [24, 2]);
}
