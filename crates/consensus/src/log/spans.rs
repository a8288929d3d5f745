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
        self.0.iter().map(|own| own.end.min(span.end).saturating_sub(own.start.max(span.start))).sum()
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
