//! The tokens that are valid. Each ends at a reading of the lease clock, so an outage uses up none of its time.
//!
//! A member answers a call before it has logged that use of the token, and without a leader it cannot log it at all. So
//! the log says when a leader last *missed* a member, who may have taken such a use with it. A token whose time is up gets
//! one *reprieve*: its time counts again from then. Only one, or a dead member would keep every token alive.

use crate::api::{Name, TokenDigest};
use crate::tree::{Item, Tree};
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    pub(super) digest: TokenDigest,
    pub(super) user: Name,
    pub(super) deadline: u64,
    /// How long that would be. Zero if it has had it since it was last renewed.
    pub(super) reprieve: u64,
}

#[derive(Clone, Default)]
pub(super) struct Tokens {
    by_digest: Tree<Token>,
    /// These two have one item for each token.
    by_deadline: Tree<(u64, TokenDigest)>,
    by_user: Tree<(Name, TokenDigest)>,
    /// The first of `by_deadline`, which every entry is compared with.
    first: Option<(u64, TokenDigest)>,
    pub missed_at: u64,
}

impl Tokens {
    pub fn len(&self) -> usize {
        self.by_digest.len()
    }

    pub fn get(&self, digest: &TokenDigest) -> Option<&Token> {
        self.by_digest.get(digest)
    }

    pub fn into_items(self) -> impl Iterator<Item = Token> {
        self.by_digest.into_items()
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.first.map(|(deadline, _)| deadline)
    }

    pub fn insert(&mut self, token: Token) {
        self.remove(token.digest);
        self.by_deadline.insert((token.deadline, token.digest));
        self.by_user.insert((token.user.clone(), token.digest));
        self.by_digest.insert(token);
        self.first = self.by_deadline.iter().next().copied();
    }

    pub fn expire(&mut self, clock: u64) {
        while let Some((_, digest)) = self.first.filter(|&(deadline, _)| deadline <= clock) {
            let token = self.get(&digest).expect("it has a deadline").clone();
            match self.missed_at.min(token.deadline).saturating_add(token.reprieve) {
                deadline if deadline > clock => self.insert(Token { deadline, reprieve: 0, ..token }),
                _ => self.remove(digest),
            }
        }
    }

    pub fn remove_user(&mut self, user: &Name) {
        let theirs = self.by_user.slice(self.ranks_of(user));
        for digest in theirs.map(|&(_, digest)| digest).collect::<Vec<_>>() {
            self.remove(digest);
        }
    }

    pub fn count_of(&self, user: &Name) -> usize {
        self.ranks_of(user).len()
    }

    /// In `by_user`. The name that follows any other is that with a zero byte added.
    fn ranks_of(&self, user: &Name) -> Range<usize> {
        let first = |name| self.by_user.rank(&(name, TokenDigest([0; 16])));
        first(user.clone())..first(format!("{user}\0").into())
    }

    fn remove(&mut self, digest: TokenDigest) {
        if let Some(token) = self.by_digest.remove(&digest) {
            self.by_deadline.remove(&(token.deadline, digest));
            self.by_user.remove(&(token.user, digest));
            self.first = self.by_deadline.iter().next().copied();
        }
    }
}

impl Item for Token {
    type Key = TokenDigest;
    type Separator = TokenDigest;

    fn key(&self) -> &TokenDigest {
        &self.digest
    }

    fn separator(&self) -> TokenDigest {
        self.digest
    }
}

impl<T: Ord + Clone> Item for (T, TokenDigest) {
    type Key = Self;
    type Separator = Self;

    fn key(&self) -> &Self {
        self
    }

    fn separator(&self) -> Self {
        self.clone()
    }
}
