//! Connections that this node dials. It sends on them, and hears on them only a peer that cannot dial it.

use super::handshake::{Lane, Refusal};
use super::state::{Peer, how_it_ended};
use super::traffic::{Reader, Traffic};
use super::{Links, TIMEOUT, frame};
use crate::net::{self, Stream};
use caulk_node::Link;
use std::cell::Cell;
use std::future::pending;
use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};
use tokio::net::TcpStream;

const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// It can be this long because a peer that returns calls first, and is called back at once.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A blank node that a peer has this often in a row called no member is probably a fleet's spare, which may wait for months. It then
/// pauses for longer, since a peer that comes to know it calls first.
const DENIALS_OF_A_SPARE: u32 = 30;
const PAUSE_OF_A_SPARE: Duration = Duration::from_secs(30);
/// An address that has taken no connection in this time counts as vacant, though the dial goes on.
const SILENCE: Duration = Duration::from_millis(100);

/// A connection that has passed its handshake.
struct Dialled {
    stream: Box<dyn Stream>,
    process: u64,
    at: IpAddr,
}

/// Keeps a lane connected, for ever. The bulk lane is dialled only when it is needed.
pub(super) async fn maintain(links: &Links, peer: &Peer, lane: Lane) {
    let (outbound, mut pause) = (peer.lane(lane), FIRST_PAUSE);
    let mut denials = 0u32;
    loop {
        if lane == Lane::Bulk {
            peer.needs_bulk_lane().await;
        }
        let began = Instant::now();
        let error = tokio::select! {
            biased;
            () = outbound.hang_up.notified() => io::Error::other("another process may have taken the peer's place"),
            error = connect_and_send(links, peer, lane) => error,
        };
        // That a peer is down is ordinary, and said once. That it is not who it should be needs a person.
        if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidData) {
            links.handle.refusals().log("dial", format_args!("cannot link to {}: {error}", peer.url));
            links.is_a_dial_refused.set(true);
        }
        let was_connected = outbound.process.take().is_some();
        if lane == Lane::Prompt {
            note_failure(links, peer, was_connected, &error);
        }
        if was_connected && began.elapsed() > LONGEST_PAUSE {
            pause = FIRST_PAUSE;
        } else if !was_connected && !peer.has_way_back() {
            peer.metrics.sent_failures.add(outbound.queue.take().len() as u64);
        }
        // An attempt that went unanswered has paused already. A blank node listens only so long before it may be founded.
        let rest = pause.saturating_sub(began.elapsed()).max(FIRST_PAUSE);
        let is_denied = error.kind() == io::ErrorKind::PermissionDenied
            && matches!(*peer.refusal.borrow(), Some(Refusal::NotAMember { .. }))
            && links.handle.header_info().cluster_id == 0;
        denials = if is_denied { denials.saturating_add(1) } else { 0 };
        let rest = if denials < DENIALS_OF_A_SPARE { rest } else { PAUSE_OF_A_SPARE };
        let _ = tokio::time::timeout(rest, outbound.hurry.notified()).await;
        pause = (2 * pause).min(LONGEST_PAUSE);
    }
}

fn note_failure(links: &Links, peer: &Peer, was_connected: bool, error: &io::Error) {
    peer.set_answers_calls(false);
    let is_closed = how_it_ended(error) == Link::Closed;
    // A process that runs may hang up too, and so may a proxy that cannot reach it.
    peer.is_port_closed.set(error.kind() == io::ErrorKind::ConnectionRefused);
    peer.update(|processes| match was_connected {
        true => processes.lose_touch(is_closed),
        false => processes.miss(is_closed),
    });
    let is_about_the_peer = !peer.processes().is_elsewhere();
    links.review(peer, is_about_the_peer.then_some(error));
}

/// One connection, from dialling to the error that ends it.
async fn connect_and_send(links: &Links, peer: &Peer, lane: Lane) -> io::Error {
    let Dialled { stream, process, at } = match dial(links, peer, lane).await {
        Ok(dialled) => dialled,
        Err(error) => return error,
    };
    if lane == Lane::Prompt {
        peer.update(|processes| processes.reach(process));
    } else if !peer.heeds(process).await {
        return io::Error::other("another process stands for the peer");
    }
    peer.lane(lane).process.set(Some(process));
    links.review(peer, None);
    let ((reader, writer), traffic) = (tokio::io::split(stream), Traffic::new(links, peer, process));
    tokio::select! {
        biased;
        error = hear_answers(links, peer, lane, &traffic, reader) => error,
        Err(error) = traffic.send_until(peer.lane(lane), writer, pending()) => error,
        () = name_moves(links, peer, at), if lane == Lane::Prompt => io::Error::other("its name leads elsewhere now"),
    }
}

/// Usually nothing comes this way, and the read only notices, at once, that the peer has died. One that cannot dial this node
/// says so with an empty frame, and then sends its messages here.
async fn hear_answers(
    links: &Links,
    peer: &Peer,
    lane: Lane,
    traffic: &Traffic<'_>,
    mut reader: Reader,
) -> io::Error {
    if let Err(error) = frame::read(&mut reader, 0).await {
        return traffic.read_failure(error);
    }
    if lane == Lane::Prompt {
        peer.set_answers_calls(true);
        links.review(peer, None);
    }
    traffic.relay(reader).await
}

/// Returns if the peer's name turns out not to have the address `at`. A link that is in no doubt looks nothing up.
async fn name_moves(links: &Links, peer: &Peer, at: IpAddr) {
    let (names, host) = (&links.names, &links.handshaker.roster.route(&peer.url).host);
    if host.parse() == Ok(at) {
        return pending().await;
    }
    let mut is_confirmed = names.confirms(host, at);
    loop {
        while is_confirmed && names.trouble(host).is_none() && !peer.has_rival() {
            tokio::time::sleep(LONGEST_PAUSE).await;
        }
        match names.look_up(host).await {
            Ok(found) if !found.contains(&at) => return,
            found => is_confirmed = found.is_ok(),
        }
        tokio::time::sleep(LONGEST_PAUSE).await;
    }
}

async fn dial(links: &Links, peer: &Peer, lane: Lane) -> io::Result<Dialled> {
    let url = links.handshaker.roster.route(&peer.url);
    loop {
        let handshakes = &Cell::new(0);
        let greet = |stream| async move {
            handshakes.update(|count| count + 1);
            let greeted = net::within(TIMEOUT, greet(links, peer, lane, stream)).await;
            handshakes.update(|count| count - 1);
            greeted
        };
        let hurried = async {
            let hurry = tokio::time::timeout(TIMEOUT, peer.lane(lane).hurry.notified()).await;
            // A handshake has its own deadline, and two nodes that call at once must not keep ending each other's.
            if handshakes.get() > 0 {
                tokio::time::sleep(TIMEOUT).await;
            }
            hurry.is_ok()
        };
        let silence = async {
            super::while_running(SILENCE).await;
            while handshakes.get() > 0 {
                tokio::time::sleep(SILENCE).await;
            }
            if lane == Lane::Prompt {
                peer.update(|processes| processes.miss(false));
                links.review(peer, None);
            }
            pending().await
        };
        tokio::select! {
            biased;
            reached = links.names.reach(url, greet) => {
                return reached.map(|((stream, process), at)| Dialled { stream, process, at });
            }
            is_hurried = hurried => if !is_hurried {
                return Err(io::ErrorKind::TimedOut.into());
            },
            () = silence => {}
        }
    }
}

/// Returns the connection, and the process at its other end.
async fn greet(
    links: &Links,
    peer: &Peer,
    lane: Lane,
    stream: TcpStream,
) -> io::Result<(Box<dyn Stream>, u64)> {
    net::tune(&stream, TIMEOUT)?;
    links.naps.end_at(&stream)?;
    let (host, at) = (&links.handshaker.roster.route(&peer.url).host, stream.peer_addr()?.ip());
    let answer = links.handshaker.call(stream, &peer.url, lane).await?;
    peer.refusal.replace(answer.as_ref().err().cloned());
    match answer {
        Err(Refusal::Removed { log_end }) => links.removal.hear(log_end),
        Err(Refusal::NotAMember { log_end, .. }) => links.removal.hear_of_no_member(log_end),
        _ => {}
    }
    let (stream, welcome) = answer?;
    peer.vet(welcome.process, lane, links.names.confirms(host, at)).map_err(io::Error::other)?;
    links.handle.set_client_urls(peer.member, welcome.client_urls);
    Ok((stream, welcome.process))
}
