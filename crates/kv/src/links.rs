//! What each change in a stretch of the log replaced, in 24 bytes for each and without its key or value.
//!
//! A [`Search`](crate::Search) that goes backwards reads an entry only to learn where the one before it lies. With these
//! it passes over such entries in memory. They only save time: where a link is missing, the entry is read.

use crate::api::Revision;
use crate::effects::{Effects, PrevVersion};
use crate::record::LogOffset;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// The links of the entries that were written in one stretch of the log.
pub struct Links {
    start: LogOffset,
    /// In the order of their names.
    links: Box<[(Name, Link)]>,
}

/// A change's place in the stretch, and a hash of its key.
type Name = (u32, u32);

/// Where the version lies that a change replaced.
#[derive(Clone, Copy)]
pub struct Link {
    pub(crate) offset: LogOffset,
    /// That version's revision, if the change has a copy of it. Its own entry may then be gone.
    copied: Revision,
}

impl Link {
    const NO_COPY: Revision = Revision(i64::MAX);

    /// Whether the change itself holds the version that its key had at `revision`.
    pub(crate) fn has_copy_for(self, revision: Revision) -> bool {
        self.copied <= revision
    }
}

impl Links {
    /// Entries that were written outside `stretch` are left out.
    pub fn of(stretch: Range<LogOffset>, entries: impl Iterator<Item = Effects>) -> Links {
        let mut all = Vec::new();
        for effects in entries.filter(|effects| stretch.contains(&effects.offset)) {
            all.extend(effects.changes.iter().filter_map(|(record, prev)| {
                let link = match prev {
                    PrevVersion::At(offset) => Some(Link { offset: *offset, copied: Link::NO_COPY }),
                    PrevVersion::Inline(old) => Some(Link { offset: old.offset(), copied: old.revision() }),
                    PrevVersion::None | PrevVersion::Forgotten | PrevVersion::InPreface(_) => None,
                };
                Some((name(stretch.start, record.key(), effects.offset)?, link))
            }));
        }
        all.sort_unstable_by_key(|&(name, _)| name);
        // So a link is never taken for that of another key with the same hash, or of a second change to the same key.
        let links = all.chunk_by(|a, b| a.0 == b.0).filter_map(|namesakes| match *namesakes {
            [(name, link)] => Some((name, link?)),
            _ => None,
        });
        Links { start: stretch.start, links: links.collect() }
    }

    /// The entry at `offset` must be known to have changed `key`.
    pub fn get(&self, key: &[u8], offset: LogOffset) -> Option<Link> {
        let found = self.links.binary_search_by_key(&name(self.start, key, offset)?, |&(name, _)| name);
        found.ok().map(|at| self.links[at].1)
    }

    /// The memory that they take.
    pub fn bytes(&self) -> u64 {
        (size_of::<Links>() + size_of_val(&*self.links)) as u64
    }
}

fn name(start: LogOffset, key: &[u8], offset: LogOffset) -> Option<Name> {
    Some((offset.checked_sub(start)?.try_into().ok()?, xxh3_64(key) as u32))
}
