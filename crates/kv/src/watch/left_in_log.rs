//! Previous versions that an event does not hold.
//!
//! One deletion may have replaced as much as the state was large, and a watcher is given a revision whole. So when that is
//! read from the log, the versions stay there, and whoever sends the events reads them a few at a time.

use crate::record::{Change, Record};
use std::fmt;
use std::sync::Arc;

/// Reads what the changes of one revision replaced.
#[derive(Clone)]
#[allow(clippy::type_complexity, reason = "`new` explains it")]
pub struct LeftInLog(Arc<dyn Fn(&[&[u8]], &mut dyn FnMut(usize, &Record)) -> bool + Send + Sync>);

impl LeftInLog {
    /// `read` is given keys. It shows the version of each that it has, with that key's place, and says whether it could.
    pub fn new(
        read: impl Fn(&[&[u8]], &mut dyn FnMut(usize, &Record)) -> bool + Send + Sync + 'static,
    ) -> LeftInLog {
        LeftInLog(Arc::new(read))
    }

    /// Shows `found` those of `events` that lack their previous version, complete, with their places, and in any order. It
    /// waits for the disk. It returns false if the log has been trimmed or damaged since.
    #[must_use]
    pub fn complete(&self, events: &[Arc<Change>], mut found: impl FnMut(usize, Change)) -> bool {
        // The revision may have deleted a key before it created it again.
        let places = Vec::from_iter((0..events.len()).filter(|&at| !events[at].record.is_creation()));
        let keys = Vec::from_iter(places.iter().map(|&at| events[at].record.key()));
        self.0(&keys, &mut |nth, previous| {
            let at = places[nth];
            found(at, Change { record: events[at].record.clone(), previous: Some(previous.clone()) })
        })
    }
}

impl fmt::Debug for LeftInLog {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("LeftInLog")
    }
}

impl PartialEq for LeftInLog {
    fn eq(&self, other: &LeftInLog) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for LeftInLog {}
