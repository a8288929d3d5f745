//! What committed entries do to the store, in a form that can be kept and repeated outside the cluster.

use crate::receipt::Receipt;
use bytes::Bytes;
use caulk_consensus::{Offset, Version, leaps_in_doubt};
use caulk_kv::{Effects, Malformed, Revision, Store};
use caulk_storage::{Content, Entry};
use serde::{Deserialize, Serialize};

/// What one entry does to the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Redo {
    /// It concerns only the log, or the members.
    Nothing,
    /// The bytes of [`Effects`].
    Effects(Bytes),
    /// It is a new leader's first.
    Opening {
        /// Unless this is zero, acknowledged writes may be missing before it.
        leaps_in_doubt: u32,
    },
    /// The log before this is no longer kept.
    Trim(Offset),
}

/// Consecutive committed entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RedoPage {
    /// The cluster's version, which it takes to read them.
    pub version: Version,
    /// In order.
    pub entries: Vec<(Receipt, Redo)>,
    /// The entry after which to go on.
    pub last: Receipt,
    /// The revision at `last`, unless it is as it was before these.
    pub revision: Option<Revision>,
    /// If false, `last` is the end of what was committed.
    pub more: bool,
    /// The version that its first entry states, or else the lowest. No other entry of a page states one. It is sent beside the rest.
    #[serde(skip)]
    pub stated: Option<Version>,
}

impl Redo {
    pub(crate) fn of(entry: &Entry) -> Redo {
        match &entry.content {
            Content::Seal | Content::Configuration(_) => Redo::Nothing,
            Content::Data(payload) => Redo::Effects(payload.clone()),
            Content::Opening(version) => {
                let (before, term) = (entry.parent.leader_id.term, entry.id.leader_id.term);
                Redo::Opening { leaps_in_doubt: leaps_in_doubt(before, term, *version) }
            }
            Content::Trim(to) => Redo::Trim(to.end),
        }
    }

    /// `store` must be the state after the entry before.
    pub fn apply(&self, store: &mut Store) -> Result<(), Malformed> {
        match self {
            Redo::Nothing => {}
            Redo::Effects(payload) => store.apply(&Effects::decode(payload)?, drop)?,
            Redo::Opening { leaps_in_doubt } => {
                store.apply_leader_change();
                store.apply_doubt(*leaps_in_doubt);
            }
            Redo::Trim(to) => store.apply_trim(*to),
        }
        Ok(())
    }
}
