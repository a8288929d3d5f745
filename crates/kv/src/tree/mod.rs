//! A copy-on-write B+tree that counts its items.
//!
//! A clone is O(1), so checkpoints and long reads work on a snapshot while writes go on; a node that no
//! snapshot shares is changed in place. Branches know how many items lie under each child, which makes the
//! size of a range, and so every page of a list, cost O(log n).
//!
//! A look-up's time goes into missing the cache. So keys that lie outside their items are seldom compared: a
//! leaf has a hash of each, and a branch eight bytes of each. And [`Tree::warm`] lets many look-ups wait together.

mod bulk;

pub(crate) use bulk::{Builder, Run};

use std::borrow::Borrow;
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// The most items in a leaf, and children in a branch. Every node but the root has at least a quarter.
const WIDTH: usize = 32;

pub(crate) trait Item: Clone {
    type Key: Ord + ?Sized;
    /// A key on its own, so that a branch does not keep a replaced item alive.
    type Separator: Borrow<Self::Key> + Clone;

    fn key(&self) -> &Self::Key;
    fn separator(&self) -> Self::Separator;

    /// Bytes that sort as the key does. A key that is cheap to compare need give none.
    fn sort_bytes(_: &Self::Key) -> &[u8] {
        &[]
    }
}

/// An item, and its key's [`tag`].
type Slot<T> = (u32, T);

#[derive(Clone)]
pub(crate) struct Tree<T: Item> {
    root: Arc<Node<T>>,
    len: usize,
}

#[derive(Clone)]
enum Node<T: Item> {
    Leaf(Vec<Slot<T>>),
    Branch(Branch<T>),
}

#[derive(Clone)]
struct Branch<T: Item> {
    children: Vec<Child<T>>,
    /// The separators of all children but the first begin with the same bytes, this many.
    shared: usize,
}

#[derive(Clone)]
struct Child<T: Item> {
    /// The lowest key under this child, unless it is the first of its whole level.
    separator: T::Separator,
    /// The separator's [`head`] after the shared bytes.
    head: u64,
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
                Node::Branch(branch) => node = &branch.children[branch.route(key)].node,
            }
        }
    }

    /// Draws the way to these keys into the cache, and returns the items that probably have them. It goes a step
    /// at a time for all, in loops so short that the processor waits for many loads at once.
    pub fn warm<'t, 'k>(&'t self, keys: impl Iterator<Item = &'k T::Key>) -> Vec<&'t T>
    where
        T::Key: 'k,
    {
        let mut walks = Vec::with_capacity(keys.size_hint().1.unwrap_or(0));
        walks.extend(keys.map(|key| (key, &*self.root)));
        while let Some((_, Node::Branch(_))) = walks.first() {
            for (key, node) in &mut walks {
                let Node::Branch(branch) = node else { unreachable!("siblings are of one height") };
                *node = &branch.children[branch.route(key)].node;
            }
            black_box(walks.iter().fold(0, |all, (_, node)| all ^ node.width()));
            black_box(walks.iter().fold(0, |all, (_, node)| all ^ node.touch()));
            black_box(walks.iter().fold(0, |all, (_, node)| all ^ node.touch_prefix()));
        }
        let find = |(key, node): (_, &'t Node<T>)| {
            let (Node::Leaf(items), tag) = (node, tag::<T>(key)) else { return None };
            items.iter().find(|slot| slot.0 == tag).map(|(_, item)| item)
        };
        walks.into_iter().filter_map(find).collect()
    }

    /// The caller must leave the item's key as it is.
    pub fn get_mut(&mut self, key: &T::Key) -> Option<&mut T> {
        let mut node = &mut self.root;
        loop {
            match Arc::make_mut(node) {
                Node::Leaf(items) => return search(items, key).ok().map(|at| &mut items[at].1),
                Node::Branch(branch) => {
                    let at = branch.route(key);
                    node = &mut branch.children[at].node;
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
                Node::Branch(branch) => {
                    let at = branch.route(key);
                    rank += count(&branch.children[..at]);
                    node = &branch.children[at].node;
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

    /// A snapshot that holds the items with these ranks, and few others. Unlike a clone, it does not keep the rest of
    /// the tree alive when that changes. It shares whole nodes, so its cost does not grow with the number of items.
    pub fn excerpt(&self, ranks: Range<usize>) -> Tree<T> {
        let mut level = match &*self.root {
            _ if ranks.is_empty() => return Tree::default(),
            Node::Branch(root) if ranks.len() < self.len => root.children.clone(),
            _ => return self.clone(),
        };
        // Downwards, until the two nodes at the edges are a small part of those that hold the items.
        let mut first = 0;
        loop {
            let mut next = first;
            level.retain(|child| {
                let start = next;
                next += child.len;
                if next <= ranks.start {
                    first = next;
                }
                next > ranks.start && start < ranks.end
            });
            if level.len() >= WIDTH || level[0].children().is_empty() {
                break;
            }
            level = level.iter().flat_map(Child::children).cloned().collect();
        }
        Tree::above(level)
    }

    /// The tree of these nodes, which are in order and of one height.
    fn above(mut level: Vec<Child<T>>) -> Tree<T> {
        while level.len() > 1 {
            let (count, parents, mut rest) = (level.len(), level.len().div_ceil(WIDTH), level.into_iter());
            let parent = |at| Branch::new(rest.by_ref().take((count + at) / parents).collect());
            level = (0..parents).map(parent).map(|branch| Node::Branch(branch).into_child()).collect();
        }
        Tree { root: level[0].node.clone(), len: level[0].len }
    }

    /// Lets go of each part as it is passed, so that a snapshot keeps alive only what is still to come.
    pub fn into_items(self) -> impl Iterator<Item = T> {
        let mut to_come = vec![self.root];
        let leaves = std::iter::from_fn(move || {
            loop {
                match Arc::unwrap_or_clone(to_come.pop()?) {
                    Node::Leaf(items) => return Some(items),
                    Node::Branch(branch) => {
                        to_come.extend(branch.children.into_iter().rev().map(|child| child.node))
                    }
                }
            }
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
                Node::Branch(branch) => {
                    let at;
                    (at, rank) = branch.locate(rank);
                    node = &branch.children[at].node;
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
            *root = Node::Branch(Branch::new(vec![left.into_child(), right]));
        }
        replaced
    }

    pub fn remove(&mut self, key: &T::Key) -> Option<T> {
        let removed = Arc::make_mut(&mut self.root).remove(key)?;
        self.len -= 1;
        self.lower_root();
        Some(removed)
    }

    /// Removes the items with these ranks, and returns them in order. It goes a leaf at a time, and compares no keys.
    pub fn remove_ranks(&mut self, ranks: Range<usize>) -> Vec<T> {
        assert!(ranks.end <= self.len);
        let mut removed = Vec::with_capacity(ranks.len());
        while removed.len() < ranks.len() {
            let rest = ranks.len() - removed.len();
            self.len -= Arc::make_mut(&mut self.root).remove_from_leaf(ranks.start, rest, &mut removed);
            self.lower_root();
        }
        removed
    }

    fn lower_root(&mut self) {
        if let Node::Branch(branch) = &*self.root
            && let [only] = &branch.children[..]
        {
            self.root = only.node.clone();
        }
    }
}

impl<T: Item> Node<T> {
    fn width(&self) -> usize {
        match self {
            Node::Leaf(items) => items.len(),
            Node::Branch(branch) => branch.children.len(),
        }
    }

    /// Reads a word in each of its cache lines. The result means nothing.
    fn touch(&self) -> usize {
        match self {
            Node::Leaf(items) => items.iter().step_by(2).fold(0, |all, slot| all ^ slot.0 as usize),
            Node::Branch(branch) => branch.children.iter().fold(0, |all, child| all ^ child.len),
        }
    }

    /// The same for the bytes that a branch's separators share.
    fn touch_prefix(&self) -> u8 {
        let Node::Branch(branch) = self else { return 0 };
        branch.children[1].sort_bytes().first().copied().unwrap_or(0)
    }

    fn into_child(self) -> Child<T> {
        let (separator, len) = match &self {
            Node::Leaf(items) => (items[0].1.separator(), items.len()),
            Node::Branch(Branch { children, .. }) => (children[0].separator.clone(), count(children)),
        };
        Child { separator, head: 0, len, node: Arc::new(self) }
    }

    /// Returns the item replaced, and a new right sibling if this node had to split.
    fn insert(&mut self, item: T) -> (Option<T>, Option<Child<T>>) {
        let grew_at = match self {
            Node::Leaf(items) => match search(items, item.key()) {
                Ok(at) => return (Some(std::mem::replace(&mut items[at].1, item)), None),
                Err(at) => {
                    items.insert(at, (tag::<T>(item.key()), item));
                    at
                }
            },
            Node::Branch(branch) => {
                let at = branch.route(item.key());
                let child = &mut branch.children[at];
                let (replaced, overflow) = Arc::make_mut(&mut child.node).insert(item);
                child.len += usize::from(replaced.is_none());
                let Some(right) = overflow else { return (replaced, None) };
                child.len -= right.len;
                branch.children.insert(at + 1, right);
                branch.note_heads();
                at + 1
            }
        };
        // Keys that arrive in order would otherwise leave every node half empty.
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
            Node::Branch(branch) => {
                let right = Branch::new(split(&mut branch.children, keep));
                branch.note_heads();
                Node::Branch(right).into_child()
            }
        })
    }

    fn remove(&mut self, key: &T::Key) -> Option<T> {
        match self {
            Node::Leaf(items) => search(items, key).ok().map(|at| items.remove(at).1),
            Node::Branch(branch) => {
                let at = branch.route(key);
                let removed = Arc::make_mut(&mut branch.children[at].node).remove(key)?;
                branch.shrink(at, 1);
                Some(removed)
            }
        }
    }

    /// Moves up to `most` items to `out`, from the one of this rank to the end of its leaf. Returns how many.
    fn remove_from_leaf(&mut self, rank: usize, most: usize, out: &mut Vec<T>) -> usize {
        match self {
            Node::Leaf(items) => {
                let count = most.min(items.len() - rank);
                out.extend(items.drain(rank..rank + count).map(|(_, item)| item));
                count
            }
            Node::Branch(branch) => {
                let (at, rank) = branch.locate(rank);
                let count = Arc::make_mut(&mut branch.children[at].node).remove_from_leaf(rank, most, out);
                branch.shrink(at, count);
                count
            }
        }
    }
}

impl<T: Item> Branch<T> {
    fn new(children: Vec<Child<T>>) -> Branch<T> {
        let mut branch = Branch { children, shared: 0 };
        branch.note_heads();
        branch
    }

    /// After any change to the list of children.
    fn note_heads(&mut self) {
        let fenced = &mut self.children[1..];
        let Some((first, last)) = fenced.first().zip(fenced.last()) else { return };
        self.shared = first.sort_bytes().iter().zip(last.sort_bytes()).take_while(|(a, b)| a == b).count();
        for child in fenced {
            child.head = head(&child.sort_bytes()[self.shared..]);
        }
    }

    /// The child that has the item of this rank, and the item's rank within it.
    fn locate(&self, mut rank: usize) -> (usize, usize) {
        let mut at = 0;
        while rank >= self.children[at].len {
            rank -= self.children[at].len;
            at += 1;
        }
        (at, rank)
    }

    /// After a child has lost `count` items.
    fn shrink(&mut self, at: usize, count: usize) {
        self.children[at].len -= count;
        if self.children[at].node.width() < WIDTH / 4 {
            self.merge(at.saturating_sub(1));
            if at > 0 {
                return;
            }
        }
        self.renew_separator(at);
    }

    /// A key that has been removed must not live on as a separator. It may be a megabyte that no quota counts.
    fn renew_separator(&mut self, at: usize) {
        let child = &mut self.children[at];
        let old: &T::Key = child.separator.borrow();
        child.separator = match &*child.node {
            Node::Leaf(items) if items[0].1.key() != old => items[0].1.separator(),
            Node::Branch(Branch { children, .. }) if children[0].separator.borrow() != old => {
                children[0].separator.clone()
            }
            _ => return,
        };
        self.note_heads();
    }

    /// The child under which `key` belongs.
    fn route(&self, key: &T::Key) -> usize {
        let fenced = &self.children[1..];
        let (sort_bytes, shared) = (T::sort_bytes(key), &fenced[0].sort_bytes()[..self.shared]);
        match sort_bytes.strip_prefix(shared).map(head) {
            Some(head) => fenced.partition_point(|child| {
                if child.head == head { child.separator.borrow() <= key } else { child.head < head }
            }),
            None if sort_bytes < shared => 0,
            None => fenced.len(),
        }
    }

    /// Joins a child with the next, and parts them again evenly if that is too much for one node.
    fn merge(&mut self, at: usize) {
        let right = self.children.remove(at + 1);
        let left = &mut self.children[at];
        left.len += right.len;
        let node = Arc::make_mut(&mut left.node);
        match (&mut *node, Arc::unwrap_or_clone(right.node)) {
            (Node::Leaf(items), Node::Leaf(more)) => items.extend(more),
            (Node::Branch(branch), Node::Branch(more)) => {
                branch.children.extend(more.children);
                branch.note_heads();
            }
            _ => unreachable!("siblings are of one height"),
        }
        if let Some(right) = node.split_if_wide(node.width() / 2) {
            left.len -= right.len;
            self.children.insert(at + 1, right);
        }
        self.note_heads();
    }
}

impl<T: Item> Child<T> {
    /// None, if it is a leaf.
    fn children(&self) -> &[Child<T>] {
        if let Node::Branch(branch) = &*self.node { &branch.children } else { &[] }
    }

    fn sort_bytes(&self) -> &[u8] {
        T::sort_bytes(self.separator.borrow())
    }
}

/// The first eight bytes, padded with zeros. Where two heads differ, they sort as the bytes do.
fn head(bytes: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
    u64::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(padded))
}

fn tag<T: Item>(key: &T::Key) -> u32 {
    xxh3_64(T::sort_bytes(key)) as u32
}

/// A key that is present is found by its tag, with one comparison.
fn search<T: Item>(items: &[Slot<T>], key: &T::Key) -> Result<usize, usize> {
    let tag = tag::<T>(key);
    let tagged = items.iter().position(|slot| slot.0 == tag && slot.1.key() == key);
    tagged.map_or_else(|| items.binary_search_by(|(_, item)| item.key().cmp(key)), Ok)
}

fn count<T: Item>(children: &[Child<T>]) -> usize {
    children.iter().map(|child| child.len).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::LeaseId;
    use std::collections::BTreeSet;
    use std::fmt::Debug;

    pub type Key = Arc<[u8]>;

    /// Keys that are prefixes of each other, that differ only far in, and that end in zeros.
    pub fn key(number: u16) -> Key {
        let stems: [&[u8]; 4] = [b"", b"\0", b"/registry/pods/", b"/registry/pods/of/one/long/name/"];
        let digits =
            std::iter::successors(Some(number / 4), |rest| Some(rest / 3)).take_while(|&rest| rest > 0);
        stems[usize::from(number % 4)].iter().copied().chain(digits.map(|rest| (rest % 3) as u8)).collect()
    }

    /// Returns the height.
    pub(super) fn check_shape<T: Item>(node: &Node<T>, is_root: bool) -> usize {
        assert!(node.width() <= WIDTH && (is_root || node.width() >= WIDTH / 4));
        let Node::Branch(Branch { children, .. }) = node else { return 0 };
        let heights: BTreeSet<usize> = children.iter().map(|child| check_shape(&child.node, false)).collect();
        assert_eq!(heights.len(), 1);
        heights.first().unwrap() + 1
    }

    #[test]
    fn it_agrees_with_a_plain_set_and_its_snapshots_never_change() {
        compare_with_a_set(key, |tree, item| assert_eq!(tree.warm([&**item].into_iter()), [item]));
    }

    #[test]
    fn so_it_does_with_keys_that_have_no_spelling() {
        compare_with_a_set(|number| (u64::from(number), LeaseId(0)), |_, _| ());
    }

    #[test]
    fn a_key_that_was_removed_is_not_kept_as_a_separator() {
        let (mut rng, mut tree) = (fastrand::Rng::with_seed(1), Tree::<Key>::default());
        (0..20_000u32).for_each(|number| _ = tree.insert(number.to_be_bytes().into()));
        while tree.len() > 100 {
            let rank = rng.usize(..tree.len() - 50);
            let removed = match rng.bool() {
                true => tree.remove_ranks(rank..rank + rng.usize(..50)),
                false => {
                    let key = tree.leaf_from(rank)[0].1.clone();
                    Vec::from_iter(tree.remove(&key))
                }
            };
            assert!(removed.iter().all(|key| Arc::strong_count(key) == 1));
        }
    }

    #[test]
    fn an_excerpt_is_a_sound_tree_that_holds_its_range_and_little_else() {
        let (mut rng, mut tree) = (fastrand::Rng::with_seed(1), Tree::default());
        (0..u16::MAX).for_each(|number| _ = tree.insert(key(number)));
        for _ in 0..300 {
            let (start, most) = (rng.usize(..tree.len()), 1 << rng.u8(..17));
            let ranks = start..tree.len().min(start + rng.usize(..=most));
            let mut excerpt = tree.excerpt(ranks.clone());
            check_shape(&excerpt.root, true);
            assert!(excerpt.len() <= ranks.len() * 5 / 4 + 2 * WIDTH);
            assert!(tree.slice(ranks).all(|item| excerpt.get(item) == Some(item)));
            let mut set: BTreeSet<Key> = excerpt.iter().cloned().collect();
            for item in (0..200).map(|_| key(rng.u16(..))) {
                match set.take(&item) {
                    Some(item) => assert_eq!(excerpt.remove(&item), Some(item)),
                    None => assert!(set.insert(item.clone()) && excerpt.insert(item).is_none()),
                }
            }
            assert!(excerpt.iter().eq(&set));
        }
    }

    fn compare_with_a_set<T: Item + Ord + Debug>(key: fn(u16) -> T, check_present: fn(&Tree<T>, &T)) {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut tree, mut set, mut snapshots) = (Tree::<T>::default(), BTreeSet::new(), Vec::new());
        for step in 0..120_000 {
            // It grows to three levels, shrinks to nearly nothing, and does so again.
            let growing = step / 30_000 % 2 == 0;
            let item = key(rng.u16(..4000));
            if set.contains(&item) {
                check_present(&tree, &item);
            }
            if rng.u8(..200) < if growing { 170 } else { 1 } {
                assert_eq!(tree.insert(item.clone()).is_none(), set.insert(item.clone()));
            } else {
                assert_eq!(tree.remove(item.key()), set.take(&item));
            }
            assert_eq!((tree.get(item.key()), tree.len()), (set.get(&item), set.len()));
            if step % 3500 == 0 {
                let rank = tree.rank(item.key());
                let doomed: Vec<T> = set.range(item.clone()..).take(rng.usize(..1500)).cloned().collect();
                assert_eq!(tree.remove_ranks(rank..rank + doomed.len()), doomed);
                doomed.iter().for_each(|item| _ = set.remove(item));
            }
            if step % 500 == 0 {
                let rank = tree.rank(item.key());
                assert_eq!(rank, set.range(..item.clone()).count());
                assert!(tree.slice(rank..tree.len().min(rank + 70)).eq(set.range(item..).take(70)));
                check_shape(&tree.root, true);
                snapshots.push((tree.clone(), set.clone()));
            }
        }
        assert!(snapshots.iter().all(|(tree, set)| tree.iter().eq(set)));
        assert!(snapshots.into_iter().all(|(tree, set)| tree.into_items().eq(set)));
    }
}
