//! R10: what each forced recovery kept of the history before it. Indexes are used again after one, so this is all that can tell whether
//! an entry that has since been trimmed is still a part of the history.

use super::Configuration;
use crate::Version;
use serde::{Deserialize, Serialize};

/// How many are remembered. Of the histories before those, nothing is known to have been kept.
pub(super) const MAX_ERAS: usize = 8;

/// One forced recovery, of those that were made from version 4 on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EraRecord {
    /// The term of [`crate::ForcedRecovery::era`].
    pub term: u32,
    /// And its nonce.
    pub nonce: u64,
    /// Whatever had been committed before it, up to this index, is a part of its history.
    pub kept_to: u64,
    /// The first and the last of those entries that could no longer be read.
    pub unreadable: Option<(u64, u64)>,
}

impl EraRecord {
    /// Whether this era goes on from the entry that the one before it had committed at `index`.
    pub fn has_kept(&self, index: u64) -> bool {
        index <= self.kept_to && self.unreadable.is_none_or(|(first, last)| index < first || last < index)
    }

    /// The same, where it stands for an `earlier` one too.
    fn after(self, earlier: &EraRecord) -> EraRecord {
        let both = self.unreadable.into_iter().chain(earlier.unreadable);
        let unreadable = both.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        EraRecord { kept_to: self.kept_to.min(earlier.kept_to), unreadable, ..self }
    }
}

impl Configuration {
    /// The forced recoveries that this history has been through, oldest first.
    pub fn eras(&self) -> &[EraRecord] {
        &self.eras
    }

    /// As it is logged. The metadata has the forced recovery itself, and little room to grow on a full disk.
    pub(crate) fn without_eras(&self) -> Configuration {
        Configuration { eras: Vec::new(), ..self.clone() }
    }

    /// The same with the `earlier` eras and a `new` one, which goes on from an entry of the term `kept`. From version 4.
    pub(crate) fn entering(&self, earlier: &[EraRecord], mut new: EraRecord, kept: u32) -> Configuration {
        let mut eras = earlier.to_vec();
        // Nothing of these is kept, though the indexes of their entries may be.
        while let Some(abandoned) = eras.pop_if(|last| last.term > kept) {
            new = new.after(&abandoned);
        }
        eras.push(new);
        if eras.len() > MAX_ERAS {
            eras.remove(0);
            eras[0].kept_to = 0;
        }
        Configuration {
            eras: if self.version >= Version::FOURTH { eras } else { Vec::new() },
            // The new era may keep what one of them passed over.
            ..self.without_leaps()
        }
    }
}

#[test]
fn an_era_that_is_abandoned_or_forgotten_vouches_for_nothing_more() {
    let record = |number: u32, kept_to| EraRecord {
        term: number * 100,
        nonce: number.into(),
        kept_to,
        unreadable: None,
    };
    let first = Configuration::default().at_least_at(Version::FOURTH).entering(&[], record(1, 50), 7);
    assert_eq!(first.entering(&first.eras, record(2, 80), 101).eras, [record(1, 50), record(2, 80)]);
    assert_eq!(first.entering(&first.eras, record(2, 80), 7).eras, [record(2, 50)]);
    let many = (2..=9)
        .fold(first, |known, number| known.entering(&known.eras, record(number, 60), number * 100 - 1));
    assert_eq!((many.eras.len(), &many.eras[..2]), (MAX_ERAS, &[record(2, 0), record(3, 60)][..]));
    assert!(
        Configuration::default().at_least_at(Version::THIRD).entering(&[], record(1, 50), 7).eras.is_empty()
    );
}
