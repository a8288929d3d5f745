//! A running node: what is handed to it, one step of it, and what it can be seen to have done.

use super::network::Packet;
use super::oracle::Observation;
use crate::countdowns::Countdowns;
use crate::nodes::NodeId;
use caulk_consensus::{EntryId, LeaderId, Link, Member};
use caulk_node::kv::WatchRequest;
use caulk_node::{Done, Node, Output, Request, RequestId, Role, State, Status, StreamId, kv};
use std::ops::Range;
use std::time::Duration;

pub struct Process {
    pub node: Node,
    pub status: Status,
    /// As in the server, messages pass only to and from these.
    pub peers: Vec<Member>,
    pub paused: bool,
    /// It has said that it is about to stop.
    pub is_stopping: bool,
    pub inbox: Vec<Input>,
    pub due: Duration,
    /// It is waiting for its disk until then.
    pub busy_until: Duration,
    pub busy_steps: u32,
    pub countdowns: Countdowns,
    /// The times in which the simulator holds one of its batches back, beyond what a job usually waits.
    pub late_batches: Vec<Range<Duration>>,
    /// A write's sync has failed, and the node has yet to hear of it.
    pub has_failed_a_write: bool,
    /// The last message that it heard, while the write that this may have caused has not ended.
    pub last_heard: Option<Packet>,
    /// In how many steps it has written or synced itself, or waited for a write.
    pub waits_for_disk: u32,
}

pub enum Input {
    Message(Packet),
    Link(Member, Link),
    Request(RequestId, Request),
    #[cfg(test)]
    Abandoned(RequestId),
    Watch(StreamId, WatchRequest),
    WatchSent(StreamId, u64),
    WatchClosed(StreamId),
    Done(Done),
    /// The same for a write that has waited for the disk.
    Synced(Done),
    TransferLeadership,
    #[cfg(test)]
    LostTime(u8),
    AnnounceStop,
    /// It takes effect at the end of the step.
    Stop,
}

/// Something that a node has just done. A fault right after it is the most likely to find a bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Milestone {
    /// It synced, and then answered this peer.
    Promised(NodeId),
    Voted(NodeId),
    /// It sent a peer what that peer lacked.
    Served(NodeId),
    Won,
    Committed,
    Recovered,
    Fetched,
    Checkpointed,
    Trimmed,
}

impl Process {
    /// Also returns the last message that it heard. `due` is left as a reading of the node's clock.
    pub fn step(&mut self, first: impl FnOnce(&mut Node)) -> (Vec<Output>, Observation, Option<Packet>) {
        let (node, mut heard) = (&mut self.node, None);
        first(node);
        // A forced recovery may come in between, and what was committed before it belongs to the old era.
        let newer = |seen: (LeaderId, EntryId), node: &Node| {
            std::cmp::max_by_key(seen, (node.era(), node.commit()), |(era, commit)| (*era, commit.end))
        };
        let mut seen = (node.era(), node.commit());
        let (mut messages, mut stops, mut synced) = (0, false, false);
        for input in self.inbox.drain(..) {
            match input {
                Input::Message(Packet { sender, .. }) | Input::Link(sender, _)
                    if !self.peers.contains(&sender) => {}
                Input::Message(packet) => {
                    node.handle_message(packet.sender, packet.message.clone());
                    messages += 1;
                    heard = Some(packet);
                }
                Input::Link(peer, link) => node.handle_link(peer, link),
                Input::Request(id, request) => {
                    node.handle_request(id, credential_for(&request), Default::default(), request)
                }
                #[cfg(test)]
                Input::Abandoned(id) => node.handle_abandoned(id),
                Input::Watch(stream, request) => node.handle_watch(stream, request),
                Input::WatchSent(stream, weight) => node.handle_watch_sent(stream, weight),
                Input::WatchClosed(stream) => node.handle_watch_closed(stream),
                Input::Done(done) => node.handle_done(done),
                Input::Synced(done) => {
                    synced = true;
                    node.handle_done(done)
                }
                Input::AnnounceStop => {
                    self.is_stopping = true;
                    node.announce_stop()
                }
                Input::TransferLeadership => node.transfer_leadership(),
                #[cfg(test)]
                Input::LostTime(percent) => node.handle_lost_time(percent),
                Input::Stop => stops = true,
            }
            // A disk that fails later in the step takes the node's commit back with it, though not its answers.
            seen = newer(seen, node);
        }
        node.step();
        if stops {
            seen = newer(seen, node);
            node.stop();
        }
        let (era, commit) = newer(seen, node);
        let outputs: Vec<_> = std::iter::from_fn(|| node.poll_output()).collect();
        if outputs.iter().any(|output| matches!(output, Output::PeersChanged)) {
            self.peers = peers_of(node);
        }
        self.due = node.deadline();
        let before = std::mem::replace(&mut self.status, node.status());
        let is_unlisted = self.status.state == State::Repairing && self.status.damage.is_empty();
        let observed = Observation {
            before,
            era,
            commit,
            end: node.end(),
            trim: node.trim(),
            unlisted: if is_unlisted { node.holes() } else { Vec::new() },
            messages,
            synced,
            sync_failed: false,
            is_writing: false,
            saved_vote: None,
            time: Duration::ZERO,
        };
        (outputs, observed, heard)
    }
}

pub fn milestones(before: &Status, after: &Status, asker: Option<NodeId>, synced: bool) -> Vec<Milestone> {
    let (old, new) = (&before.counters, &after.counters);
    let milestones = [
        asker.filter(|_| new.votes_cast > old.votes_cast).map(Milestone::Voted),
        asker.filter(|_| synced && after.role == Role::Follower).map(Milestone::Promised),
        asker.filter(|_| new.bytes_served > old.bytes_served).map(Milestone::Served),
        (after.role == Role::Leader && before.role != Role::Leader).then_some(Milestone::Won),
        (after.state == State::Serving && before.state != State::Serving).then_some(Milestone::Recovered),
        (new.bytes_fetched > old.bytes_fetched).then_some(Milestone::Fetched),
        (after.checkpoint_index > before.checkpoint_index).then_some(Milestone::Checkpointed),
        (after.first_index > before.first_index).then_some(Milestone::Trimmed),
    ];
    milestones.into_iter().flatten().collect()
}

/// They may be more than a set of members holds, while `caulk recover` moves every member.
pub fn peers_of(node: &Node) -> Vec<Member> {
    node.peers().iter().map(|(member, _)| *member).collect()
}

/// Clients are anonymous. Scripts issue tokens as the server does.
fn credential_for(request: &Request) -> kv::Credential {
    match request {
        Request::Kv { command: kv::Command::AuthUpdate(_), .. } => kv::Credential::Node,
        _ => kv::Credential::Anonymous,
    }
}
