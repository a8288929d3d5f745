//! The calls of the Auth service, with etcd's rules and in etcd's order of errors. Who may make them is not
//! decided here, but in [`super::grants`].

use super::records::{Role, User};
use super::tokens::Token;
use super::{Auth, Change};
use crate::api::AuthError::{self, *};
use crate::api::{Access, AuthOutcome, AuthQuery, AuthUpdate, Keys, Name, PasswordHash, Permission, ROOT};
use std::sync::Arc;
use std::time::Duration;

/// Every change to a user or role logs all of it.
const MAX_RECORD_BYTES: usize = 4 << 20;
/// Several times what five nodes can verify passwords for in a token's default lifetime.
const MAX_TOKENS: usize = 1 << 18;
/// A user may always have this many. Otherwise one who hoards tokens could keep out root, who alone can delete them.
const ASSURED_TOKENS: usize = 256;
/// Keeps deadlines far from overflowing.
const MAX_TOKEN_TTL: Duration = Duration::from_secs(1 << 32);

impl Auth {
    /// The change that `update` makes when the lease clock reads `clock`, or `None` if all is as it asks already.
    pub fn plan(&self, update: &AuthUpdate, clock: u64) -> Result<Option<Change>, AuthError> {
        use AuthUpdate::*;
        let millis = |ttl: &Duration| MAX_TOKEN_TTL.min(*ttl).as_millis() as u64;
        let change = match update {
            Enable if self.enabled => return Ok(None),
            Enable if self.user(ROOT).or(Err(NoRootUser))?.roles.contains(ROOT) => Change::Enable,
            Enable => return Err(NoRootRole),
            Disable => return Ok(self.enabled.then_some(Change::Disable)),

            // Each of these would leave nobody who could undo it.
            DeleteUser(name) | DeleteRole(name) if self.enabled && **name == *ROOT => {
                return Err(InvalidManagement);
            }
            RevokeRole { user, role } if self.enabled && **user == *ROOT && **role == *ROOT => {
                return Err(InvalidManagement);
            }

            AddUser { user, password } => self.add_user(user, password)?,
            DeleteUser(user) => Change::DeleteUser(self.user(user)?.name.clone()),
            ChangePassword { user, password } => {
                let user = self.user(user)?.clone();
                Change::PutUser(User { password: user.password.and(Some(password.clone())), ..user }.into())
            }
            GrantRole { user, role } if self.user(user)?.roles.contains(role) => return Ok(None),
            GrantRole { user, role } => self.grant_role(user, role)?,
            RevokeRole { user, role } => {
                let mut user = self.user(user)?.clone();
                user.roles.take(role).ok_or(RoleNotGranted)?;
                Change::PutUser(user.into())
            }

            AddRole(role) if role.is_empty() => return Err(RoleEmpty),
            AddRole(role) if self.roles.contains_key(role) => return Err(RoleExists),
            AddRole(role) => Change::PutRole(Role::new(role.clone(), Vec::new()).into()),
            DeleteRole(role) => Change::DeleteRole(self.role(role)?.name.clone()),
            GrantPermission { role, permission } => self.grant_permission(role, permission)?,
            RevokePermission { role, keys } => self.revoke_permission(role, keys)?,

            IssueToken { user, verified, .. } if self.password_hash(user)? != verified => {
                return Err(AuthenticationFailed);
            }
            IssueToken { user, .. } if !self.has_room_for_a_token(user) => return Err(TooManyTokens),
            IssueToken { token, user, ttl, .. } => {
                let (deadline, reprieve) = (clock + millis(ttl), millis(ttl));
                Change::PutToken(Token { digest: *token, user: user.clone(), deadline, reprieve })
            }
            RenewToken { token, ttl } => {
                let token = self.tokens.get(token).ok_or(InvalidToken)?.clone();
                let (deadline, reprieve) = (token.deadline.max(clock + millis(ttl)), millis(ttl));
                Change::PutToken(Token { deadline, reprieve, ..token })
            }
        };
        let mut bytes = Vec::new();
        change.encode(&mut bytes);
        if bytes.len() > MAX_RECORD_BYTES { Err(TooLarge) } else { Ok(Some(change)) }
    }

    pub fn query(&self, query: &AuthQuery, clock: u64) -> Result<AuthOutcome, AuthError> {
        Ok(match query {
            AuthQuery::Status => AuthOutcome::Status { enabled: self.enabled, revision: self.revision },
            AuthQuery::User(user) => AuthOutcome::Names(self.user(user)?.roles.iter().cloned().collect()),
            AuthQuery::Users => AuthOutcome::Names(self.users.keys().cloned().collect()),
            AuthQuery::Role(role) if *self.role(role)?.name == *ROOT => {
                AuthOutcome::Permissions(vec![Permission { access: Access::ReadWrite, keys: Keys::all() }])
            }
            AuthQuery::Role(role) => AuthOutcome::Permissions(self.role(role)?.permissions.clone()),
            AuthQuery::Roles => AuthOutcome::Names(self.roles.keys().cloned().collect()),
            AuthQuery::PasswordHash(user) => AuthOutcome::PasswordHash(self.password_hash(user)?.clone()),
            AuthQuery::RequireRoot | AuthQuery::RequireRead(_) => AuthOutcome::Done,
            AuthQuery::RequireToken(digest, user, least) => {
                let token = self.tokens.get(digest).ok_or(InvalidToken)?;
                let left = Duration::from_millis(token.deadline.saturating_sub(clock));
                (token.user == *user && left >= *least).then_some(AuthOutcome::Done).ok_or(InvalidToken)?
            }
        })
    }

    pub fn user_and_role_counts(&self) -> (u64, u64) {
        (self.users.len() as u64, self.roles.len() as u64)
    }

    fn user(&self, name: &str) -> Result<&User, AuthError> {
        self.users.get(name).map(Arc::as_ref).ok_or(UserNotFound)
    }

    fn role(&self, name: &str) -> Result<&Role, AuthError> {
        self.roles.get(name).map(Arc::as_ref).ok_or(RoleNotFound)
    }

    fn password_hash(&self, user: &str) -> Result<&PasswordHash, AuthError> {
        if !self.enabled {
            return Err(NotEnabled);
        }
        self.user(user).or(Err(AuthenticationFailed))?.password.as_ref().ok_or(NoPasswordUser)
    }

    fn has_room_for_a_token(&self, user: &Name) -> bool {
        self.tokens.len() < MAX_TOKENS || self.tokens.count_of(user) < ASSURED_TOKENS
    }

    fn add_user(&self, name: &Name, password: &Option<PasswordHash>) -> Result<Change, AuthError> {
        if name.is_empty() {
            return Err(UserEmpty);
        }
        if self.users.contains_key(name) {
            return Err(UserExists);
        }
        Ok(Change::PutUser(User { name: name.clone(), password: password.clone(), roles: [].into() }.into()))
    }

    fn grant_role(&self, user: &str, role: &Name) -> Result<Change, AuthError> {
        let mut user = self.user(user)?.clone();
        if **role != *ROOT {
            self.role(role)?;
        }
        user.roles.insert(role.clone());
        Ok(Change::PutUser(user.into()))
    }

    /// A second grant of the same keys replaces the first.
    fn grant_permission(&self, role: &Name, granted: &Permission) -> Result<Change, AuthError> {
        let Permission { access, keys } = granted;
        if keys.key.is_empty() || !(keys.is_single() || keys.is_open_ended() || keys.key < keys.end) {
            return Err(InvalidManagement);
        }
        let mut permissions = self.role(role)?.permissions.clone();
        match permissions.iter_mut().find(|held| held.keys == *keys) {
            Some(held) => held.access = *access,
            None => permissions.push(Permission { access: *access, keys: keys.detached() }),
        }
        Ok(Change::PutRole(Role::new(role.clone(), permissions).into()))
    }

    fn revoke_permission(&self, role: &Name, keys: &Keys) -> Result<Change, AuthError> {
        let mut permissions = self.role(role)?.permissions.clone();
        permissions
            .remove(permissions.iter().position(|held| held.keys == *keys).ok_or(PermissionNotGranted)?);
        Ok(Change::PutRole(Role::new(role.clone(), permissions).into()))
    }
}
