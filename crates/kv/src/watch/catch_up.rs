//! How unsynced watchers become synced again. Those that can share one pass over history do.

use super::index::Index;
use super::{LeftInLog, State, WatchNews, Watcher, Watchers};
use crate::api::{Keys, Revision};
use crate::recent::Recent;
use crate::record::Change;
use crate::store::Store;
use std::cell::OnceCell;
use std::collections::BTreeSet;

/// The most watchers that one `advance` looks at, and brings up from memory.
pub(super) const MAX_READY: usize = 1024;
/// So many of those that wait behind them may share a read of the log. Each costs the node's thread two look-ups for that.
const MAX_PASSENGERS: usize = 65_536;

/// A request for history. Read on from `first` as far as is convenient, and give it back to
/// [`Watchers::finish_catch_up`].
pub struct CatchUp {
    /// The first revision to read.
    pub first: Revision,
    /// To be set if what was read is one revision, which lacks previous versions.
    pub left_in_log: Option<LeftInLog>,
    members: Vec<Member>,
    /// They are made by whoever reads the log. The second has the members that asked for previous values.
    index: OnceCell<Index>,
    with_previous: OnceCell<Index>,
}

struct Member {
    number: u64,
    keys: Keys,
    prev_kv: bool,
}

fn index_of<'a>(members: impl IntoIterator<Item = &'a Member>) -> Index {
    let mut index = Index::default();
    members.into_iter().for_each(|member| index.insert(&member.keys, member.number));
    index
}

impl CatchUp {
    fn index(&self) -> &Index {
        self.index.get_or_init(|| index_of(&self.members))
    }

    /// How many watchers share it.
    pub fn watchers(&self) -> usize {
        self.members.len()
    }

    /// Whether any of its watchers watches `key`.
    pub fn wants(&self, key: &[u8]) -> bool {
        self.index().watches(key)
    }

    /// The work of delivering `changes`: how often a watcher would be compared with one. It counts no further than `most`.
    pub fn looks(&self, changes: &[Change], most: usize) -> usize {
        changes.iter().flat_map(|change| self.index().watchers_of(change.record.key())).take(most).count()
    }

    /// Whether any of them wants the previous versions of `key`. If not, the cost of finding them can be
    /// spared.
    pub fn wants_previous(&self, key: &[u8]) -> bool {
        self.with_previous.get_or_init(|| index_of(self.members.iter().filter(|it| it.prev_kv))).watches(key)
    }
}

impl Watcher {
    /// The first revision that it can go on from. History may end at the very last change, which is still shown if it can be.
    fn oldest_start(&self, store: &Store, recent: &Recent) -> Revision {
        let is_at_hand = || self.is_served_by(recent) || !self.watch.prev_kv && store.logs_last_change();
        // Only a place that the client has given can be of another history.
        let seen = (self.next == self.watch.start).then(|| Revision(self.next.0 - 1));
        if let Some(end) = seen.and_then(|seen| store.gaps.end_after_doubt_of(seen)) {
            store.first_event_from(end)
        } else if self.next == store.revision && is_at_hand() {
            self.next
        } else {
            store.first_event_from(self.next)
        }
    }

    fn is_served_by(&self, recent: &Recent) -> bool {
        self.next > self.lacking && recent.holds_from(self.next)
    }
}

impl Watchers {
    /// What to read from the log for the watchers that `advance` could not serve from memory. They take turns
    /// at choosing where the read begins, so that one from long ago does not hold up the rest. But every other read
    /// begins with the one that is furthest behind, which gathers up the others as it passes them.
    pub fn start_catch_up(&mut self) -> Option<CatchUp> {
        let mut first = self.ready.iter().map(|number| self.watchers[number].next).min()?;
        self.is_oldests_turn = !self.is_oldests_turn;
        if !self.is_oldests_turn {
            self.turn = *self.ready.range(self.turn + 1..).next().or(self.ready.first())?;
            first = self.watchers[&self.turn].next;
        }
        let mut members = self.take_ready(|watcher| watcher.next >= first);
        let behind = self.waiting.split_off(self.waiting.len().min(MAX_PASSENGERS));
        for number in std::mem::replace(&mut self.waiting, behind) {
            match self.watchers.get(&number).map(|watcher| watcher.next) {
                Some(next) if next >= first && self.only_in_log.contains(&next) => members.push(number),
                Some(_) => self.waiting.push_back(number),
                None => {}
            }
        }
        self.enlist(members)
    }

    /// Delivers what was read. `changes` are all those that it wants, from its `first` revision to the one
    /// before `next`.
    pub fn finish_catch_up<'a>(
        &mut self,
        mut catch_up: CatchUp,
        changes: impl Iterator<Item = &'a Change> + Clone,
        next: Revision,
    ) {
        // A compaction that came in between has hidden previous values that the members may rely on.
        let outdated = catch_up.first < self.compacted;
        let next = if outdated { catch_up.first } else { next };
        let mut index = catch_up.index.take().unwrap_or_else(|| index_of(&catch_up.members));
        for ended in catch_up.members.extract_if(.., |member| !self.watchers.contains_key(&member.number)) {
            index.remove(&ended.keys, ended.number);
        }
        let shows_previous = changes.clone().next().is_some_and(|it| it.record.revision() > self.compacted);
        let left_in_log = catch_up.left_in_log.as_ref().filter(|_| shows_previous);
        self.show(changes.filter(|_| !outdated), next, left_in_log, &mut index);
        for Member { number, .. } in catch_up.members {
            if self.watchers[&number].state == State::CatchingUp {
                self.resume(number, next);
            }
        }
    }

    /// The streams that depend on this catch-up's first revision.
    pub fn streams_of(&self, catch_up: &CatchUp) -> BTreeSet<u64> {
        let members = self.members(catch_up);
        members.filter(|watcher| watcher.next == catch_up.first).map(|watcher| watcher.stream).collect()
    }

    /// The streams that depend on any part of this catch-up.
    pub fn streams_in(&self, catch_up: &CatchUp) -> BTreeSet<u64> {
        self.members(catch_up).map(|watcher| watcher.stream).collect()
    }

    fn members(&self, catch_up: &CatchUp) -> impl Iterator<Item = &Watcher> {
        catch_up.members.iter().filter_map(|member| self.watchers.get(&member.number))
    }

    /// Whether another `advance` would help watchers that the last had no budget for.
    pub fn has_more_to_do(&self) -> bool {
        self.ready.len() < MAX_READY && (!self.waiting.is_empty() || self.room.unblocked().next().is_some())
    }

    pub(super) fn catch_up_from_memory(&mut self, store: &Store, recent: &Recent) {
        let after_gaps = store.gaps().last().map_or(Revision(0), |gap| gap.end);
        self.only_in_log = store.first_event_from(after_gaps)..=recent.floor;
        let room_in_line = MAX_READY.saturating_sub(self.ready.len() + self.waiting.len());
        for id in Vec::from_iter(self.room.unblocked().take(room_in_line.max(1))) {
            let stream = self.streams.get_mut(&id).expect("a stream that ends leaves the line");
            self.room.leave_line(stream);
            self.waiting.extend(std::mem::take(&mut stream.blocked));
        }
        while !self.waiting.is_empty() && self.ready.len() < MAX_READY {
            self.ready.extend(self.waiting.pop_front().filter(|number| self.watchers.contains_key(number)));
        }
        for number in std::mem::take(&mut self.ready) {
            let watcher = self.watchers.get_mut(&number).expect("it was ready");
            let (stream_id, watch) = (watcher.stream, watcher.watch.id);
            let stream = self.streams.get_mut(&stream_id).expect("a watcher ends with its stream");
            let owed_from = watcher.next;
            watcher.next = store.after_quiet_time(&watcher.watch.keys, owed_from);
            let oldest = watcher.oldest_start(store, recent);
            if watcher.next < oldest {
                // Clients list afresh at that revision, or watch from it. So it must exist, unless it would then be no later.
                let oldest = oldest.min(store.revision.max(Revision(owed_from.0 + 1)));
                watcher.next = owed_from;
                self.end(number, WatchNews::Compacted { watch, oldest });
                continue;
            }
            // Revision 1 is the empty store, and no entry is to be found for it, nor for the first of a later history.
            watcher.next = watcher.next.max(Revision(store.history_began.0.max(1) + 1));
            if self.room.is_full(stream) {
                self.room.block(stream_id, stream, number);
            } else {
                self.ready.insert(number);
            }
        }
        let members = self.take_ready(|it| it.is_served_by(recent));
        if let Some(catch_up) = self.enlist(members) {
            let changes = recent.from(catch_up.first).expect("its members were chosen so");
            self.finish_catch_up(catch_up, changes, Revision(self.revision.0 + 1));
        }
    }

    fn take_ready(&mut self, test: impl Fn(&Watcher) -> bool) -> Vec<u64> {
        self.ready.extract_if(.., |number| test(&self.watchers[number])).collect()
    }

    fn enlist(&mut self, numbers: Vec<u64>) -> Option<CatchUp> {
        let mut first = Revision(i64::MAX);
        let members = Vec::from_iter(numbers.into_iter().map(|number| {
            let watcher = self.watchers.get_mut(&number).expect("the caller has just seen it");
            (watcher.state, first) = (State::CatchingUp, first.min(watcher.next));
            Member { number, keys: watcher.watch.keys.clone(), prev_kv: watcher.watch.prev_kv }
        }));
        let (index, with_previous) = Default::default();
        (!members.is_empty()).then_some(CatchUp { first, left_in_log: None, members, index, with_previous })
    }
}
