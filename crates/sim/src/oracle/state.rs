//! The state that the committed log leads to, with no checkpoint and no index on the way.

use super::Oracle;
use caulk_consensus::{EntryId, Index, Version, leaps_in_doubt};
use caulk_node::kv::{Effects, Store};
use caulk_storage::Content;

impl Oracle {
    /// `None` unless that entry is committed.
    pub fn state_at(&self, at: EntryId) -> Option<Store> {
        let mut store = self.ledger.is_committed(at).then(Store::default)?;
        for entry in &self.ledger.committed_after(Index(0))[..at.index.0 as usize] {
            match &entry.content {
                Content::Opening(version) => {
                    store.apply_leader_change();
                    if *version >= Version::FIFTH {
                        store.keep_footprints();
                    }
                    store.apply_doubt(leaps_in_doubt(
                        entry.parent.leader_id.term,
                        entry.id.leader_id.term,
                        *version,
                    ));
                }
                Content::Trim(to) => store.apply_trim(to.end),
                Content::Data(payload) => Effects::decode(payload)
                    .and_then(|it| store.apply(&it, drop))
                    .expect("the clients have checked it"),
                Content::Seal | Content::Configuration(_) => {}
            }
        }
        Some(store)
    }
}
