//! A line in which addresses take turns, and each address keeps its order.

use crate::api::ClientAddress;
use std::collections::{BTreeMap, VecDeque};

type Address = Option<[u8; 16]>;

#[derive(Default)]
pub(super) struct Line<T> {
    of_each: BTreeMap<Address, VecDeque<T>>,
    /// The addresses that have anything in line, in the order of their turns.
    turns: VecDeque<Address>,
    len: usize,
}

impl<T> Line<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, address: Option<ClientAddress>, item: T) {
        let address = address.map(|address| address.0);
        let own = self.of_each.entry(address).or_default();
        self.turns.extend(own.is_empty().then_some(address));
        own.push_back(item);
        self.len += 1;
    }

    pub fn pop(&mut self) -> Option<T> {
        let address = self.turns.pop_front()?;
        let own = self.of_each.get_mut(&address)?;
        let next = own.pop_front();
        if own.is_empty() {
            self.of_each.remove(&address);
        } else {
            self.turns.push_back(address);
        }
        self.len -= 1;
        next
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.of_each.retain(|_, own| {
            own.retain(&keep);
            !own.is_empty()
        });
        self.turns.retain(|address| self.of_each.contains_key(address));
        self.len = self.of_each.values().map(VecDeque::len).sum();
    }
}

#[test]
fn addresses_take_turns_and_each_keeps_its_order() {
    let mut line = Line::default();
    [1, 2, 3, 4, 11, 12, 21, 31].into_iter().for_each(|it| line.push(Some(ClientAddress([it / 10; 16])), it));
    line.retain(|&it| it != 4 && it != 31);
    assert_eq!(line.len(), 6);
    let order = Vec::from_iter(std::iter::from_fn(|| line.pop()));
    assert_eq!((order, line.len(), line.of_each.len()), (vec![1, 11, 21, 2, 12, 3], 0, 0));
}
