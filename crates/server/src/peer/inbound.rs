//! Connections that peers dial, and that this node only reads.
//!
//! Anybody can connect to the peer port, certificate or not. So a connection counts as a stranger's until it has passed
//! the handshake, and then moves to an allowance that only members can enter. Neither allowance ever refuses a newcomer
//! in favour of an older connection from its own address: the newest is the likeliest to be a member that has restarted.
//!
//! A stranger's first message costs a signature, so handshakes take turns with the node, and by source with each other.

use super::handshake::{Caller, Lane};
use super::state::Peer;
use super::{Event, Links, TIMEOUT, founding, frame, restoring};
use crate::admission::{Account, Allowance, ConnectionLimits, Pools, Slot};
use crate::net::{self, Port, Stream};
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::task::spawn_local;

const BUFFER_BYTES: usize = 32 << 10;
/// After this much, a reader lets the node catch up.
const TURN_BYTES: usize = 1 << 20;

pub(super) fn listen(links: &Rc<Links>, ports: Vec<Port>, limits: ConnectionLimits) {
    let allowance =
        |name, limit| Allowance::new(name, limit, Duration::ZERO, links.handle.refusals().clone());
    let strangers = allowance("the peer port's handshake", limits.strangers);
    let members = allowance("the peer port", limits.members);
    let pools = Pools::new(links.handle.refusals().clone(), links.handle.ageing().clone());
    for port in ports {
        spawn_local(accept(links.clone(), port, pools.clone(), strangers.clone(), members.clone()));
    }
}

async fn accept(
    links: Rc<Links>,
    port: Port,
    pools: Arc<Pools>,
    strangers: Arc<Allowance>,
    members: Arc<Allowance>,
) {
    port.accept(&strangers, |stream, from, slot| {
        let (links, members, account) = (links.clone(), members.clone(), pools.account(from.into()));
        spawn_local(async move {
            if let Err(error) = serve(&links, stream, from, account, slot, &members).await
                && error.kind() == io::ErrorKind::InvalidData
            {
                let line = format_args!("closed a connection from {from} to the peer port: {error}");
                links.handle.refusals().connection("garbage", line);
            }
        });
    })
    .await
}

async fn serve(
    links: &Links,
    stream: TcpStream,
    from: SocketAddr,
    account: Arc<Account>,
    as_stranger: Slot,
    members: &Arc<Allowance>,
) -> io::Result<()> {
    net::tune(&stream, TIMEOUT)?;
    links.naps.end_at(&stream)?;
    let admit = |name: &str, address: &str| links.admit(name, address);
    let handshake = links.handshaker.answer(stream, from, admit, |claim| links.hear_claim(claim));
    let handshake = account.slicer.slice(handshake);
    let Some(answered) = as_stranger.until_evicted(net::within(TIMEOUT, handshake)).await else {
        return Ok(());
    };
    let Some((stream, peer, Caller { lane, process })) = answered? else { return Ok(()) };
    let Some(slot) = members.admit(from).await else { return Ok(()) };
    drop((as_stranger, account));
    if lane == Lane::Founding {
        return founding::answer(links, stream).await;
    }
    if lane == Lane::Restoring {
        return restoring::answer(links, stream).await;
    }
    let evicted = || Err(io::Error::other("a newer connection has taken its place"));
    let relaying = async { slot.until_evicted(relay(links, &peer, stream)).await.unwrap_or_else(evicted) };
    let serving = async {
        if lane == Lane::Bulk { relaying.await } else { track(links, &peer, process, relaying).await }
    };
    peer.until_dismissed(serving).await.unwrap_or(Ok(()))
}

/// Keeps the state of the link up to date while `relaying` reads a connection of the prompt lane.
async fn track(
    links: &Links,
    peer: &Peer,
    process: u64,
    relaying: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    peer.prompt.heard_from(process);
    peer.bulk.heard_from(process);
    peer.inbound.update(|count| count + 1);
    links.review(peer, None);

    let result = relaying.await;

    peer.inbound.update(|count| count - 1);
    // If the other direction broke first, the peer's last messages came after that news, and may have undone it.
    if let Some(link) = peer.reported_failure() {
        links.events.post(Event::Link(peer.member, link));
    }
    links.review(peer, result.as_ref().err());
    result
}

async fn relay(links: &Links, from: &Peer, stream: Box<dyn Stream>) -> io::Result<()> {
    let mut stream = BufReader::with_capacity(BUFFER_BYTES, stream);
    loop {
        let mut bytes = 0;
        while bytes < TURN_BYTES {
            let message = frame::read(&mut stream, frame::MAX_MESSAGE_BYTES).await?;
            bytes += message.len();
            from.metrics.received_bytes.add(message.len() as u64);
            links.events.post(Event::Message(from.member, message));
        }
        tokio::task::yield_now().await;
    }
}
