//! Finds keys as they were at an old revision, and caches the latest of these views. The pages of one list
//! all ask for the same revision, and only the first should pay for it.

use super::history::History;
use super::outbox::Outbox;
use super::{Context, Finished};
use crate::config::Config;
use crate::job::Priority;
use crate::log::Replica;
use caulk_consensus::Time;
use caulk_kv::{HistoricalView, Keys, Revision, Rewind, Search};
use caulk_storage::ReadError;
use std::time::Duration;

/// A view keeps alive the versions in its range that have been replaced since it was made, at worst all of them. So
/// beyond the newest few, views are kept only while they add up to no more than that many whole states.
const WHOLE_STATES_KEPT: usize = 4;
const MAX_KEPT: usize = 128;
const KEPT_UNUSED: Duration = Duration::from_secs(3);
/// A range with more keys than this is wide. Only one job at a time works on a wide one, which may take long and hold
/// much memory. The second job keeps it from delaying narrow ones.
const WIDE_KEYS: usize = 16_384;
const MAX_JOBS: usize = 2;
/// The most changes and keys in memory that the node's thread goes through in one step. Further views are left to jobs.
const VISITS_PER_STEP: usize = 32_768;
/// What any view counts for.
const VISITS_PER_VIEW: usize = 32;

#[derive(Default)]
pub(super) struct ViewCache {
    /// In the order of their last use.
    kept: Vec<Kept>,
    running: Vec<Wanted>,
    /// After a failure, the log is left to be repaired until this.
    retry_at: Time,
    visits_in_this_step: usize,
}

struct Kept {
    view: HistoricalView,
    /// The most that it can keep alive.
    bytes: u64,
    used: Time,
}

/// The view that a job makes.
#[derive(Clone, PartialEq)]
struct Wanted {
    keys: Keys,
    revision: Revision,
    is_wide: bool,
}

pub(super) struct Rewound {
    wanted: Wanted,
    /// With the view's bytes.
    result: Result<(HistoricalView, u64), ReadError>,
}

pub(super) enum Found {
    Ready(HistoricalView),
    /// Ask again when a job has finished, or more has been applied.
    Later,
    /// This node cannot read that part of the log just now.
    Unavailable,
}

pub(super) fn find(keys: &Keys, revision: Revision, cx: &mut Context) -> Found {
    let Some(state) = cx.applier.state().filter(|state| state.store.revision() >= revision) else {
        return Found::Later;
    };
    let (store, cache) = (&state.store, &mut *cx.views);
    let is_wide = store.count(keys) > WIDE_KEYS;
    let known = cache.kept.iter().position(|kept| kept.view.covers(keys, revision));
    let known = known.map(|at| cache.kept.remove(at)).map(|kept| (kept.view, kept.bytes));
    let from_memory = || {
        let (recent, measured) = (cx.applier.recent(), if is_wide { 0 } else { store.count(keys) });
        let visits = cache.visits_in_this_step + VISITS_PER_VIEW + recent.count_after(revision) + measured;
        let view = (visits <= VISITS_PER_STEP).then(|| recent.rewind(store, keys, revision))??;
        cache.visits_in_this_step = visits;
        let bytes = if is_wide { store.bytes() } else { view.bytes() };
        Some((view, bytes))
    };
    if let Some((view, bytes)) = known.or_else(from_memory) {
        cache.kept.push(Kept { view: view.clone(), bytes, used: cx.now });
        return Found::Ready(view);
    }
    let is_in_the_way =
        |job: &Wanted| job.revision == revision && job.keys.covers(keys) || job.is_wide && is_wide;
    if cache.running.len() >= MAX_JOBS || cache.running.iter().any(is_in_the_way) {
        return Found::Later;
    }
    let Some(history) = History::of(cx).filter(|_| cx.now >= cx.views.retry_at) else {
        return Found::Unavailable;
    };
    let (rewind, deletions) = (Rewind::new(store, keys, revision), state.deletions.clone());
    let wanted = Wanted { keys: keys.detached(), revision, is_wide };
    cx.views.running.push(wanted.clone());
    cx.out.spawn("rewind", Priority::Client, move |_| {
        let result = history.rewind(Search::new(rewind, &deletions)).map(|view| (view.clone(), view.bytes()));
        Finished::HistoricalView(Rewound { wanted, result })
    });
    Found::Later
}

impl ViewCache {
    pub fn finish(&mut self, Rewound { wanted, result }: Rewound, config: &Config, replica: &mut Replica) {
        if let Some(at) = self.running.iter().position(|job| *job == wanted) {
            self.running.remove(at);
        }
        match result {
            Ok((view, bytes)) => self.kept.push(Kept { view, bytes, used: replica.now() }),
            Err(error) => {
                self.retry_at = replica.now() + config.heartbeat_interval;
                if let ReadError::Suspect(suspect) = error {
                    replica.handle_suspect(suspect);
                }
            }
        }
    }

    pub fn forget_unused(&mut self, state_bytes: u64, out: &mut Outbox, now: Time) {
        self.visits_in_this_step = 0;
        let mut bytes = 0;
        let worth_keeping = self.kept.iter().rev().take(MAX_KEPT).enumerate().take_while(|(newer, kept)| {
            bytes += kept.bytes;
            let has_room = *newer < WHOLE_STATES_KEPT || bytes <= WHOLE_STATES_KEPT as u64 * state_bytes;
            has_room && now < kept.used + KEPT_UNUSED
        });
        let gone = self.kept.len() - worth_keeping.count();
        if gone > 0 {
            out.discard(self.kept.drain(..gone).collect::<Vec<_>>());
        }
    }

    pub fn deadline(&self) -> Time {
        self.kept.first().map_or(Time::MAX, |kept| kept.used + KEPT_UNUSED)
    }
}
