//! What clients ask about users and roles, and how they say who they are.

use super::Keys;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// The name of a user or of a role.
pub type Name = Arc<str>;

/// The user that must exist while authentication is on, and the role that may do anything.
pub const ROOT: &str = "root";

/// The log service has no keys. A permission on this key stands for the same permission on the log.
pub const LOG_KEY: &[u8] = b"caulk:log";

/// What came with a request to show who sent it. The store decides which user that is, if any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credential {
    #[default]
    /// Nothing.
    Anonymous,
    /// A token that `Authenticate` once gave, or so the client says.
    Token(TokenDigest),
    /// The common name of a certificate that the node has verified.
    Certificate(Name),
    /// The node itself, as when it answers a health probe. No client can present this.
    Node,
}

/// A one-way hash of a token. Only this is kept and sent on, so no log or peer ever holds a usable token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenDigest(pub [u8; 16]);

/// The store only keeps and compares these: hashing is slow, and is left to the caller. An empty one matches no
/// password.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PasswordHash(pub Bytes);

/// What a permission allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Ranges, compares, watches and `prev_kv`.
    Read,
    /// Puts and deletions. It does not include reading.
    Write,
    /// Both.
    ReadWrite,
}

/// One line of a role.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permission {
    /// What may be done.
    pub access: Access,
    /// To which keys.
    pub keys: Keys,
}

/// The changes of etcd's Auth service, and those by which tokens are kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are etcd's calls")]
pub enum AuthUpdate {
    Enable,
    Disable,
    /// A user who is added without a password can never have one, and is known by a certificate.
    AddUser {
        user: Name,
        password: Option<PasswordHash>,
    },
    DeleteUser(Name),
    ChangePassword {
        user: Name,
        password: PasswordHash,
    },
    GrantRole {
        user: Name,
        role: Name,
    },
    RevokeRole {
        user: Name,
        role: Name,
    },
    AddRole(Name),
    DeleteRole(Name),
    GrantPermission {
        role: Name,
        permission: Permission,
    },
    RevokePermission {
        role: Name,
        keys: Keys,
    },
    /// `verified` is the hash that the client's password matched. If the user has another by now, this fails.
    IssueToken {
        token: TokenDigest,
        user: Name,
        verified: PasswordHash,
        ttl: Duration,
    },
    RenewToken {
        token: TokenDigest,
        ttl: Duration,
    },
}

/// The questions of etcd's Auth service, and those that the node asks for itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuthQuery {
    /// Whether authentication is on.
    Status,
    /// A user's roles.
    User(Name),
    /// The names of all users.
    Users,
    /// A role's permissions.
    Role(Name),
    /// The names of all roles.
    Roles,
    /// For the node alone, so that it can verify a password.
    PasswordHash(Name),
    /// Succeeds for a caller who has the root role.
    RequireRoot,
    /// Succeeds for a caller who may read these keys.
    RequireRead(Keys),
    /// For the node alone. Succeeds if the token is this user's, and has at least so long to live.
    RequireToken(TokenDigest, Name, Duration),
}

/// The answer to an [`AuthQuery`]. An [`AuthUpdate`] and a requirement are just `Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "see the queries")]
pub enum AuthOutcome {
    Done,
    /// `revision` counts the changes to users and roles, apart from the store's own revision.
    Status {
        enabled: bool,
        revision: u64,
    },
    Names(Vec<Name>),
    Permissions(Vec<Permission>),
    PasswordHash(PasswordHash),
}

/// The texts are etcd's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each has its text")]
pub enum AuthError {
    #[error("permission denied")]
    PermissionDenied,
    #[error("invalid auth token")]
    InvalidToken,
    /// Also for a request that came with no credential.
    #[error("user name is empty")]
    UserEmpty,
    #[error("authentication failed, invalid user ID or password")]
    AuthenticationFailed,
    #[error("authentication failed, password was given for no password user")]
    NoPasswordUser,
    #[error("authentication is not enabled")]
    NotEnabled,
    #[error("root user does not exist")]
    NoRootUser,
    #[error("root user does not have root role")]
    NoRootRole,
    #[error("user name already exists")]
    UserExists,
    #[error("user name not found")]
    UserNotFound,
    #[error("role name is empty")]
    RoleEmpty,
    #[error("role name already exists")]
    RoleExists,
    #[error("role name not found")]
    RoleNotFound,
    #[error("role is not granted to the user")]
    RoleNotGranted,
    #[error("permission is not granted to the role")]
    PermissionNotGranted,
    #[error("invalid auth management")]
    InvalidManagement,
    /// The user or role would grow past what an entry should hold.
    #[error("request is too large")]
    TooLarge,
    #[error("too many requests")]
    TooManyTokens,
}

impl AuthUpdate {
    /// The size of the names, keys and hashes that a client chose.
    pub(crate) fn bytes(&self) -> usize {
        use AuthUpdate::*;
        match self {
            Enable | Disable | RenewToken { .. } => 0,
            AddUser { user: name, .. } | IssueToken { user: name, .. } => name.len(),
            DeleteUser(name) | AddRole(name) | DeleteRole(name) => name.len(),
            ChangePassword { user, password } => user.len() + password.0.len(),
            GrantRole { user, role } | RevokeRole { user, role } => user.len() + role.len(),
            GrantPermission { role, permission: Permission { keys, .. } }
            | RevokePermission { role, keys } => role.len() + keys.key.len() + keys.end.len(),
        }
    }
}

impl AuthQuery {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            AuthQuery::User(name) | AuthQuery::Role(name) | AuthQuery::PasswordHash(name) => name.len(),
            AuthQuery::RequireToken(_, user, _) => user.len(),
            AuthQuery::RequireRead(keys) => keys.key.len() + keys.end.len(),
            AuthQuery::Status | AuthQuery::Users | AuthQuery::Roles | AuthQuery::RequireRoot => 0,
        }
    }
}
