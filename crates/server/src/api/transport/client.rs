//! The client at the other end of one connection: who it is, and what it has open and unread.
//!
//! A request of ten bytes can ask for the whole store, thousands of times. So an answer is charged to the client's
//! source from before it is encoded until its last byte has gone to the socket.
//!
//! Several programs may share a source, behind a proxy or on one machine. So a connection that reads its answers may
//! go somewhat beyond its source's share, when another one that does not has used that up. A few paused ones can use up
//! that too, so the streams of one that has read everything have a last resort, of which a paused one gets a single message.
//!
//! An answer that finds no room is dropped, for it would take memory while it waited. If it was a read's, the call waits for
//! room of that size, and reads again.

use super::Body;
use super::lag::Lag;
use super::uploads::Uploads;
use crate::admission::{Account, Claim, Resource};
use crate::api::services::{Answer, errors};
use bytes::Bytes;
use caulk_node::Error;
use http::header::CONTENT_LENGTH;
use http::{HeaderMap, HeaderValue, Response};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout};
use tonic::Status;

/// A smaller answer, such as most writes have, is never dropped. It counts as an open call, which takes about as much memory.
const SMALL_BYTES: usize = 4 << 10;
pub(super) const LARGE_BYTES: usize = 4 << 20;
/// A connection with no more than this unread is taken to be reading.
const READING_BYTES: usize = 4 << 20;
/// What it costs to queue one message of a stream, besides its bytes.
pub(super) const MESSAGE_OVERHEAD_BYTES: usize = 256;
/// What a call or its answer takes in HTTP/2's tables: a stream, two frames that come, and three that go.
pub const CALL_TABLE_BYTES: usize = 6 * FRAME_TABLE_BYTES;
pub const FRAME_TABLE_BYTES: usize = 300;
/// How often a read that waits looks whether it may pass the line, or should give up.
const LOOK_UP_EVERY: Duration = Duration::from_millis(100);
/// The lines move with each such part of a connection's answers that leaves.
const PROGRESS_BYTES: u64 = 1 << 20;
/// A line that has stood for this long is reported as overload.
const STANDSTILL: Duration = Duration::from_millis(500);

pub struct Client {
    address: SocketAddr,
    /// That of its certificate.
    common_name: Option<String>,
    pub(crate) account: Arc<Account>,
    pub(super) uploads: Arc<Uploads>,
    pub(crate) lag: Lag,
    open_calls: AtomicUsize,
    unread_bytes: AtomicUsize,
    /// What those take in HTTP/2's tables besides.
    unread_table_bytes: AtomicUsize,
    /// The part of `unread_bytes` that is messages of streams.
    unread_streamed_bytes: AtomicUsize,
    /// Rings whenever an answer has been read.
    has_read: Notify,
    /// It has had no unread answer at some moment since [`Client::is_behind`] was last asked.
    caught_up: AtomicBool,
    is_lag_forbidden: AtomicBool,
    /// Only one of its reads at a time stands in each of its source's lines, so that connections take turns.
    places: [Mutex<()>; Resource::WITH_LINES.len()],
}

/// A call, from its head to its last answer.
pub struct OpenCall {
    counted: CountedCall,
    claim: Claim,
}

struct CountedCall(Arc<Client>);

/// The room for one answer.
pub struct Charge {
    client: Arc<Client>,
    /// Never zero.
    bytes: usize,
    table_bytes: usize,
    is_streamed: bool,
    _claim: Claim,
}

struct Charged {
    answer: Bytes,
    _charge: Charge,
}

impl Client {
    pub(crate) fn new(
        address: SocketAddr,
        common_name: Option<String>,
        account: Arc<Account>,
    ) -> Arc<Client> {
        let (open_calls, unread_bytes, unread_table_bytes, has_read, places) = Default::default();
        Arc::new(Client {
            address,
            common_name,
            account,
            lag: Lag::default(),
            uploads: Arc::default(),
            open_calls,
            unread_bytes,
            unread_table_bytes,
            unread_streamed_bytes: 0.into(),
            has_read,
            caught_up: true.into(),
            is_lag_forbidden: false.into(),
            places,
        })
    }

    pub fn is_idle(&self) -> bool {
        self.open_calls.load(Relaxed) == 0 && self.unread_bytes.load(Relaxed) == 0
    }

    /// About what its open calls and unread answers take in HTTP/2's tables.
    pub fn table_bytes(&self) -> usize {
        self.open_calls.load(Relaxed) * CALL_TABLE_BYTES + self.unread_table_bytes.load(Relaxed)
    }

    /// Whether it has had answers to read all the time since this was last asked.
    pub fn is_behind(&self) -> bool {
        let has_unread = self.unread_bytes.load(Relaxed) > 0;
        !self.caught_up.swap(!has_unread, Relaxed) && has_unread
    }

    /// Whether it has little to read but messages of streams, and those keep no other stream of its source waiting.
    pub fn may_lag(&self) -> bool {
        let streamed = self.unread_streamed_bytes.load(Relaxed);
        streamed > 0
            && !self.is_lag_forbidden.load(Relaxed)
            && self.unread_bytes.load(Relaxed) <= streamed + READING_BYTES
            && self.account.has_room(Resource::StreamedBytes, 0)
            && !self.account.is_starved()
    }

    /// Its socket has taken so many `bytes` after so many `earlier` ones. HTTP/2 sends answers side by side, so it can be long
    /// until the first has left whole.
    pub fn note_sent(&self, earlier: u64, bytes: u64) {
        if earlier % PROGRESS_BYTES + bytes >= PROGRESS_BYTES
            && self.unread_bytes.load(Relaxed) > self.unread_streamed_bytes.load(Relaxed) + READING_BYTES
        {
            self.account.note_lines_moving();
        }
    }

    pub fn forbid_lag(&self) {
        self.is_lag_forbidden.store(true, Relaxed);
    }

    /// `resource` is `Calls` or `Streams`.
    pub(crate) fn open(self: &Arc<Self>, resource: Resource) -> Answer<OpenCall> {
        let claim = self.account.claim(resource, 1).ok_or_else(too_many_requests)?;
        self.open_calls.fetch_add(1, Relaxed);
        Ok(OpenCall { counted: CountedCall(self.clone()), claim })
    }

    /// Room for a unary call's answer. The refusal is fit only for a read.
    pub(crate) fn admit(self: &Arc<Self>, bytes: usize) -> Answer<Charge> {
        self.room_for(bytes).ok_or_else(|| self.drop_answer(bytes))
    }

    /// The same, if there is any.
    fn room_for(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        self.may_answer(bytes, None).then(|| self.charge(resource_for(bytes), bytes))
    }

    /// `reserved` is what [`Client::await_turn`] gave, and does for an answer that has grown a little.
    pub(super) fn may_answer(&self, bytes: usize, reserved: Option<Charge>) -> bool {
        let resource = resource_for(bytes);
        let is_reserved = reserved.is_some_and(|room| bytes <= room.bytes + room.bytes / 8);
        is_reserved || resource == Resource::Calls || self.has_room(resource, bytes)
    }

    pub(super) fn drop_answer(&self, bytes: usize) -> Status {
        self.account.report_shortage(resource_for(bytes));
        Status::unavailable("caulk: the answer was dropped: too many earlier ones are unread")
    }

    /// Waits for room for a read's answer, until the line has stood for `patience`.
    pub(super) async fn await_turn(self: &Arc<Self>, bytes: usize, patience: Duration) -> Answer<Charge> {
        let (resource, began) = (resource_for(bytes), Instant::now());
        let line = resource.line().expect("a smaller answer always has room");
        let _waiting =
            self.account.claim(Resource::WaitingReads, 1).ok_or_else(|| self.drop_answer(bytes))?;
        let _place = self.places[line].lock().await;
        let take = || self.room_for(bytes);
        let mut turn = std::pin::pin!(self.account.take_in_turn(line, take));
        loop {
            let stood = self.account.line_moved_at(line).max(began).elapsed();
            if stood >= patience {
                return take().ok_or_else(|| self.drop_answer(bytes));
            } else if stood >= STANDSTILL {
                self.account.report_shortage(resource);
            }
            // There may be room for a connection that reads, and none for one before it that does not.
            if let Some(room) = timeout(LOOK_UP_EVERY, &mut turn).await.ok().or_else(take) {
                return Ok(room);
            }
        }
    }

    pub(super) fn has_room(&self, resource: Resource, bytes: usize) -> bool {
        let unread = self.unread_bytes.load(Relaxed) + bytes;
        self.account.has_room(resource, bytes)
            || unread <= READING_BYTES && self.account.may_overdraw(resource)
            || unread <= SMALL_BYTES
                && resource == Resource::StreamedBytes
                && self.account.has_last_resort(resource)
    }

    /// Those who wait go on one after another, each waking the next.
    pub(super) async fn wait_for_room(&self, resource: Resource) {
        while !self.has_room(resource, 0) {
            tokio::select! {
                () = self.account.wait_until(resource, || self.has_room(resource, 0)) => {}
                () = self.has_read.notified() => {}
            }
        }
        self.has_read.notify_one();
    }

    /// For another form of an answer that was admitted.
    pub(crate) fn carry(self: &Arc<Self>, answer: Bytes) -> Bytes {
        self.charge(resource_for(answer.len()), answer.len()).carry(answer)
    }

    /// For headers or trailers that end an answer. HTTP/2 has no window for them, so they queue behind a full socket.
    pub(crate) fn carry_in(self: &Arc<Self>, headers: &mut HeaderMap) {
        let bytes = headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
        if headers.is_empty() {
            headers.insert(CONTENT_LENGTH, 0.into());
        }
        let value = headers.values_mut().next().expect("there is one now");
        let charged = self.charge(Resource::Calls, bytes).carry(Bytes::copy_from_slice(value.as_bytes()));
        *value = HeaderValue::from_maybe_shared(charged).expect("they are the same bytes");
        // Or the connection's table of headers would keep it, and the charge, after it has been sent.
        value.set_sensitive(true);
    }

    /// Counts a whole body as unread, until it has gone to the socket.
    pub(crate) fn carry_body(self: &Arc<Self>, body: Body) -> Body {
        if let Body::Whole(data) = body { Body::Whole(self.carry(data)) } else { body }
    }

    /// Any response but one without a body is charged through that.
    pub(crate) fn carry_head(self: &Arc<Self>, mut response: Response<Body>) -> Response<Body> {
        if matches!(response.body(), Body::Empty) {
            self.carry_in(response.headers_mut());
        }
        response
    }

    /// Whether its source has left so many answers unread that not even refusals can be kept for it.
    pub fn is_past_refusing(&self) -> bool {
        !self.account.has_room(Resource::Calls, 0) && !self.account.may_overdraw(Resource::Calls)
    }

    /// Room for an answer that cannot be refused.
    pub(crate) fn charge(self: &Arc<Self>, resource: Resource, bytes: usize) -> Charge {
        self.charge_with(self.account.charge(resource, 0), resource, bytes)
    }

    /// The same, in place of what `claim` was for.
    fn charge_with(self: &Arc<Self>, mut claim: Claim, resource: Resource, bytes: usize) -> Charge {
        let bytes = bytes + MESSAGE_OVERHEAD_BYTES;
        claim.turn_into(
            resource,
            if resource == Resource::Calls { bytes.div_ceil(SMALL_BYTES) } else { bytes },
        );
        self.unread_bytes.fetch_add(bytes, Relaxed);
        let is_streamed = resource == Resource::StreamedBytes;
        if is_streamed {
            self.unread_streamed_bytes.fetch_add(bytes, Relaxed);
        }
        let table_bytes = if is_streamed { FRAME_TABLE_BYTES } else { CALL_TABLE_BYTES };
        self.unread_table_bytes.fetch_add(table_bytes, Relaxed);
        Charge { client: self.clone(), bytes, table_bytes, is_streamed, _claim: claim }
    }
}

pub fn too_many_requests() -> Status {
    errors::status(Error::Overloaded)
}

fn resource_for(answer_bytes: usize) -> Resource {
    match answer_bytes {
        ..SMALL_BYTES => Resource::Calls,
        SMALL_BYTES..LARGE_BYTES => Resource::AnswerBytes,
        LARGE_BYTES.. => Resource::LargeAnswerBytes,
    }
}

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.address.fmt(f)?;
        self.common_name.iter().try_for_each(|name| write!(f, " ({name:?})"))
    }
}

impl OpenCall {
    pub(super) fn client(&self) -> &Arc<Client> {
        &self.counted.0
    }

    /// A small answer counts just as its call did, so no pool changes.
    pub(super) fn answer(self, bytes: usize) -> Charge {
        self.counted.0.charge_with(self.claim, resource_for(bytes), bytes)
    }
}

impl Drop for CountedCall {
    fn drop(&mut self) {
        self.0.open_calls.fetch_sub(1, Relaxed);
    }
}

impl Charge {
    /// The same bytes, which keep up the charge for as long as any part of them is held.
    pub fn carry(self, answer: Bytes) -> Bytes {
        Bytes::from_owner(Charged { answer, _charge: self })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.client.unread_table_bytes.fetch_sub(self.table_bytes, Relaxed);
        if self.is_streamed {
            self.client.unread_streamed_bytes.fetch_sub(self.bytes, Relaxed);
        }
        if self.client.unread_bytes.fetch_sub(self.bytes, Relaxed) == self.bytes {
            self.client.caught_up.store(true, Relaxed);
        }
        self.client.has_read.notify_one();
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::{Pools, Refusals};

    fn client() -> Arc<Client> {
        let address = SocketAddr::from(([10, 0, 0, 1], 1));
        Client::new(
            address,
            None,
            Pools::new(Arc::new(Refusals::new(Arc::default())), Arc::default()).account(address.into()),
        )
    }

    #[test]
    fn an_unread_list_holds_up_further_lists_and_no_other_answer() {
        let client = client();
        let list = client.admit(500 << 20).unwrap().carry("the list".into());
        let last_byte = list.slice(7..);
        drop(list);
        assert!(client.admit(LARGE_BYTES).is_err());
        assert!(client.admit(LARGE_BYTES - 1).is_ok());
        drop(last_byte);
        assert!(client.admit(LARGE_BYTES).is_ok());
    }

    /// The allocator keeps freed lists for some seconds, so a node may hold twice what is counted here.
    #[test]
    fn one_sources_unread_lists_take_under_half_of_the_512_mb_that_clients_may_cost_a_node() {
        const LIST_BYTES: usize = 43_000_000;
        let client = client();
        let unread = Vec::from_iter(std::iter::from_fn(|| client.admit(LIST_BYTES).ok()));
        assert!(unread.len() * LIST_BYTES < 256_000_000, "{} lists", unread.len());
    }

    #[test]
    fn a_connection_that_reads_is_served_beside_a_dozen_at_its_address_that_do_not() {
        let reader = client();
        let hoard = |_| {
            let other = Client::new(reader.address, None, reader.account.clone());
            Vec::from_iter(std::iter::from_fn(|| other.admit(1 << 20).ok()))
        };
        let _hoards: Vec<_> = (0..12).map(hoard).collect();
        assert!(reader.admit(1 << 20).is_ok());
        let more: Vec<_> = (0..100).map(hoard).collect();
        assert!(more[99].is_empty());
    }

    /// H1173.
    #[test]
    fn a_connection_that_has_read_everything_gets_events_beside_paused_ones_at_a_full_address() {
        const POOL: Resource = Resource::StreamedBytes;
        let reader = client();
        let _full = [(Resource::Streams, 16_300), (Resource::LargeAnswerBytes, 100 << 20)]
            .map(|(resource, amount)| reader.account.charge(resource, amount));
        let pause = |_| {
            let other = neighbour(&reader);
            Vec::from_iter(std::iter::from_fn(|| {
                other.has_room(POOL, 0).then(|| other.charge(POOL, 100 << 10))
            }))
        };
        let _paused = Vec::from_iter((0..100).map(pause));
        assert!(reader.has_room(POOL, 0));
        let more = Vec::from_iter((0..100).map(pause));
        assert!(more[99].is_empty(), "the last resort is bounded");
    }

    const PATIENCE: Duration = Duration::from_secs(2);
    const LIST_BYTES: usize = 200 << 20;

    fn neighbour(client: &Client) -> Arc<Client> {
        Client::new(client.address, None, client.account.clone())
    }

    #[tokio::test(start_paused = true)]
    async fn reads_wait_for_as_long_as_the_line_moves_and_connections_take_turns() {
        let (busy, order) = (client(), parking_lot::Mutex::new(String::new()));
        let other = neighbour(&busy);
        let list = async |(client, name): (&Arc<Client>, char)| {
            let _room = client.await_turn(LIST_BYTES, PATIENCE).await.unwrap();
            order.lock().push(name);
            tokio::time::sleep(PATIENCE / 8).await;
        };
        let lists = std::iter::repeat_n((&busy, 'b'), 11).chain([(&other, 'o')]);
        futures_util::future::join_all(lists.map(list)).await;
        assert_eq!(*order.lock(), "bbobbbbbbbbb");
    }

    #[tokio::test]
    async fn a_line_that_stands_is_bounded_is_passed_by_a_connection_that_reads_and_is_given_up() {
        let stuck = client();
        let _unread = Vec::from_iter(std::iter::from_fn(|| stuck.admit(1 << 20).ok()));
        let mut reads = Vec::from_iter((0..3000).map(|_| Box::pin(stuck.await_turn(1 << 20, PATIENCE))));
        reads.retain_mut(|read| futures_util::FutureExt::now_or_never(read).is_none());
        assert_eq!(reads.len(), 2048);
        reads.truncate(2000);
        assert!(neighbour(&stuck).await_turn(1 << 20, Duration::MAX).await.is_ok());
        assert!(futures_util::future::join_all(reads).await.iter().all(Result::is_err));
    }

    /// H1140.
    #[tokio::test(start_paused = true)]
    async fn no_connection_may_lag_while_its_sources_watches_wait_for_room_in_the_node() {
        let paused = client();
        let _unread = paused.charge(Resource::StreamedBytes, 1);
        paused.account.note_starved();
        assert!(!paused.may_lag());
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert!(paused.may_lag());
    }

    /// H1141. With the larger amount unread, the room is only an overdraft.
    #[tokio::test(start_paused = true)]
    async fn a_stream_goes_on_once_other_sources_have_made_room() {
        const POOL: Resource = Resource::StreamedBytes;
        for unread in [20 << 20, 70 << 20] {
            let [own, other] = crate::admission::two_sources();
            let (_paused, others) = (own.charge(POOL, unread), other.charge(POOL, 128 << 20));
            let reader = Client::new(client().address, None, own);
            let mut room = std::pin::pin!(reader.wait_for_room(POOL));
            assert!(timeout(Duration::from_secs(100), &mut room).await.is_err());
            drop(others);
            assert!(timeout(PATIENCE, room).await.is_ok());
        }
    }

    #[test]
    fn reserved_room_does_not_do_for_a_much_larger_answer() {
        let client = client();
        let reserved = [(); 2].map(|()| client.admit(8 << 20).ok());
        let _list = client.admit(LIST_BYTES);
        let [one, other] = reserved;
        assert!(client.may_answer(9 << 20, one) && !client.may_answer(10 << 20, other));
    }

    #[test]
    fn a_client_is_behind_only_if_it_never_catches_up() {
        let client = client();
        let first = client.carry("one".into());
        assert!(!client.is_behind() && client.is_behind());
        drop(first);
        let _second = client.carry("two".into());
        assert!(!client.is_behind() && !client.is_idle());
    }
}
