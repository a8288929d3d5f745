//! Connections that this node dials and sends on.

use super::handshake::{Lane, Refusal};
use super::state::{Outbound, Peer};
use super::{Links, TIMEOUT, frame};
use crate::net::{self, Stream};
use caulk_node::Outgoing;
use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, WriteHalf};
use tokio::sync::oneshot;

/// To copy, hash and write this much takes longer than to wake another thread for it.
const OFFLOAD_BYTES: usize = 128 << 10;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// It can be this long because a peer that returns calls first, and is called back at once.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

type Writer = WriteHalf<Box<dyn Stream>>;

/// Keeps a lane connected, for ever. The bulk lane is dialled only when there is something to send.
pub(super) async fn maintain(links: &Links, peer: &Peer, lane: Lane) {
    let outbound = if lane == Lane::Bulk { &peer.bulk } else { &peer.prompt };
    let mut pause = FIRST_PAUSE;
    loop {
        if lane == Lane::Bulk {
            outbound.has_messages().await;
        }
        let began = Instant::now();
        let error = tokio::select! {
            biased;
            () = outbound.hang_up.notified() => io::Error::other("another process has taken the peer's place"),
            error = connect_and_send(links, peer, outbound, lane) => error,
        };
        // That a peer is down is ordinary, and said once. That it is not who it should be needs a person.
        if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidData) {
            links.handle.refusals().log("dial", format_args!("cannot link to {}: {error}", peer.url));
        }
        if outbound.process.take().is_none() {
            peer.metrics.sent_failures.add(outbound.queue.take().len() as u64);
        } else if began.elapsed() > LONGEST_PAUSE {
            pause = FIRST_PAUSE;
        }
        if lane == Lane::Prompt {
            links.review(peer, Some(&error));
        }
        // An attempt that went unanswered has paused already. A blank node listens only so long before it may be founded.
        let rest = pause.saturating_sub(began.elapsed()).max(FIRST_PAUSE);
        let _ = tokio::time::timeout(rest, outbound.hurry.notified()).await;
        pause = (2 * pause).min(LONGEST_PAUSE);
    }
}

/// One connection, from dialling to the error that ends it.
async fn connect_and_send(links: &Links, peer: &Peer, outbound: &Outbound, lane: Lane) -> io::Error {
    let (mut reader, mut writer) = match dial(links, peer, outbound, lane).await {
        Ok(stream) => tokio::io::split(stream),
        Err(error) => return error,
    };
    let is_offloaded = Cell::new(false);
    let sending = async {
        loop {
            outbound.has_messages().await;
            let messages = outbound.queue.borrow_mut().take_turn();
            let (count, size) = (messages.len() as u64, messages.iter().map(Outgoing::size).sum::<usize>());
            is_offloaded.set(size >= OFFLOAD_BYTES);
            let sent = match is_offloaded.get() {
                true => send_offloaded(writer, messages).await,
                false => send(writer, messages).await,
            };
            is_offloaded.set(false);
            let bytes;
            (writer, bytes) = match sent {
                Ok(sent) => sent,
                Err(error) => {
                    peer.metrics.sent_failures.add(count);
                    return error;
                }
            };
            peer.metrics.sent_bytes.add(bytes);
        }
    };
    tokio::select! {
        biased;
        // Nothing is ever sent this way. The read is there to notice, at once, that the peer has died.
        read = reader.read_u8() => match read {
            Ok(_) => io::Error::new(io::ErrorKind::InvalidData, "it speaks on a connection that it should only read"),
            // The kernel reports a timeout only once. If the other thread got that, this one sees a plain end.
            Err(error) if is_offloaded.get() && error.kind() == io::ErrorKind::UnexpectedEof => io::Error::other(error),
            Err(error) => error,
        },
        error = sending => error,
    }
}

/// Gives the writer back, with the number of bytes sent.
async fn send(mut writer: Writer, messages: Vec<Outgoing>) -> io::Result<(Writer, u64)> {
    let messages: Vec<_> = messages.into_iter().map(Outgoing::into_bytes).collect();
    frame::write(&mut writer, &messages).await?;
    Ok((writer, messages.iter().map(|message| message.len() as u64).sum()))
}

/// The same on another thread, which gives up if this is dropped. A busy leader sends each batch four times.
async fn send_offloaded(writer: Writer, messages: Vec<Outgoing>) -> io::Result<(Writer, u64)> {
    let (mut done, sent) = oneshot::channel();
    tokio::task::spawn_blocking(move || {
        tokio::runtime::Handle::current().block_on(async {
            tokio::select! {
                result = send(writer, messages) => drop(done.send(result)),
                () = done.closed() => {}
            }
        })
    });
    sent.await.map_err(io::Error::other)?
}

async fn dial(links: &Links, peer: &Peer, outbound: &Outbound, lane: Lane) -> io::Result<Box<dyn Stream>> {
    let stream = loop {
        tokio::select! {
            biased;
            stream = net::within(TIMEOUT, net::connect(links.handshaker.roster.route(&peer.url))) => break stream?,
            () = outbound.hurry.notified() => {}
        }
    };
    net::tune(&stream, TIMEOUT)?;
    let answer = net::within(TIMEOUT, links.handshaker.call(stream, &peer.url, lane)).await?;
    peer.refusal.replace(answer.as_ref().err().cloned());
    match answer {
        Err(Refusal::Removed { log_end }) => links.removal.hear(log_end),
        Err(Refusal::NotAMember { log_end, .. }) => links.removal.hear_of_no_member(log_end),
        _ => {}
    }
    let (stream, welcome) = answer?;
    links.handle.set_client_urls(peer.member, welcome.client_urls);
    outbound.process.set(Some(welcome.process));
    links.review(peer, None);
    Ok(stream)
}
