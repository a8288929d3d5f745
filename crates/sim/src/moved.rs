//! What each kind of job has read, written and paid for since its node started, for the scripts that guard those counts.

use crate::host::Activity;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default)]
pub struct Bytes {
    pub read: u64,
    pub written: u64,
    pub paid: u64,
    /// How many jobs have done that.
    pub jobs: u64,
    /// The most that one of them has written.
    pub at_once: u64,
}

#[derive(Default)]
pub struct Moved {
    by_job: BTreeMap<&'static str, Bytes>,
    /// By jobs and by the node's own thread together.
    all: Bytes,
}

impl Bytes {
    fn add(&mut self, activity: &Activity) {
        self.read += activity.read_bytes;
        self.written += activity.writes.iter().map(|(_, span)| span.end - span.start).sum::<u64>();
    }
}

impl Moved {
    pub fn note(&mut self, activity: &Activity) {
        self.all.add(activity);
    }

    pub fn note_job(&mut self, name: &'static str, paid: u64, activity: &Activity) {
        let bytes = self.by_job.entry(name).or_default();
        let before = bytes.written;
        bytes.add(activity);
        bytes.at_once = bytes.at_once.max(bytes.written - before);
        bytes.paid += paid;
        bytes.jobs += 1;
    }

    /// With no `job`, all that the node has.
    #[cfg(test)]
    pub fn by(&self, job: Option<&str>) -> Bytes {
        job.map_or(self.all, |job| self.by_job.get(job).copied().unwrap_or_default())
    }
}
