//! The arithmetic of `--recovery-budget`: a fixed rate for all that the machine's nodes move.
//!
//! Work is measured in the time that it takes at that rate. Whoever reads the schedule first shares out the time that has
//! passed since the last reader among the [`Queues`].
//!
//! I/O for clients never waits. It is charged afterwards, and is served before all the rest.

use super::ledger::Shared;
use super::queues::{CLASSES, LOADING, QUORUM, QueuePosition, Queues, REPAIR, SCRUB};
use caulk_node::Time;
use std::time::Duration;

/// The largest share that is counted for clients. They may use more, but a budget that is too small must not stop a
/// repair.
const CLIENTS_PERCENT: u64 = 75;
/// Of what they use beyond that share, only this much is carried forward.
const MOST_OWED_BY_CLIENTS: Duration = Duration::from_millis(250);

/// In a burst they may go beyond their share by this much in all, at the cost of all that no quorum waits for. So they
/// have the whole disk for four seconds, in which to make up for an outage.
const CLIENTS_BURST: Duration = Duration::from_secs(1);
/// The most that [`Schedule::refund`] saves up.
const MOST_REFUNDABLE: Duration = Duration::from_secs(1);

/// A repair that a quorum waits for asks for one I/O unit at a time, and has nothing queued while it works on it. For
/// this long, less urgent work does not take its place.
const KEPT_FOR_QUORUM: Duration = Duration::from_millis(200);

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
    queues: Queues,
}

impl Shared for Schedule {
    const FILE_NAME: &str = "budget-4";
    const FILE_BYTES: usize = 512;

    fn adds_up(&self) -> bool {
        self.queues.adds_up()
    }

    fn queues(&self) -> &Queues {
        &self.queues
    }

    fn wait(&self, position: QueuePosition) -> Duration {
        let kept = if position.class < LOADING { 0 } else { self.kept_until.saturating_sub(self.at) };
        Duration::from_nanos(self.queues.before(position, self.queues.backlog(0..position.class).max(kept)))
    }

    fn advance(&mut self, now: Time) {
        let now = now.as_nanos() as u64;
        let passed = now.saturating_sub(std::mem::replace(&mut self.at, now));
        let for_quorum = self.queues.backlog(QUORUM..LOADING);
        if for_quorum > 0 {
            self.kept_until = now - passed + for_quorum.min(passed) + KEPT_FOR_QUORUM.as_nanos() as u64;
        }
        let mut left = passed - self.serve_clients(passed);
        left -= self.queues.serve_floors(0..CLASSES, passed, left);
        left -= self.queues.serve(0..LOADING, left);
        self.queues.serve(LOADING..CLASSES, left.min(now.saturating_sub(self.kept_until)));
    }
}

impl Schedule {
    /// Returns how much of the time that has `passed` was theirs.
    fn serve_clients(&mut self, passed: u64) -> u64 {
        let share = passed / 100 * CLIENTS_PERCENT;
        let for_quorums = self.queues.backlog(0..REPAIR);
        let burst_left = (CLIENTS_BURST.as_nanos() as u64).saturating_sub(self.burst);
        let beyond = (passed - share).saturating_sub(for_quorums).min(burst_left);
        let served = self.owed_by_clients.min(share + beyond);
        self.owed_by_clients -= served;
        self.refundable = (self.refundable + served).min(MOST_REFUNDABLE.as_nanos() as u64);
        self.burst = (self.burst + served).saturating_sub(share);
        served
    }

    /// Scrubbing pays half as much again. It goes on for minutes, and a disk that is kept full makes every sync wait.
    pub fn enqueue(&mut self, class: usize, cost: Duration) {
        self.queues.enqueue(class, cost.as_nanos() as u64 * if class == SCRUB { 3 } else { 2 } / 2);
    }

    pub fn charge_clients(&mut self, cost: Duration) {
        let owed = Duration::from_nanos(self.owed_by_clients) + cost;
        self.owed_by_clients = owed.min(MOST_OWED_BY_CLIENTS).as_nanos() as u64;
    }

    /// For a loading on a disk that can do far more than the budget. It gets back what the clients have taken, and so has the whole
    /// budget at most. More urgent work has that first, or a repair would be slower than the loading beside it.
    pub fn refund(&mut self, class: usize) {
        self.refundable -= self.queues.serve(0..class + 1, self.refundable);
    }
}

#[cfg(test)]
mod tests {
    use super::super::queues::class_of;
    use super::*;
    use caulk_node::Priority;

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
                    let position = schedule.queues.next_position(class);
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
        share_beside(REPAIR + 1, clients)
    }

    fn share_beside<const N: usize>(class: usize, clients: [u32; N]) -> [u64; N] {
        let (mut schedule, mut ticks) = (Schedule::default(), 1..);
        schedule.enqueue(class, Duration::from_secs(100));
        clients.map(|percent| {
            let before = schedule.queues.backlog(0..CLASSES);
            for tick in ticks.by_ref().take(1000) {
                schedule.charge_clients(SLICE * percent / 100);
                schedule.advance(SLICE * tick);
            }
            (before - schedule.queues.backlog(0..CLASSES)) / 10_000_000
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

    #[test]
    fn a_burst_of_the_clients_stops_only_a_repair_that_no_quorum_waits_for() {
        assert_eq!(share_beside(REPAIR, [110; 6]), [0, 0, 0, 0, 25, 25]);
        assert_eq!(share_beside(QUORUM, [110; 6]), [25; 6]);
    }

    /// H252.
    #[test]
    fn a_repair_has_a_refund_before_the_loading_that_earned_it() {
        let mut schedule = Schedule::default();
        let (loading, cost) = (REPAIR + 1, Duration::from_millis(200));
        [REPAIR, loading].into_iter().for_each(|class| schedule.enqueue(class, cost));
        schedule.charge_clients(cost);
        schedule.advance(cost * 5 / 4);
        assert!(schedule.queues.backlog(0..loading) > 0);
        schedule.refund(loading);
        assert!(schedule.queues.backlog(0..loading) == 0 && schedule.queues.backlog(loading..CLASSES) > 0);
    }

    /// H100.
    #[test]
    fn a_loading_on_a_disk_that_can_do_more_has_the_whole_budget_and_no_more() {
        for percent in [0, 75, 150] {
            let (mut schedule, mut units) = (Schedule::default(), 0);
            let mut position = schedule.queues.next_position(REPAIR);
            for tick in 1..=100_000 {
                schedule.charge_clients(SLICE / 10 * percent / 100);
                schedule.advance(SLICE / 10 * tick);
                schedule.refund(REPAIR);
                if schedule.wait(position).is_zero() {
                    position = schedule.queues.next_position(REPAIR);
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
        let position = schedule.queues.next_position(REPAIR);
        schedule.advance(KEPT_FOR_QUORUM / 2);
        assert!(!schedule.wait(position).is_zero());
        schedule.advance(KEPT_FOR_QUORUM * 2);
        assert!(schedule.wait(position).is_zero());
    }

    #[test]
    fn a_job_that_dies_waiting_costs_one_turn() {
        let mut schedule = Schedule::default();
        schedule.enqueue(0, SLICE);
        let position = schedule.queues.next_position(0);
        assert_eq!(schedule.wait(position), SLICE);
        schedule.advance(SLICE);
        assert!(schedule.wait(position).is_zero());
    }
}
