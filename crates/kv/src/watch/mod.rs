//! Watches: which stream is told of which change, in what order, and how fast.
//!
//! As in etcd, a watcher is *synced* while it has been sent everything, and is then shown each change as it is
//! applied. A slow client must not make events pile up in memory. So when a stream has too much unsent, its
//! watchers become *unsynced*, and remember only the next revision that they need. They later catch up from the
//! changes in memory, or from a [`CatchUp`] that the caller reads from the log.
//!
//! Clients and proxies resume after the revision of the last message that they got, of whatever kind. So a message about a watch
//! carries that watch's [`position`], and never simply the store's revision. A quiet watch needs no message to
//! keep its place, since the store's footprints show that it has missed nothing.

mod catch_up;
mod fan_out;
mod index;
mod intervals;
mod left_in_log;
mod news;
mod room;
mod twins;

pub use catch_up::CatchUp;
pub use left_in_log::LeftInLog;
pub use news::{WatchNews, WatchResponse, position};

use crate::api::{AuthError, Revision, Watch, WatchId, WatchRequest};
use crate::auth::{Auth, Readable};
use crate::recent::Recent;
use crate::record::Change;
use crate::store::Store;
use bytes::Bytes;
use index::Index;
use news::NOW;
use room::Room;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

const MAX_WATCHERS: usize = 1 << 20;

/// What any message counts for against its stream's window, apart from its events.
const MESSAGE_WEIGHT: u64 = 64;
/// The revisions that a restore goes on from.
const BY_THE_CLOCK: std::ops::Range<i64> = 10_i64.pow(12)..10_i64.pow(14);
/// Release 0.1 took these. The first never reach them, so a watch from there is of a history that a restore has ended.
const BY_THE_CLOCK_OF_0_1: std::ops::Range<i64> = 10_i64.pow(15)..10_i64.pow(16);

/// A message for a watch stream.
#[derive(Debug)]
pub struct Delivery {
    /// The stream.
    pub stream: u64,
    /// The message.
    pub response: WatchResponse,
    /// What it counts for against the stream's window. Report this to [`Watchers::handle_sent`] once it has
    /// left.
    pub weight: u64,
}

/// Every watch on one node.
pub struct Watchers {
    /// A stream with this much unsent is given no further revision.
    window: u64,
    room: Room,
    /// Synced watchers have been shown every change up to here.
    revision: Revision,
    compacted: Revision,
    /// The users and roles as of the last `advance`. Every watcher is allowed by them.
    auth: Arc<Auth>,
    readable: Readable,
    streams: BTreeMap<u64, Stream>,
    /// By a number that is never used again, unlike the client's id.
    watchers: BTreeMap<u64, Watcher>,
    numbered: u64,
    /// The watchers that are `Synced`.
    index: Index,
    /// The watchers that are `Unsynced` and whose streams have room, or had it when last looked at. They wait in
    /// line, and a bounded number at a time are `ready` to catch up. The line may name some that have since ended.
    waiting: VecDeque<u64>,
    ready: BTreeSet<u64>,
    /// The watcher that the last catch-up from the log began with.
    turn: u64,
    /// Every other one begins with the watcher that is furthest behind.
    is_oldests_turn: bool,
    /// A watcher that needs one of these next can go on, but only from the log.
    only_in_log: RangeInclusive<Revision>,
    /// The streams that wait for an answer to a progress request.
    asking: BTreeSet<u64>,
    out: VecDeque<Delivery>,
    is_in_background: bool,
}

#[derive(Default)]
struct Stream {
    watchers: BTreeMap<WatchId, u64>,
    next_id: i64,
    unsent: u64,
    /// Those of its first watch.
    client: u64,
    connection: u64,
    /// Which of its client's lines for room it is in, and its place there.
    ticket: Option<(Option<u64>, u64)>,
    /// The watchers that are `Unsynced` and wait for room.
    blocked: BTreeSet<u64>,
}

struct Watcher {
    stream: u64,
    watch: Watch,
    state: State,
    /// It needs nothing older. Not kept up to date while it is synced.
    next: Revision,
    /// Memory lacked a previous value of this revision, so it must have that from the log.
    lacking: Revision,
    /// Whole revisions that are about to become a message, and their weight.
    gathered: (Vec<Arc<Change>>, u64),
    /// It has had no events since the last periodic progress.
    quiet: bool,
    /// Where a client would resume that has had no progress: at its start, or after its last event.
    place: Revision,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Synced,
    Unsynced,
    /// Part of a `CatchUp`.
    CatchingUp,
}

impl Watchers {
    /// A stream with `window` bytes unsent is given no further revision.
    pub fn new(window: u64) -> Watchers {
        Watchers {
            window,
            room: Room::new(window),
            revision: Revision(0),
            compacted: Revision(0),
            auth: Arc::default(),
            readable: Readable::default(),
            streams: BTreeMap::new(),
            watchers: BTreeMap::new(),
            numbered: 0,
            index: Index::default(),
            waiting: VecDeque::new(),
            ready: BTreeSet::new(),
            turn: 0,
            is_oldests_turn: true,
            only_in_log: Revision(1)..=Revision(0),
            asking: BTreeSet::new(),
            out: VecDeque::new(),
            is_in_background: false,
        }
    }

    /// How many watches exist.
    pub fn count(&self) -> usize {
        self.watchers.len()
    }

    /// How far synced watchers have got.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// The streams that are open.
    pub fn streams(&self) -> impl Iterator<Item = u64> {
        self.streams.keys().copied()
    }

    /// The next message to send.
    pub fn poll(&mut self) -> Option<Delivery> {
        self.out.pop_front()
    }

    /// Brings watchers up to `store`, as far as that needs no disk. `recent` must end where `store` stands.
    pub fn advance(&mut self, store: &Store, recent: &Recent) {
        self.follow_auth(&store.auth);
        let first = Revision(self.revision.0 + 1);
        if store.revision >= first {
            self.revision = store.revision;
            // Some may be waiting for a revision that has now been skipped.
            let has_new_gap = store.gaps().last().is_some_and(|gap| gap.end >= first);
            match recent.from(first).filter(|_| !has_new_gap) {
                _ if self.index.is_empty() => {}
                Some(changes) => {
                    let mut index = std::mem::take(&mut self.index);
                    self.show(changes, NOW, None, &mut index);
                    self.index = index;
                }
                None => self.unsync_all(first),
            }
        }
        self.compacted = store.compacted;
        self.catch_up_from_memory(store, recent);
        self.answer_progress_requests();
    }

    /// Whether `advance` would end a watcher, because `store` no longer allows it.
    pub fn would_deny_a_watcher(&mut self, store: &Store) -> bool {
        if Arc::ptr_eq(&self.auth, &store.auth) {
            return false;
        }
        let before = self.auth.clone();
        let would_deny = !self.adopt(&store.auth).is_empty();
        if would_deny {
            (self.auth, self.readable) = (before, Readable::default());
        }
        would_deny
    }

    /// Whether `handle_request` would deny this.
    pub fn would_deny(&mut self, request: &WatchRequest) -> bool {
        matches!(request, WatchRequest::Create(watch) if self.authorize(watch).is_err())
    }

    /// Acts on a client's message. "Now" is the revision of the last `advance`; call that again afterwards.
    pub fn handle_request(&mut self, stream: u64, request: WatchRequest) {
        let known = self.streams.entry(stream).or_default();
        match request {
            WatchRequest::Create(watch) => {
                if known.watchers.is_empty() {
                    let unsent = self.room.leave(known);
                    (known.client, known.connection) = (watch.client, watch.connection);
                    self.room.take(known, unsent);
                }
                let start = watch.start;
                if let Err(why) = self.authorize(&watch) {
                    self.send(stream, start, WatchNews::Denied(None, why));
                } else if let Err(reason) = self.create(stream, watch) {
                    self.send(stream, start, WatchNews::Refused { reason });
                }
            }
            WatchRequest::Cancel(id) => {
                if let Some(&number) = known.watchers.get(&id) {
                    self.end(number, WatchNews::Canceled(id));
                }
            }
            WatchRequest::Progress => _ = self.asking.insert(stream),
        }
    }

    /// The clients whose unread streams keep their other streams waiting.
    pub fn starved_clients(&self) -> impl Iterator<Item = u64> {
        self.room.starved()
    }

    /// A message has left the process, which makes room in its stream's window. Call `advance` afterwards.
    pub fn handle_sent(&mut self, stream: u64, weight: u64) {
        if let Some(stream) = self.streams.get_mut(&stream) {
            self.room.give_back(stream, weight);
            if stream.unsent <= self.window / 2 {
                self.waiting.extend(std::mem::take(&mut stream.blocked));
            }
        }
    }

    /// Ends a stream and all its watches, and drops its messages that have not been polled.
    pub fn close(&mut self, stream: u64) {
        self.out.retain(|delivery| delivery.stream != stream);
        self.asking.remove(&stream);
        let Some(mut stream) = self.streams.remove(&stream) else { return };
        self.room.leave(&mut stream);
        stream.watchers.into_values().for_each(|number| self.remove(number));
    }

    /// Tells the watchers that asked for it, and have had no events since the last call, how far they are.
    pub fn notify_progress(&mut self) {
        self.notify(|watcher| std::mem::replace(&mut watcher.quiet, true) && watcher.watch.progress_notify);
    }

    /// Before the streams are ended: tells watchers how far they are, since clients resume after their last message.
    /// One that did not ask for such messages gets one only if its watch might otherwise be ended as compacted.
    pub fn notify_last_progress(&mut self, store: &Store) {
        self.notify(|&mut Watcher { ref watch, place, .. }| {
            watch.progress_notify || !store.keeps_place(&watch.keys, place)
        });
    }

    fn notify(&mut self, mut is_wanted: impl FnMut(&mut Watcher) -> bool) {
        let mut due = Vec::new();
        for watcher in self.watchers.values_mut() {
            // Older Go libraries resume at the revision of such a message, so it must not be that of an event.
            let current = watcher.state == State::Synced && watcher.place <= self.revision;
            let room = !self.room.is_full(&self.streams[&watcher.stream]);
            if is_wanted(watcher) && current && room {
                due.push((watcher.stream, watcher.watch.id));
            }
        }
        due.into_iter().for_each(|(stream, id)| self.send(stream, NOW, WatchNews::Progress(Some(id))));
    }

    /// The reasons for a refusal are etcd's words.
    fn create(&mut self, stream_id: u64, mut watch: Watch) -> Result<(), &'static str> {
        watch.keys = watch.keys.detached();
        if watch.keys.key.is_empty() {
            watch.keys.key = Bytes::from_static(&[0]);
        }
        let (stream, keys) = (self.streams.entry(stream_id).or_default(), &watch.keys);
        if watch.start.0 < 0 {
            return Err("etcdserver: mvcc: required revision has been compacted");
        } else if !keys.is_single() && !keys.is_open_ended() && keys.key >= keys.end {
            return Err("mvcc: watcher range is empty");
        } else if watch.id.0 != 0 && stream.watchers.contains_key(&watch.id) {
            return Err("mvcc: duplicate watch ID provided on the WatchStream");
        } else if self.watchers.len() >= MAX_WATCHERS {
            return Err("etcdserver: too many requests");
        }
        if watch.id.0 == 0 {
            while stream.watchers.contains_key(&WatchId(stream.next_id)) {
                stream.next_id += 1;
            }
            watch.id = WatchId(stream.next_id);
            stream.next_id += 1;
        }
        self.numbered += 1;
        stream.watchers.insert(watch.id, self.numbered);
        let owed_from = if watch.compares_confirmation { NOW } else { watch.start };
        self.send(stream_id, owed_from, WatchNews::Created(watch.id));

        let next = if watch.start.0 == 0 { Revision(self.revision.0 + 1) } else { watch.start };
        let (id, place) = (watch.id, if watch.start == NOW { self.revision } else { next });
        let watcher = Watcher {
            stream: stream_id,
            watch,
            state: State::Synced,
            next,
            lacking: Revision(0),
            gathered: (Vec::new(), 0),
            quiet: true,
            place,
        };
        self.watchers.insert(self.numbered, watcher);
        self.resume(self.numbered, next);
        if BY_THE_CLOCK.contains(&self.revision.0) && BY_THE_CLOCK_OF_0_1.contains(&next.0) {
            self.end(self.numbered, WatchNews::Compacted { watch: id, oldest: self.revision });
        }
        Ok(())
    }

    /// Ends the watchers that are no longer allowed, before they are shown anything of the state that forbids them.
    fn follow_auth(&mut self, auth: &Arc<Auth>) {
        for (number, news) in self.adopt(auth) {
            self.end(number, news);
        }
    }

    /// Returns the watchers that `auth` does not allow, each with what it is to be told.
    fn adopt(&mut self, auth: &Arc<Auth>) -> Vec<(u64, WatchNews)> {
        if Arc::ptr_eq(&self.auth, auth)
            || std::mem::replace(&mut self.auth, auth.clone()).version() == auth.version()
        {
            return Vec::new();
        }
        self.readable = Readable::default();
        let denied = self.watchers.iter().filter_map(|(&number, Watcher { watch, .. })| {
            let why = auth.grants(&watch.credential).require_watch(watch, &mut self.readable).err()?;
            Some((number, WatchNews::Denied(Some(watch.id), why)))
        });
        denied.collect()
    }

    fn authorize(&mut self, watch: &Watch) -> Result<(), AuthError> {
        self.auth.grants(&watch.credential).require_watch(watch, &mut self.readable)
    }

    fn end(&mut self, number: u64, news: WatchNews) {
        let Watcher { stream, state, next, .. } = self.watchers[&number];
        self.remove(number);
        self.send(stream, if state == State::Synced { NOW } else { next }, news);
    }

    fn remove(&mut self, number: u64) {
        let Some(watcher) = self.watchers.remove(&number) else { return };
        self.index.remove(&watcher.watch.keys, number);
        self.ready.remove(&number);
        if let Some(stream) = self.streams.get_mut(&watcher.stream) {
            stream.watchers.remove(&watcher.watch.id);
            stream.blocked.remove(&number);
        }
    }

    /// The watcher has been shown all that it needs below `next`.
    fn resume(&mut self, number: u64, next: Revision) {
        let watcher = self.watchers.get_mut(&number).expect("the caller has just seen it");
        watcher.next = watcher.next.max(next);
        if watcher.next > self.revision {
            watcher.state = State::Synced;
            self.index.insert(&watcher.watch.keys, number);
        } else {
            watcher.state = State::Unsynced;
            self.waiting.push_back(number);
        }
    }

    /// The store has jumped ahead, by a gap or by loading a checkpoint. The changes from `first` on may be only in the log.
    fn unsync_all(&mut self, first: Revision) {
        self.index = Index::default();
        let live = self.watchers.iter().filter(|(_, watcher)| watcher.state == State::Synced);
        for number in live.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.resume(number, first);
        }
    }

    /// A request waits for the stream's watchers to catch up. If one starts in the future it gets no answer.
    fn answer_progress_requests(&mut self) {
        for id in std::mem::take(&mut self.asking) {
            let stream = &self.streams[&id];
            let mut watchers = stream.watchers.values().map(|number| &self.watchers[number]);
            if stream.unsent >= self.window || watchers.clone().any(|watcher| watcher.state != State::Synced)
            {
                self.asking.insert(id);
            } else if watchers.all(|watcher| watcher.watch.start <= self.revision) {
                self.send(id, NOW, WatchNews::Progress(None));
            }
        }
    }

    /// The news is of a watch that is owed the events from `next` on.
    fn send(&mut self, stream: u64, next: Revision, news: WatchNews) {
        self.room.take(self.streams.entry(stream).or_default(), MESSAGE_WEIGHT);
        let response = WatchResponse { revision: position(next, self.revision), news };
        self.out.push_back(Delivery { stream, response, weight: MESSAGE_WEIGHT });
    }
}

impl Watcher {
    /// After it the watcher is owed the events from `next` on.
    fn take_message(
        &mut self,
        next: Revision,
        now: Revision,
        left_in_log: Option<&LeftInLog>,
    ) -> Option<Delivery> {
        let (events, weight) = std::mem::take(&mut self.gathered);
        self.quiet = false;
        self.place = Revision(events.last()?.record.revision().0 + 1);
        let Watch { id: watch, prev_kv, .. } = self.watch;
        let left_in_log = left_in_log.filter(|_| prev_kv).cloned();
        let news = WatchNews::Events { watch, prev_kv, events, left_in_log };
        Some(Delivery {
            stream: self.stream,
            response: WatchResponse { revision: position(next, now), news },
            weight,
        })
    }
}
