//! The ways to cut links among five nodes so that three still reach each other.
//!
//! Followers are interchangeable, so two partitions have the same *shape* if renaming followers turns one into the
//! other. The leader, node 0, keeps its name. So each shape with the leader in a different position counts as another.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

const NODES: usize = 5;
const LINKS: [(usize, usize); 10] =
    [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];

/// The links that are cut, both ways. The lower node of each comes first.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Partition(BTreeSet<(usize, usize)>);

impl Partition {
    /// One partition of each shape, those with the fewest cuts first.
    pub fn every_shape() -> Vec<Partition> {
        let subset = |bits: u32| {
            (0..).zip(LINKS).filter(|(bit, _)| bits >> bit & 1 == 1).map(|(_, link)| link).collect()
        };
        let all = (1..1 << LINKS.len()).map(|bits| Partition(subset(bits)));
        let shapes: BTreeSet<_> =
            all.filter(|one| !one.survivors().is_empty()).map(|one| one.shape()).collect();
        let mut shapes = Vec::from_iter(shapes);
        shapes.sort_by_key(|shape| shape.0.len());
        shapes
    }

    pub fn cuts(&self) -> impl Iterator<Item = (usize, usize)> {
        self.0.iter().copied()
    }

    /// The nodes that are among some three that all reach each other.
    pub fn survivors(&self) -> Vec<usize> {
        let reach = |a, b| self.reach(a, b);
        let in_a_trio =
            |&node: &usize| LINKS.iter().any(|&(a, b)| reach(a, b) && reach(node, a) && reach(node, b));
        (0..NODES).filter(in_a_trio).collect()
    }

    /// Whether the leader has lost its majority, and no node can get four votes. Its last follower has the longest log, and so votes for no other.
    pub fn needs_an_election_among_three(&self) -> bool {
        let peers = |node| (0..NODES).filter(|&other| self.reach(node, other)).count();
        let may_win_them = |&node: &usize| peers(0) == 0 || self.reach(0, node);
        peers(0) < 2 && (1..NODES).filter(may_win_them).all(|node| peers(node) < 3)
    }

    fn reach(&self, a: usize, b: usize) -> bool {
        a != b && !self.0.contains(&(a.min(b), a.max(b)))
    }

    /// The least of all its renamings, which stands for them all.
    fn shape(&self) -> Partition {
        let followers = || 1..NODES;
        let namings = followers()
            .flat_map(|a| {
                followers().flat_map(move |b| {
                    followers().flat_map(move |c| followers().map(move |d| [0, a, b, c, d]))
                })
            })
            .filter(|names| BTreeSet::from(*names).len() == NODES);
        let renamed = |names: [usize; NODES]| Partition::of(self.cuts().map(|(a, b)| (names[a], names[b])));
        namings.map(renamed).min().expect("there is a naming")
    }

    fn of(links: impl IntoIterator<Item = (usize, usize)>) -> Partition {
        Partition(links.into_iter().map(|(a, b)| (a.min(b), a.max(b))).collect())
    }
}

/// With the nodes' numbers, from 1: `12+13` cuts the leader's links to `n2` and `n3`.
impl fmt::Display for Partition {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let links: Vec<_> = self.cuts().map(|(a, b)| format!("{}{}", a + 1, b + 1)).collect();
        f.write_str(&links.join("+"))
    }
}

impl FromStr for Partition {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Partition, Self::Err> {
        let link = |pair: &str| match pair.as_bytes() {
            &[a @ b'1'..=b'5', b @ b'1'..=b'5'] if a != b => {
                Ok((usize::from(a - b'1'), usize::from(b - b'1')))
            }
            _ => Err("expected pairs of nodes from 1 to 5, such as 12+13"),
        };
        let partition = Partition::of(text.split('+').map(link).collect::<Result<Vec<_>, _>>()?);
        if partition.survivors().is_empty() {
            Err("it leaves no three nodes connected")
        } else {
            Ok(partition)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Partition {
        text.parse().unwrap()
    }

    #[test]
    fn followers_are_interchangeable_and_the_leader_is_not() {
        assert_eq!(parse("15+43").shape(), parse("12+34"));
        assert_ne!(parse("23").shape(), parse("12").shape());
        let shapes = Partition::every_shape();
        assert_eq!(shapes[..2], [parse("12"), parse("23")]);
        // There are 90 graphs on five nodes with one marked, of which 35 have no triangle and one has no cut.
        assert_eq!(shapes.len(), 90 - 35 - 1);
    }

    #[test]
    fn survivors_are_those_in_a_connected_trio() {
        assert_eq!(parse("12+13+14").survivors(), [1, 2, 3, 4]);
        assert_eq!(parse("13+14+15+23+24+25").survivors(), [2, 3, 4]);
        assert!("12+23+34+45+15".parse::<Partition>().is_err(), "a ring has no trio");
    }
}
