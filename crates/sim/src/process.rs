//! A running node: what is handed to it, one step of it, and what it can be seen to have done.

use super::network::Packet;
use super::oracle::Sighting;
use caulk_consensus::{EntryId, LeaderId, Member};
use caulk_node::kv::WatchRequest;
use caulk_node::{Done, Node, Output, Request, RequestId, Role, State, Status, StreamId};
use std::time::Duration;

pub struct Process {
    pub node: Node,
    pub status: Status,
    pub paused: bool,
    pub inbox: Vec<Input>,
    pub due: Duration,
    /// It is waiting for its disk until then.
    pub busy_until: Duration,
    pub busy_steps: u32,
}

pub enum Input {
    Message(Packet),
    Link(Member, bool),
    Request(RequestId, Request),
    Watch(StreamId, WatchRequest),
    WatchSent(StreamId, u64),
    WatchClosed(StreamId),
    Done(Done),
    HandOver,
}

/// Something that a node has just done, at which a schedule may want to strike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// It synced, and then answered this peer.
    Promised(Member),
    Voted(Member),
    /// It sent a peer what that peer lacked.
    Served(Member),
    Won,
    Committed,
    Recovered,
    Fetched,
    Checkpointed,
    Trimmed,
}

impl Process {
    /// Also returns the last message that it heard. `due` is left as a reading of the node's clock.
    pub fn step(&mut self, first: impl FnOnce(&mut Node)) -> (Vec<Output>, Sighting, Option<Packet>) {
        let (node, mut heard) = (&mut self.node, None);
        first(node);
        // A ruling may come in between, and what was committed before it belongs to the old era.
        let newer = |seen: (LeaderId, EntryId), node: &Node| {
            std::cmp::max_by_key(seen, (node.era(), node.commit()), |(era, commit)| (*era, commit.end))
        };
        let mut seen = (node.era(), node.commit());
        let mut messages = 0;
        for input in self.inbox.drain(..) {
            match input {
                Input::Message(packet) => {
                    node.handle_message(packet.from, packet.message.clone());
                    messages += 1;
                    heard = Some(packet);
                }
                Input::Link(peer, up) => node.handle_link(peer, up),
                Input::Request(id, request) => node.handle_request(id, Default::default(), request),
                Input::Watch(stream, request) => node.handle_watch(stream, request),
                Input::WatchSent(stream, weight) => node.handle_watch_sent(stream, weight),
                Input::WatchClosed(stream) => node.handle_watch_closed(stream),
                Input::Done(done) => node.handle_done(done),
                Input::HandOver => node.hand_over(),
            }
            // A disk that fails later in the step takes the node's commit back with it, though not its answers.
            seen = newer(seen, node);
        }
        node.step();
        let (era, commit) = newer(seen, node);
        let outputs = std::iter::from_fn(|| node.poll_output()).collect();
        self.due = node.deadline();
        let before = std::mem::replace(&mut self.status, node.status());
        let sighting = Sighting {
            before,
            era,
            commit,
            end: node.end(),
            trim: node.trim(),
            messages,
            synced: false,
            sync_failed: false,
            time: Duration::ZERO,
        };
        (outputs, sighting, heard)
    }
}

pub fn deeds(before: &Status, after: &Status, asker: Option<Member>, synced: bool) -> Vec<Deed> {
    let (old, new) = (&before.counters, &after.counters);
    let deeds = [
        asker.filter(|_| new.votes_cast > old.votes_cast).map(Deed::Voted),
        asker.filter(|_| synced && after.role == Role::Follower).map(Deed::Promised),
        asker.filter(|_| new.bytes_served > old.bytes_served).map(Deed::Served),
        (after.role == Role::Leader && before.role != Role::Leader).then_some(Deed::Won),
        (after.state == State::Serving && before.state != State::Serving).then_some(Deed::Recovered),
        (new.bytes_fetched > old.bytes_fetched).then_some(Deed::Fetched),
        (after.checkpoint_index > before.checkpoint_index).then_some(Deed::Checkpointed),
        (after.first_index > before.first_index).then_some(Deed::Trimmed),
    ];
    deeds.into_iter().flatten().collect()
}
