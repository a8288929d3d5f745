//! Connects the store's watchers to this node: when a watch request may be acted on, how watchers catch up from
//! the log, and when a stream is closed so that its client tries another node.

use super::history::{History, Versions};
use super::{Context, Finished};
use crate::api::{Error, Output, StreamId};
use crate::config::Config;
use crate::job::Priority;
use caulk_consensus::{Index, Time};
use caulk_kv::{CatchUp, Change, Delivery, Revision, WatchRequest, Watchers};
use caulk_storage::ReadError;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// How much a stream may have unsent before its watchers become unsynced.
const IO_UNITS_PER_STREAM: u64 = 4;
const MAX_DEFERRED: usize = 1 << 16;
const KEEP_VERSIONS: Duration = Duration::from_secs(3);

pub(super) struct Watches {
    watchers: Watchers,
    /// Each request waits for the state to reach the revision that this node had shown when it came. Otherwise
    /// a watch "from now on" could begin before something that its client has already seen.
    deferred: VecDeque<(StreamId, WatchRequest, Revision)>,
    reading: bool,
    /// What the last catch-up left for the next, and until when it is kept.
    versions: Option<(Versions, Time)>,
    /// The catch-up from this revision has been failing since then.
    failing: Option<(Revision, Time)>,
    retry_at: Time,
    /// The state has stood at this entry since then, though it is known to be behind.
    stuck: Option<(Index, Time)>,
    /// Since when this node has followed a leader without its state loaded.
    loading_since: Option<Time>,
    progress_at: Option<Time>,
    wake: Time,
}

pub(super) struct CaughtUp {
    catch_up: Box<CatchUp>,
    versions: Versions,
    result: Result<(Vec<Change>, Revision), ReadError>,
}

impl Watches {
    pub fn new(config: &Config) -> Watches {
        Watches {
            watchers: Watchers::new(IO_UNITS_PER_STREAM * config.io_unit_bytes),
            deferred: VecDeque::new(),
            reading: false,
            versions: None,
            failing: None,
            retry_at: Time::ZERO,
            stuck: None,
            loading_since: None,
            progress_at: None,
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
        let Delivery { stream, response, weight } = self.watchers.poll()?;
        Some(Output::Watch { stream: StreamId(stream), response, weight })
    }

    pub fn handle_request(&mut self, stream: StreamId, request: WatchRequest, cx: &mut Context) {
        if self.deferred.len() == MAX_DEFERRED {
            return self.close([stream], Error::Overloaded, cx);
        }
        self.deferred.push_back((stream, request, cx.out.shown));
    }

    pub fn handle_sent(&mut self, stream: StreamId, weight: u64) {
        self.watchers.handle_sent(stream.0, weight);
    }

    pub fn forget(&mut self, stream: StreamId) {
        self.watchers.close(stream.0);
        self.deferred.retain(|(other, ..)| *other != stream);
    }

    pub fn reset(&mut self, error: Error, cx: &mut Context) {
        self.close_all(error, cx);
        *self = Watches::new(cx.config);
    }

    /// Until the node `has_caught_up`, its permissions may be of any age, so it acts on no request.
    pub fn step(&mut self, has_caught_up: bool, cx: &mut Context) {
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
        if cx.replica.is_lost() {
            return self.close_all(Error::Lost, cx);
        }
        if let Some(state) =
            cx.visible_state().filter(|state| state.store.revision() >= self.watchers.revision())
        {
            let (store, recent) = (&state.store, cx.applier.recent());
            self.watchers.advance(store, recent);
            let is_ready = has_caught_up && cx.applier.is_loaded();
            let is_due = |(.., shown): &mut (_, _, Revision)| is_ready && *shown <= store.revision();
            while let Some((stream, request, _)) = self.deferred.pop_front_if(is_due) {
                self.watchers.handle_request(stream.0, request);
            }
            self.watchers.advance(store, recent);
            cx.out.shown = cx.out.shown.max(store.revision());
            self.start_catch_up(cx);
            self.notify_progress(cx);
            if self.watchers.has_more_to_do() {
                self.wake = Time::ZERO;
            }
        }
        self.close_if_stuck(has_caught_up, cx);
    }

    fn notify_progress(&mut self, cx: &Context) {
        let next = cx.now + cx.config.watch_progress_interval;
        if self.progress_at.take_if(|at| cx.now >= *at).is_some() {
            self.watchers.notify_progress();
        }
        self.wake = self.wake.min(*self.progress_at.get_or_insert(next));
    }

    /// Streams do better on another node than on one that has stopped following the log, or is still loading its
    /// state: on a busy machine that takes minutes.
    fn close_if_stuck(&mut self, has_caught_up: bool, cx: &mut Context) {
        if self.loading_since.is_some_and(|since| cx.now >= since + cx.config.election_timeout * 2) {
            return self.close_all(Error::TimedOut, cx);
        }
        let state = cx.visible_state();
        let at = state.map_or(Index(0), |state| state.at.index);
        let current = at >= cx.replica.commit().index
            && state.is_some_and(|state| state.store.revision() >= cx.out.shown);
        if has_caught_up && current && cx.applier.is_loaded() && cx.replica.reader().is_some() {
            self.stuck = None;
            return;
        }
        let since = self.stuck.filter(|&(was, _)| was == at).map_or(cx.now, |(_, since)| since);
        self.stuck = Some((at, since));
        if cx.now >= since + cx.config.request_timeout {
            self.close_all(Error::TimedOut, cx);
        } else {
            self.wake = self.wake.min(since + cx.config.request_timeout);
        }
    }

    fn start_catch_up(&mut self, cx: &mut Context) {
        if cx.now < self.retry_at {
            self.wake = self.wake.min(self.retry_at);
            return;
        }
        if !self.reading
            && let Some(catch_up) = self.watchers.start_catch_up()
        {
            self.reading = true;
            let mut versions = self.versions.take().unwrap_or_default().0;
            let history = History::of(cx).ok_or(ReadError::Absent);
            cx.out.spawn("catch up", Priority::Client, move |_| {
                let result = history.and_then(|history| history.changes(&catch_up, &mut versions));
                Finished::CatchUp(CaughtUp { catch_up: Box::new(catch_up), versions, result })
            });
        }
    }

    pub fn finish_catch_up(&mut self, CaughtUp { catch_up, versions, result }: CaughtUp, cx: &mut Context) {
        self.reading = false;
        self.versions = Some((versions, cx.now + KEEP_VERSIONS));
        let first = catch_up.first;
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
        if next == first {
            let (from, since) = *self.failing.get_or_insert((first, cx.now));
            if from == first && cx.now >= since + patience {
                self.failing = None;
                self.close(
                    self.watchers.streams_of(&catch_up).into_iter().map(StreamId),
                    Error::TimedOut,
                    cx,
                );
            }
        }
        self.watchers.finish_catch_up(*catch_up, changes.iter(), next);
    }

    fn close_all(&mut self, error: Error, cx: &mut Context) {
        let waiting = self.deferred.drain(..).map(|(stream, ..)| stream);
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
