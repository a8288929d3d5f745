//! Builds a tree from items that come in order, without looking any of them up.
//!
//! All that reads an item is done as it joins a [`Run`], while it is in the processor's cache, and any number of threads
//! can make runs at once. The [`Builder`] then only moves them into leaves.

use super::{Child, Item, Node, Slot, Tree, WIDTH, tag};
use crate::codec::Malformed;

/// Leaves some room, so that the first insertions split nothing.
const ITEMS_PER_LEAF: usize = WIDTH * 3 / 4;

/// Items in order, no two with the same key.
pub(crate) struct Run<T>(Vec<Slot<T>>);

impl<T> Default for Run<T> {
    fn default() -> Self {
        Run(Vec::new())
    }
}

impl<T: Item> Run<T> {
    /// Fails unless its key is above all the others.
    pub fn push(&mut self, item: T) -> Result<(), Malformed> {
        check_order(self.0.last(), Some(&item))?;
        self.0.push((tag::<T>(item.key()), item));
        Ok(())
    }
}

/// Joins runs into a tree.
pub(crate) struct Builder<T: Item> {
    leaves: Vec<Child<T>>,
    /// The last leaf. If there are others, it has at least a quarter of [`WIDTH`].
    open: Vec<Slot<T>>,
}

impl<T: Item> Default for Builder<T> {
    fn default() -> Self {
        Builder { leaves: Vec::new(), open: Vec::new() }
    }
}

impl<T: Item> Builder<T> {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Fails unless its keys are above all the others.
    pub fn append(&mut self, run: Run<T>) -> Result<(), Malformed> {
        check_order(self.open.last(), run.0.first().map(|(_, item)| item))?;
        for slot in run.0 {
            if self.open.len() == WIDTH {
                let mut next = Vec::with_capacity(WIDTH);
                next.extend(self.open.drain(ITEMS_PER_LEAF..));
                self.leaves.push(Node::Leaf(std::mem::replace(&mut self.open, next)).into_child());
            }
            self.open.push(slot);
        }
        Ok(())
    }

    pub fn finish(mut self) -> Tree<T> {
        if self.is_empty() {
            return Tree::default();
        }
        self.leaves.push(Node::Leaf(self.open).into_child());
        Tree::above(self.leaves)
    }
}

fn check_order<T: Item>(last: Option<&Slot<T>>, next: Option<&T>) -> Result<(), Malformed> {
    match last.zip(next) {
        Some(((_, last), next)) if last.key() >= next.key() => Err(Malformed),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{Key, check_shape, key};
    use super::*;
    use std::collections::BTreeSet;

    fn run(keys: impl IntoIterator<Item = Key>) -> Result<Run<Key>, Malformed> {
        let mut run = Run::default();
        keys.into_iter().try_for_each(|key| run.push(key)).map(|()| run)
    }

    #[test]
    fn runs_of_any_lengths_make_a_sound_tree_that_can_then_be_changed() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in (0..100).chain([767, 776, 777, 801, 24_584, 24_585, 60_000]) {
            let mut set: BTreeSet<Key> = (0..count).map(key).collect();
            let (mut builder, mut rest) = (Builder::default(), set.iter().cloned().peekable());
            while rest.peek().is_some() {
                builder.append(run(rest.by_ref().take(rng.usize(..80))).unwrap()).unwrap();
            }
            let mut tree = builder.finish();
            check_shape(&tree.root, true);
            assert!(
                set.iter().enumerate().all(|(at, key)| tree.get(key) == Some(key) && tree.rank(key) == at)
            );
            for item in (0..3 * u32::from(count)).map(|_| key(rng.u16(..count.saturating_mul(2)))) {
                match set.take(&item) {
                    Some(item) => assert_eq!(tree.remove(&item), Some(item)),
                    None => assert!(set.insert(item.clone()) && tree.insert(item).is_none()),
                }
            }
            check_shape(&tree.root, true);
            assert!(tree.len() == set.len() && tree.iter().eq(&set));
        }
    }

    #[test]
    fn a_key_that_is_repeated_or_out_of_order_is_refused_within_a_run_and_between_two() {
        let keys = |keys: &[u8]| run(keys.iter().map(|&key| Key::from([key])));
        assert!(keys(&[1, 1]).is_err() && keys(&[1, 3, 2]).is_err());
        let mut builder = Builder::default();
        let mut append = |run| builder.append(keys(run).unwrap()).is_ok();
        assert_eq!(
            [&[1, 5][..], &[], &[5, 6], &[4], &[6]].map(&mut append),
            [true, true, false, false, true]
        );
    }
}
