//! The node as its driver sees it.

use crate::api::{Founding, FoundingError, MemoryShares, Origin, Output, Request, RequestId, StreamId};
use crate::config::{Config, Machine};
use crate::job::{Done, Pace};
use crate::log::{Caller, RecoverError, RecoverReply, RecoverStep, Replica, SealedCard};
use crate::service::Service;
use crate::status::{Headline, Status};
use bytes::Bytes;
use caulk_consensus::{Configuration, EntryId, Introduction, LeaderId, Link, Member, Time};
use caulk_kv::{Credential, Store, WatchRequest};
use caulk_storage::Refusal;
use std::sync::Arc;
use std::time::Duration;

/// One member of a cluster: its copy of the log, and the service on top of that.
pub struct Node {
    replica: Replica,
    service: Service,
}

impl Node {
    /// Reads the disk and the memo. Damage is never an error; a directory that is someone else's is.
    /// `pace` holds back only the optional verification of `VerifyOnStart::Budget`, and may give up waiting.
    pub fn open(config: Config, machine: Machine, pace: &mut dyn Pace) -> Result<Node, Refusal> {
        let service = Service::new(config.clone(), machine.seed);
        Ok(Node { replica: Replica::open(config, machine, pace)?, service })
    }

    /// From now on, the old revisions that this node reads as a leader count against their clients.
    pub fn set_shares(&mut self, shares: MemoryShares) {
        self.service.shares = Some(shares);
    }

    /// Takes any bytes: what is not a message of this cluster changes nothing.
    pub fn handle_message(&mut self, from: Member, message: Bytes) {
        if let Some(forwarded) = self.replica.handle_message(from, message) {
            self.service.handle_forward_batch(from, forwarded, &mut self.replica);
        }
    }

    /// A hint that the connection to `peer` was made, or broke. Only speed depends on it.
    pub fn handle_link(&mut self, peer: Member, link: Link) {
        self.replica.handle_link(peer, link);
        self.service.handle_link(peer, link == Link::Up, &mut self.replica);
    }

    /// Tells of a call to the peer port, whether or not it was admitted.
    pub fn handle_caller(&mut self, caller: Caller) {
        self.replica.handle_caller(caller);
    }

    /// A peer has called this node as a member of `cluster`, and was refused only because that is not this node's.
    pub fn handle_foreign_peer(&mut self, peer: Member, cluster: u64) {
        self.replica.handle_foreign_peer(peer, cluster);
    }

    /// What to show a peer that refuses this node as no member. It goes to that peer's [`Node::handle_card`].
    pub fn card(&self) -> Option<SealedCard> {
        self.replica.card()
    }

    /// Takes any bytes, from a caller that was refused as no member, and has a certificate for its `address`.
    /// `could_pose` is whether the handshake would also have let it pass for one of the present members.
    pub fn handle_card(&mut self, address: &str, could_pose: bool, card: &[u8]) {
        self.replica.handle_card(address, could_pose, card);
    }

    /// Takes a client's request. It gets exactly one [`Output::Reply`].
    pub fn handle_request(
        &mut self,
        id: RequestId,
        credential: Credential,
        origin: Origin,
        request: Request,
    ) {
        self.service.handle_request(id, credential, origin, request, &mut self.replica);
    }

    /// The client has stopped waiting for this request. If it is waiting for a leader, or later has to, it is refused.
    /// Otherwise it goes on. Either way it still gets its one reply.
    pub fn handle_abandoned(&mut self, id: RequestId) {
        self.service.handle_abandoned(id);
    }

    /// A stream begins with its first request.
    pub fn handle_watch(&mut self, stream: StreamId, request: WatchRequest) {
        self.service.handle_watch(stream, request, &mut self.replica);
    }

    /// An [`Output::Watch`] of this weight has left the process, so the stream has room for more.
    pub fn handle_watch_sent(&mut self, stream: StreamId, weight: u64) {
        self.service.handle_watch_sent(stream, weight);
    }

    /// The client has gone. Its watches are forgotten.
    pub fn handle_watch_closed(&mut self, stream: StreamId) {
        self.service.handle_watch_closed(stream);
    }

    /// Takes one phase of `caulk init`, and says who this node is.
    pub fn handle_founding(&mut self, founding: Founding) -> Result<Introduction, FoundingError> {
        self.replica.handle_founding(founding)
    }

    /// Takes one step of `caulk recover`, and says what this node then holds.
    pub fn handle_recover(&mut self, step: RecoverStep) -> Result<RecoverReply, RecoverError> {
        let applied = self.service.applied(&mut self.replica);
        self.replica.handle_recover(step, applied)
    }

    /// Whether authentication has ever been on, as far as this node has seen or heard. It need not have loaded its state.
    pub fn is_guarded(&self) -> bool {
        self.replica.is_guarded()
    }

    /// Takes the result of an [`Output::Job`].
    pub fn handle_done(&mut self, done: Done) {
        if let Some(done) = self.replica.handle_done(done) {
            self.service.handle_done(done, &mut self.replica);
        }
    }

    /// Before a clean stop: if this node leads, it asks another to. Watch `status` for the result.
    pub fn transfer_leadership(&mut self) {
        self.replica.transfer_leadership(None);
    }

    /// The last call of a clean stop. It saves a mark, so that the node is believed after its machine has been rebooted.
    pub fn stop(&mut self) {
        self.replica.stop();
    }

    /// Acts on all that was handed in, and on the time. This is where the node writes and syncs its log,
    /// so hand in everything that is at hand first: it shares one sync.
    pub fn step(&mut self) {
        self.replica.step();
        self.service.step(&mut self.replica);
    }

    /// Whether the next step will sync, as after one that has made a batch.
    pub fn has_writes(&self) -> bool {
        self.replica.has_writes()
    }

    /// The next thing for the driver to do. Call it after each `step` until it gives nothing.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.replica.poll_output().or_else(|| self.service.poll_output())
    }

    /// When `step` is next due, if nothing is handed in. It may be due at once: send the output first.
    pub fn deadline(&self) -> Time {
        self.replica.deadline().min(self.service.deadline())
    }

    /// The gap that the leader leaves between batches. It is zero unless the machines are crowded. A write waits for the
    /// next batch anyway, so there is then no hurry to hand it in.
    pub fn leaders_gap(&self, now: Time) -> Duration {
        self.service.leaders_gap(now)
    }

    /// The end of the log, for a checker.
    pub fn end(&self) -> EntryId {
        self.replica.end()
    }

    /// The newest entry known to be committed, for a checker.
    pub fn commit(&self) -> EntryId {
        self.replica.last_commit()
    }

    /// The state in memory and its last entry, for a checker. Its values may be absent.
    pub fn state(&self) -> Option<(EntryId, &Store)> {
        self.service.state()
    }

    /// The last entry that may have been deleted, for a checker.
    pub fn trim(&self) -> EntryId {
        self.replica.trim()
    }

    /// The default, until there has been a forced recovery.
    pub fn era(&self) -> LeaderId {
        self.replica.era().leader_id
    }

    /// Everyone to talk to and to admit, with their addresses, and nobody else. [`Output::PeersChanged`] says when this
    /// changes. A member that has been removed stays among them for one more election timeout, to be told its answers.
    pub fn peers(&self) -> Vec<(Member, String)> {
        self.replica.peers()
    }

    /// The configuration at the end of this node's log, which may not be committed. `None` while it knows of none.
    pub fn configuration(&self) -> Option<Arc<Configuration>> {
        self.replica.configuration()
    }

    /// What a driver needs to know after each step.
    pub fn headline(&self) -> Headline {
        let (revision, auth_enabled) = (self.service.revision().0, self.service.is_auth_enabled());
        let (has_caught_up, ageing) = (self.service.has_caught_up(), self.service.ageing());
        Headline { revision, has_caught_up, auth_enabled, ageing, ..self.replica.headline() }
    }

    /// The body of `GET /status`.
    pub fn status(&self) -> Status {
        let mut status = self.replica.status();
        self.service.describe(&self.replica, &mut status);
        status
    }
}
