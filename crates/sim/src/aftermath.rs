//! What the world remembers once an operator has begun a forced recovery.

use caulk_consensus::{EntryId, LeaderId, Member};
use caulk_node::RequestId;
use caulk_node::kv::Revision;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Aftermath {
    /// The era that each node was last seen in.
    pub eras: BTreeMap<Member, LeaderId>,
    /// The newest commit of each era.
    pub commits: BTreeMap<LeaderId, EntryId>,
    /// The highest revision that a client has had from each era.
    pub shown: BTreeMap<LeaderId, Revision>,
    /// The era that each request's node was in when it was sent.
    pub sent_in: BTreeMap<RequestId, LeaderId>,
    /// The era whose history the clients are judged by, and the last entry of it that they have been given.
    pub judged: (LeaderId, EntryId),
    /// The last entry that each forced recovery keeps.
    pub kept: Vec<EntryId>,
}
