//! How an entry is named to clients.
//!
//! Once an entry is trimmed, only its receipt can say which history it was of. So if it was written after a forced recovery, the second
//! half of the digest is a *stamp*: four bytes that name the era, and four that show this to be a stamp.

use crate::veil::veil;
use caulk_consensus::{EntryId, EraRecord, Hash, Index};
use serde::{Deserialize, Serialize};

/// A client's proof that an entry was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The entry's index.
    pub index: Index,
    /// A digest of its hash, which covers every entry before it too.
    pub hash: Hash,
}

impl From<EntryId> for Receipt {
    fn from(entry: EntryId) -> Receipt {
        Receipt { index: entry.index, hash: Hash(veil(entry.hash.0)) }
    }
}

impl Receipt {
    /// The receipt of an `entry` in the history that has been through these `eras`.
    pub(crate) fn of(entry: EntryId, eras: &[EraRecord]) -> Receipt {
        let own = eras.iter().rfind(|record| record.term <= entry.leader_id.term.0);
        own.map_or(entry.into(), |record| Receipt::from(entry).stamped(name_of(record)))
    }

    /// Whether this is the `unstamped` receipt, with any stamp or none.
    pub fn is_of(self, unstamped: Receipt) -> bool {
        self == self.era().map_or(unstamped, |name| unstamped.stamped(name))
    }

    /// Whether its entry, which has been trimmed, is known to have outlasted all of these `eras` that came after it.
    pub(crate) fn has_outlasted(self, eras: &[EraRecord]) -> bool {
        let position = |name| eras.iter().position(|record| name_of(record) == name).map(|own| own + 1);
        let first_later = self.era().map_or(Some(0), position).filter(|_| !eras.is_empty());
        first_later.is_some_and(|first| eras[first..].iter().all(|record| record.has_kept(self.index.0)))
    }

    fn stamped(mut self, era: [u8; 4]) -> Receipt {
        self.hash.0[8..12].copy_from_slice(&era);
        self.hash.0[12..].fill(0);
        let check = veil(self.hash.0);
        self.hash.0[12..].copy_from_slice(&check[..4]);
        self
    }

    fn era(self) -> Option<[u8; 4]> {
        self.hash.0[8..].first_chunk().copied().filter(|&name| self.stamped(name) == self)
    }
}

/// Two forced recoveries that know nothing of each other can have the same term.
fn name_of(era: &EraRecord) -> [u8; 4] {
    let digest = veil((u128::from(era.term) << 64 | u128::from(era.nonce)).to_le_bytes());
    *digest.first_chunk().expect("it has 16 bytes")
}

/// What the history says of a [`Receipt`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The entry is there.
    InHistory,
    /// That part of the log is gone, so nobody can tell.
    Trimmed,
    /// The history has another entry there, or ends before it.
    Contradicted,
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_consensus::{LeaderId, Term};

    fn entry(term: u32, index: u64) -> EntryId {
        let leader_id = LeaderId { term: Term(term), nonce: 1 };
        EntryId { leader_id, index: Index(index), hash: Hash([index as u8; 16]), ..EntryId::GENESIS }
    }

    fn era(term: u32, nonce: u64, kept_to: u64) -> EraRecord {
        EraRecord { term, nonce, kept_to, unreadable: None }
    }

    #[test]
    fn only_an_entry_of_a_recorded_era_is_stamped_and_every_bit_counts() {
        let eras = [era(100, 1, 50)];
        assert_eq!(Receipt::of(entry(99, 40), &eras), entry(99, 40).into());
        let (stamped, plain) = (Receipt::of(entry(100, 60), &eras), entry(100, 60).into());
        assert!(stamped != plain && stamped.is_of(plain) && plain.is_of(plain));
        assert!(!stamped.is_of(entry(100, 61).into()));
        for bit in 0..128 {
            let mut forged = stamped;
            forged.hash.0[bit / 8] ^= 1 << (bit % 8);
            assert!(!forged.is_of(plain));
        }
    }

    #[test]
    fn a_receipt_outlasts_only_the_recoveries_that_kept_its_entry() {
        let second = EraRecord { unreadable: Some((20, 22)), ..era(200, 2, 70) };
        let eras = [era(100, 1, 50), second];
        let outlasts = |term, index| Receipt::of(entry(term, index), &eras).has_outlasted(&eras);
        assert_eq!(
            [19, 20, 22, 23, 50, 51].map(|at| outlasts(5, at)),
            [true, false, false, true, true, false]
        );
        assert_eq!([outlasts(101, 70), outlasts(101, 71), outlasts(201, 71)], [true, false, true]);
        assert!(!Receipt::of(entry(101, 40), &[era(100, 9, 30)]).has_outlasted(&eras));
        assert!(!Receipt::from(entry(5, 1)).has_outlasted(&[]));
    }
}
