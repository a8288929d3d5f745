//! Loads a file that etcd itself wrote: a snapshot, or a member's `member/snap/db`. A snapshot is that file, and then its SHA-256.
//!
//! | Bucket | Key | Value |
//! |---|---|---|
//! | `key` | The revision as 8 big-endian bytes, `_`, 8 more, and `t` for a deletion | `mvccpb.KeyValue` |
//! | `lease` | The id | [`Lease`] |
//! | `authRoles`, `authUsers` | The name | `authpb.Role`, `authpb.User` |
//! | `auth`, `meta` | A setting's name | Its value |

mod bolt;

pub(crate) use bolt::is_bolt;

use crate::proto::{authpb, mvccpb};
use anyhow::{Context, Result, anyhow, bail, ensure};
use bolt::{Bolt, BoltError::Damaged};
use bytes::{Buf, Bytes};
use caulk_node::kv::{AuthUpdate, KeyValue, LeaseId, Name, PasswordHash, Permission, Revision, Store};
use prost::Message;
use sha2::{Digest, Sha256};
use std::collections::HashSet;
use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::thread;

const SECTOR_BYTES: u64 = 512;
const DIGEST_BYTES: u64 = 32;
/// What the file says of its layout. Before 3.6 it says nothing.
const KNOWN_STORAGE_VERSIONS: [&[u8]; 5] = [b"", b"3.4.0", b"3.5.0", b"3.6.0", b"3.7.0"];

/// The newest state in the file.
#[derive(Default)]
pub(crate) struct EtcdState {
    pub store: Store,
    /// Keys whose lease etcd had lost. It would never have deleted them, so here they have none.
    orphans: Vec<Bytes>,
    warnings_of_roles: Vec<String>,
}

#[derive(Message)]
struct Lease {
    #[prost(int64, tag = 1)]
    id: i64,
    #[prost(int64, tag = 2)]
    ttl_seconds: i64,
}

/// A hash that the file has is always checked, by another thread meanwhile.
pub(crate) fn load(file: &File, may_lack_hash: bool) -> Result<EtcdState> {
    let length = file.metadata()?.len();
    match length % SECTOR_BYTES {
        DIGEST_BYTES => thread::scope(|scope| {
            let hashed =
                thread::Builder::new().spawn_scoped(scope, || check_hash(file, length - DIGEST_BYTES))?;
            let state = EtcdState::read(file);
            hashed.join().expect("hashing does not panic").and(state)
        }),
        0 if !may_lack_hash => bail!(
            "it lacks the hash that ends a snapshot of etcd, so it is cut short, or is a member's own db file. Only for \
             the second, give --skip-hash-check"
        ),
        0 if matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)) => {
            bail!("etcd is running on it; use `etcdctl snapshot save`")
        }
        0 => EtcdState::read(file),
        _ => bail!(Damaged("it ends within a page")),
    }
}

fn check_hash(file: &File, length: u64) -> Result<()> {
    let (mut digest, mut expected) = (Sha256::new(), [0; DIGEST_BYTES as usize]);
    let mut contents = BufReader::with_capacity(1 << 20, file.take(length));
    while let bytes @ [_, ..] = contents.fill_buf()? {
        digest.update(bytes);
        contents.consume(contents.buffer().len());
    }
    file.read_exact_at(&mut expected, length)?;
    ensure!(digest.finalize()[..] == expected, Damaged("its hash is wrong"));
    Ok(())
}

fn decode<T: Message + Default>(value: Bytes) -> Result<T> {
    Ok(T::decode(value).or(Err(Damaged("a record cannot be decoded")))?)
}

impl EtcdState {
    /// What the operator must be told, if anything.
    pub fn warning(&self) -> Option<String> {
        let of_orphans = self.orphans.first().map(|first| {
            format!(
                "etcd had lost the leases of {} of the keys, such as {}. As in etcd, they stay until they are deleted.",
                self.orphans.len(),
                first.escape_ascii()
            )
        });
        of_orphans
            .into_iter()
            .chain(self.warnings_of_roles.clone())
            .reduce(|all, next| format!("{all}\n{next}"))
    }

    fn read(file: &File) -> Result<EtcdState> {
        let (bolt, mut state) = (Bolt::open(file)?, EtcdState::default());
        let compacted = read_meta(&bolt)?;
        bolt.visit("lease", |_, value| {
            decode(value).map(|Lease { id, ttl_seconds }| state.store.import_lease(LeaseId(id), ttl_seconds))
        })?;
        let newest = state.read_keys(&bolt)?;
        state.read_users(&bolt)?;
        // A compaction removes deletions, so the last revisions may have left no record.
        state.store.detach_from_log(newest.max(compacted));
        ensure!(state.store.has_room_to_count(), "its revision is too high to go on from");
        Ok(state)
    }

    /// Returns the revision of the last change. The newest come first, so of each key only the first record counts.
    fn read_keys(&mut self, bolt: &Bolt) -> Result<Revision> {
        let (mut deleted, mut newest) = (HashSet::<Box<[u8]>>::new(), Revision(1));
        bolt.visit("key", |mut place, value| {
            let mut kv = KeyValue::from(decode::<mvccpb::KeyValue>(value)?);
            let is_deletion = match (place.get(8), place.get(17..)) {
                (Some(b'_'), Some(mark @ (b"" | b"t"))) => !mark.is_empty(),
                _ => bail!(Damaged("a record has no revision")),
            };
            let revision = Revision(place.get_i64());
            newest = newest.max(revision);
            // `etcdutl snapshot restore --bump-revision` leaves an empty record at the new revision.
            if kv == KeyValue::default() {
                return Ok(());
            }
            ensure!(is_deletion || kv.mod_revision == revision, Damaged("a record is at the wrong revision"));
            if is_deletion {
                deleted.insert(kv.key[..].into());
            }
            if deleted.contains(&kv.key[..]) || self.store.has_key(&kv.key) {
                return Ok(());
            }
            if kv.lease.0 != 0 && !self.store.has_lease(kv.lease) {
                self.orphans.push(Bytes::copy_from_slice(&kv.key));
                kv.lease = LeaseId(0);
            }
            self.store.import_key(&kv).map_err(|_| {
                anyhow!(
                    "the key {:?} has impossible revisions, or its lease has more keys than caulk allows",
                    kv.key
                )
            })
        })?;
        Ok(newest)
    }

    fn read_users(&mut self, bolt: &Bolt) -> Result<()> {
        let mut updates = Vec::new();
        let name = |bytes: &[u8]| {
            str::from_utf8(bytes).map(Name::from).context("a user's or role's name is not UTF-8")
        };
        bolt.visit("authRoles", |_, value| {
            let role: authpb::Role = decode(value)?;
            let permissions: Result<Vec<_>, _> =
                role.key_permission.into_iter().map(Permission::try_from).collect();
            let (making, warning) = AuthUpdate::for_role_of_etcd(name(&role.name)?, permissions?);
            updates.extend(making);
            self.warnings_of_roles.extend(warning);
            anyhow::Ok(())
        })?;
        bolt.visit("authUsers", |_, value| {
            let authpb::User { name: user, password, roles, options } = decode(value)?;
            let (user, has_password) = (name(&user)?, !options.is_some_and(|options| options.no_password));
            let password = has_password.then(|| PasswordHash(Bytes::copy_from_slice(&password)));
            updates.push(AuthUpdate::AddUser { user: user.clone(), password });
            updates.extend(
                roles.into_iter().map(|role| AuthUpdate::GrantRole { user: user.clone(), role: role.into() }),
            );
            anyhow::Ok(())
        })?;
        bolt.visit("auth", |key, value| {
            // Damage here must not turn authentication off.
            match (&key[..], &value[..]) {
                (b"authEnabled", [1]) => updates.push(AuthUpdate::Enable),
                (b"authEnabled", [0]) | (b"authRevision", _) => {}
                _ => return Err(Damaged("it does not say whether authentication is on")),
            }
            Ok(())
        })?;
        updates
            .iter()
            .try_for_each(|it| self.store.import_auth(it))
            .context("cannot copy its users and roles")
    }
}

/// Checks the layout's version, and returns the revision of the last compaction.
fn read_meta(bolt: &Bolt) -> Result<Revision> {
    let mut compacted = Revision(0);
    bolt.visit("meta", |key, mut value| {
        match &key[..] {
            b"scheduledCompactRev" | b"finishedCompactRev" => compacted = compacted.max(Revision(value.try_get_i64()?)),
            b"storageVersion" => ensure!(
                KNOWN_STORAGE_VERSIONS.contains(&&value[..]),
                "it is of etcd {}, and this caulk reads those up to 3.7; copy that etcd with `caulk import NEW-FILE`",
                value.escape_ascii()
            ),
            _ => {}
        }
        Ok(())
    })?;
    Ok(compacted)
}
