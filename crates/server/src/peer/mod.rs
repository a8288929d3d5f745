//! Links to the other members.
//!
//! A node dials each peer and sends on that connection; it hears the peer on the one that the peer dials. So no rule is
//! needed for who calls whom. If only one of the two can dial, its connections carry both directions (`incumbent`).
//!
//! The node says who its peers are, and that changes as members come and go. Nobody else is dialled or admitted, but the
//! node is told who else has called (`door`).
//!
//! All of it runs on the node's own thread, so a message is read and handled within one wake-up.

mod door;
mod farewell;
mod founding;
pub(crate) mod frame;
mod handshake;
mod inbound;
mod incumbent;
mod lessons;
mod migrating;
mod outbound;
mod queue;
mod rehearsal;
mod removal;
mod restoring;
mod state;
#[cfg(test)]
mod tests;
mod traffic;

pub(crate) use door::LISTENING;
pub(crate) use handshake::Handshaker;
pub(crate) use migrating::migrate;

use crate::admission::ConnectionLimits;
use crate::handle::Handle;
use crate::handle::mailbox::Mailbox;
use crate::host::Naps;
use crate::net::{Names, Port, Stream};
use crate::restoring::Restoring;
use crate::settings::Url;
use bytes::Bytes;
use caulk_node::{Caller, Configuration, Link, Member, Outgoing, Role, SealedCard, State, Status};
use handshake::{Lane, Refusal};
use removal::Removal;
use state::{Peer, how_it_ended};
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::spawn_local;

/// How long a peer's machine may leave a connection, a handshake or sent bytes unanswered.
const TIMEOUT: Duration = Duration::from_secs(3);

/// What the links have to tell the node.
#[derive(Debug, PartialEq)]
pub(crate) enum Event {
    Message(Member, Bytes),
    /// For [`caulk_node::Node::handle_partial_message`].
    PartialMessage(Member),
    Link(Member, Link),
    Caller(Caller),
    /// For [`caulk_node::Node::handle_foreign_peer`].
    ForeignPeer(Member, u64),
    /// For [`caulk_node::Node::handle_older_cluster`].
    OlderCluster(String),
    /// For [`caulk_node::Node::handle_card`], or else for `handle_farewell`.
    Card {
        is_farewell: bool,
        address: String,
        could_pose: bool,
        card: Vec<u8>,
    },
}

pub(crate) struct Links {
    /// Bounded by the readers, which give way to the node after each megabyte.
    pub events: Mailbox<Event>,
    handshaker: Handshaker,
    handle: Handle,
    names: Arc<Names>,
    naps: Arc<Naps>,
    peers: RefCell<BTreeMap<Member, Rc<Peer>>>,
    restoring: OnceCell<Arc<Restoring>>,
    last_call: RefCell<Option<(door::Unlisted, Instant)>>,
    /// The node's. It only words the refusal of a caller that is not among `peers`.
    pub configuration: RefCell<Option<Arc<Configuration>>>,
    /// The same, as of its last status.
    log_end: Cell<(u32, u64)>,
    removal: Removal,
    /// This process founded a cluster of one by `--init-if-blank`, perhaps for want of a mount, and nobody has added a voter.
    has_founded_alone: Cell<bool>,
    /// Since the last rehearsal, and perhaps for a certificate.
    is_a_dial_refused: Cell<bool>,
}

impl Links {
    /// Spawns tasks on the current thread. There are no peers until [`Links::set_peers`].
    pub fn start(
        handshaker: Handshaker,
        ports: Vec<Port>,
        limits: ConnectionLimits,
        names: Arc<Names>,
        naps: Arc<Naps>,
    ) -> Rc<Links> {
        let (handle, (events, peers, configuration)) = (handshaker.handle.clone(), Default::default());
        let links = Rc::new(Links {
            events,
            handshaker,
            handle,
            names,
            naps,
            peers,
            restoring: OnceCell::new(),
            last_call: RefCell::new(None),
            configuration,
            log_end: Cell::default(),
            removal: Removal::default(),
            has_founded_alone: Cell::default(),
            is_a_dial_refused: Cell::default(),
        });
        inbound::listen(&links, ports, limits);
        spawn_local(door::listen(links.clone()));
        spawn_local(farewell::keep_calling(links.clone()));
        spawn_local(door::knock(links.clone()));
        spawn_local(rehearsal::keep_rehearsing(links.clone()));
        spawn_local(founding::found_if_blank(links.clone()));
        links
    }

    /// Finishes this member's restore, if it has one to finish, and helps the others with theirs.
    pub fn take_part_in(self: &Rc<Self>, restoring: Arc<Restoring>) {
        spawn_local(restoring::finish(self.clone(), self.restoring.get_or_init(|| restoring).clone()));
    }

    /// Dials those who are new, and closes every connection with those who are left out.
    pub fn set_peers(self: &Rc<Self>, wanted: &[(Member, String)]) {
        let mut peers = self.peers.borrow_mut();
        let is_unwanted =
            |member: &Member, peer: &mut Rc<Peer>| !wanted.contains(&(*member, peer.url.to_string()));
        peers.extract_if(.., is_unwanted).for_each(|(_, peer)| peer.dismiss());
        for (member, address) in wanted {
            match address.parse::<Url>() {
                _ if peers.contains_key(member) => {}
                Ok(url) => drop(peers.insert(*member, self.dial(*member, url))),
                Err(error) => tracing::warn!("a member's address cannot be dialled: {error}"),
            }
        }
        *self.handle.metrics().peers.lock() =
            peers.values().map(|peer| (peer.member, peer.metrics.clone())).collect();
    }

    fn dial(self: &Rc<Self>, member: Member, url: Url) -> Rc<Peer> {
        let peer = Rc::new(Peer::new(member, url));
        for lane in [Lane::Prompt, Lane::Bulk] {
            let (links, peer) = (self.clone(), peer.clone());
            spawn_local(async move { peer.until_dismissed(outbound::maintain(&links, &peer, lane)).await });
        }
        peer
    }

    /// A connection for one question.
    async fn call(&self, url: &Url, lane: Lane) -> io::Result<Result<Box<dyn Stream>, Refusal>> {
        let refusal = Cell::new(None);
        let greet = async |stream| {
            let answer = self.handshaker.call(stream, url, lane).await?;
            Ok(answer.inspect_err(|why| refusal.set(Some(why.clone())))?.0)
        };
        match self.names.reach(self.handshaker.roster.route(url), &greet).await {
            Ok((stream, _)) => Ok(Ok(stream)),
            Err(error) => refusal.take().map(Err).ok_or(error),
        }
    }

    /// What is sent before this thread's tasks next run leaves in one write, but for a backlog of forwarded requests.
    pub fn send(&self, to: Member, message: Outgoing, bulk: bool) {
        if let Some(peer) = self.peers.borrow().get(&to)
            && !if bulk { &peer.bulk } else { &peer.prompt }.push(message)
        {
            peer.metrics.sent_failures.add(1);
        }
    }

    pub fn set_card(&self, card: Option<SealedCard>) {
        self.handshaker.card.replace(card);
        let voters = self.configuration.borrow().as_ref().map(|it| it.voters()).unwrap_or_default();
        self.handshaker.voters.set(voters);
        self.has_founded_alone.update(|has| has && voters.len() <= 1);
    }

    /// The peers whose processes are known not to run. Any other may only be out of reach.
    pub fn stopped(&self) -> caulk_node::Members {
        let is_stopped =
            |it: &&Rc<Peer>| it.is_port_closed.get() && !it.is_heard() && !it.prompt.is_connected();
        self.peers.borrow().values().filter(is_stopped).map(|peer| peer.member).collect()
    }

    /// The peer that a caller claims to be. The whole address is compared, since a `Member` is only a short hash of it.
    fn admit(&self, name: &str, address: &str) -> Result<Rc<Peer>, Refusal> {
        let (member, configuration) = (Member::at(address), self.configuration.borrow());
        match (self.peers.borrow().get(&member), &*configuration) {
            (Some(peer), _) if peer.url.to_string() == address => Ok(peer.clone()),
            (_, Some(known)) if known.was_removed(member) => {
                Err(Refusal::Removed { log_end: self.log_end.get() })
            }
            (_, known) => {
                let namesake = known.iter().flat_map(|known| known.members()).find(|info| info.name == name);
                let keeper = known.iter().flat_map(|known| known.keepers()).find(|info| info.name == name);
                let name_is_at =
                    namesake.map(|info| &info.address).or(keeper.map(|info| &info.address)).cloned();
                Err(Refusal::NotAMember { name_is_at, log_end: self.log_end.get() })
            }
        }
    }

    /// A node whose peers do not talk to it only knows that it waits. This adds why, from what the handshakes showed.
    pub fn explain_silence(&self, status: &mut Status) {
        self.log_end.set((status.last_term, status.last_index));
        status.link_troubles = self.peers.borrow().values().flat_map(|peer| self.troubles(peer)).collect();
        let me = Member::at(&status.address);
        let is_taken_back =
            self.configuration.borrow().as_ref().is_some_and(|known| known.has_taken_back(me));
        let is_listed = (self.configuration.borrow().iter())
            .any(|known| known.addresses().any(|address| *address == status.address));
        self.removal.weigh_denials(status, is_listed);
        let is_removed = self.removal.review(status, is_taken_back);
        if self.restoring.get().is_some_and(|restoring| restoring.explain(status)) {
            return;
        }
        if status.leader.is_some() || status.removed || status.state == State::Lost {
            return;
        }
        let peers = self.peers.borrow();
        let refusals = || peers.values().filter_map(|peer| peer.refusal.borrow().clone());
        let (name, address) = (&status.name, &status.address);
        if is_removed {
            (status.removed, status.misplaced) = (true, None);
            status.detail = "it has been removed from the cluster, and can be stopped".into();
        } else if peers.values().any(|peer| peer.is_heard()) {
            // Some peers do talk to it, and the others may only be behind.
        } else if let Some(Refusal::NotAMember { name_is_at, .. }) = refusals().max() {
            if let Some(expected) = name_is_at {
                return status.report_misplaced(&expected.escape_debug().to_string());
            }
            status.detail = format!("its peers have no member at {address}");
            let (kind, command) = match status.role {
                Role::Keeper => ("keeper", "caulk keeper add"),
                _ => ("member", "etcdctl member add"),
            };
            status.misplaced =
                Some(format!("If {name} is a new {kind}, run `{command} {name} --peer-urls {address}`."));
        } else if let Some(trouble) = status.link_troubles.first().filter(|_| status.role == Role::Keeper) {
            status.detail = trouble.clone();
        } else if peers.values().any(|peer| peer.unanswered_for() > TIMEOUT) {
            status.detail = format!("it reaches its peers, but their calls to {address} do not arrive");
            status.misplaced = Some(format!(
                "Check that {address} leads to {name}'s --listen-peer-urls, and look in its peers' logs for a refusal."
            ));
        }
    }

    /// What a person should know of one link, whether or not it is up.
    fn troubles(&self, peer: &Peer) -> impl Iterator<Item = String> + use<> {
        let url = &peer.url;
        let refusal = match &*peer.refusal.borrow() {
            Some(why @ (Refusal::Settings(_) | Refusal::Certificate(_))) => {
                Some(format!("calls to {url} are refused: {why}"))
            }
            _ => None,
        };
        let elsewhere = || format!("{url} cannot be dialled, so that member is answered where it calls from");
        let look_up = self.names.trouble(&self.handshaker.roster.route(url).host);
        [look_up, refusal, peer.has_way_back().then(elsewhere), peer.report_bar()].into_iter().flatten()
    }

    /// Tells the node if a link has come up, or has gone down and how. `failure` is what ended a connection or a dial.
    fn review(&self, peer: &Peer, failure: Option<&io::Error>) {
        let was_up = peer.is_reported_up();
        let Some(link) = peer.review(failure.map(how_it_ended)) else { return };
        if was_up != (link == Link::Up) {
            let configuration = self.configuration.borrow();
            let info = configuration.as_ref().and_then(|known| known.get(peer.member));
            let keeper = configuration.as_ref().and_then(|known| known.keeper(peer.member));
            let on_record = info.map(|info| &info.name).or(keeper.map(|info| &info.name));
            let seed = self.handshaker.roster.members.iter().find(|(_, url)| *url == peer.url);
            let name = on_record.or(seed.map(|(name, _)| name)).filter(|name| !name.is_empty());
            let name = name.cloned().unwrap_or_else(|| peer.url.to_string());
            tracing::info!("the link to {name} is {}", if was_up { "down" } else { "up" });
        }
        self.events.post(Event::Link(peer.member, link));
    }
}

/// Sleeps in steps, so that little of `time` passes while this thread is not running, and hears nobody.
async fn while_running(time: Duration) {
    const STEPS: u32 = 15;
    for _ in 0..STEPS {
        tokio::time::sleep(time / STEPS).await;
    }
}
