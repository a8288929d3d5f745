//! A copy-on-write B+tree that counts its items.
//!
//! A clone is O(1), so checkpoints and long reads work on a snapshot while writes go on; a node that no
//! snapshot shares is changed in place. Branches know how many items lie under each child, which makes the
//! size of a range, and so every page of a list, cost O(log n).

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;

/// The most items in a leaf, and children in a branch. Every node but the root has at least a quarter.
const WIDTH: usize = 32;

pub(crate) trait Item: Clone {
    type Key: Ord + ?Sized;
    /// A key on its own, so that a branch does not keep a replaced item alive.
    type Fence: Borrow<Self::Key> + Clone;

    fn key(&self) -> &Self::Key;
    fn fence(&self) -> Self::Fence;

    /// A hash of a key that lies outside its item, where each comparison is likely to miss the cache.
    fn tag(_: &Self::Key) -> Option<u32> {
        None
    }
}

/// An item, and its key's tag.
type Slot<T> = (Option<u32>, T);

#[derive(Clone)]
pub(crate) struct Tree<T: Item> {
    root: Arc<Node<T>>,
    len: usize,
}

#[derive(Clone)]
enum Node<T: Item> {
    Leaf(Vec<Slot<T>>),
    Branch(Vec<Child<T>>),
}

#[derive(Clone)]
struct Child<T: Item> {
    /// No key under this child is lower, unless it is the first of its whole level.
    fence: T::Fence,
    len: usize,
    node: Arc<Node<T>>,
}

impl<T: Item> Default for Tree<T> {
    fn default() -> Self {
        Tree { root: Arc::new(Node::Leaf(Vec::new())), len: 0 }
    }
}

impl<T: Item> Tree<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, key: &T::Key) -> Option<&T> {
        let mut node = &*self.root;
        loop {
            match node {
                Node::Leaf(items) => return search(items, key).ok().map(|at| &items[at].1),
                Node::Branch(children) => node = &children[route(children, key)].node,
            }
        }
    }

    /// The caller must leave the item's key as it is.
    pub fn get_mut(&mut self, key: &T::Key) -> Option<&mut T> {
        let mut node = &mut self.root;
        loop {
            match Arc::make_mut(node) {
                Node::Leaf(items) => return search(items, key).ok().map(|at| &mut items[at].1),
                Node::Branch(children) => {
                    let at = route(children, key);
                    node = &mut children[at].node;
                }
            }
        }
    }

    /// How many items have a lower key.
    pub fn rank(&self, key: &T::Key) -> usize {
        let (mut node, mut rank) = (&*self.root, 0);
        loop {
            match node {
                Node::Leaf(items) => return rank + search(items, key).unwrap_or_else(|at| at),
                Node::Branch(children) => {
                    let at = route(children, key);
                    rank += count(&children[..at]);
                    node = &children[at].node;
                }
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.slice(0..self.len)
    }

    /// The items with these ranks, in order.
    pub fn slice(&self, ranks: Range<usize>) -> impl Iterator<Item = &T> {
        let Range { start: mut next, end } = ranks;
        let leaves = std::iter::from_fn(move || {
            let items = (next < end).then(|| self.leaf_from(next))?;
            let items = &items[..items.len().min(end - next)];
            next += items.len();
            Some(items)
        });
        leaves.flatten().map(|(_, item)| item)
    }

    /// The item of this rank, and those after it in its leaf.
    fn leaf_from(&self, mut rank: usize) -> &[Slot<T>] {
        assert!(rank < self.len);
        let mut node = &*self.root;
        loop {
            match node {
                Node::Leaf(items) => return &items[rank..],
                Node::Branch(children) => {
                    let mut at = 0;
                    while rank >= children[at].len {
                        rank -= children[at].len;
                        at += 1;
                    }
                    node = &children[at].node;
                }
            }
        }
    }

    /// Returns the item that had the same key.
    pub fn insert(&mut self, item: T) -> Option<T> {
        let root = Arc::make_mut(&mut self.root);
        let (replaced, overflow) = root.insert(item);
        self.len += usize::from(replaced.is_none());
        if let Some(right) = overflow {
            let left = std::mem::replace(root, Node::Leaf(Vec::new()));
            *root = Node::Branch(vec![left.into_child(), right]);
        }
        replaced
    }

    pub fn remove(&mut self, key: &T::Key) -> Option<T> {
        let removed = Arc::make_mut(&mut self.root).remove(key)?;
        self.len -= 1;
        if let Node::Branch(children) = &*self.root
            && let [only] = &children[..]
        {
            self.root = only.node.clone();
        }
        Some(removed)
    }
}

impl<T: Item> Node<T> {
    fn width(&self) -> usize {
        match self {
            Node::Leaf(items) => items.len(),
            Node::Branch(children) => children.len(),
        }
    }

    fn into_child(self) -> Child<T> {
        let (fence, len) = match &self {
            Node::Leaf(items) => (items[0].1.fence(), items.len()),
            Node::Branch(children) => (children[0].fence.clone(), count(children)),
        };
        Child { fence, len, node: Arc::new(self) }
    }

    /// Returns the item replaced, and a new right sibling if this node had to split.
    fn insert(&mut self, item: T) -> (Option<T>, Option<Child<T>>) {
        let grew_at = match self {
            Node::Leaf(items) => match search(items, item.key()) {
                Ok(at) => return (Some(std::mem::replace(&mut items[at].1, item)), None),
                Err(at) => {
                    items.insert(at, (T::tag(item.key()), item));
                    at
                }
            },
            Node::Branch(children) => {
                let at = route(children, item.key());
                let child = &mut children[at];
                let (replaced, overflow) = Arc::make_mut(&mut child.node).insert(item);
                child.len += usize::from(replaced.is_none());
                let Some(right) = overflow else { return (replaced, None) };
                child.len -= right.len;
                children.insert(at + 1, right);
                at + 1
            }
        };
        // Keys that arrive in order, as from a checkpoint, would otherwise leave every node half empty.
        (None, self.split_if_wide(if grew_at == WIDTH { WIDTH * 3 / 4 } else { WIDTH / 2 }))
    }

    fn split_if_wide(&mut self, keep: usize) -> Option<Child<T>> {
        fn split<E>(all: &mut Vec<E>, keep: usize) -> Vec<E> {
            let right = all.split_off(keep);
            all.shrink_to(WIDTH);
            right
        }
        (self.width() > WIDTH).then(|| match self {
            Node::Leaf(items) => Node::Leaf(split(items, keep)).into_child(),
            Node::Branch(children) => Node::Branch(split(children, keep)).into_child(),
        })
    }

    fn remove(&mut self, key: &T::Key) -> Option<T> {
        match self {
            Node::Leaf(items) => search(items, key).ok().map(|at| items.remove(at).1),
            Node::Branch(children) => {
                let at = route(children, key);
                let child = &mut children[at];
                let removed = Arc::make_mut(&mut child.node).remove(key)?;
                child.len -= 1;
                if child.node.width() < WIDTH / 4 {
                    merge(children, at.saturating_sub(1));
                }
                Some(removed)
            }
        }
    }
}

/// Joins a child with the next, and parts them again evenly if that is too much for one node.
fn merge<T: Item>(children: &mut Vec<Child<T>>, at: usize) {
    let right = children.remove(at + 1);
    let left = &mut children[at];
    left.len += right.len;
    let node = Arc::make_mut(&mut left.node);
    match (&mut *node, Arc::unwrap_or_clone(right.node)) {
        (Node::Leaf(items), Node::Leaf(more)) => items.extend(more),
        (Node::Branch(children), Node::Branch(more)) => children.extend(more),
        _ => unreachable!("siblings are of one height"),
    }
    if let Some(right) = node.split_if_wide(node.width() / 2) {
        left.len -= right.len;
        children.insert(at + 1, right);
    }
}

/// A key that is present is found by its tag, with one comparison.
fn search<T: Item>(items: &[Slot<T>], key: &T::Key) -> Result<usize, usize> {
    let tagged =
        T::tag(key).and_then(|tag| items.iter().position(|slot| slot.0 == Some(tag) && slot.1.key() == key));
    tagged.map_or_else(|| items.binary_search_by(|(_, item)| item.key().cmp(key)), Ok)
}

fn route<T: Item>(children: &[Child<T>], key: &T::Key) -> usize {
    children[1..].partition_point(|child| child.fence.borrow() <= key)
}

fn count<T: Item>(children: &[Child<T>]) -> usize {
    children.iter().map(|child| child.len).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::LeaseId;
    use std::collections::BTreeSet;

    type Pair = (u64, LeaseId);

    /// Returns the height.
    fn check_shape(node: &Node<Pair>, is_root: bool) -> usize {
        assert!(node.width() <= WIDTH && (is_root || node.width() >= WIDTH / 4));
        let Node::Branch(children) = node else { return 0 };
        let heights: BTreeSet<usize> = children.iter().map(|child| check_shape(&child.node, false)).collect();
        assert_eq!(heights.len(), 1);
        heights.first().unwrap() + 1
    }

    #[test]
    fn it_agrees_with_a_plain_set_and_its_snapshots_never_change() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut tree, mut set, mut snapshots) = (Tree::<Pair>::default(), BTreeSet::new(), Vec::new());
        for step in 0..120_000 {
            // It grows to three levels, shrinks to nearly nothing, and does so again.
            let growing = step / 30_000 % 2 == 0;
            let item = (rng.u64(..4000), LeaseId(0));
            if rng.u8(..200) < if growing { 170 } else { 1 } {
                assert_eq!(tree.insert(item).is_none(), set.insert(item));
            } else {
                assert_eq!(tree.remove(&item), set.take(&item));
            }
            assert_eq!((tree.get(&item), tree.len()), (set.get(&item), set.len()));
            if step % 500 == 0 {
                let rank = tree.rank(&item);
                assert_eq!(rank, set.range(..item).count());
                assert!(tree.slice(rank..tree.len().min(rank + 70)).eq(set.range(item..).take(70)));
                check_shape(&tree.root, true);
                snapshots.push((tree.clone(), set.clone()));
            }
        }
        assert!(snapshots.iter().all(|(tree, set)| tree.iter().eq(set)));
    }
}
