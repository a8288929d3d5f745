//! How much a stream may have unsent.
//!
//! A window for each stream bounds nothing, since a client may open thousands. So the windows come out of one pool, which
//! is shared as the server shares its own: a client may take more while it holds less than is still free. Its streams'
//! windows shrink as it gets there, so those that are read go on beside those that are not.

use super::Stream;
use std::collections::BTreeMap;

const WINDOWS_IN_POOL: u64 = 64;
/// A stream's window is at most this part of what its client has left.
const STREAM_DIVISOR: u64 = 16;

pub(super) struct Room {
    window: u64,
    unsent: u64,
    /// Those with anything unsent, or with a stream in line.
    clients: BTreeMap<u64, Client>,
    tickets: u64,
}

#[derive(Default)]
struct Client {
    unsent: u64,
    /// By their tickets, the streams that are blocked with nothing unsent. Only the others' messages can make room for them.
    line: BTreeMap<u64, u64>,
}

impl Room {
    pub fn new(window: u64) -> Room {
        Room { window, unsent: 0, clients: BTreeMap::new(), tickets: 0 }
    }

    /// Whether it is to be given no further revision.
    pub fn is_full(&self, stream: &Stream) -> bool {
        stream.unsent >= self.window_at(self.clients.get(&stream.client).map_or(0, |client| client.unsent))
    }

    /// However full the pool, a client may have one window.
    fn window_at(&self, own: u64) -> u64 {
        let left = (WINDOWS_IN_POOL * self.window).saturating_sub(own + self.unsent);
        if own < self.window { self.window } else { self.window.min(left / STREAM_DIVISOR) }
    }

    pub fn take(&mut self, stream: &mut Stream, weight: u64) {
        self.clients.entry(stream.client).or_default().unsent += weight;
        stream.unsent += weight;
        self.unsent += weight;
    }

    pub fn give_back(&mut self, stream: &mut Stream, weight: u64) {
        let (client, weight) = (self.clients.entry(stream.client).or_default(), weight.min(stream.unsent));
        client.unsent -= weight;
        stream.unsent -= weight;
        self.unsent -= weight;
        if client.unsent == 0 && client.line.is_empty() {
            self.clients.remove(&stream.client);
        }
    }

    pub fn leave_line(&mut self, stream: &mut Stream) {
        if let Some((client, ticket)) = self.clients.get_mut(&stream.client).zip(stream.ticket.take()) {
            client.line.remove(&ticket);
        }
        self.give_back(stream, 0);
    }

    /// Returns what it had unsent.
    pub fn leave(&mut self, stream: &mut Stream) -> u64 {
        let unsent = stream.unsent;
        self.leave_line(stream);
        self.give_back(stream, unsent);
        unsent
    }

    /// One of the stream's watchers waits for room.
    pub fn block(&mut self, id: u64, stream: &mut Stream, watcher: u64) {
        stream.blocked.insert(watcher);
        if stream.unsent == 0 && stream.ticket.is_none() {
            self.tickets += 1;
            stream.ticket = Some(self.tickets);
            self.clients.entry(stream.client).or_default().line.insert(self.tickets, id);
        }
    }

    /// The streams in line whose clients have room again, each client's in order.
    pub fn unblocked(&self) -> impl Iterator<Item = u64> {
        let with_room = self.clients.values().filter(|client| self.window_at(client.unsent) > 0);
        with_room.flat_map(|client| client.line.values().copied())
    }
}
