//! Which previous version an event shows.
//!
//! As in etcd, if one transaction changed a key twice, both events show the version from before the transaction. A revision
//! may have thousands of such *twins* behind millions of other changes, so they are all looked for at once.

use crate::api::Revision;
use crate::record::Change;
use std::collections::BTreeMap;

pub(super) struct Twins<'a, I> {
    changes: I,
    /// The first change to each key that has several, once one has been asked for.
    firsts: Option<BTreeMap<&'a [u8], Option<&'a Change>>>,
}

impl<'a, I: Iterator<Item = &'a Change> + Clone> Twins<'a, I> {
    /// For the revision that `changes` begin with.
    pub fn new(changes: I) -> Self {
        Twins { changes, firsts: None }
    }

    /// A change at or below `compacted` does not show what it replaced. Nor does one whose previous value is absent, so that
    /// is only for watchers that do not ask for it.
    pub fn as_event(&mut self, change: &'a Change, compacted: Revision) -> Change {
        let first = if is_second(change) { self.first_to(change).unwrap_or(change) } else { change };
        let previous =
            first.previous.clone().filter(|old| change.record.revision() > compacted && !old.is_absent());
        Change { record: change.record.clone(), previous }
    }

    fn first_to(&mut self, change: &'a Change) -> Option<&'a Change> {
        let firsts = self.firsts.get_or_insert_with(|| {
            let all = self.changes.clone().take_while(|it| it.record.revision() == change.record.revision());
            let seconds = all.clone().filter(|it| is_second(it));
            let mut firsts = BTreeMap::from_iter(seconds.map(|it| (it.record.key(), None)));
            for each in all {
                firsts.entry(each.record.key()).and_modify(|first| *first = first.or(Some(each)));
            }
            firsts
        });
        *firsts.get(change.record.key())?
    }
}

fn is_second(change: &Change) -> bool {
    change.previous.as_ref().is_some_and(|previous| previous.revision() == change.record.revision())
}
