//! What an entry does to the users, roles and tokens, and its bytes. A checkpoint holds the same records.
//!
//! ```text
//! change  0 (enable) | 1 (disable)
//!         | 2 name has_password? hash count role*     (put a user)  | 3 name (delete a user)
//!         | 4 name count (access key end)*            (put a role)  | 5 name (delete a role)
//!         | 6 digest user deadline reprieve           (issue or renew a token)
//!         | 7 clock                                   (a member was missed)
//! access  0 (read) | 1 (write) | 2 (both)
//! ```

use super::records::{Role, User};
use super::tokens::Token;
use crate::api::{Access, Keys, Name, PasswordHash, Permission, TokenDigest};
use crate::codec::{Malformed, Sink, Source};
use bytes::Bytes;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    Enable,
    /// Ends every token.
    Disable,
    /// Ends the user's tokens, if the password differs.
    PutUser(Arc<User>),
    DeleteUser(Name),
    PutRole(Arc<Role>),
    /// Takes the role from every user, too.
    DeleteRole(Name),
    PutToken(Token),
    /// The reading of the lease clock at which a leader last missed a member.
    Missed(u64),
}

impl Change {
    /// What tells it from the others of its kind.
    pub(crate) fn key(&self) -> &[u8] {
        match self {
            Change::Enable | Change::Disable | Change::Missed(_) => &[],
            Change::PutUser(user) => user.name.as_bytes(),
            Change::PutRole(role) => role.name.as_bytes(),
            Change::DeleteUser(name) | Change::DeleteRole(name) => name.as_bytes(),
            Change::PutToken(token) => &token.digest.0,
        }
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let mut begin = |kind| {
            out.number(kind);
            out.bytes(self.key());
        };
        match self {
            Change::Enable => out.number(0),
            Change::Disable => out.number(1),
            Change::PutUser(user) => {
                begin(2);
                out.number(user.password.is_some().into());
                out.bytes(user.password.as_ref().map_or(&[], |hash| &hash.0));
                out.number(user.roles.len() as u64);
                user.roles.iter().for_each(|role| out.bytes(role.as_bytes()));
            }
            Change::DeleteUser(_) => begin(3),
            Change::PutRole(role) => {
                begin(4);
                out.number(role.permissions.len() as u64);
                for Permission { access, keys } in &role.permissions {
                    out.number(*access as u64);
                    out.bytes(&keys.key);
                    out.bytes(&keys.end);
                }
            }
            Change::DeleteRole(_) => begin(5),
            Change::PutToken(token) => {
                begin(6);
                out.bytes(token.user.as_bytes());
                out.number(token.deadline);
                out.number(token.reprieve);
            }
            Change::Missed(at) => [7, *at].into_iter().for_each(|number| out.number(number)),
        }
    }

    pub(crate) fn decode(from: &mut Source) -> Result<Change, Malformed> {
        Ok(match from.number()? {
            0 => Change::Enable,
            1 => Change::Disable,
            2 => {
                let (name, has_password, hash) = (read_name(from)?, from.number()? != 0, read_bytes(from)?);
                let roles = (0..from.number()?).map(|_| read_name(from)).collect::<Result<_, _>>()?;
                let password = has_password.then_some(PasswordHash(hash));
                Change::PutUser(Arc::new(User { name, password, roles }))
            }
            3 => Change::DeleteUser(read_name(from)?),
            4 => {
                let name = read_name(from)?;
                let permissions = (0..from.number()?).map(|_| read_permission(from));
                Change::PutRole(Arc::new(Role::new(name, permissions.collect::<Result<_, _>>()?)))
            }
            5 => Change::DeleteRole(read_name(from)?),
            6 => {
                let digest = TokenDigest(from.bytes()?.try_into().map_err(|_| Malformed)?);
                let (user, deadline, reprieve) = (read_name(from)?, from.number()?, from.number()?);
                Change::PutToken(Token { digest, user, deadline, reprieve })
            }
            7 => Change::Missed(from.number()?),
            _ => return Err(Malformed),
        })
    }
}

fn read_name(from: &mut Source) -> Result<Name, Malformed> {
    str::from_utf8(from.bytes()?).map(Name::from).map_err(|_| Malformed)
}

fn read_bytes(from: &mut Source) -> Result<Bytes, Malformed> {
    from.bytes().map(Bytes::copy_from_slice)
}

fn read_permission(from: &mut Source) -> Result<Permission, Malformed> {
    let access = match from.number()? {
        0 => Access::Read,
        1 => Access::Write,
        2 => Access::ReadWrite,
        _ => return Err(Malformed),
    };
    Ok(Permission { access, keys: Keys { key: read_bytes(from)?, end: read_bytes(from)? } })
}
