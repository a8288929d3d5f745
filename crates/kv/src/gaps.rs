//! The revisions that the store has skipped, because they may have gone to writes that every disk then dropped.
//!
//! A client that names one has seen a history that is no more, and is told that it is compacted. The history on both sides of a
//! gap stays whole, so every other client goes on across it.
//!
//! The last revisions before a gap may be *in doubt.* Few disks had their entries, so those may be a deposed leader's, and the vanished
//! writes may have had the same revisions. A client that names one is told the same. One that comes from further back is shown them.

use crate::api::Revision;
use crate::codec::{Malformed, Sink, Source};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// With one more, the history up to the oldest is given up.
const MAX_GAPS: usize = 64;

/// Of the entries before the oldest of so many resumptions, none is known to have been kept.
const MAX_RESUMPTIONS: usize = 8;

/// A forced recovery that kept the history. Indexes are used again after one, so receipts must tell its two sides apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resumed {
    /// Of the leader that went on.
    pub term: u32,
    /// Two leaders can have one term.
    pub nonce: u32,
    /// Whatever had been committed before it, up to this index, is a part of its history.
    pub kept_to: u64,
}

impl Resumed {
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        [self.term.into(), self.nonce.into(), self.kept_to].into_iter().for_each(|number| out.number(number));
    }

    pub(crate) fn decode(from: &mut Source) -> Result<Resumed, Malformed> {
        let mut word = || u32::try_from(from.number()?).or(Err(Malformed));
        Ok(Resumed { term: word()?, nonce: word()?, kept_to: from.number()? })
    }
}

/// No revision lies between these two, and the keys are the same at both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionGap {
    /// The last revision that was kept.
    pub after: Revision,
    /// The one that the store went on from.
    pub end: Revision,
}

impl RevisionGap {
    /// Whether `revision` was skipped.
    pub fn contains(&self, revision: Revision) -> bool {
        self.after < revision && revision < self.end
    }
}

impl Revision {
    /// The revision before the last `count` that changed a key. `gaps` are in order.
    pub fn back_by(self, count: i64, gaps: &[RevisionGap]) -> Revision {
        gaps.iter().rev().fold(Revision(self.0 - count), |found, gap| {
            if found < gap.end { Revision(found.0.saturating_sub(gap.end.0 - gap.after.0)) } else { found }
        })
    }
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Gaps {
    /// Oldest first.
    pub list: Arc<Vec<RevisionGap>>,
    /// How many leaps the next gap must allow for. Zero if none is due.
    pub leaps_in_doubt: u32,
    /// The revisions after the first of each pair, up to the second, are in doubt. Oldest first.
    in_doubt: Arc<Vec<(Revision, Revision)>>,
    /// Oldest first.
    pub resumptions: Arc<Vec<Resumed>>,
}

impl Gaps {
    /// Returns the gap that had to be forgotten for it.
    pub fn push(&mut self, gap: RevisionGap) -> Option<RevisionGap> {
        let list = Arc::make_mut(&mut self.list);
        list.push(gap);
        let forgotten = (list.len() > MAX_GAPS).then(|| list.remove(0))?;
        Arc::make_mut(&mut self.in_doubt).retain(|&(_, last)| last > forgotten.after);
        Some(forgotten)
    }

    /// The next gap will follow `last`. A new leader may say so again, if its predecessor's gap was cut.
    pub fn resume(&mut self, resumed: Resumed, after: Revision, last: Revision) {
        let resumptions = Arc::make_mut(&mut self.resumptions);
        resumptions.push(resumed);
        if resumptions.len() > MAX_RESUMPTIONS {
            resumptions.remove(0);
            resumptions[0].kept_to = 0;
        }
        let in_doubt = Arc::make_mut(&mut self.in_doubt);
        let earlier = in_doubt.pop_if(|it| it.1 == last).map_or(after, |it| it.0);
        in_doubt.push((after.min(earlier), last));
    }

    /// For a store whose history has ended. Receipts outlast that.
    pub fn without_revisions(&self) -> Gaps {
        Gaps { resumptions: self.resumptions.clone(), ..Gaps::default() }
    }

    /// If `revision` is in doubt, where the gap after it ends.
    pub fn end_after_doubt_of(&self, revision: Revision) -> Option<Revision> {
        let &(_, last) = self.in_doubt.iter().find(|&&(after, last)| after < revision && revision <= last)?;
        self.list.iter().find(|gap| gap.after == last).map(|gap| gap.end)
    }

    /// Whether `revision` may lie in or before a gap that is no longer listed.
    pub fn may_have_forgotten(&self, revision: Revision) -> bool {
        self.list.len() == MAX_GAPS && revision < self.list[0].after
    }

    /// Its second half is left out if that is empty and nothing follows it.
    pub fn encode(&self, is_last: bool, out: &mut Vec<u8>) {
        out.number(self.leaps_in_doubt.into());
        out.number(self.list.len() as u64);
        self.list.iter().flat_map(|gap| [gap.after, gap.end]).for_each(|revision| out.signed(revision.0));
        if !self.resumptions.is_empty() || !is_last {
            out.number(self.in_doubt.len() as u64);
            self.in_doubt.iter().flat_map(|&(after, last)| [after, last]).for_each(|it| out.signed(it.0));
            out.number(self.resumptions.len() as u64);
            self.resumptions.iter().for_each(|resumed| resumed.encode(out));
        }
    }

    pub fn decode(from: &mut Source) -> Result<Gaps, Malformed> {
        let (leaps_in_doubt, mut list) = (from.number()?.try_into().or(Err(Malformed))?, Vec::new());
        for _ in 0..from.number()? {
            list.push(RevisionGap { after: Revision(from.natural()?), end: Revision(from.natural()?) });
        }
        let (mut in_doubt, mut resumptions) = (Vec::new(), Vec::new());
        if !from.is_empty() {
            for _ in 0..from.number()? {
                in_doubt.push((Revision(from.natural()?), Revision(from.natural()?)));
            }
            for _ in 0..from.number()? {
                resumptions.push(Resumed::decode(from)?);
            }
        }
        let (in_doubt, resumptions) = (Arc::new(in_doubt), Arc::new(resumptions));
        let is_sound = list.len() <= MAX_GAPS && list.iter().flat_map(|gap| [gap.after, gap.end]).is_sorted();
        is_sound.then(|| Gaps { list: list.into(), leaps_in_doubt, in_doubt, resumptions }).ok_or(Malformed)
    }
}
