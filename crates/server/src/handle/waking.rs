//! The order in which watch streams are told that they have news.
//!
//! One write may be news to thousands. Tokio runs tasks in the order in which they were woken, so if all were woken at once,
//! each step of every other call would wait for them all. Instead a few are woken in each round. Sources share those equally,
//! and one connection's streams follow each other, so that they can share a write to its socket.

use std::collections::BTreeMap;
use std::task::Waker;

/// About a third of a millisecond's work.
const WOKEN_PER_ROUND: usize = 100;

/// Whom a stream is for.
#[derive(Clone, Copy, Default)]
pub struct Audience {
    /// Tells its source from the others.
    pub source: u64,
    /// Tells its connection from that source's others.
    pub connection: usize,
}

#[derive(Default)]
pub(super) struct Waking(BTreeMap<u64, Sweep>);

/// Goes round and round a source's connections.
#[derive(Default)]
struct Sweep {
    connections: BTreeMap<usize, Vec<Waker>>,
    /// The connection whose turn it is, and those of its streams that waited when that began.
    current: (usize, std::vec::IntoIter<Waker>),
}

impl Waking {
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, Audience { source, connection }: Audience, stream: Waker) {
        self.0.entry(source).or_default().connections.entry(connection).or_default().push(stream);
    }

    pub fn round(&mut self) {
        let share = WOKEN_PER_ROUND.div_ceil(self.0.len().max(1));
        self.0.retain(|_, sweep| {
            sweep.take(share).for_each(Waker::wake);
            sweep.current.1.len() + sweep.connections.len() > 0
        });
    }
}

impl Iterator for Sweep {
    type Item = Waker;

    fn next(&mut self) -> Option<Waker> {
        if self.current.1.len() == 0 {
            let (&next, _) = self.connections.range(self.current.0 + 1..).chain(&self.connections).next()?;
            self.current = (next, self.connections.remove(&next)?.into_iter());
        }
        self.current.1.next()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Arc, mpsc};

    struct Tells(mpsc::Sender<usize>, usize);

    impl std::task::Wake for Tells {
        fn wake(self: Arc<Self>) {
            self.0.send(self.1).unwrap();
        }
    }

    #[test]
    fn a_round_is_short_and_neither_a_source_nor_a_connection_waits_for_ever_behind_another() {
        let ((tell, told), mut waking) = (mpsc::channel(), Waking::default());
        let push = |waking: &mut Waking, source, connection, streams| {
            let waker = Waker::from(Arc::new(Tells(tell.clone(), connection)));
            (0..streams).for_each(|_| waking.push(Audience { source, connection }, waker.clone()));
        };
        push(&mut waking, 1, 1, WOKEN_PER_ROUND);
        push(&mut waking, 1, 2, 1);
        push(&mut waking, 2, 3, 1);
        waking.round();
        assert_eq!(Vec::from_iter(told.try_iter()), [vec![1; WOKEN_PER_ROUND / 2], vec![3]].concat());
        push(&mut waking, 1, 1, WOKEN_PER_ROUND);
        waking.round();
        assert_eq!(told.try_iter().position(|connection| connection == 2), Some(WOKEN_PER_ROUND / 2));
        waking.round();
        assert!(waking.is_idle() && told.try_iter().count() == WOKEN_PER_ROUND);
    }
}
