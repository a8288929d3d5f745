//! The holders of leases and locks. Each works in sequence, so it can judge its own answers as they come.

use super::{CALL_TIMEOUT, Shared, keys, retry};
use crate::grpc::{Failure, Pool};
use anyhow::{Result, ensure};
use bytes::Bytes;
use caulk_server::proto::etcdserverpb::{
    LeaseGrantRequest, LeaseKeepAliveRequest, LeaseRevokeRequest, PutRequest, RangeRequest,
};
use caulk_server::proto::v3lockpb::{LockRequest, UnlockRequest};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const TTL_SECONDS: i64 = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Every key with a lease lies under this, the lock's too.
const LEASED: &str = "leased/";
const LOCK: &str = "leased/lock/";

struct Lease<'a> {
    shared: &'a Shared,
    /// How long its holder waits for each answer.
    patience: Duration,
    id: i64,
    /// A grant or renewal counts from when it was sent, which is the earliest that it can have been taken.
    promised_until: Duration,
}

pub async fn hold_leases(shared: Arc<Shared>, patience: Duration) {
    loop {
        let _ = hold_lease(&shared, patience).await;
        sleep(POLL_INTERVAL).await;
    }
}

/// Renews a lease for a while, revokes or abandons it, and looks at its key until that is gone.
async fn hold_lease(shared: &Shared, patience: Duration) -> Result<()> {
    let mut lease = Lease::grant(shared, patience).await?;
    let key = Bytes::from(format!("{LEASED}{:x}", lease.id));
    let put = PutRequest { key: key.clone(), lease: lease.id, ..Default::default() };
    shared.call_any_within(patience, put).await?;
    let (last_renewal, revoke) = (fastrand::u32(..40), fastrand::bool());
    let mut revoked = false;
    for look in 0.. {
        if look <= last_renewal && look % 4 == 0 {
            let _ = lease.renew().await;
        } else if look > last_renewal && revoke && !revoked {
            revoked = lease.revoke().await.is_ok();
        }
        match shared.call_any_within(patience, keys::get(key.clone())).await {
            Ok(found) if found.kvs.is_empty() => break,
            Ok(_) if revoked => shared.complain(format!("the key of revoked lease {:x} is there", lease.id)),
            _ => {}
        }
        sleep(POLL_INTERVAL).await;
    }
    lease.has_ended();
    if lease.renew().await? {
        shared.complain(format!("lease {:x} was renewed after its key had gone", lease.id));
    }
    Ok(())
}

pub async fn hold_locks(shared: Arc<Shared>, patience: Duration) {
    loop {
        if let Ok(mut lease) = Lease::grant(&shared, patience).await {
            let _ = hold_lock(&lease).await;
            let _ = lease.revoke().await;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Those who wait for the lock renew nothing, so the lease of a patient one can run out before its turn.
pub fn ran_out_in_the_queue(failure: &Failure) -> bool {
    matches!(failure, Failure::Status { message, .. } if message == "mutex: session is expired")
}

/// Whoever is given the lock must have the oldest of its keys, unless its own lease has run out.
async fn hold_lock(lease: &Lease<'_>) -> Result<()> {
    let Lease { shared, patience, .. } = *lease;
    let request = LockRequest { name: LOCK.trim_end_matches('/').into(), lease: lease.id };
    let given = shared.call_any_within(patience, request).await;
    if given.as_ref().is_err_and(ran_out_in_the_queue) {
        lease.has_ended();
    }
    let key = given?.key;
    let queue = shared.call_any_within(patience, keys::get_all(LOCK)).await?;
    if !queue.kvs.iter().any(|pair| pair.key == key) {
        lease.has_ended();
    } else if queue.kvs.iter().min_by_key(|pair| pair.create_revision).is_some_and(|first| first.key != key) {
        shared.complain(format!("the lock was given to {key:?} ahead of its turn: {:?}", queue.kvs));
    }
    sleep(POLL_INTERVAL).await;
    shared.call_any_within(patience, UnlockRequest { key }).await?;
    Ok(())
}

impl Lease<'_> {
    async fn grant(shared: &Shared, patience: Duration) -> Result<Lease<'_>> {
        let (sent, request) = (shared.now(), LeaseGrantRequest { ttl: TTL_SECONDS, id: 0 });
        let granted = shared.call_any_within(patience, request).await?;
        Ok(Lease {
            shared,
            patience,
            id: granted.id,
            promised_until: sent + Duration::from_secs(granted.ttl.try_into()?),
        })
    }

    /// Says whether the lease lives.
    async fn renew(&mut self) -> Result<bool> {
        let sent = self.shared.now();
        let ttl =
            self.shared.call_any_within(self.patience, LeaseKeepAliveRequest { id: self.id }).await?.ttl;
        if ttl > 0 {
            self.promised_until = self.promised_until.max(sent + Duration::from_secs(ttl.try_into()?));
        } else {
            self.has_ended();
        }
        Ok(ttl > 0)
    }

    async fn revoke(&mut self) -> Result<()> {
        self.promised_until = Duration::ZERO;
        self.shared.call_any_within(self.patience, LeaseRevokeRequest { id: self.id }).await?;
        Ok(())
    }

    fn has_ended(&self) {
        if let Some(early) = self.promised_until.checked_sub(self.shared.now()) {
            self.shared.complain(format!("lease {:x} ended {early:?} before it was promised to", self.id));
        }
    }
}

/// No one renews any more, so no election or outage may have left a lease alive for ever.
pub async fn expect_all_expired(shared: &Shared, pool: &Pool) {
    let expired = async || {
        let request = RangeRequest { keys_only: true, ..keys::get_all(LEASED) };
        let left = shared.answer(CALL_TIMEOUT, pool.call(&request)).await?.kvs;
        ensure!(left.is_empty(), "{left:?}");
        Ok(())
    };
    if let Err(error) = retry(expired).await {
        shared.complain(format!("abandoned leases were not seen to expire, {error}"));
    }
}
