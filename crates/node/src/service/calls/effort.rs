//! Where a read runs, by what it costs.
//!
//! Nothing tells the cost of a read but trying it. So it is first tried on the node's own thread, within small
//! limits. If it exceeds them it has done little work, and has shown the least that it needs. It is then run by a
//! job, on a snapshot. Only a few jobs are given to long reads, so that a crowd of full lists leaves threads for
//! the pages of other lists, and so that only a few huge answers are in the making at once.

use super::super::forwarder::{MAX_ANSWER_BYTES, WireReply};
use crate::api::{Error, Request};
use caulk_kv::{self as kv, Command, Cost, HistoricalView, Keys, Meter, NotRun, Response, Revision, Store};
use caulk_storage::ReadError;

/// What one read may cost on the node's thread, and in a job that is not one of those for long reads.
const INLINE: Cost = Cost { visits: 256, answer_bytes: 4 << 20, ..Cost::UNLIMITED };
const SHORT: Cost = Cost { visits: 65_536, answer_bytes: 16 << 20, ..Cost::UNLIMITED };
/// Once the reads of one step have made this many visits, only the very smallest still run on the node's thread.
const VISITS_PER_STEP: usize = 16_384;
const SMALLEST: Cost = Cost { visits: 8, ..INLINE };

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::service) enum Effort {
    #[default]
    Inline,
    Short,
    Long,
}

pub(in crate::service) enum ReadResult {
    Done(Result<WireReply, Error>),
    /// Its caller lacks a permission.
    Denied(Error),
    Needs(Keys, Revision),
    /// It has exceeded the limits that it was tried with.
    NeedsEffort(Effort),
    Unreadable(ReadError),
}

impl From<Result<Response, NotRun>> for ReadResult {
    fn from(result: Result<Response, NotRun>) -> ReadResult {
        match result {
            Ok(response) => ReadResult::Done(Ok(WireReply::Kv(response))),
            Err(NotRun::Refused(error)) => ReadResult::Done(Err(error.into())),
            Err(NotRun::Needs(keys, revision)) => ReadResult::Needs(keys, revision),
        }
    }
}

impl Effort {
    /// What it takes to check a read's permissions, which no meter counts. A user may list the leases only if they
    /// may read the keys of every one.
    pub fn to_authorize(request: &Request, store: &Store) -> Effort {
        let Request::Kv { command: Command::Leases, .. } = request else { return Effort::Inline };
        match store.lease_count() as usize {
            leases if leases <= INLINE.visits => Effort::Inline,
            leases if leases <= SHORT.visits => Effort::Short,
            _ => Effort::Long,
        }
    }

    /// Tries a read. `step_visits` counts what the node's thread has spent on reads in this step.
    pub fn read(
        self,
        store: &Store,
        command: &Command,
        views: &[HistoricalView],
        for_peer: bool,
        step_visits: &mut usize,
    ) -> ReadResult {
        let full = store.read_limit(command);
        let mut meter = Meter::new(match self {
            Effort::Inline if *step_visits >= VISITS_PER_STEP => SMALLEST,
            Effort::Inline => INLINE,
            Effort::Short => SHORT,
            Effort::Long if for_peer => Cost { answer_bytes: MAX_ANSWER_BYTES, ..full },
            Effort::Long => full,
        });
        let result = store.read_within(command, views, &mut meter);
        *step_visits += meter.used().visits.min(INLINE.visits);
        match result {
            Err(NotRun::Refused(kv::Error::TooCostly(_))) if self < Effort::Long => {
                let may_be_short = self == Effort::Inline && meter.used().is_within(SHORT);
                ReadResult::NeedsEffort(if may_be_short { Effort::Short } else { Effort::Long })
            }
            Err(NotRun::Refused(kv::Error::TooCostly(_))) if meter.used().is_within(full) => {
                ReadResult::Done(Err(Error::TooLargeToForward))
            }
            result => result.into(),
        }
    }
}

#[test]
fn permission_to_list_many_leases_is_not_checked_on_the_nodes_thread() {
    let (mut store, list) = (Store::default(), Request::Kv { command: Command::Leases, serializable: false });
    for (leases, effort) in [(10, Effort::Inline), (1000, Effort::Short), (100_000, Effort::Long)] {
        (1..=leases).for_each(|id| store.import_lease(kv::LeaseId(id), 60));
        assert_eq!(Effort::to_authorize(&list, &store), effort);
    }
}
