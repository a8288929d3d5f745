//! Reads of a few keys at an old revision, which wait in line and are answered by jobs, many to a job.
//!
//! Each takes two short reads of the log as a rule, and is of no use to another call. So it has no place among the cached views,
//! and is not tried again whenever a job ends. One that turns out to be large or long is given up, and asks for a view like any
//! other read. See journal/old-reads-of-single-keys.md.

use super::super::history::History;
use super::super::state::State;
use super::super::{Context, Finished};
use super::effort::{Effort, ReadResult};
use super::line::Line;
use super::{Caller, Calls, Stage};
use crate::api::Request;
use crate::job::Priority;
use caulk_kv::{Command, Credential, Deletions, HistoricalView, Keys, Revision, Rewind, Search, Store};
use caulk_storage::ReadError;

const MAX_JOBS: usize = 8;
/// While the log has a bulky entry, at which they would wait for each other.
const MAX_BULKY_JOBS: usize = 2;
/// The most keys that one job seeks.
const MOST_KEYS: usize = 64;
/// What one read may take: this part of an I/O unit in memory, and so many entries of the log.
const LOOKUPS_PER_IO_UNIT: u64 = 4;
const MOST_STEPS: usize = 1024;

/// What a job has found for each of its calls.
pub(in crate::service) struct LookedUp(Vec<(u64, ReadResult)>);

#[derive(Default)]
pub(super) struct Lookups {
    /// Each call, with how many keys it seeks. They are `Blocked`, unless they have since moved on.
    line: Line<(u64, usize)>,
    jobs: usize,
}

impl Calls {
    /// Puts a read that needs the past of `keys` in line, if it is of this kind.
    pub(super) fn await_lookup(&mut self, number: u64, keys: &Keys, cx: &Context) -> bool {
        let call = self.calls.get_mut(&number).expect("it is being served");
        let count = cx.applier.state().map_or(usize::MAX, |state| state.store.count(keys));
        // The answers to peers share the links, by rules of their own.
        let is_fit = count <= MOST_KEYS && matches!(call.caller, Caller::Client(_));
        if !is_fit || std::mem::replace(&mut call.read_mut().has_had_lookup, true) {
            return false;
        }
        self.reads.lookups.line.push(call.address(), (number, count.max(1)));
        self.enter(number, Stage::Blocked, cx);
        true
    }

    pub(super) fn start_lookups(&mut self, cx: &mut Context) {
        let most_jobs = if cx.has_bulky_entry() { MAX_BULKY_JOBS } else { MAX_JOBS };
        while self.reads.lookups.line.len() > 0 && self.reads.lookups.jobs < most_jobs {
            let source = cx.visible_state().filter(|_| cx.applier.is_loaded()).zip(History::of(cx));
            // Few callers get a job each, so that their reads of the disk overlap.
            let share = self.reads.lookups.line.len().div_ceil(most_jobs - self.reads.lookups.jobs);
            let (mut reads, mut keys) = (Vec::new(), 0);
            while reads.len() < share
                && keys < MOST_KEYS
                && let Some((number, count)) = self.reads.lookups.line.pop()
            {
                let Some(call) = self.calls.get(&number).filter(|call| call.stage == Stage::Blocked) else {
                    continue;
                };
                if source.as_ref().is_some_and(|(state, _)| state.store.revision() >= call.read().shown) {
                    reads.push((number, call.request.clone(), call.credential.clone()));
                    keys += count;
                    self.enter(number, Stage::Running, cx);
                } else {
                    self.block(number, cx);
                    self.unblock();
                }
            }
            let Some((state, history)) = source.filter(|_| !reads.is_empty()) else { continue };
            let past = Past::of(state, history, cx.config.io_unit_bytes / LOOKUPS_PER_IO_UNIT);
            self.reads.lookups.jobs += 1;
            cx.out.spawn("look up", Priority::Page, move |_| {
                let results = reads.into_iter().map(|(number, request, credential)| {
                    let Request::Kv { command, .. } = &*request else { unreachable!("only those need keys") };
                    (number, past.read(command, &credential))
                });
                Finished::LookedUp(LookedUp(results.collect()))
            });
        }
    }

    pub fn finish_lookups(&mut self, LookedUp(results): LookedUp, cx: &mut Context) {
        self.reads.lookups.jobs -= 1;
        for (number, result) in results {
            self.take_result(number, result, cx);
        }
    }
}

/// All that a job needs.
struct Past {
    store: Store,
    deletions: Deletions,
    history: History,
    allowance: u64,
}

impl Past {
    fn of(state: &State, history: History, allowance: u64) -> Past {
        Past { store: state.store.clone(), deletions: state.deletions.clone(), history, allowance }
    }

    /// Hundreds of answers are in the making at once, so each gets the least effort.
    fn read(&self, command: &Command, credential: &Credential) -> ReadResult {
        let (mut views, mut keys_sought, mut steps) = (Vec::new(), 0, 0);
        loop {
            let result = Effort::Inline.read(&self.store, credential, command, &views, false, &mut 0);
            let ReadResult::Needs(keys, revision) = &result else { return result };
            keys_sought += self.store.count(keys).max(1);
            if keys_sought > MOST_KEYS {
                return result;
            }
            let allowance = self.allowance.saturating_sub(views.iter().map(HistoricalView::own_bytes).sum());
            match self.view(keys, *revision, allowance, &mut steps) {
                Ok(Some(view)) => views.push(view),
                Ok(None) => return result,
                Err(error) => return ReadResult::Unreadable(error),
            }
        }
    }

    fn view(
        &self,
        keys: &Keys,
        revision: Revision,
        allowance: u64,
        steps: &mut usize,
    ) -> Result<Option<HistoricalView>, ReadError> {
        let search = Search::new(Rewind::new(&self.store, keys, revision), &self.deletions, allowance);
        self.history.rewind(search, None, |search| {
            *steps += 1;
            if *steps > MOST_STEPS {
                search.give_up();
            }
        })
    }
}
