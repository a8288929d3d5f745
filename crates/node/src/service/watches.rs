//! Connects the store's watchers to this node: when a watch request may be acted on, how watchers catch up from
//! the log, and when a stream is closed so that its client tries another node.

use super::calls::Calls;
use super::denials::Denials;
use super::history::{History, Versions};
use super::lent_watchers::LendableWatchers;
use super::lost_revisions::Evidence;
use super::{Context, Finished};
use crate::api::{Error, Output, StreamId};
use crate::config::Config;
use crate::job::Priority;
use caulk_consensus::{Index, Time};
use caulk_kv::{CatchUp, Change, Delivery, Recent, Revision, WatchRequest, Watchers};
use caulk_storage::ReadError;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// How much a stream may have unsent before its watchers become unsynced.
const IO_UNITS_PER_STREAM: u64 = 4;
/// The node's thread shows watchers at most one change at a time for this many bytes of an I/O unit: 8,192 as a rule.
const IO_UNIT_BYTES_PER_CHANGE: u64 = 128;
const MAX_DEFERRED: usize = 1 << 16;
/// How often, within a request's timeout, a node whose state stands still asks whether it is current.
const ASKS_PER_TIMEOUT: u32 = 8;
const KEEP_VERSIONS: Duration = Duration::from_secs(3);

pub(super) struct Watches {
    watchers: LendableWatchers,
    deferred: VecDeque<Deferred>,
    denials: Denials,
    reading: bool,
    /// What was read from the log while the watchers were lent.
    caught_up: Option<CaughtUp>,
    /// What the last catch-up left for the next, and until when it is kept.
    versions: Option<(Versions, Time)>,
    /// The catch-up from this revision has been failing since then.
    failing: Option<(Revision, Time)>,
    retry_at: Time,
    /// The state has stood at this entry since then, and no leader has said that it is current.
    stuck: Option<(Index, Time)>,
    /// When a leader was last asked that.
    asked_at: Time,
    /// Since when this node has followed a leader without its state loaded.
    loading_since: Option<Time>,
    progress_at: Option<Time>,
    /// The node is about to stop.
    is_ending: bool,
    wake: Time,
}

/// A request that has not been acted on.
struct Deferred {
    stream: StreamId,
    request: WatchRequest,
    /// It waits for the state to reach the revision that this node had shown when it came. Otherwise a watch "from now on"
    /// could begin before something that its client has already seen.
    shown: Revision,
    /// If it would be denied, or is ahead of the state, it also waits for this read index.
    read_seq: u64,
}

impl Deferred {
    /// Its client may have had later events from another node. Told of `revision`, it would next resume before them.
    fn is_ahead_of(&self, revision: Revision) -> bool {
        matches!(&self.request, WatchRequest::Create(watch) if watch.start.0 > revision.0 + 1)
    }
}

pub(super) struct CaughtUp {
    catch_up: Box<CatchUp>,
    versions: Versions,
    result: Result<(Vec<Change>, Revision), ReadError>,
    /// Delivering it is too much work for the node's thread.
    is_bulk: bool,
}

impl Watches {
    pub fn new(config: &Config) -> Watches {
        Watches {
            watchers: LendableWatchers::Here(Box::new(Watchers::new(
                IO_UNITS_PER_STREAM * config.io_unit_bytes,
            ))),
            deferred: VecDeque::new(),
            denials: Denials::default(),
            reading: false,
            caught_up: None,
            versions: None,
            failing: None,
            retry_at: Time::ZERO,
            stuck: None,
            asked_at: Time::ZERO,
            loading_since: None,
            progress_at: None,
            is_ending: false,
            wake: Time::MAX,
        }
    }

    pub fn count(&self) -> usize {
        self.watchers.count()
    }

    pub fn deadline(&self) -> Time {
        self.wake
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let Delivery { stream, response, weight } = self.watchers.here()?.poll()?;
        Some(Output::Watch { stream: StreamId(stream), response, weight })
    }

    pub fn handle_request(
        &mut self,
        stream: StreamId,
        request: WatchRequest,
        calls: &Calls,
        cx: &mut Context,
    ) {
        if self.deferred.len() == MAX_DEFERRED {
            return self.close([stream], Error::Overloaded, cx);
        }
        self.deferred.push_back(Deferred {
            stream,
            request,
            shown: cx.out.shown,
            read_seq: calls.next_read_seq(),
        });
    }

    pub fn handle_sent(&mut self, stream: StreamId, weight: u64) {
        self.watchers.handle_sent(stream.0, weight);
    }

    pub fn starved_clients(&mut self) -> Vec<u64> {
        self.watchers.here().map(|watchers| watchers.starved_clients().collect()).unwrap_or_default()
    }

    pub fn forget(&mut self, stream: StreamId) {
        self.watchers.close(stream.0);
        self.deferred.retain(|deferred| deferred.stream != stream);
    }

    /// Ends the streams at the next step that can tell their watchers how far they are.
    pub fn end(&mut self) {
        self.is_ending = true;
    }

    pub fn reset(&mut self, error: Error, cx: &mut Context) {
        self.close_all(error, cx);
        *self = Watches::new(cx.config);
    }

    /// Whether the watchers have more of the changes in memory to go through than the node's thread has time for.
    pub fn has_bulk_work(&mut self, calls: &mut Calls, cx: &Context) -> bool {
        let watchers = self.watchers.here().filter(|watchers| watchers.count() > 0);
        watchers.zip(cx.visible_state()).is_some_and(|(watchers, state)| {
            cx.applier.recent().count_after(watchers.revision()) > most_looks(cx.config)
                && self.denials.lets_advance(watchers, state, calls, cx)
        })
    }

    /// Has a job do the work that `has_bulk_work` found. `recent` must end where the state stands.
    pub fn advance_in_background(&mut self, recent: Recent, cx: &mut Context) {
        let store = cx.visible_state().expect("there is no work without it").store.clone();
        cx.out.shown = cx.out.shown.max(store.revision());
        self.watchers.lend(cx.out, move |watchers| watchers.advance(&store, &recent));
    }

    pub fn take_back(&mut self, watchers: Box<Watchers>, cx: &mut Context) {
        self.watchers.take_back(watchers);
        if let Some(caught_up) = self.caught_up.take() {
            self.finish_catch_up(caught_up, cx);
        }
    }

    /// Until the node has caught up, its permissions may be of any age, so it acts on no request.
    pub fn step(&mut self, calls: &mut Calls, cx: &mut Context) {
        if let Some(unused) = self.versions.take_if(|(_, until)| cx.now >= *until) {
            cx.out.discard(unused);
        }
        self.wake = self.versions.as_ref().map_or(Time::MAX, |&(_, until)| until);
        let follows = cx.replica.leader().is_some_and(|(leader, _)| leader != cx.replica.me());
        self.loading_since =
            self.loading_since.or(Some(cx.now)).filter(|_| follows && !cx.applier.is_loaded());
        if self.deferred.is_empty() && self.watchers.streams().next().is_none() {
            (self.stuck, self.progress_at) = (None, None);
            return;
        }
        // Clients give a watch up on this error. While a person may yet keep the history, it fares as with no leader.
        if cx.replica.is_lost() && !cx.replica.only_lacks_proof() {
            return self.close_all(Error::Lost, cx);
        }
        let has_caught_up = calls.has_caught_up(cx.applier);
        if let Some(watchers) = self.watchers.here()
            && let Some(state) =
                cx.visible_state().filter(|state| state.store.revision() >= watchers.revision())
            && self.denials.lets_advance(watchers, state, calls, cx)
        {
            let (store, recent) = (&state.store, cx.applier.recent());
            watchers.advance(store, recent);
            let is_ready = has_caught_up && cx.applier.is_loaded();
            while let Some(due) = self.deferred.pop_front_if(|next| {
                is_ready
                    && next.shown <= store.revision()
                    && (!(watchers.would_deny(&next.request) || next.is_ahead_of(store.revision()))
                        || self.denials.is_current(next.read_seq, state, calls, cx))
            }) {
                if let WatchRequest::Create(watch) = &due.request {
                    cx.out.note_seen(Revision(watch.start.0.saturating_sub(1)), Evidence::Watch, store);
                }
                watchers.handle_request(due.stream.0, due.request);
            }
            watchers.advance(store, recent);
            cx.out.shown = cx.out.shown.max(store.revision());
            if self.is_ending {
                watchers.notify_last_progress(store);
                return self.close_all(Error::Stopped, cx);
            }
            if self.progress_at.take_if(|at| cx.now >= *at).is_some() {
                watchers.notify_progress();
            }
            self.wake =
                self.wake.min(*self.progress_at.get_or_insert(cx.now + cx.config.watch_progress_interval));
            self.start_catch_up(cx);
            if self.watchers.here().is_some_and(|watchers| watchers.has_more_to_do()) {
                self.wake = Time::ZERO;
            }
        }
        self.wake = self.wake.min(self.denials.deadline(cx.now));
        self.close_if_stuck(calls, cx);
    }

    /// Streams do better on another node than on one that has stopped following the log, or is still loading its
    /// state: on a busy machine that takes minutes.
    ///
    /// A node that is cut off, or whose disk is full, learns of no commit, and so looks to itself like a member of an idle
    /// cluster. Only a leader can tell them apart. So while the state stands still, the node asks for a read index.
    fn close_if_stuck(&mut self, calls: &mut Calls, cx: &mut Context) {
        // A learner's state is seconds away, and meanwhile the others trim the history that its watchers wait for.
        let patience = if cx.replica.is_learning() {
            cx.config.heartbeat_interval
        } else {
            cx.config.election_timeout * 2
        };
        if let Some(until) = self.loading_since.map(|since| since + patience) {
            if cx.now >= until {
                return self.close_all(Error::TimedOut, cx);
            }
            self.wake = self.wake.min(until);
        }
        let state = cx.visible_state();
        let at = state.map_or(Index(0), |state| state.at.index);
        let current = at >= cx.replica.commit().index
            && state.is_some_and(|state| state.store.revision() >= cx.out.shown);
        let can_serve = calls.has_caught_up(cx.applier)
            && current
            && cx.applier.is_loaded()
            && cx.replica.reader().is_some();
        let since = self.stuck.filter(|&(was, _)| was == at).map_or(cx.now, |(_, since)| since);
        let since = calls.last_known_current(at).filter(|_| can_serve).map_or(since, |when| when.max(since));
        self.stuck = Some((at, since));
        if cx.now >= since + cx.config.call_timeout() {
            return self.close_all(Error::TimedOut, cx);
        }
        let pause = cx.config.request_timeout / ASKS_PER_TIMEOUT;
        if cx.now >= since.max(self.asked_at) + pause {
            self.asked_at = cx.now;
            calls.ask_whether_current();
        }
        self.wake = self.wake.min(since.max(self.asked_at) + pause).min(since + cx.config.call_timeout());
    }

    fn start_catch_up(&mut self, cx: &mut Context) {
        if cx.now < self.retry_at {
            self.wake = self.wake.min(self.retry_at);
            return;
        }
        if !self.reading
            && let Some(mut catch_up) = self.watchers.here().and_then(Watchers::start_catch_up)
        {
            self.reading = true;
            let mut versions = self.versions.take().unwrap_or_default().0;
            let history = History::of(cx).ok_or(ReadError::Absent);
            let most = most_looks(cx.config);
            cx.out.spawn("catch up", Priority::Client, move |_| {
                let result = history.and_then(|history| history.changes(&mut catch_up, &mut versions));
                let looks = result.as_ref().map_or(0, |(changes, _)| catch_up.looks(changes, most + 1));
                let is_bulk = looks.max(catch_up.watchers()) > most;
                Finished::CatchUp(CaughtUp { catch_up: Box::new(catch_up), versions, result, is_bulk })
            });
        }
    }

    pub fn finish_catch_up(&mut self, caught_up: CaughtUp, cx: &mut Context) {
        let Some(watchers) = self.watchers.here() else { return self.caught_up = Some(caught_up) };
        let CaughtUp { catch_up, versions, result, is_bulk } = caught_up;
        self.reading = false;
        self.versions = Some((versions, cx.now + KEEP_VERSIONS));
        let first = catch_up.first;
        // Waiting for log that was skipped could outlast its retention, while other nodes have it now.
        let is_elsewhere = matches!(result, Err(ReadError::Absent)) && cx.replica.lacks_history();
        let (changes, next) = result.unwrap_or_else(|error| {
            if let ReadError::Suspect(suspect) = error {
                cx.replica.handle_suspect(suspect);
            }
            self.retry_at = cx.now + cx.config.heartbeat_interval;
            (Vec::new(), first)
        });
        // One revision is timed at a time. If its watchers leave, its entry lapses and another's turn comes.
        let patience = cx.config.request_timeout;
        self.failing
            .take_if(|&mut (from, since)| from == first && next > first || cx.now >= since + 2 * patience);
        if is_elsewhere {
            let streams = watchers.streams_in(&catch_up);
            self.close(streams.into_iter().map(StreamId), Error::TimedOut, cx);
        } else if next == first {
            let (from, since) = *self.failing.get_or_insert((first, cx.now));
            if from == first && cx.now >= since + patience {
                self.failing = None;
                let streams = watchers.streams_of(&catch_up);
                self.close(streams.into_iter().map(StreamId), Error::TimedOut, cx);
            }
        }
        let deliver =
            move |watchers: &mut Watchers| watchers.finish_catch_up(*catch_up, changes.iter(), next);
        match self.watchers.here() {
            Some(watchers) if !is_bulk => deliver(watchers),
            _ => self.watchers.lend(cx.out, deliver),
        }
    }

    fn close_all(&mut self, error: Error, cx: &mut Context) {
        let waiting = self.deferred.drain(..).map(|deferred| deferred.stream);
        let streams: BTreeSet<StreamId> = waiting.chain(self.watchers.streams().map(StreamId)).collect();
        self.close(streams, error, cx);
    }

    fn close(&mut self, streams: impl IntoIterator<Item = StreamId>, error: Error, cx: &mut Context) {
        // Nothing may follow the news of a stream's end.
        while let Some(output) = self.poll_output() {
            cx.out.push(output);
        }
        for stream in streams {
            self.forget(stream);
            cx.out.push(Output::WatchClosed { stream, error: error.clone() });
        }
    }
}

fn most_looks(config: &Config) -> usize {
    (config.io_unit_bytes / IO_UNIT_BYTES_PER_CHANGE) as usize
}
