//! R16: how a power-safe disk knows where its entries ended, or else knows that it cannot tell.
//!
//! A shelf whose last blocks are gone looks like one that was never longer. So from version 5 such a shelf begins with a *head,* which
//! names its newest entry, and shares that entry's sync. The state names the shelf, so that the head cannot vanish unnoticed either.

use crate::envelope::{self, Purpose};
use crate::{ClusterId, File};
use caulk_consensus::{EntryRange, Term};
use serde::{Deserialize, Serialize};

/// Room for two copies.
const LEAST_BYTES: u64 = 512;

/// Which filling of which shelf has the newest head.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headed {
    pub shelf: u32,
    pub round: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Head {
    pub round: u64,
    /// The batch of this filling that raises the keeper's end furthest, and the term of the leader who sent it.
    pub newest: Option<(Term, EntryRange)>,
}

impl Head {
    pub fn bytes(block: u64) -> u64 {
        LEAST_BYTES.next_multiple_of(block)
    }

    pub fn note(&mut self, term: Term, range: EntryRange) {
        let is_further = self.newest.is_none_or(|(_, old)| old.last.term_index() < range.last.term_index());
        if is_further && range.leader_id().term == term {
            self.newest = Some((term, range));
        }
    }

    /// It is overwritten in place, so it is there twice. A tear leaves one copy, and if that is old, the write was never acknowledged.
    pub fn seal(&self, cluster: ClusterId, block: u64) -> Vec<u8> {
        envelope::seal(Purpose::KeeperHead(cluster), self, Head::bytes(block) / 2).repeat(2)
    }

    /// The copies that are intact in a file of this `length`, or `None` if they cannot be read.
    pub fn read(file: &dyn File, length: u64, cluster: ClusterId, block: u64) -> Option<Vec<Head>> {
        if length < Head::bytes(block) {
            return Some(Vec::new());
        }
        let bytes = envelope::read_exactly(file, 0, Head::bytes(block))?;
        let copies = bytes.chunks(bytes.len() / 2);
        Some(copies.filter_map(|copy| envelope::open(Purpose::KeeperHead(cluster), copy)).collect())
    }
}
