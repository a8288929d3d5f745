//! A queue in which each output waits for its own write.

use crate::WriteNumber;
use std::collections::VecDeque;

/// An output is numbered only once it could leave. So it also waits for what its step changed after queueing it.
pub struct Held<T> {
    /// The numbers never fall.
    numbered: VecDeque<(WriteNumber, T)>,
    fresh: Vec<T>,
}

impl<T> Default for Held<T> {
    fn default() -> Self {
        Held { numbered: VecDeque::new(), fresh: Vec::new() }
    }
}

impl<T> Held<T> {
    pub fn push(&mut self, output: T) {
        self.fresh.push(output);
    }

    /// All that has no number yet waits for `write`.
    pub fn number(&mut self, write: WriteNumber) {
        self.numbered.extend(self.fresh.drain(..).map(|output| (write, output)));
    }

    pub fn is_worth_polling(&self, synced: WriteNumber) -> bool {
        !self.fresh.is_empty() || self.numbered.front().is_some_and(|(write, _)| *write <= synced)
    }

    pub fn pop(&mut self, synced: WriteNumber) -> Option<T> {
        self.numbered.pop_front_if(|(write, _)| *write <= synced).map(|(_, output)| output)
    }

    /// Those that have their numbers, in order.
    pub fn waiting(&self) -> impl Iterator<Item = &T> {
        self.numbered.iter().map(|(_, output)| output)
    }

    /// Lets one of those out before its write.
    pub fn take(&mut self, place: usize) -> Option<T> {
        self.numbered.remove(place).map(|(_, output)| output)
    }

    pub fn clear(&mut self) {
        *self = Held::default();
    }
}
