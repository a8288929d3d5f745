//! A set of places in the log.

use super::stored;
use crate::Offset;
use rangemap::RangeSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::Range;

/// Spans of the log, in order. Adjoining ones are joined.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spans(RangeSet<Offset>);

impl Spans {
    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = Range<Offset>> + '_ {
        self.0.iter().cloned().inspect(|_| super::visits::count())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The parts of `span` that are in the set, in order.
    pub(crate) fn within(&self, span: Range<Offset>) -> impl Iterator<Item = Range<Offset>> + '_ {
        let near = self.0.overlapping(span.clone()).inspect(|_| super::visits::count());
        near.map(move |own| own.start.max(span.start)..own.end.min(span.end)).filter(|part| !part.is_empty())
    }

    /// Whether all of `span` is in the set.
    pub(crate) fn covers(&self, span: &Range<Offset>) -> bool {
        self.0.get(&span.start).is_some_and(|own| span.end <= own.end)
    }

    /// Where the first place from `start` on lies that is not in the set.
    pub(crate) fn reach_from(&self, start: Offset) -> Offset {
        self.0.get(&start).map_or(start, |own| own.end)
    }

    /// How much of `span` is in the set.
    pub(crate) fn bytes_in(&self, span: Range<Offset>) -> u64 {
        self.within(span).map(|part| part.end - part.start).sum()
    }

    pub(crate) fn insert(&mut self, new: Range<Offset>) {
        if !new.is_empty() {
            self.0.insert(new);
        }
    }

    pub(crate) fn remove(&mut self, gone: Range<Offset>) {
        if !gone.is_empty() {
            self.0.remove(gone);
        }
    }

    /// The places that are not among the `others`.
    pub(crate) fn without(mut self, others: &Spans) -> Spans {
        others.iter().for_each(|span| self.remove(span));
        self
    }
}

impl Serialize for Spans {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        stored::Spans(self.iter().collect()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Spans {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Spans, D::Error> {
        stored::Spans::deserialize(from).map(|stored| Spans::from_iter(stored.0))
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
                prop_assert!(Vec::from_iter(spans.iter()).windows(2).all(|pair| pair[0].end < pair[1].start));
                prop_assert_eq!(spans.bytes_in(end..start), (end..start).filter(|it| naive.contains(it)).count() as u64);
            }
        }
    }

    #[test]
    fn spans_that_overlap_do_not_overflow() {
        let sent = postcard::to_stdvec(&stored::Spans(vec![0..Offset::MAX; 2])).unwrap();
        assert_eq!(postcard::from_bytes::<Spans>(&sent).unwrap().bytes_in(0..Offset::MAX), u64::MAX);
    }
}
