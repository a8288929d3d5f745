//! The node as its driver sees it.

use crate::api::{
    Error, Founding, FoundingError, MemoryShares, Origin, Output, Request, RequestId, StreamId,
};
use crate::config::{Config, Machine};
use crate::job::{Done, Pace};
use crate::keeper::KeeperNode;
use crate::log::{Caller, RecoverError, RecoverReply, RecoverStep, Replica, SealedCard};
use crate::service::Service;
use crate::status::{Headline, LeaseKeeping, Status};
use bytes::Bytes;
use caulk_consensus::{Configuration, EntryId, EntryRange, Introduction, LeaderId, Link, Member, Tail, Time};
use caulk_kv::{Credential, Store, WatchRequest};
use caulk_storage::Refusal;
use std::sync::Arc;

/// One voter, learner or keeper of a cluster.
pub struct Node(Kind);

enum Kind {
    /// A copy of the log, and the service on top of that.
    Full(Box<Replica>, Box<Service>),
    Keeper(Box<KeeperNode>),
}

impl Node {
    /// Reads the disk and the memo. Damage is never an error; a directory that is someone else's is.
    /// `pace` holds back only the optional verification of `VerifyOnStart::Budget`, and may give up waiting.
    pub fn open(config: Config, machine: Machine, pace: &mut dyn Pace) -> Result<Node, Refusal> {
        if config.is_keeper {
            return Ok(Node(Kind::Keeper(Box::new(KeeperNode::open(config, machine)?))));
        }
        let service = Box::new(Service::new(config.clone(), machine.seed));
        Ok(Node(Kind::Full(Box::new(Replica::open(config, machine, pace)?), service)))
    }

    /// From now on, the old revisions that this node reads as a leader count against their clients.
    pub fn set_shares(&mut self, shares: MemoryShares) {
        if let Kind::Full(_, service) = &mut self.0 {
            service.shares = Some(shares);
        }
    }

    /// Takes any bytes: what is not a message of this cluster changes nothing.
    pub fn handle_message(&mut self, from: Member, message: Bytes) {
        match &mut self.0 {
            Kind::Full(replica, service) => {
                if let Some(forwarded) = replica.handle_message(from, message) {
                    service.handle_forward_batch(from, forwarded, replica);
                }
            }
            Kind::Keeper(keeper) => keeper.handle_message(from, message),
        }
    }

    /// A hint that the connection to `peer` was made, or broke. Only speed depends on it.
    pub fn handle_link(&mut self, peer: Member, link: Link) {
        match &mut self.0 {
            Kind::Full(replica, service) => {
                replica.handle_link(peer, link);
                service.handle_link(peer, link == Link::Up, replica);
            }
            Kind::Keeper(keeper) => keeper.handle_link(peer, link),
        }
    }

    /// Tells that a long message from `peer` is arriving, so that it is not taken to be silent.
    pub fn handle_partial_message(&mut self, peer: Member) {
        if let Kind::Full(replica, _) = &mut self.0 {
            replica.handle_partial_message(peer);
        }
    }

    /// Tells of a call to the peer port, whether or not it was admitted.
    pub fn handle_caller(&mut self, caller: Caller) {
        match &mut self.0 {
            Kind::Full(replica, _) => replica.handle_caller(caller),
            Kind::Keeper(keeper) => keeper.handle_caller(caller),
        }
    }

    /// A peer has called this node as a member of `cluster`, and was refused only because that is not this node's.
    pub fn handle_foreign_peer(&mut self, peer: Member, cluster: u64) {
        match &mut self.0 {
            Kind::Full(replica, _) => replica.handle_foreign_peer(peer, cluster),
            Kind::Keeper(keeper) => keeper.handle_foreign_peer(peer),
        }
    }

    /// Nobody asked for this node's cluster, and that of `caller` has a voter at this address. The node halts.
    pub fn handle_older_cluster(&mut self, caller: &str) {
        if let Kind::Full(replica, _) = &mut self.0 {
            replica.handle_older_cluster(caller);
        }
    }

    /// What to show a peer that refuses this node as no member. It goes to that peer's [`Node::handle_card`].
    pub fn card(&self) -> Option<SealedCard> {
        match &self.0 {
            Kind::Full(replica, _) => replica.card(),
            Kind::Keeper(keeper) => keeper.card(),
        }
    }

    /// What to show at the addresses that a forced recovery has replaced, so that the old history does not go on there.
    pub fn farewell(&self) -> Option<crate::SealedCard> {
        match &self.0 {
            Kind::Full(replica, _) => replica.farewell(),
            Kind::Keeper(_) => None,
        }
    }

    /// As [`Node::handle_card`], of what claims to be a [`Node::farewell`].
    pub fn handle_farewell(&mut self, address: &str, could_pose: bool, farewell: &[u8]) {
        if let Kind::Full(replica, _) = &mut self.0 {
            replica.handle_farewell(address, could_pose, farewell);
        }
    }

    /// Takes any bytes, from a caller that was refused as no member, and has a certificate for its `address`.
    /// `could_pose` is whether the handshake would also have let it pass for one of the present members.
    pub fn handle_card(&mut self, address: &str, could_pose: bool, card: &[u8]) {
        match &mut self.0 {
            Kind::Full(replica, _) => replica.handle_card(address, could_pose, card),
            Kind::Keeper(keeper) => keeper.handle_card(address, could_pose, card),
        }
    }

    /// Takes a client's request. It gets exactly one [`Output::Reply`].
    pub fn handle_request(
        &mut self,
        id: RequestId,
        credential: Credential,
        origin: Origin,
        request: Request,
    ) {
        match &mut self.0 {
            Kind::Full(replica, service) => service.handle_request(id, credential, origin, request, replica),
            Kind::Keeper(keeper) => keeper.refuse(Output::Reply { id, result: Err(Error::NoLeader) }),
        }
    }

    /// The client has stopped waiting for this request. If it is waiting for a leader, or later has to, it is refused.
    /// Otherwise it goes on. Either way it still gets its one reply.
    pub fn handle_abandoned(&mut self, id: RequestId) {
        if let Kind::Full(_, service) = &mut self.0 {
            service.handle_abandoned(id);
        }
    }

    /// A stream begins with its first request.
    pub fn handle_watch(&mut self, stream: StreamId, request: WatchRequest) {
        match &mut self.0 {
            Kind::Full(replica, service) => service.handle_watch(stream, request, replica),
            Kind::Keeper(keeper) => keeper.refuse(Output::WatchClosed { stream, error: Error::NoLeader }),
        }
    }

    /// An [`Output::Watch`] of this weight has left the process, so the stream has room for more.
    pub fn handle_watch_sent(&mut self, stream: StreamId, weight: u64) {
        if let Kind::Full(_, service) = &mut self.0 {
            service.handle_watch_sent(stream, weight);
        }
    }

    /// Each `Watch::client` whose unread streams keep its other streams waiting.
    pub fn starved_clients(&mut self) -> Vec<u64> {
        if let Kind::Full(_, service) = &mut self.0 { service.starved_clients() } else { Vec::new() }
    }

    /// The client has gone. Its watches are forgotten.
    pub fn handle_watch_closed(&mut self, stream: StreamId) {
        if let Kind::Full(_, service) = &mut self.0 {
            service.handle_watch_closed(stream);
        }
    }

    /// Takes one phase of `caulk init`, and says who this node is.
    pub fn handle_founding(&mut self, founding: Founding) -> Result<Introduction, FoundingError> {
        match &mut self.0 {
            Kind::Full(replica, _) => replica.handle_founding(founding),
            Kind::Keeper(_) => Err(FoundingError::Keeper),
        }
    }

    /// Takes one step of `caulk recover`, and says what this node then holds.
    pub fn handle_recover(&mut self, step: RecoverStep) -> Result<RecoverReply, RecoverError> {
        match &mut self.0 {
            Kind::Full(replica, service) => {
                let applied = service.applied(replica);
                replica.handle_recover(step, applied)
            }
            Kind::Keeper(_) => Err(RecoverError::Keeper),
        }
    }

    /// Whether authentication has ever been on, as far as this node has seen or heard. Without a leader, it reads the end of its log for that.
    pub fn is_guarded(&mut self) -> bool {
        match &mut self.0 {
            Kind::Full(replica, _) => {
                replica.look_for_authentication();
                replica.is_guarded()
            }
            Kind::Keeper(_) => false,
        }
    }

    /// Takes the result of an [`Output::Job`].
    pub fn handle_done(&mut self, done: Done) {
        if let Kind::Full(replica, service) = &mut self.0
            && let Some(done) = replica.handle_done(done)
        {
            service.handle_done(done, replica);
        }
    }

    /// Begins the scrubber's first pass again, so that [`Status::verified`] speaks of the disk as it is from now on. Returns how many
    /// passes have ended, unless the node has no log to read.
    pub fn verify_anew(&mut self) -> Option<u64> {
        match &mut self.0 {
            Kind::Full(replica, _) => replica.verify_anew(),
            Kind::Keeper(_) => None,
        }
    }

    /// What the machine has on record of this node's disk. The file `drops-syncs` must already be there, or gone, to match.
    pub fn handle_disk_record(&mut self, record: crate::DiskRecord) {
        match &mut self.0 {
            Kind::Full(replica, _) => replica.handle_disk_record(record),
            Kind::Keeper(keeper) => keeper.handle_disk_record(record),
        }
    }

    /// For so many `percent` of a short period that has just ended, this process would not have been run if it had had work.
    pub fn handle_lost_time(&mut self, percent: u8) {
        if let Kind::Full(replica, _) = &mut self.0 {
            replica.handle_lost_time(percent);
        }
    }

    /// The first call of a clean stop. The last should wait while [`Status::awaits_gates`].
    pub fn announce_stop(&mut self) {
        if let Kind::Full(replica, service) = &mut self.0 {
            replica.announce_stop();
            service.announce_stop();
        }
    }

    /// Before a clean stop: if this node leads, it asks another to. Watch `status` for the result.
    pub fn transfer_leadership(&mut self) {
        if let Kind::Full(replica, _) = &mut self.0 {
            replica.transfer_leadership(None);
        }
    }

    /// Late in a clean stop: tells watchers where to resume, and ends their streams.
    pub fn end_watches(&mut self) {
        if let Kind::Full(_, service) = &mut self.0 {
            service.end_watches();
        }
    }

    /// The last call of a clean stop. It saves a mark, so that the node is believed after its machine has been rebooted.
    pub fn stop(&mut self) {
        match &mut self.0 {
            Kind::Full(replica, _) => replica.stop(),
            Kind::Keeper(keeper) => keeper.stop(),
        }
    }

    /// Acts on all that was handed in, and on the time. This is where a write of the log begins,
    /// so hand in everything that is at hand first: it shares one sync.
    pub fn step(&mut self) {
        match &mut self.0 {
            Kind::Full(replica, service) => {
                // Before the storage is lent again, and after a step that may have waited for it.
                hand_over_withheld(replica, service);
                replica.step();
                hand_over_withheld(replica, service);
                service.step(replica);
                if replica.sync_standing() {
                    hand_over_withheld(replica, service);
                }
                assert!(!replica.has_unsynced_standing(), "a status would say more than the disk holds");
            }
            Kind::Keeper(keeper) => keeper.step(),
        }
    }

    /// Whether the next step will begin a write, as after one that has made a batch.
    pub fn can_begin_write(&self) -> bool {
        matches!(&self.0, Kind::Full(replica, _) if replica.can_begin_write())
    }

    /// Whether anything has yet to be synced, for a checker.
    pub fn has_writes(&self) -> bool {
        match &self.0 {
            Kind::Full(replica, _) => replica.has_writes(),
            Kind::Keeper(_) => false,
        }
    }

    /// The next thing for the driver to do. Call it after each `step` until it gives nothing.
    pub fn poll_output(&mut self) -> Option<Output> {
        match &mut self.0 {
            Kind::Full(replica, service) => replica.poll_output().or_else(|| service.poll_output()),
            Kind::Keeper(keeper) => keeper.poll_output(),
        }
    }

    /// When `step` is next due, if nothing is handed in. It may be due at once: send the output first.
    pub fn deadline(&self) -> Time {
        match &self.0 {
            Kind::Full(replica, service) => replica.deadline().min(service.deadline()),
            Kind::Keeper(keeper) => keeper.deadline(),
        }
    }

    /// While the cluster runs on a beat, a request waits until then anyway, so there is no hurry to hand it in.
    pub fn clients_wait_until(&self) -> Time {
        match &self.0 {
            Kind::Full(_, service) => service.clients_wait_until(),
            Kind::Keeper(_) => Time::ZERO,
        }
    }

    /// If this node leads, it asks `crowding` how much others want its machine's processors, from 0 to 1. The more they do,
    /// the longer is its beat.
    pub fn set_crowding(&mut self, crowding: impl FnOnce() -> f64) {
        if let Kind::Full(_, service) = &mut self.0
            && service.is_leading()
        {
            service.crowding = crowding();
        }
    }

    /// The end of the log, for a checker.
    pub fn end(&self) -> EntryId {
        match &self.0 {
            Kind::Full(replica, _) => replica.end(),
            Kind::Keeper(keeper) => keeper.keeper().map(|it| it.state().end).unwrap_or_default(),
        }
    }

    /// The entries that it knows it lacks, for a checker. A status does not list those that are only skipped.
    pub fn holes(&self) -> Vec<EntryRange> {
        match &self.0 {
            Kind::Full(replica, _) => replica.holes(),
            Kind::Keeper(_) => Vec::new(),
        }
    }

    /// What a keeper would tell a survey, for a checker. `None` on any other node, and while it is blank.
    pub fn kept(&self) -> Option<Tail> {
        if let Kind::Keeper(keeper) = &self.0 { keeper.tail() } else { None }
    }

    /// The newest entry known to be committed, for a checker.
    pub fn commit(&self) -> EntryId {
        match &self.0 {
            Kind::Full(replica, _) => replica.last_commit(),
            Kind::Keeper(keeper) => keeper.keeper().map(|it| it.state().commit).unwrap_or_default(),
        }
    }

    /// The state in memory and its last entry, for a checker. Its values may be absent.
    pub fn state(&self) -> Option<(EntryId, &Store)> {
        match &self.0 {
            Kind::Full(_, service) => service.state(),
            Kind::Keeper(_) => None,
        }
    }

    /// For a checker. A leader has none while it builds a batch, or waits for a fresh store.
    pub fn lease_keeping(&self) -> Option<LeaseKeeping<'_>> {
        match &self.0 {
            Kind::Full(_, service) => service.lease_keeping(),
            Kind::Keeper(_) => None,
        }
    }

    /// The last entry that may have been deleted, for a checker.
    pub fn trim(&self) -> EntryId {
        match &self.0 {
            Kind::Full(replica, _) => replica.trim(),
            Kind::Keeper(_) => EntryId::GENESIS,
        }
    }

    /// The default, until there has been a forced recovery.
    pub fn era(&self) -> LeaderId {
        match &self.0 {
            Kind::Full(replica, _) => replica.era().leader_id,
            Kind::Keeper(keeper) => keeper.keeper().map(|it| it.state().era()).unwrap_or_default(),
        }
    }

    /// Everyone to talk to and to admit, with their addresses, and nobody else. [`Output::PeersChanged`] says when this
    /// changes. A member that has been removed stays among them for one more election timeout, to be told its answers.
    pub fn peers(&self) -> Vec<(Member, String)> {
        match &self.0 {
            Kind::Full(replica, _) => replica.peers(),
            Kind::Keeper(keeper) => keeper.peers(),
        }
    }

    /// The configuration at the end of this node's log, which may not be committed. `None` while it knows of none.
    pub fn configuration(&self) -> Option<Arc<Configuration>> {
        match &self.0 {
            Kind::Full(replica, _) => replica.configuration(),
            Kind::Keeper(keeper) => keeper.configuration(),
        }
    }

    /// What a driver needs to know after each step.
    pub fn headline(&self) -> Headline {
        match &self.0 {
            Kind::Full(replica, service) => {
                let (revision, auth_enabled) = (service.revision().0, service.is_auth_enabled());
                let (has_caught_up, ageing) = (service.has_caught_up(replica), service.ageing());
                let state_bytes = service.state_bytes();
                Headline {
                    revision,
                    state_bytes,
                    has_caught_up,
                    auth_enabled,
                    ageing,
                    is_delay_due_to_load: service.is_delay_due_to_load(),
                    ..replica.headline()
                }
            }
            Kind::Keeper(keeper) => keeper.headline(),
        }
    }

    /// The body of `GET /status`.
    pub fn status(&self) -> Status {
        match &self.0 {
            Kind::Full(replica, service) => {
                let mut status = replica.status();
                service.describe(replica, &mut status);
                status
            }
            Kind::Keeper(keeper) => keeper.status(),
        }
    }
}

fn hand_over_withheld(replica: &mut Replica, service: &mut Service) {
    for (from, forwarded) in replica.take_withheld() {
        service.handle_forward_batch(from, forwarded, replica);
    }
}
