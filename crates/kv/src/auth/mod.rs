//! Users, roles and tokens, as a part of the replicated state.
//!
//! Because they are in the same store as the keys, a request is always checked against the permissions of the
//! very state that it runs on. A write that follows a revocation in the log is refused, whichever node took it.
//!
//! [`manage`] turns a request into a [`Change`], which goes into the log and which every copy applies.
//! [`grants`] decides what a caller may do.

mod change;
mod grants;
mod manage;
mod records;
mod tokens;

pub use change::Change;
pub use grants::Grants;
pub(crate) use grants::Readable;

use crate::api::Name;
use crate::codec::{Malformed, Sink, Source};
use records::{Role, User};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokens::Tokens;

/// About what a token takes up in memory, in the three trees that hold it.
const TOKEN_MEMORY_BYTES: u64 = 256;

/// A clone costs O(1).
#[derive(Clone)]
pub(crate) struct Auth {
    pub enabled: bool,
    /// Counts as etcd's does: every change but enabling, and those to tokens.
    revision: u64,
    users: Arc<BTreeMap<Name, Arc<User>>>,
    roles: Arc<BTreeMap<Name, Arc<Role>>>,
    /// Each belongs to a user who exists.
    tokens: Tokens,
    /// What the users and roles take up in memory.
    record_bytes: u64,
}

impl Default for Auth {
    fn default() -> Auth {
        let (users, roles, tokens) = Default::default();
        Auth { enabled: false, revision: 1, users, roles, tokens, record_bytes: 0 }
    }
}

impl Auth {
    /// Differs whenever what a user may do could have changed.
    pub fn version(&self) -> (u64, bool) {
        (self.revision, self.enabled)
    }

    /// What counts towards the quota.
    pub fn memory_bytes(&self) -> u64 {
        self.record_bytes + TOKEN_MEMORY_BYTES * self.tokens.len() as u64
    }

    pub fn apply(&mut self, change: &Change) {
        self.revision +=
            u64::from(!matches!(change, Change::Enable | Change::PutToken(_) | Change::Missed(_)));
        self.load(change);
    }

    /// Applies a change without counting it, as for those that a checkpoint is made of.
    pub fn load(&mut self, change: &Change) {
        match change {
            Change::Enable => self.enabled = true,
            Change::Disable => (self.enabled, self.tokens) = (false, Tokens::default()),
            Change::PutUser(user) => {
                let old = Arc::make_mut(&mut self.users).insert(user.name.clone(), user.clone());
                self.record_bytes += user.memory_bytes();
                self.record_bytes -= old.as_deref().map_or(0, User::memory_bytes);
                if old.is_some_and(|old| old.password != user.password) {
                    self.tokens.remove_user(&user.name);
                }
            }
            Change::DeleteUser(name) => {
                let old = Arc::make_mut(&mut self.users).remove(name);
                self.record_bytes -= old.as_deref().map_or(0, User::memory_bytes);
                self.tokens.remove_user(name);
            }
            Change::PutRole(role) => {
                let old = Arc::make_mut(&mut self.roles).insert(role.name.clone(), role.clone());
                self.record_bytes += role.memory_bytes();
                self.record_bytes -= old.as_deref().map_or(0, Role::memory_bytes);
            }
            Change::DeleteRole(name) => {
                let old = Arc::make_mut(&mut self.roles).remove(name);
                self.record_bytes -= old.as_deref().map_or(0, Role::memory_bytes);
                for user in
                    Arc::make_mut(&mut self.users).values_mut().filter(|user| user.roles.contains(name))
                {
                    self.record_bytes -= user.memory_bytes();
                    Arc::make_mut(user).roles.remove(name);
                    self.record_bytes += user.memory_bytes();
                }
            }
            Change::PutToken(token) => self.tokens.insert(token.clone()),
            Change::Missed(at) => self.tokens.missed_at = *at,
        }
    }

    /// When the first token ends, by the lease clock.
    pub fn next_deadline(&self) -> Option<u64> {
        self.tokens.next_deadline()
    }

    /// When a member was last missed, if there is a token for which that matters.
    pub fn missed_at(&self) -> Option<u64> {
        self.next_deadline().map(|_| self.tokens.missed_at)
    }

    pub fn forget_tokens(&mut self) {
        self.tokens = Tokens::default();
    }

    pub fn expire_tokens(&mut self, clock: u64) {
        self.tokens.expire(clock);
    }

    /// The changes that rebuild the users, roles and tokens.
    pub fn contents(&self) -> impl Iterator<Item = Change> + Send + use<> {
        let roles = Arc::unwrap_or_clone(self.roles.clone()).into_values().map(Change::PutRole);
        let users = Arc::unwrap_or_clone(self.users.clone()).into_values().map(Change::PutUser);
        let tokens = self.tokens.clone().into_items().map(Change::PutToken);
        roles.chain(users).chain(tokens).chain(self.last_miss())
    }

    /// How many changes [`Auth::contents`] yields.
    pub fn count(&self) -> u64 {
        (self.roles.len() + self.users.len() + self.tokens.len() + self.last_miss().iter().len()) as u64
    }

    fn last_miss(&self) -> Option<Change> {
        (self.tokens.missed_at > 0).then_some(Change::Missed(self.tokens.missed_at))
    }

    /// All that [`Auth::contents`] leaves out.
    pub fn encode_summary(&self, out: &mut Vec<u8>) {
        out.number(self.enabled.into());
        out.number(self.revision);
    }

    pub fn decode_summary(from: &mut Source) -> Result<Auth, Malformed> {
        Ok(Auth { enabled: from.number()? != 0, revision: from.number()?, ..Auth::default() })
    }
}
