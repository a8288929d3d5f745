//! An interval tree: ranges of keys with their watchers, found by a key that they contain.
//!
//! It is an AVL tree in the order of the ranges' beginnings, in which each node knows how far its subtree reaches. Clients choose
//! the ranges and their order, so its balance is not left to chance. journal/watch-index.md says why no crate does this.

use crate::api::Keys;
use bytes::Bytes;
use std::cmp::Ordering;
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Intervals(Option<Box<Node>>);

struct Node {
    keys: Keys,
    /// Never empty.
    watchers: BTreeSet<u64>,
    /// The earlier ranges, and the later ones.
    sides: [Intervals; 2],
    height: u8,
    /// The furthest end in this subtree, or `None` if one is open.
    reach: Option<Bytes>,
}

impl Intervals {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn insert(&mut self, keys: &Keys, watcher: u64) {
        match &mut self.0 {
            None => {
                let (keys, watchers, sides) = (keys.clone(), [watcher].into(), Default::default());
                self.0 = Some(Box::new(Node { keys, watchers, sides, height: 0, reach: None }));
            }
            Some(node) => match node.side_for(keys) {
                Some(side) => node.sides[side].insert(keys, watcher),
                None => _ = node.watchers.insert(watcher),
            },
        }
        self.balance();
    }

    pub fn remove(&mut self, keys: &Keys, watcher: u64) {
        let Some(node) = &mut self.0 else { return };
        if let Some(side) = node.side_for(keys) {
            node.sides[side].remove(keys, watcher);
        } else if node.watchers.remove(&watcher) && node.watchers.is_empty() {
            match node.sides[1].pop_first() {
                Some(next) => (node.keys, node.watchers) = (next.keys, next.watchers),
                None => self.0 = node.sides[0].0.take(),
            }
        }
        self.balance();
    }

    /// The watchers of each range that contains `key`.
    pub fn around<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = &'a BTreeSet<u64>> {
        self.near(key).filter(|node| node.keys.contains(key)).map(|node| &node.watchers)
    }

    /// The nodes that `key` is compared with.
    fn near<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = &'a Node> {
        let reaching = move |tree: &'a Intervals| {
            tree.0.as_deref().filter(|node| node.reach.as_ref().is_none_or(|end| key < &end[..]))
        };
        let (mut next, mut later) = (reaching(self), Vec::new());
        std::iter::from_fn(move || {
            let node = next.or_else(|| later.pop())?;
            let mut sides = node.sides[..1 + usize::from(node.keys.key <= key)].iter().filter_map(reaching);
            next = sides.next();
            later.extend(sides);
            Some(node)
        })
    }

    fn pop_first(&mut self) -> Option<Box<Node>> {
        let node = self.0.as_mut()?;
        let first = node.sides[0].pop_first().or_else(|| {
            let later = self.0.as_mut()?.sides[1].0.take();
            std::mem::replace(&mut self.0, later)
        });
        self.balance();
        first
    }

    fn height(&self) -> u8 {
        self.0.as_ref().map_or(0, |node| node.height)
    }

    /// After one of the root's sides has changed, and its height by no more than one.
    fn balance(&mut self) {
        let Some(node) = &mut self.0 else { return };
        let [earlier, later] = node.sides.each_ref().map(Intervals::height);
        if earlier.abs_diff(later) < 2 {
            return node.measure();
        }
        let side = usize::from(later > earlier);
        let tall = &mut node.sides[side];
        if tall.0.as_ref().is_some_and(|it| it.sides[1 - side].height() > it.sides[side].height()) {
            tall.raise(1 - side);
        }
        self.raise(side);
    }

    /// Makes the root's child on `side` the root.
    fn raise(&mut self, side: usize) {
        let mut old = self.0.take().expect("it is the taller side");
        let mut new = old.sides[side].0.take().expect("it is the taller side");
        old.sides[side].0 = new.sides[1 - side].0.take();
        old.measure();
        new.sides[1 - side].0 = Some(old);
        new.measure();
        self.0 = Some(new);
    }
}

impl Node {
    /// `None` if they are its own.
    fn side_for(&self, keys: &Keys) -> Option<usize> {
        let order = (&keys.key, &keys.end).cmp(&(&self.keys.key, &self.keys.end));
        order.is_ne().then_some(usize::from(order == Ordering::Greater))
    }

    fn measure(&mut self) {
        self.height = 1 + self.sides[0].height().max(self.sides[1].height());
        let own = (!self.keys.is_open_ended()).then_some(&self.keys.end);
        let below = self.sides.iter().flat_map(|side| &side.0).map(|node| node.reach.as_ref());
        let reach = below.fold(own, |a, b| a.zip(b).map(|(a, b)| a.max(b)));
        // A clone is an atomic write, and most changes leave the reach as it was.
        let place = |end: &Bytes| end.as_ptr_range();
        if reach.map(place) != self.reach.as_ref().map(place) {
            self.reach = reach.cloned();
        }
    }
}

#[test]
fn a_key_is_compared_with_few_ranges_however_alike_they_are() {
    let folder = "a".repeat(500);
    let name = |number: u64| format!("{folder}{number:05}");
    let shapes: [&dyn Fn(u64) -> [String; 2]; 3] = [
        &|number| [name(number) + "/", name(number) + "0"],
        &|number| [name(number), name(number + 1)],
        &|number| ["b", "c"].map(|last| "a".repeat(number as usize) + last),
    ];
    for shape in shapes {
        let (mut tree, all) = (Intervals::default(), Vec::from_iter((0..5000).map(shape)));
        for (number, [key, end]) in (0..).zip(all.clone()) {
            tree.insert(&Keys { key: key.into(), end: end.into() }, number);
        }
        for (number, [key, _]) in (0..).zip(all) {
            assert!(tree.around(key.as_bytes()).flatten().eq([&number]));
            assert!(tree.near(key.as_bytes()).count() <= 2 * 5000u32.ilog2() as usize);
        }
    }
}

#[test]
fn it_finds_what_a_list_finds_and_stays_balanced() {
    fn checked_height(tree: &Intervals) -> u8 {
        let Some(node) = &tree.0 else { return 0 };
        let [earlier, later] = node.sides.each_ref().map(checked_height);
        assert!(earlier.abs_diff(later) < 2);
        1 + earlier.max(later)
    }
    let (mut random, mut tree, mut list) = (fastrand::Rng::with_seed(1), Intervals::default(), Vec::new());
    for number in 0..20_000 {
        if random.usize(..400) < list.len() {
            let (number, keys) = list.swap_remove(random.usize(..list.len()));
            tree.remove(&keys, number);
        } else {
            let key = random.u8(..64);
            let end = if random.u8(..100) == 0 { 0 } else { key + random.u8(1..8) };
            let keys = Keys { key: vec![key].into(), end: vec![end].into() };
            tree.insert(&keys, number);
            list.push((number, keys));
        }
        let key = [random.u8(..80)];
        let mut found = Vec::from_iter(tree.around(&key).flatten());
        found.sort();
        let expected = list.iter().filter(|(_, keys)| keys.contains(&key)).map(|(number, _)| number);
        assert_eq!(found, Vec::from_iter(BTreeSet::from_iter(expected)));
        assert_eq!(checked_height(&tree), tree.height());
    }
}
