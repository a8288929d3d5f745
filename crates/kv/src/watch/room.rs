//! How much a stream may have unsent.
//!
//! A window for each stream bounds nothing, since a client may open thousands. So the windows come out of one pool, which
//! is shared as the server shares its own: a client may take more while it holds less than is still free. Its streams'
//! windows shrink as it gets there, so those that are read go on beside those that are not.
//!
//! Several programs may count as one client, and one that has stopped reading may hold all its room. So connections that have little
//! unsent may overdraw that by one window in all. If streams wait even so, the caller is [told](Room::starved).

use super::Stream;
use std::collections::BTreeMap;

const WINDOWS_IN_POOL: u64 = 64;
/// A stream's window is at most this part of what its client has left.
const STREAM_DIVISOR: u64 = 16;
/// A connection with no more than this part of a window unsent is taken to be reading.
const READING_DIVISOR: u64 = 64;

pub(super) struct Room {
    window: u64,
    unsent: u64,
    /// Those with anything unsent, or with a stream in line.
    clients: BTreeMap<u64, Client>,
    tickets: u64,
}

/// By their tickets, streams that are blocked with nothing unsent. Only the others' messages can make room for them.
type Line = BTreeMap<u64, u64>;

#[derive(Default)]
struct Client {
    unsent: u64,
    /// The same for each connection that has any.
    connections: BTreeMap<u64, u64>,
    /// What it has taken while it had no room, less what has been sent since.
    overdrawn: u64,
    /// By the connection whose room they wait for, or `None` for the client's. None is empty.
    lines: BTreeMap<Option<u64>, Line>,
}

impl Client {
    fn is_reading(&self, connection: u64, window: u64) -> bool {
        self.connections.get(&connection).is_none_or(|&unsent| unsent <= window / READING_DIVISOR)
    }

    fn may_overdraw(&self, window: u64) -> bool {
        self.overdrawn < window
    }
}

impl Room {
    pub fn new(window: u64) -> Room {
        Room { window, unsent: 0, clients: BTreeMap::new(), tickets: 0 }
    }

    /// Whether it is to be given no further revision.
    pub fn is_full(&self, stream: &Stream) -> bool {
        self.clients
            .get(&stream.client)
            .is_some_and(|it| !self.has_room(it, stream.connection, stream.unsent))
    }

    /// For a stream that has so much `unsent`.
    fn has_room(&self, client: &Client, connection: u64, unsent: u64) -> bool {
        match self.window_of(client) {
            0 => client.may_overdraw(self.window) && client.is_reading(connection, self.window),
            window => unsent < window,
        }
    }

    /// The clients that have no room, and a stream that waits for it with nothing unsent.
    pub fn starved(&self) -> impl Iterator<Item = u64> {
        let is_starved = |client: &Client| !client.lines.is_empty() && self.window_of(client) == 0;
        self.clients.iter().filter(move |(_, client)| is_starved(client)).map(|(&number, _)| number)
    }

    /// However full the pool, a client may have one window.
    fn window_of(&self, &Client { unsent: own, .. }: &Client) -> u64 {
        let left = (WINDOWS_IN_POOL * self.window).saturating_sub(own + self.unsent);
        if own < self.window { self.window } else { self.window.min(left / STREAM_DIVISOR) }
    }

    pub fn take(&mut self, stream: &mut Stream, weight: u64) {
        let overdraws = self.clients.get(&stream.client).is_some_and(|client| self.window_of(client) == 0);
        let client = self.clients.entry(stream.client).or_default();
        client.overdrawn += if overdraws { weight } else { 0 };
        client.unsent += weight;
        *client.connections.entry(stream.connection).or_default() += weight;
        stream.unsent += weight;
        self.unsent += weight;
    }

    pub fn give_back(&mut self, stream: &mut Stream, weight: u64) {
        let (client, weight) = (self.clients.entry(stream.client).or_default(), weight.min(stream.unsent));
        let of_connection = client.connections.entry(stream.connection).or_default();
        *of_connection -= weight;
        if *of_connection == 0 {
            client.connections.remove(&stream.connection);
        }
        client.overdrawn = client.overdrawn.saturating_sub(weight);
        client.unsent -= weight;
        stream.unsent -= weight;
        self.unsent -= weight;
        if client.unsent == 0 && client.lines.is_empty() {
            self.clients.remove(&stream.client);
        }
    }

    pub fn leave_line(&mut self, stream: &mut Stream) {
        if let Some((client, (which, ticket))) =
            self.clients.get_mut(&stream.client).zip(stream.ticket.take())
        {
            let line = client.lines.get_mut(&which).expect("the stream is in it");
            line.remove(&ticket);
            if line.is_empty() {
                client.lines.remove(&which);
            }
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
            let client = self.clients.entry(stream.client).or_default();
            let which = Some(stream.connection).filter(|&it| !client.is_reading(it, self.window));
            self.tickets += 1;
            stream.ticket = Some((which, self.tickets));
            client.lines.entry(which).or_default().insert(self.tickets, id);
        }
    }

    /// The streams in line that have room again, each line's in order. The line that has waited longest is first.
    pub fn unblocked(&self) -> impl Iterator<Item = u64> {
        let with_room =
            self.clients.values().filter(|it| self.window_of(it) > 0 || it.may_overdraw(self.window));
        let mut lines = Vec::from_iter(with_room.flat_map(|client| {
            client.lines.iter().filter(|(which, _)| which.is_none_or(|it| self.has_room(client, it, 0)))
        }));
        lines.sort_by_key(|(_, line)| line.keys().next());
        lines.into_iter().flat_map(|(_, line)| line.values().copied())
    }
}
