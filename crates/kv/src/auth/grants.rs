//! What one caller may do. Every permission that the store demands is in this file.
//!
//! No `match` here has a wildcard, so a new kind of command does not compile until it has been given a rule.
//!
//! A check may cost far more than its command: it asks each of the user's roles about each key that is named, and about each
//! stretch of a lease's keys. So every such question counts as a visit, and a check can be told where to give up.

use super::Auth;
use super::records::{End, Role, Spans, User};
use crate::api::AuthError::{self, *};
use crate::api::{AuthQuery, AuthUpdate, Command, Credential, Keys, LOG_KEY, LeaseId, Name, Op, ROOT, Watch};
use crate::leases::{Lease, Leases};
use crate::meter::BYTES_PER_VISIT;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

type Verdict = Result<(), AuthError>;

/// [`Role::readable_until`] or [`Role::writable_until`].
type Reach = for<'a> fn(&'a Role, &[u8]) -> Option<&'a End>;
const READ: Reach = Role::readable_until;
const WRITE: Reach = Role::writable_until;

/// A caller's permissions in one state of the store.
pub struct Grants<'a> {
    auth: &'a Auth,
    caller: Caller<'a>,
    /// What the checks have cost so far. Once that is more than `most_visits`, everything is denied.
    pub(crate) visits: Cell<usize>,
    pub(crate) most_visits: usize,
}

/// What users may read, with all their roles joined. It is good for one [`Auth::version`].
#[derive(Default)]
pub(crate) struct Readable(BTreeMap<Name, Spans>);

#[derive(Clone, Copy)]
enum Caller<'a> {
    Node,
    /// A user with the root role, or anyone while authentication is off.
    Root,
    User(&'a User),
    /// No user at all, for this reason.
    Nobody(AuthError),
}

impl Auth {
    pub fn grants(&self, credential: &Credential) -> Grants<'_> {
        let named = |name: &str| match self.users.get(name) {
            Some(user) if user.roles.contains(ROOT) => Caller::Root,
            Some(user) => Caller::User(user),
            None => Caller::Nobody(PermissionDenied),
        };
        let caller = match credential {
            Credential::Node => Caller::Node,
            Credential::Anonymous | Credential::Token(_) | Credential::Certificate(_) if !self.enabled => {
                Caller::Root
            }
            Credential::Anonymous => Caller::Nobody(UserEmpty),
            Credential::Token(digest) => {
                self.tokens.get(digest).map_or(Caller::Nobody(InvalidToken), |token| named(&token.user))
            }
            Credential::Certificate(name) => named(name),
        };
        Grants { auth: self, caller, visits: Cell::new(0), most_visits: usize::MAX }
    }
}

impl Grants<'_> {
    /// Demands the root role.
    pub fn require_root(&self) -> Verdict {
        self.require(|_| false)
    }

    /// Demands permission to read every one of `keys`.
    pub fn require_read(&self, keys: &Keys) -> Verdict {
        self.require(|user| user.covers(READ, keys))
    }

    /// The same for watches, which are checked on the node's thread, and all again at each change to the users. Only a
    /// user's first check of reading takes more than one search.
    pub(crate) fn require_watch(&self, watch: &Watch, known: &mut Readable) -> Verdict {
        self.require(|holder @ Holder { user, .. }| {
            let roles = user.roles.iter().filter_map(|name| self.auth.roles.get(name).map(|role| &**role));
            let spans = known.0.entry(user.name.clone()).or_insert_with(|| Spans::readable_by(roles));
            covers(&watch.keys, |key| spans.end_of(key))
                && watch.writes.as_ref().is_none_or(|key| holder.reach(WRITE, key).is_some())
        })
    }

    /// Demands permission to read the log service's records.
    pub fn require_log_read(&self) -> Verdict {
        self.require(|user| user.reach(READ, LOG_KEY).is_some())
    }

    /// Demands permission to append a record.
    pub fn require_log_append(&self) -> Verdict {
        self.require(|user| user.reach(WRITE, LOG_KEY).is_some())
    }

    pub(crate) fn require_for(&self, command: &Command, leases: &Leases) -> Verdict {
        match command {
            Command::Op(op) => self.require(|user| {
                let mut used = BTreeSet::new();
                user.may_run(op, &mut used)
                    && used.into_iter().all(|lease| user.covers_lease(WRITE, leases, lease))
            }),
            Command::Grant { .. } => self.require(|_| true),
            // A lease's end deletes its keys, and a renewal keeps them.
            Command::Revoke(lease) | Command::Renew(lease, _) => {
                self.require(|user| user.covers_lease(WRITE, leases, *lease))
            }
            Command::TimeToLive { lease, keys } => {
                self.require(|user| !keys || user.covers_lease(READ, leases, *lease))
            }
            Command::Leases => self.require(|user| {
                leases.by_id.iter().all(|lease| user.spend(1) && user.covers_keys_of(READ, lease))
            }),
            Command::Compact(_) | Command::Hash(_) => self.require_root(),
            Command::AuthUpdate(update) => self.require_for_update(update),
            Command::AuthQuery(query) => self.require_for_query(query),
        }
    }

    fn require_for_update(&self, update: &AuthUpdate) -> Verdict {
        use AuthUpdate::*;
        match update {
            IssueToken { .. } | RenewToken { .. } => self.require_node(),
            Enable | Disable | AddRole(_) | DeleteRole(_) => self.require_root(),
            AddUser { .. } | DeleteUser(_) | ChangePassword { .. } => self.require_root(),
            GrantRole { .. } | RevokeRole { .. } => self.require_root(),
            GrantPermission { .. } | RevokePermission { .. } => self.require_root(),
        }
    }

    fn require_for_query(&self, query: &AuthQuery) -> Verdict {
        match query {
            AuthQuery::PasswordHash(_) | AuthQuery::RequireToken(..) => self.require_node(),
            AuthQuery::Status | AuthQuery::Users | AuthQuery::Roles | AuthQuery::RequireRoot => {
                self.require_root()
            }
            AuthQuery::User(name) => self.require(|caller| caller.user.name == *name),
            AuthQuery::Role(name) => self.require(|caller| caller.user.roles.contains(name)),
            AuthQuery::RequireRead(keys) => self.require_read(keys),
        }
    }

    fn require_node(&self) -> Verdict {
        if matches!(self.caller, Caller::Node) { Ok(()) } else { Err(PermissionDenied) }
    }

    /// `allows` is asked only about a user without the root role.
    fn require(&self, allows: impl FnOnce(Holder) -> bool) -> Verdict {
        match self.caller {
            Caller::Node | Caller::Root => Ok(()),
            Caller::User(user) => allows(Holder { grants: self, user }).then_some(()).ok_or(PermissionDenied),
            Caller::Nobody(why) => Err(why),
        }
    }
}

/// A user, with the permissions of all their roles taken together.
#[derive(Clone, Copy)]
struct Holder<'a> {
    grants: &'a Grants<'a>,
    user: &'a User,
}

impl<'a> Holder<'a> {
    /// Both branches of a transaction count, at every depth, so a refusal says nothing about any compare.
    ///
    /// It adds the leases that are put on to `leases`. A user who could not revoke one may not make it their own in that way.
    fn may_run(self, op: &Op, leases: &mut BTreeSet<LeaseId>) -> bool {
        match op {
            Op::Range(range) => self.covers(READ, &range.keys),
            Op::Put(put) => {
                leases.extend(Some(put.lease).filter(|lease| lease.0 != 0));
                self.reach(WRITE, &put.key).is_some()
                    && (!put.prev_kv || self.reach(READ, &put.key).is_some())
            }
            Op::Delete(delete) => {
                self.covers(WRITE, &delete.keys) && (!delete.prev_kv || self.covers(READ, &delete.keys))
            }
            Op::Txn(txn) => {
                txn.compares.iter().all(|compare| self.covers(READ, &compare.keys))
                    && txn.ops().all(|op| self.may_run(op, leases))
            }
        }
    }

    /// The furthest that any one role allows from `key` on, if one allows `key`.
    fn reach(self, reach: Reach, key: &[u8]) -> Option<&'a End> {
        let (roles, auth) = (&self.user.roles, self.grants.auth);
        self.spend(roles.len() * (1 + key.len() / BYTES_PER_VISIT)).then_some(())?;
        roles.iter().filter_map(|name| reach(auth.roles.get(name)?, key)).max()
    }

    /// Returns false if the check must give up.
    fn spend(self, visits: usize) -> bool {
        self.grants.visits.update(|before| before.saturating_add(visits));
        self.grants.visits.get() <= self.grants.most_visits
    }

    fn covers(self, reach: Reach, keys: &Keys) -> bool {
        covers(keys, |key| self.reach(reach, key))
    }

    fn covers_lease(self, reach: Reach, leases: &Leases, lease: LeaseId) -> bool {
        lease.0 == 0 || leases.get(lease).is_none_or(|lease| self.covers_keys_of(reach, lease))
    }

    /// One step passes over all the keys that one permission covers, so a lease with thousands of keys under the
    /// user's prefix costs no more than a lease with one.
    fn covers_keys_of(self, reach: Reach, lease: &Lease) -> bool {
        let mut rank = 0;
        while let Some(key) = lease.keys.slice(rank..lease.keys.len()).next() {
            match self.reach(reach, key) {
                None => return false,
                Some(End::Before(end)) => rank = lease.keys.rank(end),
                Some(End::Never) => break,
            }
        }
        true
    }
}

/// Every possible key counts, and not just those that exist. Permissions that meet end to end add up.
fn covers<'a>(keys: &Keys, reach: impl Fn(&[u8]) -> Option<&'a End>) -> bool {
    // No key is lower than a zero byte, and a watch names that one by an empty key.
    let mut next: &[u8] = if keys.key.is_empty() { &[0] } else { &keys.key };
    loop {
        match reach(next) {
            None => return false,
            Some(End::Before(end)) if keys.is_open_ended() || *end < keys.end => next = end,
            Some(End::Before(_) | End::Never) => return true,
        }
    }
}
