//! A queue for each class of the machine's background work.
//!
//! The processes that share these can die at any moment, so they hold only numbers, and nothing that must be given back.
//! Each class has two running totals: what was asked for, and what was served. A job's position is the total that was asked
//! for before it, and it may start once that much is served. So a job that dies while it waits costs the others only its own turn.

use caulk_node::Priority;
use std::ops::Range;

/// What a node must read before it can talk to its peers. It is little, and all its other work waits for it.
pub(super) const STARTING: usize = 0;
pub(super) const QUORUM: usize = STARTING + 1;
/// Work for a quorum is ranked by what its node lacks: under 1 MiB, under 2 MiB, and so on to 1 GiB and over.
const QUORUM_CLASSES: usize = 12;
/// The last of those is also for loading the state, which no election waits for.
pub(super) const LOADING: usize = REPAIR - 1;
pub(super) const REPAIR: usize = QUORUM + QUORUM_CLASSES;
/// Followers that load their state are ranked by how far behind they are: under 16 MiB, and so on to 256 MiB and
/// over. The first of these classes is that of repair, so that a follower that is only a little behind soon catches up.
const FOLLOWER_CLASSES: usize = 6;
pub(super) const ROOM: usize = REPAIR + FOLLOWER_CLASSES;
pub(super) const CHECKPOINT: usize = ROOM + 1;
pub(super) const SCRUB: usize = CHECKPOINT + 1;
pub(in crate::host) const CLASSES: usize = SCRUB + 1;

/// `None` for work that a client waits for, which never queues.
pub(in crate::host) fn class_of(priority: Priority) -> Option<usize> {
    match priority {
        Priority::Write | Priority::Batch | Priority::Client | Priority::Page => None,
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
pub(super) fn floor_percent(class: usize) -> u64 {
    match class {
        REPAIR | SCRUB => 5,
        CHECKPOINT => 12,
        _ => 1,
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct QueuePosition {
    pub class: usize,
    ahead: u64,
}

/// The unit is the owner's to choose.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct Queues {
    asked: [u64; CLASSES],
    served: [u64; CLASSES],
}

impl Queues {
    pub fn adds_up(&self) -> bool {
        self.served.iter().zip(self.asked).all(|(&served, asked)| served <= asked)
    }

    /// The place at the end of a class's queue.
    pub fn next_position(&self, class: usize) -> QueuePosition {
        QueuePosition { class, ahead: self.asked[class] }
    }

    /// A job waits for the work before it, and not for its own. So a lone job never waits for its first I/O unit, and an
    /// urgent one keeps its class busy while it works, where less urgent work would otherwise slip in.
    pub fn enqueue(&mut self, class: usize, cost: u64) {
        self.asked[class] += cost;
    }

    pub fn backlog(&self, classes: Range<usize>) -> u64 {
        classes.map(|class| self.asked[class] - self.served[class]).sum()
    }

    /// About how much will be served before this position's turn, if so much more urgent work is `above` it. Zero means now.
    pub fn before(&self, QueuePosition { class, ahead }: QueuePosition, above: u64) -> u64 {
        // A position beyond the queue's end is from before the run directory was emptied.
        if ahead <= self.served[class] || ahead > self.asked[class] {
            return 0;
        }
        let own = ahead - self.served[class];
        (own + above).min(own.saturating_mul(100) / floor_percent(class))
    }

    /// Gives each of `classes` its floor, as a part of `whole`. Returns how much that came to, which is `most` at most.
    pub fn serve_floors(&mut self, classes: Range<usize>, whole: u64, most: u64) -> u64 {
        classes.fold(0, |sum, class| {
            sum + self.serve(class..class + 1, (most - sum).min(whole / 100 * floor_percent(class)))
        })
    }

    /// The most urgent class goes first. Returns how much was served.
    pub fn serve(&mut self, classes: Range<usize>, most: u64) -> u64 {
        classes.fold(0, |sum, class| {
            let served = self.backlog(class..class + 1).min(most - sum);
            self.served[class] += served;
            sum + served
        })
    }
}
