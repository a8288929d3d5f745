//! Finds keys as they were at an old revision, and caches the last few of these views. The pages of one list
//! all ask for the same revision, and only the first should pay for it.

use super::history::History;
use super::outbox::Outbox;
use super::{Context, Finished};
use crate::config::Config;
use crate::job::Priority;
use crate::log::Replica;
use caulk_consensus::Time;
use caulk_kv::{HistoricalView, Keys, Revision, Rewind};
use caulk_storage::ReadError;
use std::time::Duration;

/// A view keeps alive the versions that have been replaced since it was made, at worst a whole state. So few
/// are kept.
const KEPT: usize = 4;
const KEPT_UNUSED: Duration = Duration::from_secs(3);
/// The most changes in memory that the node's thread goes through in one step. Further views are left to the job.
const CHANGES_PER_STEP: usize = 32_768;

#[derive(Default)]
pub(super) struct ViewCache {
    /// With when each was last used, in that order.
    kept: Vec<(HistoricalView, Time)>,
    /// A job is making a view. Only one runs at a time, since whoever else waits may well want the same view.
    reading: bool,
    /// After a failure, the log is left to be repaired until this.
    retry_at: Time,
    changes_in_this_step: usize,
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
    let kept = &mut cx.views.kept;
    let known = kept.iter().position(|(view, _)| view.covers(keys, revision)).map(|at| kept.remove(at).0);
    let (recent, spent) = (cx.applier.recent(), &mut cx.views.changes_in_this_step);
    let from_memory = || {
        let after = Some(*spent + recent.count_after(revision)).filter(|&after| after <= CHANGES_PER_STEP)?;
        recent.rewind(&state.store, keys, revision).inspect(|_| *spent = after)
    };
    if let Some(view) = known.or_else(from_memory) {
        kept.push((view.clone(), cx.now));
        return Found::Ready(view);
    }
    if cx.views.reading {
        return Found::Later;
    }
    let Some(history) = History::of(cx).filter(|_| cx.now >= cx.views.retry_at) else {
        return Found::Unavailable;
    };
    let rewind = Rewind::new(&state.store, keys, revision);
    cx.out.spawn("rewind", Priority::Client, move |_| {
        Finished::HistoricalView(history.rewind(rewind, revision))
    });
    cx.views.reading = true;
    Found::Later
}

impl ViewCache {
    pub fn finish(
        &mut self,
        result: Result<HistoricalView, ReadError>,
        config: &Config,
        replica: &mut Replica,
    ) {
        self.reading = false;
        match result {
            Ok(view) => self.kept.push((view, replica.now())),
            Err(error) => {
                self.retry_at = replica.now() + config.heartbeat_interval;
                if let ReadError::Suspect(suspect) = error {
                    replica.handle_suspect(suspect);
                }
            }
        }
    }

    pub fn forget_unused(&mut self, out: &mut Outbox, now: Time) {
        self.changes_in_this_step = 0;
        let unused = self.kept.partition_point(|&(_, used)| used + KEPT_UNUSED <= now);
        let gone = unused.max(self.kept.len().saturating_sub(KEPT));
        if gone > 0 {
            out.discard(self.kept.drain(..gone).collect::<Vec<_>>());
        }
    }

    pub fn deadline(&self) -> Time {
        self.kept.first().map_or(Time::MAX, |&(_, used)| used + KEPT_UNUSED)
    }
}
