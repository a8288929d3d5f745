//! What the service hands to the driver, and what it must remember of that.

use super::Finished;
use super::lost_revisions::{Evidence, LostRevisions};
use crate::api::{Error, Output, Reply, RequestId};
use crate::job::{Done, Job, Pace, Priority};
use caulk_kv::{Absent, Revision, Store};
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Outbox {
    outputs: VecDeque<Output>,
    /// Counts forced recoveries. A job of an earlier generation worked on a history that has since been
    /// replaced, so its result is dropped.
    generation: u32,
    /// The highest revision that a client has had from this node. It shows no older one, even to a serializable
    /// read, unless there is no leader to ask. Even then, time does not go backwards on one connection.
    pub shown: Revision,
    pub lost_revisions: LostRevisions,
    pub requests_failed: u64,
    pub starts_from_index: u64,
    /// Of the writes whose leader failed, those that were not in the log, and those that were.
    pub writes_resent: u64,
    pub responses_rebuilt: u64,
    /// What commands have been found to lack since the last step.
    pub absent: Vec<Absent>,
    /// A reply has been made since the last step.
    pub has_replied: bool,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn reply(&mut self, id: RequestId, result: Result<Reply, Error>) {
        match &result {
            Ok(Reply::Kv(response) | Reply::Promised(response, _)) => {
                self.shown = self.shown.max(response.revision)
            }
            Ok(_) | Err(Error::Kv(_) | Error::Trimmed { .. } | Error::Contradicted | Error::MayBeGivenUp) => {
            }
            Err(_) => self.requests_failed += 1,
        }
        self.has_replied = true;
        self.push(Output::Reply { id, result });
    }

    /// A client's request shows that it has been told of this revision.
    pub fn note_seen(&mut self, revision: Revision, evidence: Evidence, store: &Store) {
        self.outputs.extend(self.lost_revisions.report(revision, evidence, store));
    }

    pub fn spawn(
        &mut self,
        name: &'static str,
        priority: Priority,
        work: impl FnOnce(&mut dyn Pace) -> Finished + Send + 'static,
    ) {
        let generation = self.generation;
        self.push(Output::Job(Job::new(name, priority, move |pace| (generation, work(pace)))));
    }

    /// Drops a value on another thread. Freeing a snapshot can mean freeing every key, which is too slow for
    /// this one.
    pub fn discard(&mut self, garbage: impl Send + 'static) {
        self.push(Output::Job(Job::new("discard", Priority::Client, move |_| drop(garbage))));
    }

    pub fn take(&self, done: Done) -> Option<Finished> {
        let (generation, finished) = done.take::<(u32, Finished)>().ok()?;
        (generation == self.generation).then_some(finished)
    }

    pub fn reset(&mut self) {
        self.generation += 1;
        self.shown = Revision::default();
    }
}
