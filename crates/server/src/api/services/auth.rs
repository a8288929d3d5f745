//! The Auth service. The store keeps the users and roles and has the rules; here passwords become hashes.

use super::room::tell_of_wait;
use super::{Answer, Backend, errors, mismatch, tokens};
use crate::proto::authpb::{self, permission::Type};
use crate::proto::etcdserverpb as pb;
use caulk_node::kv::{
    Access, AuthError, AuthOutcome, AuthQuery, AuthUpdate, Command, Keys, Name, Outcome, PasswordHash,
    Permission,
};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tonic::{Code, Status};

/// A token that is given back must last until this use of it is logged. The committed lease clock may be 30 s behind.
const LEAST_TIME_LEFT: Duration = Duration::from_secs(60);
/// A new one that takes longer than this is taken to wait for a slow commit.
const PATIENCE_FOR_A_TOKEN: Duration = Duration::from_millis(300);
/// The shortest lease has 2 s, and is renewed when a third of that has passed.
const HARMLESS_WAIT: Duration = Duration::from_millis(500);
/// Clients that give up and try again have waited longer than any one call shows. Endless retries must not keep a dead holder's lock for ever.
const LONGEST_RETRYING: Duration = Duration::from_secs(30);

type Header = Option<pb::ResponseHeader>;

pub async fn enable(backend: Arc<Backend>, (): ()) -> Answer<pb::AuthEnableResponse> {
    Ok(pb::AuthEnableResponse { header: update(&backend, AuthUpdate::Enable).await? })
}

pub async fn disable(backend: Arc<Backend>, (): ()) -> Answer<pb::AuthDisableResponse> {
    Ok(pb::AuthDisableResponse { header: update(&backend, AuthUpdate::Disable).await? })
}

pub async fn status(backend: Arc<Backend>, (): ()) -> Answer<pb::AuthStatusResponse> {
    let (header, outcome) = query(&backend, AuthQuery::Status).await?;
    let AuthOutcome::Status { enabled, revision } = outcome else { return Err(mismatch()) };
    Ok(pb::AuthStatusResponse { header, enabled, auth_revision: revision })
}

/// Only the password decides whether it succeeds. The call's credential is often the very token that has just ended.
pub async fn authenticate(
    backend: Arc<Backend>,
    pb::AuthenticateRequest { name, password }: pb::AuthenticateRequest,
) -> Answer<pb::AuthenticateResponse> {
    let (node, user, failed) =
        (backend.as_node(), Name::from(name), errors::auth(AuthError::AuthenticationFailed));
    let hash = match query(&node, AuthQuery::PasswordHash(user.clone())).await {
        Ok((_, AuthOutcome::PasswordHash(hash))) => hash,
        Ok(_) => return Err(mismatch()),
        // There is no such user. That must take as long as a wrong password.
        Err(error) if error.message() == failed.message() => PasswordHash::default(),
        Err(error) => return Err(error),
    };
    let joined_line = Instant::now();
    if !backend.caller.hasher.verify(&backend.account, password, &hash).await? {
        return Err(failed);
    }
    // Those behind it may hold leases, and cannot renew them yet. A wrong guess tells of no wait.
    if let Some(wait) = Some(joined_line.elapsed()).filter(|&wait| wait > HARMLESS_WAIT) {
        let with_retries = backend.caller.hasher.retried_for().min(LONGEST_RETRYING);
        tell_of_wait(&node.handle, node.caller.credential.clone(), wait.max(with_retries));
    }
    // etcd's Go client signs in again for each stream. A new token is a write, which may take W, and its leases would run out
    // meanwhile. So it keeps the one that it came with, or else shares one with the user's other clients if it must.
    if let Some(answer) = give_token_again(&node, &user, node.caller.token_text).await {
        return Ok(answer);
    }
    // In a task of its own, so that the next caller has this token even if this one does not wait for it.
    let mut issue = tokio::spawn(issue_token(node.clone(), user.clone(), hash.clone()));
    let shared = async {
        if node.handle.ageing().get().is_zero() {
            tokio::time::sleep(PATIENCE_FOR_A_TOKEN).await;
        }
        give_token_again(&node, &user, node.caller.tokens.issued_to(&user, &hash)).await
    };
    tokio::select! {
        biased;
        issued = &mut issue => issued.unwrap_or_else(|_| Err(errors::status(caulk_node::Error::TimedOut))),
        Some(answer) = shared => Ok(answer),
    }
}

async fn issue_token(node: Backend, user: Name, verified: PasswordHash) -> Answer<pb::AuthenticateResponse> {
    let (token, ttl) = (tokens::generate(), node.caller.tokens.logged_ttl());
    let digest = tokens::digest(token.as_bytes());
    let issue = AuthUpdate::IssueToken { token: digest, user: user.clone(), verified: verified.clone(), ttl };
    // It may outlast its call.
    let _open = node.account.charge(crate::admission::Resource::Calls, 1);
    let header = update(&node, issue).await?;
    node.caller.tokens.note_issued(user, &verified, &token);
    Ok(pb::AuthenticateResponse { header, token })
}

/// Only if a linearizable read shows it to be as good as a new one.
async fn give_token_again(
    node: &Backend,
    user: &Name,
    text: Option<tokens::Text>,
) -> Option<pb::AuthenticateResponse> {
    let text = text?;
    let (token, least) = (tokens::digest(&text), LEAST_TIME_LEFT + node.handle.ageing().get());
    let (header, _) = query(node, AuthQuery::RequireToken(token, user.clone(), least)).await.ok()?;
    node.caller.tokens.note_use(token, &node.handle, &node.account)?;
    Some(pb::AuthenticateResponse { header, token: String::from_utf8(text.into()).ok()? })
}

pub async fn user_add(
    backend: Arc<Backend>,
    request: pb::AuthUserAddRequest,
) -> Answer<pb::AuthUserAddResponse> {
    let password = match request.options.is_some_and(|options| options.no_password) {
        true => None,
        // To ignore a hash would give the user the empty password.
        false if request.password.is_empty() && !request.hashed_password.is_empty() => {
            Some(backend.caller.hasher.adopt(&request.hashed_password)?)
        }
        false => Some(new_hash(&backend, request.password).await?),
    };
    let header = update(&backend, AuthUpdate::AddUser { user: request.name.into(), password }).await?;
    Ok(pb::AuthUserAddResponse { header })
}

pub async fn user_change_password(
    backend: Arc<Backend>,
    request: pb::AuthUserChangePasswordRequest,
) -> Answer<pb::AuthUserChangePasswordResponse> {
    let password = match request.hashed_password.is_empty() && !request.password.is_empty() {
        true => new_hash(&backend, request.password).await?,
        false => backend.caller.hasher.adopt(&request.hashed_password)?,
    };
    let header = update(&backend, AuthUpdate::ChangePassword { user: request.name.into(), password }).await?;
    Ok(pb::AuthUserChangePasswordResponse { header })
}

pub async fn user_get(
    backend: Arc<Backend>,
    request: pb::AuthUserGetRequest,
) -> Answer<pb::AuthUserGetResponse> {
    let (header, roles) = names(&backend, AuthQuery::User(request.name.into())).await?;
    Ok(pb::AuthUserGetResponse { header, roles })
}

pub async fn user_list(backend: Arc<Backend>, (): ()) -> Answer<pb::AuthUserListResponse> {
    let (header, users) = names(&backend, AuthQuery::Users).await?;
    Ok(pb::AuthUserListResponse { header, users })
}

pub async fn user_delete(
    backend: Arc<Backend>,
    request: pb::AuthUserDeleteRequest,
) -> Answer<pb::AuthUserDeleteResponse> {
    let header = update(&backend, AuthUpdate::DeleteUser(request.name.into())).await?;
    Ok(pb::AuthUserDeleteResponse { header })
}

pub async fn user_grant_role(
    backend: Arc<Backend>,
    request: pb::AuthUserGrantRoleRequest,
) -> Answer<pb::AuthUserGrantRoleResponse> {
    let grant = AuthUpdate::GrantRole { user: request.user.into(), role: request.role.into() };
    Ok(pb::AuthUserGrantRoleResponse { header: update(&backend, grant).await? })
}

pub async fn user_revoke_role(
    backend: Arc<Backend>,
    request: pb::AuthUserRevokeRoleRequest,
) -> Answer<pb::AuthUserRevokeRoleResponse> {
    let revoke = AuthUpdate::RevokeRole { user: request.name.into(), role: request.role.into() };
    Ok(pb::AuthUserRevokeRoleResponse { header: update(&backend, revoke).await? })
}

pub async fn role_add(
    backend: Arc<Backend>,
    request: pb::AuthRoleAddRequest,
) -> Answer<pb::AuthRoleAddResponse> {
    Ok(pb::AuthRoleAddResponse { header: update(&backend, AuthUpdate::AddRole(request.name.into())).await? })
}

pub async fn role_get(
    backend: Arc<Backend>,
    request: pb::AuthRoleGetRequest,
) -> Answer<pb::AuthRoleGetResponse> {
    let (header, outcome) = query(&backend, AuthQuery::Role(request.role.into())).await?;
    let AuthOutcome::Permissions(permissions) = outcome else { return Err(mismatch()) };
    Ok(pb::AuthRoleGetResponse { header, perm: permissions.into_iter().map(Into::into).collect() })
}

pub async fn role_list(backend: Arc<Backend>, (): ()) -> Answer<pb::AuthRoleListResponse> {
    let (header, roles) = names(&backend, AuthQuery::Roles).await?;
    Ok(pb::AuthRoleListResponse { header, roles })
}

pub async fn role_delete(
    backend: Arc<Backend>,
    request: pb::AuthRoleDeleteRequest,
) -> Answer<pb::AuthRoleDeleteResponse> {
    let header = update(&backend, AuthUpdate::DeleteRole(request.role.into())).await?;
    Ok(pb::AuthRoleDeleteResponse { header })
}

pub async fn role_grant_permission(
    backend: Arc<Backend>,
    request: pb::AuthRoleGrantPermissionRequest,
) -> Answer<pb::AuthRoleGrantPermissionResponse> {
    let permission =
        request.perm.ok_or_else(|| errors::etcd(Code::InvalidArgument, "permission not given"))?;
    let grant = AuthUpdate::GrantPermission { role: request.name.into(), permission: permission.try_into()? };
    Ok(pb::AuthRoleGrantPermissionResponse { header: update(&backend, grant).await? })
}

pub async fn role_revoke_permission(
    backend: Arc<Backend>,
    request: pb::AuthRoleRevokePermissionRequest,
) -> Answer<pb::AuthRoleRevokePermissionResponse> {
    let keys = Keys { key: request.key, end: request.range_end };
    let revoke = AuthUpdate::RevokePermission { role: request.role.into(), keys };
    Ok(pb::AuthRoleRevokePermissionResponse { header: update(&backend, revoke).await? })
}

/// The update is checked again in its turn. This first check only spares the hashing for a caller who would fail.
async fn new_hash(backend: &Backend, password: bytes::Bytes) -> Answer<PasswordHash> {
    query(backend, AuthQuery::RequireRoot).await?;
    backend.caller.hasher.hash(&backend.account, password).await
}

async fn update(backend: &Backend, update: AuthUpdate) -> Answer<Header> {
    Ok(backend.header(backend.run(Command::AuthUpdate(update)).await?.revision))
}

async fn query(backend: &Backend, query: AuthQuery) -> Answer<(Header, AuthOutcome)> {
    let response = backend.run(Command::AuthQuery(query)).await?;
    let Outcome::Auth(outcome) = response.outcome else { return Err(mismatch()) };
    Ok((backend.header(response.revision), outcome))
}

async fn names(backend: &Backend, of: AuthQuery) -> Answer<(Header, Vec<String>)> {
    let (header, AuthOutcome::Names(names)) = query(backend, of).await? else { return Err(mismatch()) };
    Ok((header, names.iter().map(ToString::to_string).collect()))
}

impl From<Permission> for authpb::Permission {
    fn from(Permission { access, keys }: Permission) -> authpb::Permission {
        let kind = match access {
            Access::Read => Type::Read,
            Access::Write => Type::Write,
            Access::ReadWrite => Type::Readwrite,
        };
        authpb::Permission { perm_type: kind.into(), key: keys.key, range_end: keys.end }
    }
}

impl TryFrom<authpb::Permission> for Permission {
    type Error = Status;

    fn try_from(permission: authpb::Permission) -> Answer<Permission> {
        let access = match permission.perm_type.try_into() {
            Ok(Type::Read) => Access::Read,
            Ok(Type::Write) => Access::Write,
            Ok(Type::Readwrite) => Access::ReadWrite,
            Err(_) => return Err(errors::auth(AuthError::InvalidManagement)),
        };
        Ok(Permission { access, keys: Keys { key: permission.key, end: permission.range_end } })
    }
}
