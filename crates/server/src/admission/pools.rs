//! Limits on the memory that clients make a node hold, shared fairly between their sources.
//!
//! Fixed shares would be too small for an honest client that is alone, such as a Kubernetes API server. So each
//! [`Resource`] has one pool, which is shared as a switch shares its buffer: **a source may take more while it holds
//! less than is still free.** One greedy source gets half, a second gets half of the rest, and so on.
//!
//! A dozen of them would still leave nothing. So **a source may always have a quarter of an equal share**, even of a
//! pool that is full. With `n` sources, that overdraws it by at most a quarter of ln `n`.
//!
//! One source's shares of all the pools would add up to over a gigabyte. So once they come to [`SOURCE_BYTES`], it is left
//! only a little of each. Its connections count in that sum too, and so do the old revisions that the node holds for it.

use super::line::{LastRelease, Line, until_released};
use super::node_room::{Admitted, Ageing, Crowd, NodeRoom};
use super::relief::Relief;
use super::renewals::{RenewalTurn, Renewals};
use super::time_slicer::{TimeSlicer, TimeSlicers};
use super::{Hurried, Refusals, Source};
use caulk_node::{ClientAddress, MemoryShare, OverloadCause};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// How many passwords a node hashes at a time. One source may have as many at the front of that queue.
pub(crate) const HASHING_THREADS: usize = 2;

/// How many urgent requests a source may have in the node beyond its room, and of what size.
const RESERVE_REQUESTS: usize = 256;
/// So many of one source's renewals stand in the line that all share.
const RENEWAL_PLACES: usize = 64;
const RESERVE_REQUEST_BYTES: usize = 2 << 10;

/// The memory that one source may hold in all the pools together.
const SOURCE_BYTES: usize = 384 << 20;
/// And so much more with claims that [deserve it](Account::may_overdraw).
const OVERDRAFT_BYTES: usize = 32 << 20;
/// And so much beyond that, or beyond a pool, as a [last resort](Account::has_last_resort).
const LAST_RESORT_BYTES: usize = 16 << 20;
/// One list, view of an old revision or backup may be of any size, and must not stop its source's writes. So
/// each of these kinds counts for no more than this.
const MOST_COUNTED_BYTES: usize = 192 << 20;
/// Whatever else it holds, it may have this part of each pool. So its calls can go on, and make room.
const LEAST_PART: usize = 64;

static ACCOUNTS: AtomicU64 = AtomicU64::new(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resource {
    /// Of requests, from their first byte until they are answered.
    RequestBytes,
    /// The same for renewals of leases that find no room there. See [`Claim::with_reserve`].
    ReserveBytes,
    /// Unary calls that are open, and small answers that have not been read.
    Calls,
    /// Streaming calls that are open, and those that wait for others, as a lock does. Each takes up to 20 kB.
    Streams,
    /// What watches take up in the node.
    WatchBytes,
    /// Of unary answers that have not been read.
    AnswerBytes,
    /// The same for lists. They have a pool of their own, so that a client's list does not crowd out its other answers.
    LargeAnswerBytes,
    /// Reads that wait for room for their answers. They are open calls too, and must leave their source most of those.
    WaitingReads,
    /// Of streams' messages that have not been read.
    StreamedBytes,
    /// Backups that are being sent.
    Backups,
    /// Of what has been overwritten since they began, and they have yet to send. The node limits that too.
    BackupBytes,
    /// TLS handshakes that have begun and not ended. Each may buffer a message of 64 KiB.
    Handshakes,
    /// Open connections. [`Allowance`](super::Allowance) shares those out, and they are here only for their buffers.
    Connections,
    /// Those beyond a source's share of that allowance. They all count, and for more.
    SpareConnections,
    /// Of the room that HTTP/2 keeps for calls that have ended.
    KeptBytes,
    /// Of the node's views of old revisions. It has a pool of its own for them.
    ViewBytes,
    /// Passwords that wait to be hashed or verified.
    Passwords,
    /// Tokens that this node renews.
    Tokens,
    /// Those whose first renewal is under way. They may have been made up.
    UncheckedTokens,
}

impl Resource {
    const COUNT: usize = Resource::UncheckedTokens as usize + 1;

    /// Those for which reads wait in a line.
    pub const WITH_LINES: [Resource; 2] = [Resource::AnswerBytes, Resource::LargeAnswerBytes];

    /// Its place among those.
    pub fn line(self) -> Option<usize> {
        Resource::WITH_LINES.iter().position(|&each| each == self)
    }

    /// The size of the pool. One source can take half of it.
    fn limit(self) -> usize {
        match self {
            Resource::RequestBytes | Resource::WatchBytes => 256 << 20,
            Resource::ReserveBytes => 32 << 20,
            Resource::Calls => 65_536,
            Resource::Streams => 32_768,
            Resource::WaitingReads => 4096,
            Resource::AnswerBytes => 256 << 20,
            Resource::LargeAnswerBytes => 384 << 20,
            Resource::StreamedBytes | Resource::KeptBytes => 128 << 20,
            Resource::Backups => 4,
            Resource::Handshakes | Resource::Connections | Resource::SpareConnections => 2048,
            Resource::ViewBytes | Resource::BackupBytes => MOST_COUNTED_BYTES,
            Resource::Passwords | Resource::UncheckedTokens => 2048,
            Resource::Tokens => 131_072,
        }
    }

    /// Those that take up memory worth counting, and about how much for each unit.
    const BYTES_EACH: [(Resource, usize); 15] = [
        (Resource::RequestBytes, 1),
        (Resource::ReserveBytes, 1),
        (Resource::Calls, 4 << 10),
        (Resource::Streams, 18 << 10),
        (Resource::WatchBytes, 1),
        (Resource::AnswerBytes, 1),
        (Resource::LargeAnswerBytes, 1),
        (Resource::StreamedBytes, 1),
        (Resource::Handshakes, 75 << 10),
        (Resource::Connections, 48 << 10),
        (Resource::SpareConnections, 64 << 10),
        (Resource::KeptBytes, 1),
        (Resource::ViewBytes, 1),
        (Resource::BackupBytes, 1),
        (Resource::Tokens, 1 << 10),
    ];

    /// What a source may have whatever else it holds.
    fn least(self) -> usize {
        // One for each stream, which shows its token only once.
        if self == Resource::Tokens { Resource::Streams.limit() / 2 } else { self.limit() / LEAST_PART }
    }

    /// The most that counts towards [`SOURCE_BYTES`].
    fn most_counted(self) -> usize {
        match self {
            Resource::LargeAnswerBytes | Resource::ViewBytes | Resource::BackupBytes => MOST_COUNTED_BYTES,
            // An operator who allows one source more has chosen to pay for them.
            Resource::Connections => self.limit(),
            _ => usize::MAX,
        }
    }

    fn cause(self) -> OverloadCause {
        match self {
            Resource::Handshakes
            | Resource::Connections
            | Resource::SpareConnections
            | Resource::KeptBytes => OverloadCause::Connections,
            Resource::ViewBytes | Resource::ReserveBytes => OverloadCause::Requests,
            Resource::RequestBytes | Resource::Calls | Resource::Streams | Resource::WatchBytes => {
                OverloadCause::Requests
            }
            Resource::Passwords | Resource::Tokens | Resource::UncheckedTokens => OverloadCause::Requests,
            Resource::AnswerBytes
            | Resource::LargeAnswerBytes
            | Resource::WaitingReads
            | Resource::StreamedBytes
            | Resource::BackupBytes
            | Resource::Backups => OverloadCause::UnreadAnswers,
        }
    }
}

pub(crate) struct Pools {
    pools: [Pool; Resource::COUNT],
    last_releases: [LastRelease; Resource::WITH_LINES.len()],
    accounts: Mutex<HashMap<Source, Weak<Account>>>,
    slicers: TimeSlicers,
    refusals: Arc<Refusals>,
    ageing: Arc<Ageing>,
    crowd: Arc<Crowd>,
    renewals: Renewals,
}

#[derive(Default)]
struct Pool {
    used: AtomicUsize,
    /// The sources that hold any of it.
    holders: AtomicUsize,
}

/// What one source holds. It lasts as long as any of its connections or claims, so reconnecting does not clear it.
pub(crate) struct Account {
    source: Source,
    /// By this the node tells one source's watches from another's.
    pub number: u64,
    pools: Arc<Pools>,
    held: [AtomicUsize; Resource::COUNT],
    released: [Notify; Resource::COUNT],
    evictions: Notify,
    lines: [Line; Resource::WITH_LINES.len()],
    in_node: Arc<NodeRoom>,
    reserve: Semaphore,
    renewal_places: Semaphore,
    tail_places: Semaphore,
    /// Its passwords queue for these first, so that sources take turns at the threads that hash them.
    pub hashing_turns: Semaphore,
    /// All that is done for the source is spawned through this.
    pub slicer: TimeSlicer,
    pub(super) starved_at: Mutex<Option<Instant>>,
}

/// An amount of one resource, which is given back when this is dropped.
pub(crate) struct Claim {
    account: Arc<Account>,
    resource: Resource,
    amount: usize,
    has_reserve: bool,
}

impl Pools {
    pub fn relief(&self) -> &Relief {
        self.slicers.relief()
    }

    pub fn new(refusals: Arc<Refusals>, ageing: Arc<Ageing>) -> Arc<Pools> {
        Arc::new(Pools {
            pools: Default::default(),
            last_releases: Default::default(),
            accounts: Mutex::default(),
            slicers: TimeSlicers::default(),
            refusals,
            ageing,
            crowd: Arc::default(),
            renewals: Renewals::default(),
        })
    }

    pub fn is_in_use(&self, resource: Resource) -> bool {
        self.pools[resource as usize].used.load(Relaxed) > 0
    }

    pub fn account(self: &Arc<Self>, source: Source) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        accounts.get(&source).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (held, released, lines) = Default::default();
            let in_node = NodeRoom::new(self.ageing.clone(), self.crowd.clone());
            let slicer = self.slicers.for_new_source();
            let reserve = Semaphore::new(RESERVE_REQUESTS);
            let number = ACCOUNTS.fetch_add(1, Relaxed);
            let (pools, hashing_turns) = (self.clone(), Semaphore::new(HASHING_THREADS));
            let account = Arc::new(Account {
                source,
                number,
                reserve,
                renewal_places: Semaphore::new(RENEWAL_PLACES),
                tail_places: Semaphore::new(Resource::Streams.limit() / 2),
                pools,
                held,
                released,
                evictions: Notify::new(),
                lines,
                in_node,
                hashing_turns,
                slicer,
                starved_at: Mutex::default(),
            });
            accounts.insert(source, Arc::downgrade(&account));
            account
        })
    }
}

/// The accounts of two sources that have the pools to themselves.
#[cfg(test)]
pub(crate) fn two_sources() -> [Arc<Account>; 2] {
    let pools = Pools::new(Arc::new(Refusals::new(Arc::default())), Arc::default());
    [1, 2].map(|host| pools.account(std::net::SocketAddr::from(([10, 0, 0, host], 1)).into()))
}

impl Account {
    pub fn refusals(&self) -> &Refusals {
        &self.pools.refusals
    }

    /// The rules in the module's header. `amount` plays no part in the first, so that nothing is too large ever to
    /// be sent. Threads may race between this and the charge, and overdraw the pool by one claim each.
    pub fn has_room(&self, resource: Resource, amount: usize) -> bool {
        let (limit, pool) = (resource.limit(), &self.pools.pools[resource as usize]);
        let own = self.held[resource as usize].load(Relaxed);
        let sources = pool.holders.load(Relaxed).max(1).saturating_add(usize::from(own == 0));
        let is_in_share = own + pool.used.load(Relaxed) < limit || own + amount <= limit / sources / 4;
        let is_memory = || Resource::BYTES_EACH.iter().any(|&(each, _)| each == resource);
        let fits = || self.memory_bytes() < SOURCE_BYTES && self.fits_overdraft(resource, amount);
        is_in_share && (own + amount <= resource.least() || fits() || !is_memory())
    }

    /// For what can wait at no cost. However many sources take that, half of the pool is left for the rest.
    pub fn has_ample_room(&self, resource: Resource, amount: usize) -> bool {
        let (quarter, pool) = (resource.limit() / 4, &self.pools.pools[resource as usize]);
        let (own, sources) = (self.held[resource as usize].load(Relaxed), pool.holders.load(Relaxed).max(1));
        (pool.used.load(Relaxed) < quarter || own < quarter / sources) && self.has_room(resource, amount)
    }

    pub fn is_full(&self) -> bool {
        self.memory_bytes() >= SOURCE_BYTES
    }

    fn memory_bytes(&self) -> usize {
        self.memory_bytes_with(Resource::Calls, 0)
    }

    fn memory_bytes_with(&self, added: Resource, amount: usize) -> usize {
        let bytes = Resource::BYTES_EACH.iter().map(|&(resource, bytes_each)| {
            let held =
                self.held[resource as usize].load(Relaxed) + if resource == added { amount } else { 0 };
            held.min(resource.most_counted()) * bytes_each
        });
        bytes.sum()
    }

    fn fits_overdraft(&self, resource: Resource, amount: usize) -> bool {
        self.memory_bytes_with(resource, amount.min(MOST_COUNTED_BYTES)) <= SOURCE_BYTES + OVERDRAFT_BYTES
    }

    /// `None` if the source has no memory left for the buffers of one more. That is reported as overload.
    /// Beyond `share` they are spare ones, which get no overdraft.
    pub fn connect(self: &Arc<Self>, share: usize) -> Option<Claim> {
        let held = self.held[Resource::Connections as usize].load(Relaxed);
        let has_few = held < Resource::Connections.limit() / LEAST_PART;
        let (resource, fits) = match held < share {
            true => (Resource::Connections, has_few || self.fits_overdraft(Resource::Connections, 1)),
            false => (Resource::SpareConnections, self.memory_bytes() < SOURCE_BYTES),
        };
        if fits {
            return Some(self.charge(resource, 1));
        }
        self.report_shortage(resource);
        None
    }

    /// Whether a claim that deserves it may go beyond the source's share: up to three quarters of a pool that has room.
    pub fn may_overdraw(&self, resource: Resource) -> bool {
        self.is_within_overdraft(resource, 0)
    }

    /// For a pool of bytes.
    pub fn has_last_resort(&self, resource: Resource) -> bool {
        self.is_within_overdraft(resource, LAST_RESORT_BYTES)
    }

    fn is_within_overdraft(&self, resource: Resource, beyond: usize) -> bool {
        let (limit, index) = (resource.limit(), resource as usize);
        self.held[index].load(Relaxed) < limit / 4 * 3 + beyond
            && self.pools.pools[index].used.load(Relaxed) < limit + beyond
            && self.memory_bytes() < SOURCE_BYTES + OVERDRAFT_BYTES + beyond
    }

    /// If the source holds as much as the whole pool, which takes charges that cannot be refused, one of those who wait to be
    /// [evicted](Account::evicted) goes on.
    pub fn evict_if_over(&self, resource: Resource) {
        if self.held[resource as usize].load(Relaxed) >= resource.limit() {
            self.evictions.notify_one();
        }
    }

    /// They take turns, in the order in which they began to wait.
    pub async fn evicted(&self) {
        self.evictions.notified().await;
    }

    pub fn report_shortage(&self, resource: Resource) {
        self.pools.refusals.shed(resource.cause(), Some(self.source));
    }

    /// `None` if the source has had its share. That is reported as overload.
    pub fn claim(self: &Arc<Self>, resource: Resource, amount: usize) -> Option<Claim> {
        let mut claim = self.charge(resource, 0);
        claim.resize(amount).then_some(claim)
    }

    /// For what cannot be refused any more. It still counts against the source's later claims.
    pub fn charge(self: &Arc<Self>, resource: Resource, amount: usize) -> Claim {
        let mut claim = Claim { account: self.clone(), resource, amount: 0, has_reserve: false };
        claim.set(amount);
        claim
    }

    /// A wait is reported as overload.
    pub async fn wait_for_room(&self, resource: Resource) {
        self.wait_until(resource, || self.has_room(resource, 0)).await;
    }

    /// The same for one who may overdraw.
    pub async fn wait_until(&self, resource: Resource, has_room: impl Fn() -> bool) {
        self.until_room(resource, has_room, || self.report_shortage(resource)).await;
    }

    /// One unit, for work that no call waits for. So a wait is no overload.
    pub async fn charge_in_turn(self: &Arc<Self>, resource: Resource) -> Claim {
        self.until_room(resource, || self.has_room(resource, 0), || ()).await;
        self.charge(resource, 1)
    }

    /// Those who wait go on one after another, each waking the next.
    async fn until_room(&self, resource: Resource, has_room: impl Fn() -> bool, before_waiting: impl Fn()) {
        let released = &self.released[resource as usize];
        while !has_room() {
            before_waiting();
            Box::pin(until_released(released, &has_room)).await;
        }
        released.notify_one();
    }

    /// Waits in one of its lines until `take` gives something.
    pub async fn take_in_turn<T>(&self, line: usize, take: impl Fn() -> Option<T>) -> T {
        self.lines[line].take_in_turn(take).await
    }

    pub fn note_lines_moving(&self) {
        self.lines.iter().for_each(|line| line.last_release.note());
    }

    /// When that line last moved. A source that holds none of the pool waits for the others.
    pub fn line_moved_at(&self, line: usize) -> Instant {
        match self.held[Resource::WITH_LINES[line] as usize].load(Relaxed) {
            0 => self.pools.last_releases[line].at(),
            _ => self.lines[line].last_release.at(),
        }
    }

    /// Waits until the source's earlier requests leave room in the node for one of this size. So a flood queues here,
    /// and not in front of other sources' requests. `None` if there is no room in time.
    pub async fn enter_node(&self, bytes: usize, timeout: Duration) -> Option<Admitted> {
        let place = self.in_node.enter(bytes, timeout).await;
        if place.is_none() {
            self.pools.refusals.shed(OverloadCause::Requests, Some(self.source));
        }
        place
    }

    /// There is a place for each stream. A Tail that has been closed keeps its own until the node has let go of it.
    pub async fn enter_as_tail(&self) -> Option<SemaphorePermit<'_>> {
        self.tail_places.acquire().await.ok()
    }

    /// Whether such a call had better be refused at once.
    pub fn would_be_late(&self, call: Hurried) -> bool {
        self.in_node.would_be_late(call)
    }

    /// While commits age, it first makes what room it can.
    pub fn must_renewals_wait(&self) -> bool {
        let Pools { renewals, ageing, .. } = &*self.pools;
        if renewals.is_full() && !ageing.get().is_zero() {
            renewals.widen();
        }
        renewals.is_full()
    }

    /// Waits until a renewal that its client sent at this time may enter the node.
    pub async fn turn_to_renew(&self, sent_at: std::time::Instant) -> RenewalTurn<'_> {
        self.pools.renewals.enter(&self.renewal_places, sent_at).await
    }

    /// Room besides that, for small requests that must not wait behind a flood. `None` for a larger one.
    pub async fn enter_reserve(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        (bytes <= RESERVE_REQUEST_BYTES).then(|| self.reserve.acquire())?.await.ok()
    }
}

impl MemoryShare for Account {
    fn address(&self) -> ClientAddress {
        self.source.into()
    }

    fn free_bytes(&self) -> u64 {
        match self.fits_overdraft(Resource::ViewBytes, MOST_COUNTED_BYTES) {
            true => u64::MAX,
            false => SOURCE_BYTES.saturating_sub(self.memory_bytes()) as u64,
        }
    }

    fn hold(self: Arc<Self>, bytes: u64) -> Box<dyn Send + Sync> {
        Box::new(self.charge(Resource::ViewBytes, (bytes as usize).min(MOST_COUNTED_BYTES)))
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        let mut accounts = self.pools.accounts.lock();
        // The source may have come back meanwhile, and have a new account.
        if accounts.get(&self.source).is_some_and(|account| account.strong_count() == 0) {
            accounts.remove(&self.source);
        }
    }
}

impl Claim {
    pub fn is_a_spare_connection(&self) -> bool {
        matches!(self.resource, Resource::SpareConnections)
    }

    /// Lets an urgent claim on [`Resource::RequestBytes`] move to the reserve. Otherwise a flood of writes from a holder's own
    /// address would end its leases.
    pub fn with_reserve(mut self, is_urgent: bool) -> Claim {
        self.has_reserve = is_urgent;
        self
    }

    /// Returns false, and changes nothing, if the source has no room for the increase. That is reported as overload.
    #[must_use]
    pub fn resize(&mut self, amount: usize) -> bool {
        let fits = amount <= self.amount || self.account.has_room(self.resource, amount - self.amount);
        if fits || self.is_a_lone_huge_request() {
            self.set(amount);
            return true;
        }
        let is_in_reserve = self.resource == Resource::ReserveBytes;
        let other = if is_in_reserve { Resource::RequestBytes } else { Resource::ReserveBytes };
        let moves = self.has_reserve && self.account.has_room(other, amount);
        if moves {
            self.turn_into(other, amount)
        } else {
            self.account.report_shortage(self.resource)
        }
        moves
    }

    /// A request is claimed as it arrives, and must not be refused for its own first half. `--max-request-bytes` bounds it.
    fn is_a_lone_huge_request(&self) -> bool {
        let used = self.account.pools.pools[self.resource as usize].used.load(Relaxed);
        let huge = self.resource.limit() / 4;
        self.resource == Resource::RequestBytes && self.amount >= huge && used < self.amount + huge
    }

    /// The same, but it never shrinks.
    #[must_use]
    pub fn grow_to(&mut self, amount: usize) -> bool {
        self.resize(amount.max(self.amount))
    }

    /// Makes it a [charge](Account::charge) for something else.
    pub fn turn_into(&mut self, resource: Resource, amount: usize) {
        if resource != self.resource {
            self.set(0);
            self.resource = resource;
        }
        self.set(amount);
    }

    /// For what cannot be refused any more.
    pub fn set(&mut self, amount: usize) {
        let (account, index) = (&self.account, self.resource as usize);
        let (pool, own) = (&account.pools.pools[index], &account.held[index]);
        let before = std::mem::replace(&mut self.amount, amount);
        if amount > before {
            pool.used.fetch_add(amount - before, Relaxed);
            if own.fetch_add(amount - before, Relaxed) == 0 {
                pool.holders.fetch_add(1, Relaxed);
            }
        } else if amount < before {
            let was_full = account.is_full();
            pool.used.fetch_sub(before - amount, Relaxed);
            if own.fetch_sub(before - amount, Relaxed) == before - amount {
                pool.holders.fetch_sub(1, Relaxed);
            }
            let woken = if was_full { &account.released[..] } else { &account.released[index..=index] };
            woken.iter().for_each(Notify::notify_one);
            if let Some(line) = self.resource.line() {
                account.pools.last_releases[line].note();
                account.lines[line].note_release();
            }
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests;
