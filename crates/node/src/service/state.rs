//! The store as of one committed entry, and what each kind of entry does to it.

use caulk_consensus::{Identity, Index, Reign};
use caulk_kv::{Change, Effects, Malformed, Store};
use caulk_storage::{Content, Entry};
use std::collections::VecDeque;

/// How many past reigns a deposed leader may look back over.
const REIGNS_KEPT: usize = 16;

#[derive(Clone)]
pub(super) struct State {
    pub store: Store,
    /// The last entry applied.
    pub at: Identity,
    /// No record of the log service lies after this entry.
    pub last_record: Index,
    /// The last committed entry of each recent reign.
    reign_ends: VecDeque<Identity>,
}

/// What applying some entries leaves for the replica to do. Only the newest of each matters.
#[derive(Default)]
pub(super) struct Duties {
    pub checkpoint: Option<(Identity, Store)>,
    pub trim: Option<Identity>,
}

/// What became of an entry that this node proposed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Committed,
    /// Another entry was committed in its place.
    Replaced,
    Undecided,
}

impl State {
    pub fn new(store: Store, at: Identity) -> State {
        State { store, at, last_record: at.index, reign_ends: VecDeque::new() }
    }

    /// `known` spares the leader decoding its own entry, and lets both of its stores share the records.
    pub fn apply(
        &mut self,
        entry: &Entry,
        known: Option<Effects>,
        duties: &mut Duties,
        observe: impl FnMut(Change),
    ) -> Result<(), Malformed> {
        assert_eq!(entry.parent, self.at, "the log does not lead on from what was applied");
        match &entry.content {
            Content::Opening => self.store.apply_leader_change(),
            Content::Seal => {}
            Content::Trim(to) => {
                self.store.apply_trim(to.end);
                duties.trim = Some(*to);
            }
            Content::Data(payload) => {
                let effects = known.map_or_else(|| Effects::decode(payload), Ok)?;
                self.store.apply(&effects, observe)?;
                if effects.calls_for_checkpoint() {
                    duties.checkpoint = Some((entry.identity, self.store.clone()));
                }
                if effects.opaque().is_some() {
                    self.last_record = entry.identity.index;
                }
            }
        }
        if entry.identity.reign != self.at.reign {
            self.reign_ends.truncate(REIGNS_KEPT - 1);
            self.reign_ends.push_front(self.at);
        }
        self.at = entry.identity;
        Ok(())
    }

    /// Stays `Undecided` for ever if the state has jumped over the end of that reign.
    pub fn fate(&self, reign: Reign, index: Index) -> Fate {
        match self.reign_ends.iter().find(|end| end.reign == reign) {
            Some(end) if index <= end.index => Fate::Committed,
            Some(_) => Fate::Replaced,
            None if self.at.reign == reign && index <= self.at.index => Fate::Committed,
            None => Fate::Undecided,
        }
    }
}
