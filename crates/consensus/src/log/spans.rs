//! A set of places in the log.

use crate::Offset;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Spans of the log, in order. Adjoining ones are joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Spans(Vec<Range<Offset>>);

impl Spans {
    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = Range<Offset>> + '_ {
        self.0.iter().cloned()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether all of `span` is in the set.
    pub(crate) fn covers(&self, span: &Range<Offset>) -> bool {
        self.0.iter().any(|own| own.start <= span.start && span.end <= own.end)
    }

    /// How much of `span` is in the set.
    pub(crate) fn bytes_in(&self, span: Range<Offset>) -> u64 {
        let shared = self.0.iter().map(|own| own.end.min(span.end).saturating_sub(own.start.max(span.start)));
        // A peer's spans may overlap.
        shared.fold(0, u64::saturating_add)
    }

    pub(crate) fn insert(&mut self, new: Range<Offset>) {
        if new.is_empty() {
            return;
        }
        let first = self.0.partition_point(|own| own.end < new.start);
        let past = self.0.partition_point(|own| own.start <= new.end).max(first);
        let joined =
            self.0[first..past].iter().fold(new, |all, own| all.start.min(own.start)..all.end.max(own.end));
        self.0.splice(first..past, [joined]);
    }

    pub(crate) fn remove(&mut self, gone: Range<Offset>) {
        let rest =
            |own: &Range<Offset>| [own.start..own.end.min(gone.start), own.start.max(gone.end)..own.end];
        if !gone.is_empty() {
            self.0 = self.0.iter().flat_map(rest).filter(|span| !span.is_empty()).collect();
        }
    }

    /// The places that are not among the `others`.
    pub(crate) fn without(mut self, others: &Spans) -> Spans {
        others.iter().for_each(|span| self.remove(span));
        self
    }
}

impl FromIterator<Range<Offset>> for Spans {
    fn from_iter<I: IntoIterator<Item = Range<Offset>>>(spans: I) -> Spans {
        let mut all = Spans::default();
        spans.into_iter().for_each(|span| all.insert(span));
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #[test]
        fn it_is_a_set_of_offsets(steps in prop::collection::vec((any::<bool>(), 0..30u64, 0..30u64), 0..12)) {
            let (mut spans, mut naive) = (Spans::default(), BTreeSet::new());
            for (inserts, start, end) in steps {
                if inserts {
                    spans.insert(start..end);
                    naive.extend(start..end);
                } else {
                    spans.remove(start..end);
                    naive.retain(|offset| !(start..end).contains(offset));
                }
                prop_assert!(spans.iter().flatten().eq(naive.iter().copied()));
                prop_assert!(spans.0.windows(2).all(|pair| pair[0].end < pair[1].start));
            }
        }
    }

    #[test]
    fn spans_that_overlap_do_not_overflow() {
        assert_eq!(Spans(vec![0..Offset::MAX; 2]).bytes_in(0..Offset::MAX), u64::MAX);
    }
}
