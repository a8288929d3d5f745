//! Members, and sets of them.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The largest cluster.
pub const MAX_MEMBERS: usize = 5;

/// A member's position among the cluster's names, sorted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Member(u8);

impl Member {
    pub fn new(position: usize) -> Member {
        assert!(position < MAX_MEMBERS);
        Member(position as u8)
    }

    pub fn position(self) -> usize {
        self.0.into()
    }
}

impl TryFrom<u8> for Member {
    type Error = &'static str;

    fn try_from(position: u8) -> Result<Member, Self::Error> {
        if usize::from(position) < MAX_MEMBERS { Ok(Member(position)) } else { Err("no such member") }
    }
}

impl From<Member> for u8 {
    fn from(member: Member) -> u8 {
        member.0
    }
}

impl fmt::Debug for Member {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "n{}", self.0 + 1)
    }
}

/// A set of members.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Members(u8);

impl Members {
    /// Everyone in a cluster of `size`.
    pub fn all(size: usize) -> Members {
        (0..size).map(Member::new).collect()
    }

    pub fn contains(self, member: Member) -> bool {
        self.0 >> member.0 & 1 == 1
    }

    pub fn with(self, member: Member) -> Members {
        Members(self.0 | 1 << member.0)
    }

    pub fn without(self, member: Member) -> Members {
        Members(self.0 & !(1 << member.0))
    }

    pub fn except(self, others: Members) -> Members {
        Members(self.0 & !others.0)
    }

    pub fn filter(self, test: impl Fn(Member) -> bool) -> Members {
        self.iter().filter(|&member| test(member)).collect()
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Member> + Clone {
        (0..MAX_MEMBERS).map(Member::new).filter(move |&member| self.contains(member))
    }
}

impl FromIterator<Member> for Members {
    fn from_iter<I: IntoIterator<Item = Member>>(members: I) -> Members {
        members.into_iter().fold(Members::default(), Members::with)
    }
}

impl From<u8> for Members {
    fn from(bits: u8) -> Members {
        Members(bits & ((1 << MAX_MEMBERS) - 1))
    }
}

impl From<Members> for u8 {
    fn from(members: Members) -> u8 {
        members.0
    }
}

impl fmt::Debug for Members {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// One value for each member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerMember<T>(pub [T; MAX_MEMBERS]);

impl<T> std::ops::Index<Member> for PerMember<T> {
    type Output = T;

    fn index(&self, member: Member) -> &T {
        &self.0[member.position()]
    }
}

impl<T> std::ops::IndexMut<Member> for PerMember<T> {
    fn index_mut(&mut self, member: Member) -> &mut T {
        &mut self.0[member.position()]
    }
}
