//! Watchers see every change to their keys, once and in order, and resume on another node when theirs fails.

use super::Clients;
use crate::dice::Dice;
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::{Check, require};
use crate::process::Input;
use caulk_node::StreamId;
use caulk_node::kv::{Event, Keys, Revision, Watch, WatchNews, WatchRequest, WatchResponse};
use std::time::Duration;

const MAX_WATCHERS: usize = 3;
const LEFT_IN_LOG: &str = "revisions left in the log";

pub struct Watcher {
    /// Each stream carries one watch.
    stream: Option<(NodeId, StreamId)>,
    keys: Keys,
    /// The first revision that it has not seen. Zero until a watch "from now on" is created.
    next: Revision,
    /// What its node had shown a client when the watch was asked for. "Now" is no earlier than that.
    floor: Revision,
    prev_kv: bool,
    /// How long a message takes to leave the node.
    slowness: Duration,
}

impl Watcher {
    fn open(&mut self, member: NodeId, stream: StreamId, shown: Revision) -> Input {
        (self.stream, self.floor) = (Some((member, stream)), shown);
        let (keys, start, prev_kv) = (self.keys.clone(), self.next, self.prev_kv);
        let watch = Watch { keys, start, prev_kv, progress_notify: true, ..Watch::default() };
        Input::Watch(stream, WatchRequest::Create(watch))
    }
}

impl Clients {
    /// Adds a watcher with previous values that begins at `next`, for a script.
    #[cfg(test)]
    pub fn add_watcher(&mut self, member: NodeId, keys: Keys, next: Revision) -> Input {
        let (floor, slowness) = (Revision(0), Duration::ZERO);
        let mut watcher = Watcher { stream: None, keys, next, floor, prev_kv: true, slowness };
        self.streams += 1;
        let input = watcher.open(member, StreamId(self.streams), self.shown[member]);
        self.watchers.push(watcher);
        input
    }

    /// With the first revision that each has not seen.
    #[cfg(test)]
    pub fn describe_watchers(&self) -> String {
        let places = Vec::from_iter(self.watchers.iter().map(|watcher| watcher.next.0));
        format!("watchers stand at {places:?}; {LEFT_IN_LOG}: {}", self.tally.get(LEFT_IN_LOG))
    }

    #[cfg(test)]
    pub fn watcher_count(&self) -> usize {
        self.watchers.len()
    }

    /// Starts, ends, reconnects or prods a watcher.
    pub(super) fn tend_watchers(&mut self, awake: NodeSet, inputs: &mut Vec<(NodeId, Input)>) {
        if !self.winding_down && self.rng.percent(10) {
            if self.watchers.len() == MAX_WATCHERS {
                let stream = self.watchers.remove(0).stream;
                inputs.extend(stream.map(|(member, stream)| (member, Input::WatchClosed(stream))));
            }
            let next = if self.rng.bool() { self.draw_old_revision() } else { Revision(0) };
            let (keys, slowness) = (self.draw_keys(), self.load.pause * self.rng.pick(&[0, 0, 1]));
            let (floor, prev_kv) = (Revision(0), self.rng.bool());
            self.watchers.push(Watcher { stream: None, keys, next, floor, prev_kv, slowness });
        }
        for watcher in &mut self.watchers {
            match (watcher.stream, self.rng.one_of(awake)) {
                (Some((member, stream)), _) if self.rng.percent(5) => {
                    inputs.push((member, Input::Watch(stream, WatchRequest::Progress)));
                }
                (None, Some(member)) => {
                    self.streams += 1;
                    inputs.push((member, watcher.open(member, StreamId(self.streams), self.shown[member])));
                }
                _ => {}
            }
        }
    }

    /// Returns how long the message takes to leave.
    pub fn handle_watch(&mut self, stream: StreamId, response: WatchResponse) -> Check<Duration> {
        let WatchResponse { revision, news } = response;
        // These repeat where the client said that it stands, which may be in a gap, or in a history that was given up.
        let is_echo = matches!(news, WatchNews::Created(_) | WatchNews::Compacted { .. })
            && self
                .watchers
                .iter()
                .all(|it| it.stream.is_none_or(|(_, id)| id != stream) || it.next.0 == revision.0 + 1);
        require!(
            self.model.at(revision).is_some()
                || revision.0 == 0
                || is_echo && revision < self.model.latest().revision,
            "{stream:?} was told of uncommitted {revision:?}"
        );
        let Some(position) = self.watchers.iter().position(|w| w.stream.is_some_and(|(_, id)| id == stream))
        else {
            return Ok(Duration::ZERO);
        };
        let watcher = &self.watchers[position];
        // What it has seen may be of a history that was given up, so it must be told to start again.
        let is_in_a_gap =
            [watcher.next, Revision(watcher.next.0 - 1)].iter().all(|&it| self.model.has_skipped(it));
        let is_from_before = Revision(0) < watcher.next && watcher.next < self.era_began || is_in_a_gap;
        require!(
            !is_from_before || !matches!(news, WatchNews::Events { .. } | WatchNews::Progress(_)),
            "{stream:?} goes on from {:?}, across a forced recovery or out of a gap: {news:?}",
            watcher.next
        );
        let next = match news {
            WatchNews::Created(_) if watcher.next.0 == 0 => {
                require!(
                    revision >= watcher.floor,
                    "{stream:?} begins at {revision:?}, after {:?} was shown",
                    watcher.floor
                );
                Revision(revision.0 + 1)
            }
            WatchNews::Created(_) => watcher.next,
            WatchNews::Events { events: changes, left_in_log, .. } => {
                let mut events = Vec::from_iter(changes.iter().map(|change| change.to_event()));
                if let Some(log) = left_in_log {
                    let is_read = log.complete(&changes, |at, change| events[at] = change.to_event());
                    require!(is_read, "{stream:?} cannot read the previous values that were left in the log");
                    self.tally.add(LEFT_IN_LOG, 1);
                }
                let last = self.check_events(watcher, &events)?;
                require!(
                    last <= revision,
                    "{stream:?} got events of {last:?} under a header of {revision:?}"
                );
                self.seen = self.seen.max(last);
                self.tally.add("watch events checked", events.len() as u64);
                Revision(last.0 + 1)
            }
            WatchNews::Progress(_) => {
                self.check_header(watcher, watcher.next, revision)?;
                watcher.next.max(Revision(revision.0 + 1))
            }
            WatchNews::Compacted { .. } => {
                require!(
                    self.may_be_compacted(watcher.next) || is_in_a_gap,
                    "{stream:?}: {:?} is not compacted",
                    watcher.next
                );
                self.check_header(watcher, watcher.next, revision)?;
                self.watchers.remove(position);
                return Ok(Duration::ZERO);
            }
            WatchNews::Refused { .. } | WatchNews::Denied(..) | WatchNews::Canceled(_) => {
                require!(false, "{stream:?} ended for no reason: {news:?}");
                watcher.next
            }
        };
        self.check_header(watcher, next, revision)?;
        self.watchers[position].next = next;
        Ok(self.watchers[position].slowness)
    }

    /// A client that is owed the events from `next` on, and resumes after `header`, must miss none.
    fn check_header(&self, watcher: &Watcher, next: Revision, header: Revision) -> Check {
        let missed = self.model.events(&watcher.keys, next, header).next();
        require!(
            missed.is_none(),
            "{:?} was told that it has reached {header:?}, and lacks {missed:?}",
            watcher.stream
        );
        Ok(())
    }

    /// Returns the revision of the last.
    fn check_events(&self, watcher: &Watcher, events: &[Event]) -> Check<Revision> {
        let last = events.last().map_or(Revision(0), |event| event.kv.mod_revision);
        let expected: Vec<_> = self.model.events(&watcher.keys, watcher.next, last).collect();
        let same = |(got, expected): (&Event, &&Event)| {
            let may_lack_previous =
                got.previous.is_none() && self.may_be_compacted(Revision(got.kv.mod_revision.0 - 1));
            (got.deleted, &got.kv) == (expected.deleted, &expected.kv)
                && (!watcher.prev_kv || got.previous == expected.previous || may_lack_previous)
        };
        require!(
            !events.is_empty() && events.len() == expected.len() && events.iter().zip(&expected).all(same),
            "a watcher at {:?} got {events:?}, and not {expected:?}",
            watcher.next
        );
        Ok(last)
    }

    pub fn handle_watch_closed(&mut self, stream: StreamId) {
        self.disconnect_watchers(|(_, id)| id == stream);
    }

    pub(super) fn disconnect_watchers(&mut self, which: impl Fn((NodeId, StreamId)) -> bool) {
        self.watchers.iter_mut().for_each(|watcher| _ = watcher.stream.take_if(|stream| which(*stream)));
    }

    pub(super) fn watch_debt(&self) -> Option<String> {
        self.watchers.iter().filter(|watcher| watcher.next.0 > 0).find_map(|watcher| {
            let missed =
                self.model.events(&watcher.keys, watcher.next, self.model.latest().revision).next()?;
            Some(format!("the watcher on {:?} has not seen {missed:?}", watcher.stream))
        })
    }
}
