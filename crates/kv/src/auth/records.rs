//! A user and a role.

use crate::api::{Access, Name, PasswordHash, Permission};
use bytes::Bytes;
use std::collections::BTreeSet;

/// About what a user or role takes up in memory, and each of its roles or permissions, apart from names and keys.
const RECORD_MEMORY_BYTES: usize = 256;
const PART_MEMORY_BYTES: usize = 192;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    pub(super) name: Name,
    /// `None` for a user who was added without one.
    pub(super) password: Option<PasswordHash>,
    /// As in etcd, this may name the root role even if that was never added.
    pub(super) roles: BTreeSet<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Role {
    pub(super) name: Name,
    /// As they were granted, in order of their first keys.
    pub(super) permissions: Vec<Permission>,
    readable: Spans,
    writable: Spans,
}

impl User {
    pub(super) fn memory_bytes(&self) -> u64 {
        let roles: usize = self.roles.iter().map(|role| PART_MEMORY_BYTES + role.len()).sum();
        (RECORD_MEMORY_BYTES + self.name.len() + roles) as u64
    }
}

impl Role {
    pub(super) fn memory_bytes(&self) -> u64 {
        let of = |Permission { keys, .. }: &Permission| PART_MEMORY_BYTES + keys.key.len() + keys.end.len();
        (RECORD_MEMORY_BYTES + self.name.len() + self.permissions.iter().map(of).sum::<usize>()) as u64
    }

    pub(super) fn new(name: Name, mut permissions: Vec<Permission>) -> Role {
        permissions.sort_by(|a, b| a.keys.key.cmp(&b.keys.key));
        let all_but = |access| Spans::merge(permissions.iter().filter(|each| each.access != access));
        Role { name, readable: all_but(Access::Write), writable: all_but(Access::Read), permissions }
    }

    /// Where the stretch of readable keys that includes `key` ends, if there is one.
    pub(super) fn readable_until(&self, key: &[u8]) -> Option<&End> {
        self.readable.end_of(key)
    }

    pub(super) fn writable_until(&self, key: &[u8]) -> Option<&End> {
        self.writable.end_of(key)
    }
}

/// Where a stretch of keys ends. A later end compares as greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum End {
    Before(Bytes),
    Never,
}

impl End {
    fn is_after(&self, key: &[u8]) -> bool {
        !matches!(self, End::Before(end) if **end <= *key)
    }
}

/// Stretches of keys that neither overlap nor meet, in order, each with its first key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Spans(Vec<(Bytes, End)>);

impl Spans {
    /// All that any of `roles` may read.
    pub(super) fn readable_by<'a>(roles: impl Iterator<Item = &'a Role>) -> Spans {
        let all = roles.flat_map(|role| &role.permissions);
        let mut readable = Vec::from_iter(all.filter(|each| each.access != Access::Write));
        readable.sort_by(|a, b| a.keys.key.cmp(&b.keys.key));
        Spans::merge(readable.into_iter())
    }

    /// The permissions must be in order of their first keys.
    fn merge<'a>(permissions: impl Iterator<Item = &'a Permission>) -> Spans {
        let mut spans: Vec<(Bytes, End)> = Vec::new();
        for Permission { keys, .. } in permissions {
            let end = if keys.is_single() {
                End::Before([&keys.key[..], &[0]].concat().into())
            } else if keys.is_open_ended() {
                End::Never
            } else {
                End::Before(keys.end.clone())
            };
            match spans.last_mut() {
                Some((_, last)) if *last >= End::Before(keys.key.clone()) => *last = end.max(last.clone()),
                _ => spans.push((keys.key.clone(), end)),
            }
        }
        Spans(spans)
    }

    pub(super) fn end_of(&self, key: &[u8]) -> Option<&End> {
        let begun = self.0.partition_point(|(first, _)| **first <= *key);
        self.0[..begun].last().map(|(_, end)| end).filter(|end| end.is_after(key))
    }
}
