//! Connections that peers dial, and that this node only reads.

use super::handshake::{Caller, Lane};
use super::{Event, Links, PATIENCE, frame};
use crate::net::{self, Port, Stream};
use caulk_node::Member;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

/// Four peers need eight. The rest is for strangers, who get [`PATIENCE`] to greet.
const MAX_CONNECTIONS: usize = 256;
const BUFFER_BYTES: usize = 32 << 10;
/// After this much, a reader lets the node catch up.
const TURN_BYTES: usize = 1 << 20;

pub(super) async fn listen(links: Rc<Links>, port: Port) {
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    port.accept(|stream, from| {
        let links = links.clone();
        let Ok(permit) = room.clone().try_acquire_owned() else {
            return links.handle.metrics().connections_refused.add(1);
        };
        tokio::task::spawn_local(async move {
            if let Err(error) = serve(&links, stream, from).await
                && error.kind() == io::ErrorKind::InvalidData
            {
                links.handle.metrics().connections_refused.add(1);
                let complaints = &links.handshaker.complaints;
                complaints.warn(
                    "garbage",
                    format_args!("closed a connection from {from} to the peer port: {error}"),
                );
            }
            drop(permit);
        });
    })
    .await
}

async fn serve(links: &Links, stream: TcpStream, from: SocketAddr) -> io::Result<()> {
    net::tune(&stream, PATIENCE)?;
    let address_of = |member| links.peer(member).address.borrow().to_string();
    let Some((stream, caller)) =
        net::within(PATIENCE, links.handshaker.answer(stream, from, address_of)).await?
    else {
        links.handle.metrics().connections_refused.add(1);
        return Ok(());
    };
    let Caller { member, lane, process } = caller;
    if lane == Lane::Bulk {
        return relay(links, member, stream).await;
    }
    let peer = links.peer(member);
    peer.prompt.heard_from(process);
    peer.bulk.heard_from(process);
    peer.heard_on.update(|count| count + 1);
    links.review(member);

    let result = relay(links, member, stream).await;

    peer.heard_on.update(|count| count - 1);
    // If the other direction broke first, the peer's last messages came after the hint, and may have undone it.
    if !peer.up.get() {
        links.events.post(Event::Link { peer: member, up: false });
    }
    links.review(member);
    result
}

async fn relay(links: &Links, from: Member, stream: Box<dyn Stream>) -> io::Result<()> {
    let mut stream = BufReader::with_capacity(BUFFER_BYTES, stream);
    loop {
        let mut bytes = 0;
        while bytes < TURN_BYTES {
            let message = frame::read(&mut stream, frame::MAX_MESSAGE_BYTES).await?;
            bytes += message.len();
            links.metrics(from).received_bytes.add(message.len() as u64);
            links.events.post(Event::Message(from, message));
        }
        tokio::task::yield_now().await;
    }
}
