//! Where a read runs, by what it costs.
//!
//! Nothing tells the cost of a read but trying it. So it is first tried on the node's own thread, within small
//! limits. If it exceeds them it has done little work, and has shown the least that it needs. It is then run by a
//! job, on a snapshot. Only a few jobs are given to long reads, so that a crowd of full lists leaves threads for
//! the pages of other lists, and so that only a few huge answers are in the making at once.

use super::super::forwarder::{MAX_ANSWER_BYTES, WireReply};
use super::tail_pages::TailPage;
use crate::api::Error;
use caulk_kv::{
    self as kv, Absent, Command, Cost, Credential, HistoricalView, Keys, Meter, NotRun, Response, Revision,
    Store,
};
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
    /// The same, with a page that other Tails can use.
    Tailed(WireReply, TailPage),
    /// Its caller lacks a permission.
    Denied(Error),
    Needs(Keys, Revision),
    Absent(Absent),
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
            Err(NotRun::Absent(absent)) => ReadResult::Absent(absent),
        }
    }
}

impl Effort {
    /// Tries a read, and the check of its permissions. `step_visits` counts what the node's thread has spent on reads in this step.
    pub fn read(
        self,
        store: &Store,
        credential: &Credential,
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
        let verdict = store.authorize(credential, command, &mut meter);
        let result =
            verdict.map_err(NotRun::from).and_then(|()| store.read_within(command, views, &mut meter));
        *step_visits += meter.used().visits.min(INLINE.visits);
        if let Err(denial @ kv::Error::Auth(_)) = verdict {
            return ReadResult::Denied(denial.into());
        }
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
fn a_costly_check_of_permissions_is_not_made_on_the_nodes_thread() {
    use kv::{AuthUpdate::*, ExecContext, ROOT};
    let mut store = Store::default();
    let context = ExecContext { offset: 0, lease_clock: Default::default(), salt: 0 };
    let add = |name: &str| AddUser { user: name.into(), password: None };
    for update in [add(ROOT), add("ann"), GrantRole { user: ROOT.into(), role: ROOT.into() }, Enable] {
        store.execute(&Command::AuthUpdate(update), &[], context).unwrap();
    }
    // She may read no key, and only the last lease has one. So all the cost is in the check.
    let put = kv::Put { key: "k".into(), lease: kv::LeaseId(i64::MAX), ..Default::default() };
    store.import_lease(put.lease, 60);
    store.execute(&Command::Op(kv::Op::Put(put)), &[], context).unwrap();
    let ann = Credential::Certificate("ann".into());
    for (leases, least) in [(10, Effort::Inline), (1000, Effort::Short), (100_000, Effort::Long)] {
        (1..=leases).for_each(|id| store.import_lease(kv::LeaseId(id), 60));
        for effort in [Effort::Inline, Effort::Short, Effort::Long] {
            let result = effort.read(&store, &ann, &Command::Leases, &[], false, &mut 0);
            assert_eq!(matches!(result, ReadResult::Denied(_)), effort >= least);
        }
    }
}
