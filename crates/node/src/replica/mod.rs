//! The lower half of a node: its copy of the log.
#![allow(unused)]

use crate::api::{Founding, FoundingError, Output};
use crate::config::{Config, Machine};
use crate::job::{Done, Pace};
use crate::status::Status;
use bytes::Bytes;
use caulk_consensus::{Batch, Identity, Member, Reign, Time};
use caulk_storage::{Draft, Reader, Suspect};

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("this data directory belongs to member {owner}; nothing was changed")]
    OtherMember { owner: String },
}

pub struct Replica;

/// For the node.
impl Replica {
    pub fn open(config: Config, machine: Machine, pace: &mut dyn Pace) -> Result<Replica, OpenError> {
        todo!()
    }
    /// Returns the message's parcel, if it is one for the service.
    pub fn handle_message(&mut self, from: Member, message: Bytes) -> Option<Bytes> {
        todo!()
    }
    pub fn handle_link(&mut self, peer: Member, up: bool) {
        todo!()
    }
    pub fn handle_founding(&mut self, founding: Founding) -> Result<(), FoundingError> {
        todo!()
    }
    /// Gives back a result that is not its own.
    pub fn handle_done(&mut self, done: Done) -> Option<Done> {
        todo!()
    }
    pub fn step(&mut self) {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }
    pub fn deadline(&self) -> Time {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
}

/// For the service. All of these work in every state: blank, recovering, or with a failed disk.
impl Replica {
    pub fn now(&self) -> Time {
        todo!()
    }
    /// Changes when an operator's `recover` replaces the history. All that was applied is then void.
    pub fn era(&self) -> u32 {
        todo!()
    }
    /// The cluster has reported a loss.
    pub fn is_lost(&self) -> bool {
        todo!()
    }
    /// Who leads, as far as this node knows; it may be this node.
    pub fn leader(&self) -> Option<(Member, Reign)> {
        todo!()
    }
    /// Sends opaque bytes to a peer's service, after any news of commits. They may be lost, late or repeated.
    pub fn send_parcel(&mut self, to: Member, parcel: Bytes) {
        todo!()
    }

    /// The end of this node's log.
    pub fn end(&self) -> Identity {
        todo!()
    }
    /// The newest entry known to be committed. It is on this node's chain, though perhaps not yet fetched.
    /// It falls back if the node has to read its disk afresh.
    pub fn commit(&self) -> Identity {
        todo!()
    }
    /// Entries up to this one may be gone.
    pub fn trim(&self) -> Identity {
        todo!()
    }
    /// The entries that follow `after`, if they are still in memory. They may go past `commit`.
    pub fn recent(&self, after: Identity) -> Option<Batch> {
        todo!()
    }
    /// Whether the entry after `after` is on this node's disk, as far as it knows.
    pub fn holds_after(&self, after: Identity) -> bool {
        todo!()
    }
    /// `None` while the node has no usable disk.
    pub fn reader(&self) -> Option<Reader> {
        todo!()
    }
    pub fn handle_suspect(&mut self, suspect: Suspect) {
        todo!()
    }

    /// An empty batch after `end`, if this node leads and may add to the log now. It may not while it hands
    /// over, or while too much is uncommitted. The replica itself writes each reign's opening entry.
    pub fn draft(&mut self) -> Option<Draft> {
        todo!()
    }
    /// Takes the draft just made. The next `step` (due at once) syncs and sends it. Returns `None`, with
    /// nothing written, if the disk has no room for it.
    pub fn propose(&mut self, draft: Draft) -> Option<Batch> {
        todo!()
    }
    /// Too few disks have room: clients' writes should be refused, so that housekeeping can go on.
    pub fn is_full(&self) -> bool {
        todo!()
    }
    /// Asks a quorum whether this node still leads. Calls before the next `step` share one exchange.
    pub fn request_confirmation(&mut self) -> Option<u64> {
        todo!()
    }
    /// Every ticket up to this one is confirmed, and `commit` is of this reign. Zero if this node does not lead.
    /// Tickets only grow, so one from an earlier reign must be dropped with that reign.
    pub fn confirmed(&self) -> u64 {
        todo!()
    }
    /// Starts to pass leadership to `to`, or to whoever is fittest.
    pub fn hand_over(&mut self, to: Option<Member>) {
        todo!()
    }
    /// A node whose state is loaded is preferred as leader.
    pub fn set_loaded(&mut self, loaded: bool) {
        todo!()
    }

    /// The newest whole checkpoint from which the held log leads on; `Identity::GENESIS` for the empty state.
    pub fn rebuild_from(&self) -> Option<Identity> {
        todo!()
    }
    /// Writes the state after the committed entry `at`, in the background. While one is being written, only
    /// the newest request waits. One that the node already has is ignored.
    pub fn write_checkpoint(&mut self, at: Identity, chunks: Box<dyn Iterator<Item = Vec<u8>> + Send>) {
        todo!()
    }
    /// No peer can mend this node's checkpoint: write a fresh one at whatever is applied.
    pub fn wants_checkpoint(&self) -> bool {
        todo!()
    }
    /// On a leader: the log may be trimmed up to here, for a quorum has an aged, verified checkpoint that new.
    pub fn trimmable(&self) -> Option<Identity> {
        todo!()
    }
    /// A `Content::Trim` was applied.
    pub fn handle_trim(&mut self, to: Identity) {
        todo!()
    }
}
