//! The form in which a password is kept: bcrypt, written as etcd writes it.

use bytes::Bytes;
use caulk_node::kv::PasswordHash;

/// Blocks for as long as the hash takes.
pub fn hash_password(password: impl AsRef<[u8]>, cost: u32) -> PasswordHash {
    let hash = bcrypt::hash_with_salt(password, cost, rand::random()).expect("the cost has been checked");
    PasswordHash(Bytes::from(hash.format_for_version(bcrypt::Version::TwoA)))
}
