//! The simulator's machines, n1 to n8 for voters and k1 to k3 for keepers, and sets of them.
//!
//! The product knows a member only by its address, which a story can change. So the simulator has names of its own.

use std::fmt;

/// The machines that can be voters or learners. Those for keepers follow them.
pub const MAX_NODES: usize = 8;
const MACHINES: usize = MAX_NODES + 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeId(u8);

impl NodeId {
    pub fn new(position: usize) -> NodeId {
        assert!(position < MACHINES);
        NodeId(position as u8)
    }

    pub fn position(self) -> usize {
        self.0.into()
    }

    pub fn is_keeper(self) -> bool {
        self.position() >= MAX_NODES
    }

    /// Its `--name`.
    pub fn name(self) -> String {
        format!("{self:?}")
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.position().checked_sub(MAX_NODES) {
            Some(keeper) => write!(f, "k{}", keeper + 1),
            None => write!(f, "n{}", self.0 + 1),
        }
    }
}

/// One bit for each node.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct NodeSet(u16);

impl NodeSet {
    /// The first `count` nodes.
    pub fn all(count: usize) -> NodeSet {
        (0..count).map(NodeId::new).collect()
    }

    pub fn machines() -> NodeSet {
        NodeSet::all(MACHINES)
    }

    pub fn keepers() -> NodeSet {
        NodeSet::machines().filter(NodeId::is_keeper)
    }

    /// The nodes that the product calls by these names.
    pub fn named(names: &[String]) -> NodeSet {
        NodeSet::machines().filter(|node| names.contains(&node.name()))
    }

    pub fn contains(self, node: NodeId) -> bool {
        self.0 >> node.0 & 1 == 1
    }

    pub fn with(self, node: NodeId) -> NodeSet {
        NodeSet(self.0 | 1 << node.0)
    }

    pub fn without(self, node: NodeId) -> NodeSet {
        NodeSet(self.0 & !(1 << node.0))
    }

    pub fn union(self, others: NodeSet) -> NodeSet {
        NodeSet(self.0 | others.0)
    }

    pub fn except(self, others: NodeSet) -> NodeSet {
        NodeSet(self.0 & !others.0)
    }

    pub fn filter(self, test: impl Fn(NodeId) -> bool) -> NodeSet {
        self.iter().filter(|&node| test(node)).collect()
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn majority(self) -> usize {
        self.len() / 2 + 1
    }

    /// So many of them leave the rest without a majority. If their number is odd, that is itself a majority.
    pub fn half(self) -> usize {
        self.len().div_ceil(2)
    }

    pub fn iter(self) -> impl Iterator<Item = NodeId> + Clone {
        (0..MACHINES).map(NodeId::new).filter(move |&node| self.contains(node))
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> NodeSet {
        nodes.into_iter().fold(NodeSet::default(), NodeSet::with)
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// One value for each node.
#[derive(Clone, Debug, Default)]
pub struct PerNode<T>(pub [T; MACHINES]);

impl<T> std::ops::Index<NodeId> for PerNode<T> {
    type Output = T;

    fn index(&self, node: NodeId) -> &T {
        &self.0[node.position()]
    }
}

impl<T> std::ops::IndexMut<NodeId> for PerNode<T> {
    fn index_mut(&mut self, node: NodeId) -> &mut T {
        &mut self.0[node.position()]
    }
}
