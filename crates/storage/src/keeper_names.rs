//! What a keeper's files are called. Each name has the cluster's id, so no damage to their contents can hide whose they are.

use crate::{ClusterId, PACKED_BACKUP, checkpoint};
use std::collections::BTreeMap;

const PREFIX: &str = "keeper-";
pub const STATE_COPIES: u64 = 2;

#[derive(Clone, Copy)]
pub enum Name {
    State(u64),
    Shelf(u32),
    Commit,
}

impl Name {
    pub fn of(self, cluster: ClusterId) -> String {
        match self {
            Name::State(copy) => format!("{PREFIX}state-{copy}-{:032x}", cluster.0),
            Name::Shelf(shelf) => format!("{PREFIX}shelf-{shelf}-{:032x}", cluster.0),
            Name::Commit => format!("{PREFIX}commit-{:032x}", cluster.0),
        }
    }

    fn parse(text: &str) -> Option<(Name, ClusterId)> {
        let mut parts = text.strip_prefix(PREFIX)?.split('-');
        let name = match parts.next()? {
            "state" => Name::State(parts.next()?.parse().ok()?),
            "commit" => Name::Commit,
            _ => Name::Shelf(parts.next()?.parse().ok()?),
        };
        let cluster = ClusterId(u128::from_str_radix(parts.next()?, 16).ok()?);
        (name.of(cluster) == text).then_some((name, cluster))
    }
}

/// Whether a keeper has used this directory, and no voter or learner has.
pub fn is_a_keepers(files: &[(String, u64)]) -> bool {
    cluster(files).is_some() && !is_a_voters(files)
}

/// Whether a voter or a learner has used this directory, going by the files' names alone.
pub fn is_a_voters(files: &[(String, u64)]) -> bool {
    let prefixes = ["meta-", "log-", checkpoint::PREFIX, PACKED_BACKUP];
    files.iter().any(|(name, _)| prefixes.iter().any(|prefix| name.starts_with(prefix)))
}

/// The one that most names have.
pub fn cluster(files: &[(String, u64)]) -> Option<ClusterId> {
    let mut counts = BTreeMap::<ClusterId, usize>::new();
    for (_, cluster) in files.iter().filter_map(|(name, _)| Name::parse(name)) {
        *counts.entry(cluster).or_default() += 1;
    }
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(cluster, _)| cluster)
}

/// Each shelf of `cluster`, with its length.
pub fn shelves(files: &[(String, u64)], cluster: ClusterId) -> impl Iterator<Item = (u32, u64)> {
    files.iter().filter_map(move |(name, length)| match Name::parse(name)? {
        (Name::Shelf(shelf), of) if of == cluster => Some((shelf, *length)),
        _ => None,
    })
}
