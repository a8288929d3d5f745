//! The arithmetic of the machine's I/O budget: a queue for each class of work.
//!
//! The processes that share this can die at any moment, so it holds only numbers, and nothing that must be given back.
//! Work is measured in the time that it takes at the budget's rate. Each class has two running totals: what was asked
//! for, and what was served. Whoever reads the schedule first shares out the time that has passed since the last
//! reader, most urgent class first. A job's position is the total that was asked for before it, and it may start once
//! that much is served. So a job that dies while it waits costs the others only its own turn.
//!
//! I/O for clients never waits. It is charged afterwards, and is served before all the rest.

use caulk_node::{Priority, Time};
use std::time::Duration;

/// What a node must read before it can talk to its peers. It is little, and all its other work waits for it.
pub(super) const STARTING: usize = 0;
const QUORUM: usize = STARTING + 1;
/// Work for a quorum is ranked by what its node lacks: under 1 MiB, under 2 MiB, and so on to 1 GiB and over.
const QUORUM_CLASSES: usize = 12;
/// The last of those is also for loading the state, which no election waits for.
const LOADING: usize = REPAIR - 1;
const REPAIR: usize = QUORUM + QUORUM_CLASSES;
/// Followers that load their state are ranked by how far behind they are: under 16 MiB, and so on to 256 MiB and
/// over. The first of these classes is that of repair, so that a follower that is only a little behind soon catches up.
const FOLLOWER_CLASSES: usize = 6;
const ROOM: usize = REPAIR + FOLLOWER_CLASSES;
const CHECKPOINT: usize = ROOM + 1;
const SCRUB: usize = CHECKPOINT + 1;
pub(super) const CLASSES: usize = SCRUB + 1;

/// The largest share that is counted for clients. They may use more, but a budget that is too small must not stop a
/// repair.
const CLIENTS_PERCENT: u64 = 75;
/// Of what they use beyond that share, only this much is carried forward.
const MOST_OWED_BY_CLIENTS: Duration = Duration::from_millis(250);

/// In a burst they may go beyond their share by this much in all, at the cost of whatever is less urgent than a repair. So they
/// have the whole disk for four seconds, in which to make up for an outage.
const CLIENTS_BURST: Duration = Duration::from_secs(1);
/// The most that [`Schedule::refund`] saves up.
const MOST_REFUNDABLE: Duration = Duration::from_secs(1);

/// A repair that a quorum waits for asks for one I/O unit at a time, and has nothing queued while it works on it. For
/// this long, less urgent work does not take its place.
const KEPT_FOR_QUORUM: Duration = Duration::from_millis(200);

/// `None` for work that a client waits for, which never queues.
pub(super) fn class_of(priority: Priority) -> Option<usize> {
    match priority {
        Priority::Batch | Priority::Client | Priority::Page => None,
        Priority::Quorum { lacking_bytes } => Some(QUORUM + rank(lacking_bytes >> 20, QUORUM_CLASSES)),
        Priority::Repair => Some(REPAIR),
        Priority::Loading { behind_bytes } => Some(REPAIR + rank(behind_bytes >> 24, FOLLOWER_CLASSES)),
        Priority::Room => Some(ROOM),
        Priority::Checkpoint => Some(CHECKPOINT),
        Priority::Scrub => Some(SCRUB),
    }
}

/// By powers of two, so that the schedule has a fixed size.
fn rank(size: u64, ranks: usize) -> usize {
    size.checked_ilog2().map_or(0, |log| log as usize + 1).min(ranks - 1)
}

/// The percentage that a class gets whatever waits above it. Without checkpoints, logs would grow for ever.
fn floor_percent(class: usize) -> u64 {
    match class {
        REPAIR | SCRUB => 5,
        CHECKPOINT => 12,
        _ => 1,
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct QueuePosition {
    class: usize,
    ahead: u64,
}

/// All in nanoseconds.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct Schedule {
    at: u64,
    owed_by_clients: u64,
    /// How much of their burst they have used. It comes back as they leave some of their share.
    burst: u64,
    /// What they have been served lately, and no loading has had back.
    refundable: u64,
    kept_until: u64,
    asked: [u64; CLASSES],
    served: [u64; CLASSES],
}

impl Schedule {
    /// False for a schedule that cannot be right, such as one that another build wrote in another layout.
    pub fn adds_up(&self) -> bool {
        self.served.iter().zip(self.asked).all(|(&served, asked)| served <= asked)
    }

    pub fn advance(&mut self, now: Time) {
        let now = now.as_nanos() as u64;
        let passed = now.saturating_sub(std::mem::replace(&mut self.at, now));
        let for_quorum: u64 = (QUORUM..LOADING).map(|class| self.backlog(class)).sum();
        if for_quorum > 0 {
            self.kept_until = now - passed + for_quorum.min(passed) + KEPT_FOR_QUORUM.as_nanos() as u64;
        }
        let mut left = passed - self.serve_clients(passed);
        for class in 0..CLASSES {
            left -= self.serve(class, left.min(passed / 100 * floor_percent(class)));
        }
        for class in 0..CLASSES {
            if class == LOADING {
                left = left.min(now.saturating_sub(self.kept_until));
            }
            left -= self.serve(class, left);
        }
    }

    /// Returns how much of the time that has `passed` was theirs.
    fn serve_clients(&mut self, passed: u64) -> u64 {
        let share = passed / 100 * CLIENTS_PERCENT;
        let for_repairs: u64 = (0..=REPAIR).map(|class| self.backlog(class)).sum();
        let burst_left = (CLIENTS_BURST.as_nanos() as u64).saturating_sub(self.burst);
        let beyond = (passed - share).saturating_sub(for_repairs).min(burst_left);
        let served = self.owed_by_clients.min(share + beyond);
        self.owed_by_clients -= served;
        self.refundable = (self.refundable + served).min(MOST_REFUNDABLE.as_nanos() as u64);
        self.burst = (self.burst + served).saturating_sub(share);
        served
    }

    /// The place at the end of a class's queue.
    pub fn next_position(&self, class: usize) -> QueuePosition {
        QueuePosition { class, ahead: self.asked[class] }
    }

    /// A job waits for the work before it, and not for its own. So a lone job never waits for its first I/O unit, and an
    /// urgent one keeps its class busy while it works, where less urgent work would otherwise slip in.
    ///
    /// Scrubbing pays half as much again. It goes on for minutes, and a disk that is kept full makes every sync wait.
    pub fn enqueue(&mut self, class: usize, cost: Duration) {
        self.asked[class] += cost.as_nanos() as u64 * if class == SCRUB { 3 } else { 2 } / 2;
    }

    pub fn charge_clients(&mut self, cost: Duration) {
        let owed = Duration::from_nanos(self.owed_by_clients) + cost;
        self.owed_by_clients = owed.min(MOST_OWED_BY_CLIENTS).as_nanos() as u64;
    }

    /// For a loading on a disk that can do far more than the budget. It gets back what the clients have taken, and so has the whole
    /// budget at most. More urgent work has that first, or a repair would be slower than the loading beside it.
    pub fn refund(&mut self, class: usize) {
        (0..=class).for_each(|class| self.refundable -= self.serve(class, self.refundable));
    }

    /// About how long until this position's turn, if nothing more urgent arrives. Zero means now.
    pub fn wait(&self, QueuePosition { class, ahead }: QueuePosition) -> Duration {
        // A position beyond the queue's end is from before the run directory was emptied.
        if ahead <= self.served[class] || ahead > self.asked[class] {
            return Duration::ZERO;
        }
        let own = ahead - self.served[class];
        let above: u64 = (0..class).map(|class| self.backlog(class)).sum();
        let above = if class < LOADING { above } else { above.max(self.kept_until.saturating_sub(self.at)) };
        Duration::from_nanos((own + above).min(own.saturating_mul(100) / floor_percent(class)))
    }

    fn backlog(&self, class: usize) -> u64 {
        self.asked[class] - self.served[class]
    }

    fn serve(&mut self, class: usize, most: u64) -> u64 {
        let served = self.backlog(class).min(most);
        self.served[class] += served;
        served
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: Duration = Duration::from_millis(1);

    /// How many slices each of these jobs moves in the time of a thousand, if each always wants another.
    fn compete<const N: usize>(jobs: [Priority; N]) -> [u32; N] {
        compete_with_clients(0, jobs)
    }

    fn compete_with_clients<const N: usize>(percent: u32, jobs: [Priority; N]) -> [u32; N] {
        let mut schedule = Schedule::default();
        let (mut positions, mut moved) = ([None; N], [0; N]);
        for tick in 0..10_000 {
            schedule.advance(SLICE / 10 * tick);
            schedule.charge_clients(SLICE / 10 * percent / 100);
            for (job, priority) in jobs.into_iter().enumerate() {
                let class = class_of(priority).unwrap();
                let position = *positions[job].get_or_insert_with(|| {
                    let position = schedule.next_position(class);
                    schedule.enqueue(class, SLICE);
                    position
                });
                if schedule.wait(position).is_zero() {
                    moved[job] += 1;
                    positions[job] = None;
                }
            }
        }
        moved
    }

    fn lacking(mebibytes: u64) -> Priority {
        Priority::Quorum { lacking_bytes: mebibytes << 20 }
    }

    #[test]
    fn scrubbing_gets_two_thirds_of_what_is_left() {
        assert_eq!(compete([Priority::Scrub]), [667]);
        assert_eq!(compete_with_clients(60, [Priority::Scrub]), [267]);
    }

    #[test]
    fn clients_come_first_but_cannot_stop_a_repair() {
        assert_eq!(compete_with_clients(60, [lacking(0)]), [400]);
        assert_eq!(compete_with_clients(300, [lacking(0)]), [250]);
    }

    /// The percentage of the budget that a far follower's loading gets in each second, in which the clients move so many percent.
    fn loading_beside<const N: usize>(clients: [u32; N]) -> [u64; N] {
        let (mut schedule, loading, mut ticks) = (Schedule::default(), REPAIR + 1, 1..);
        schedule.enqueue(loading, Duration::from_secs(100));
        clients.map(|percent| {
            let before = schedule.served[loading];
            for tick in ticks.by_ref().take(1000) {
                schedule.charge_clients(SLICE * percent / 100);
                schedule.advance(SLICE * tick);
            }
            (schedule.served[loading] - before) / 10_000_000
        })
    }

    #[test]
    fn a_loading_gets_only_what_the_clients_leave() {
        assert_eq!(loading_beside([0, 50, 60, 75, 90]), [100, 50, 40, 25, 10]);
    }

    #[test]
    fn a_burst_of_the_clients_stops_a_loading_but_not_for_ever() {
        assert_eq!(loading_beside([110, 110, 110, 110, 110, 110]), [0, 0, 0, 0, 25, 25]);
        assert_eq!(loading_beside([110, 110, 110, 110, 110, 0, 0, 110])[7], 0, "it comes back");
    }

    /// H252.
    #[test]
    fn a_repair_has_a_refund_before_the_loading_that_earned_it() {
        let mut schedule = Schedule::default();
        let (loading, cost) = (REPAIR + 1, Duration::from_millis(200));
        [REPAIR, loading].into_iter().for_each(|class| schedule.enqueue(class, cost));
        schedule.charge_clients(cost);
        schedule.advance(cost * 5 / 4);
        assert!(schedule.backlog(REPAIR) > 0);
        schedule.refund(loading);
        assert!(schedule.backlog(REPAIR) == 0 && schedule.backlog(loading) > 0);
    }

    /// H100.
    #[test]
    fn a_loading_on_a_disk_that_can_do_more_has_the_whole_budget_and_no_more() {
        for percent in [0, 75, 150] {
            let (mut schedule, mut units) = (Schedule::default(), 0);
            let mut position = schedule.next_position(REPAIR);
            for tick in 1..=100_000 {
                schedule.charge_clients(SLICE / 10 * percent / 100);
                schedule.advance(SLICE / 10 * tick);
                schedule.refund(REPAIR);
                if schedule.wait(position).is_zero() {
                    position = schedule.next_position(REPAIR);
                    schedule.enqueue(REPAIR, 100 * SLICE);
                    units += 1;
                }
            }
            assert!((95..=105).contains(&units), "{units} beside {percent}%");
        }
    }

    #[test]
    fn equals_share_evenly() {
        assert_eq!(compete([Priority::Repair; 4]), [250; 4]);
    }

    #[test]
    fn the_node_that_lacks_least_goes_first() {
        assert_eq!(compete([lacking(u64::MAX >> 20), lacking(48), lacking(16)]), [10, 10, 980]);
    }

    #[test]
    fn followers_load_after_repairs_and_the_least_behind_first() {
        let [near, far] = [20 << 20, 200 << 20].map(|behind_bytes| Priority::Loading { behind_bytes });
        assert_eq!(compete([far, near, Priority::Repair]), [10, 10, 980]);
        assert_eq!(compete([far, near]), [10, 990]);
    }

    #[test]
    fn nothing_starves() {
        let jobs = [Priority::Scrub, Priority::Checkpoint, Priority::Repair, lacking(0)];
        assert_eq!(compete(jobs), [34, 120, 50, 780]);
    }

    #[test]
    fn a_quorums_turn_is_kept_between_its_slices_and_no_longer() {
        let mut schedule = Schedule::default();
        schedule.enqueue(QUORUM, SLICE);
        schedule.enqueue(REPAIR, 20 * SLICE);
        let position = schedule.next_position(REPAIR);
        schedule.advance(KEPT_FOR_QUORUM / 2);
        assert!(!schedule.wait(position).is_zero());
        schedule.advance(KEPT_FOR_QUORUM * 2);
        assert!(schedule.wait(position).is_zero());
    }

    #[test]
    fn a_job_that_dies_waiting_costs_one_turn() {
        let mut schedule = Schedule::default();
        schedule.enqueue(0, SLICE);
        let position = schedule.next_position(0);
        assert_eq!(schedule.wait(position), SLICE);
        schedule.advance(SLICE);
        assert!(schedule.wait(position).is_zero());
    }
}
