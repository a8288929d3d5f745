//! Lends the store's watchers to a job, when they have too many changes to go through for the node's own thread.
//!
//! A watcher must be given a whole revision in one message, and one deletion may have a million keys. Making those
//! events takes longer than peers wait for a heartbeat. While a job does it, this node's other watchers wait, and
//! nothing else does. What happens to their streams meanwhile is noted here, and told to them when they are back.

use super::Finished;
use super::outbox::Outbox;
use crate::job::Priority;
use caulk_kv::Watchers;
use std::collections::BTreeMap;

pub(super) enum LendableWatchers {
    Here(Box<Watchers>),
    Lent {
        count: usize,
        /// The streams that are still open, each with the weight that it has sent meanwhile.
        streams: BTreeMap<u64, u64>,
    },
}

impl LendableWatchers {
    pub fn here(&mut self) -> Option<&mut Watchers> {
        if let Self::Here(watchers) = self { Some(watchers) } else { None }
    }

    pub fn count(&self) -> usize {
        match self {
            Self::Here(watchers) => watchers.count(),
            Self::Lent { count, .. } => *count,
        }
    }

    pub fn streams(&self) -> impl Iterator<Item = u64> {
        let (here, lent) = match self {
            Self::Here(watchers) => (Some(watchers.streams()), None),
            Self::Lent { streams, .. } => (None, Some(streams.keys().copied())),
        };
        here.into_iter().flatten().chain(lent.into_iter().flatten())
    }

    pub fn handle_sent(&mut self, stream: u64, weight: u64) {
        match self {
            Self::Here(watchers) => watchers.handle_sent(stream, weight),
            Self::Lent { streams, .. } => {
                streams.get_mut(&stream).into_iter().for_each(|sent| *sent += weight)
            }
        }
    }

    pub fn close(&mut self, stream: u64) {
        match self {
            Self::Here(watchers) => watchers.close(stream),
            Self::Lent { streams, .. } => _ = streams.remove(&stream),
        }
    }

    /// They must be here.
    pub fn lend(&mut self, out: &mut Outbox, work: impl FnOnce(&mut Watchers) + Send + 'static) {
        let lent =
            Self::Lent { count: self.count(), streams: self.streams().map(|stream| (stream, 0)).collect() };
        let Self::Here(mut watchers) = std::mem::replace(self, lent) else { panic!("they are lent already") };
        out.spawn("watch", Priority::Client, move |_| {
            watchers.in_background(work);
            Finished::Watchers(watchers)
        });
    }

    pub fn take_back(&mut self, mut watchers: Box<Watchers>) {
        let Self::Lent { streams, .. } = self else { panic!("they were not lent") };
        for stream in watchers.streams().collect::<Vec<_>>() {
            match streams.get(&stream) {
                Some(&sent) => watchers.handle_sent(stream, sent),
                None => watchers.close(stream),
            }
        }
        *self = Self::Here(watchers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_kv::{Keys, Recent, Revision, Store, Watch, WatchNews, WatchRequest};

    #[test]
    fn what_happens_to_streams_while_the_watchers_are_lent_counts_when_they_are_back() {
        let (store, recent) = (Store::default(), Recent::new(Revision(1)));
        // The news of a watch's creation fills so small a window, and an answer to `Progress` waits for room.
        let mut watchers = Box::new(Watchers::new(1));
        watchers.advance(&store, &recent);
        for stream in [1, 2, 3] {
            watchers.handle_request(
                stream,
                WatchRequest::Create(Watch { keys: Keys::all(), ..Watch::default() }),
            );
            watchers.handle_request(stream, WatchRequest::Progress);
        }
        let first = watchers.poll().unwrap();
        let mut lendable = LendableWatchers::Lent { count: 3, streams: [(1, 0), (2, 0), (3, 0)].into() };
        lendable.handle_sent(first.stream, first.weight);
        lendable.close(2);
        assert!(lendable.streams().eq([1, 3]));

        lendable.take_back(watchers);
        let watchers = lendable.here().unwrap();
        watchers.advance(&store, &recent);
        assert_eq!(watchers.count(), 2);
        let told: Vec<_> =
            std::iter::from_fn(|| watchers.poll()).map(|it| (it.stream, it.response.news)).collect();
        assert!(matches!(told[..], [(3, WatchNews::Created(_)), (1, WatchNews::Progress(None))]), "{told:?}");
    }
}
