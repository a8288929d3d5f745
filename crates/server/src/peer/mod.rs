//! Links to the other members.
//!
//! A node dials each peer and only sends on that connection; it hears the peer on the one that the peer dials.
//! So no rule is needed for who calls whom, and messages go only to the address that this node believes in.
//! All of it runs on the node's own thread: a message is read and handled within one wake-up.

mod founding;
pub(crate) mod frame;
mod handshake;
mod inbound;
mod outbound;
mod queue;
#[cfg(test)]
mod tests;

pub(crate) use handshake::Handshaker;

use crate::admission::ConnectionLimits;
use crate::handle::Handle;
use crate::handle::mailbox::Mailbox;
use crate::metrics::PeerMetrics;
use crate::net::Port;
use crate::settings::Url;
use bytes::Bytes;
use caulk_node::{Member, Outgoing, State, Status};
use handshake::Lane;
use outbound::Outbound;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};
use tokio::task::spawn_local;

/// How long a peer's machine may leave a connection, a greeting or sent bytes unanswered.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug, PartialEq)]
pub(crate) enum Event {
    Message(Member, Bytes),
    Link { peer: Member, up: bool },
}

pub(crate) struct Links {
    /// Bounded by the readers, which give way to the node after each megabyte.
    pub events: Mailbox<Event>,
    handshaker: Handshaker,
    handle: Handle,
    /// By position. This node's own is never used.
    peers: Vec<Peer>,
}

struct Peer {
    address: RefCell<Url>,
    prompt: Outbound,
    bulk: Outbound,
    /// Open connections from it, in the prompt lane. An old one may linger, and two processes may claim a name.
    heard_on: Cell<usize>,
    up: Cell<bool>,
    /// Where it said that it would call this node.
    calls_at: RefCell<String>,
    /// Since when it has taken this node's call, and made none of its own.
    unanswered_since: Cell<Option<Instant>>,
}

impl Peer {
    fn lane(&self, lane: Lane) -> &Outbound {
        match lane {
            Lane::Prompt => &self.prompt,
            Lane::Bulk => &self.bulk,
            Lane::Founding => unreachable!("nothing is queued for a founding"),
        }
    }
}

impl Links {
    /// Spawns tasks on the current thread.
    pub fn start(handshaker: Handshaker, ports: Vec<Port>, limits: ConnectionLimits) -> Rc<Links> {
        let handle = handshaker.handle.clone();
        let peers = handshaker.roster.members.iter().map(|(_, url)| Peer {
            address: RefCell::new(url.clone()),
            prompt: Outbound::default(),
            bulk: Outbound::default(),
            heard_on: Cell::new(0),
            up: Cell::new(false),
            calls_at: RefCell::default(),
            unanswered_since: Cell::new(None),
        });
        let links = Rc::new(Links { events: Mailbox::default(), peers: peers.collect(), handshaker, handle });
        inbound::listen(&links, ports, limits);
        for member in links.handshaker.roster.peers() {
            for lane in [Lane::Prompt, Lane::Bulk] {
                spawn_local(outbound::maintain(links.clone(), member, lane));
            }
        }
        spawn_local(founding::found_if_blank(links.clone()));
        links
    }

    /// What is sent before this thread's tasks next run leaves in one write, but for a backlog of forwarded requests.
    pub fn send(&self, to: Member, message: Outgoing, bulk: bool) {
        if !self.peer(to).lane(if bulk { Lane::Bulk } else { Lane::Prompt }).push(message) {
            self.metrics(to).sent_failures.add(1);
        }
    }

    pub fn relocate(&self, member: Member, address: &str) {
        let (name, peer) = (self.handshaker.roster.name(member), self.peer(member));
        let url = match address.parse::<Url>() {
            Ok(url) => url,
            Err(error) => return tracing::warn!("cannot follow {name} to its new address: {error}"),
        };
        if peer.address.replace(url.clone()) != url {
            tracing::info!("{name} is now reached at {url}");
            self.handle.0.members.lock()[member.position()].peer_urls = vec![url.to_string()];
            peer.prompt.redial();
            peer.bulk.redial();
        }
    }

    /// A node that reaches its peers and hears from none only knows that it waits. This says why.
    pub fn explain_silence(&self, status: &mut Status) {
        let is_overdue = |peer: &&Peer| peer.unanswered_since.get().is_some_and(|at| at.elapsed() > PATIENCE);
        let Some(peer) = self.peers.iter().find(is_overdue) else { return };
        if status.state == State::Lost || self.peers.iter().any(|peer| peer.heard_on.get() > 0) {
            return;
        }
        let (name, calls_at) = (&status.name, peer.calls_at.borrow().escape_debug().to_string());
        if calls_at != status.address {
            return status.report_seat_elsewhere(&calls_at);
        }
        status.detail = format!("it reaches its peers, but their calls to {calls_at} do not arrive");
        status.misplaced = Some(format!(
            "Check that {calls_at} leads to {name}'s --listen-peer-urls, and look in its peers' logs for a refusal \
             or a move of {name}."
        ));
    }

    /// A link is up while messages can pass both ways.
    fn review(&self, member: Member) {
        let peer = self.peer(member);
        let up = peer.prompt.is_connected() && peer.heard_on.get() > 0;
        let since = peer.unanswered_since.get().unwrap_or_else(Instant::now);
        peer.unanswered_since.set(Some(since).filter(|_| peer.prompt.is_connected() && !up));
        if peer.up.replace(up) != up {
            tracing::info!(
                "the link to {} is {}",
                self.handshaker.roster.name(member),
                if up { "up" } else { "down" }
            );
            self.events.post(Event::Link { peer: member, up });
        }
    }

    fn peer(&self, member: Member) -> &Peer {
        &self.peers[member.position()]
    }

    fn metrics(&self, member: Member) -> &PeerMetrics {
        &self.handle.metrics().peers[member.position()]
    }
}
