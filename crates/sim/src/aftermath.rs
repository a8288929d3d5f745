//! What the world remembers once an operator has begun to rule. `ruling` judges by it.

use caulk_consensus::{EntryId, LeaderId, Member};
use caulk_node::kv::{Response, Revision};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Aftermath {
    /// The era that each node was last seen in.
    pub eras: BTreeMap<Member, LeaderId>,
    pub commits: BTreeMap<LeaderId, EntryId>,
    /// The highest revision that a client has had from each era.
    pub shown: BTreeMap<LeaderId, Revision>,
    /// For each request, its node's era and the time when it was sent, and its answer.
    pub calls: Vec<(LeaderId, Duration, Option<Response>)>,
    pub newest_write: Option<Duration>,
    /// The last entry that each ruling keeps.
    pub kept: Vec<EntryId>,
}
