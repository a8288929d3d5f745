//! `caulk export`: the way back. Puts a cluster's keys and leases into an empty etcd, and reads them back.
//!
//! etcd's API cannot set a revision, so the keys get new ones. Two things depend on revisions, and are looked after:
//! the order of those who wait for a lock, and that clients never see the revision fall.

use super::mirror::{Mirror, Since};
use super::pages::Pages;
use super::progress::Progress;
use super::remote::{CONCURRENCY, Life, Remote, every_key, explain};
use super::users::Users;
use anyhow::{Context, Result, bail, ensure};
use caulk_node::kv::{KeyValue, LeaseId, Revision, Store};
use caulk_server::Url;
use caulk_server::dial::{DialArgs, Login};
use caulk_server::proto::etcdserverpb::{self as pb, request_op::Request::RequestPut};
use futures_util::{StreamExt, TryStreamExt, stream};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Within etcd's default limits on a transaction.
const BATCH_KEYS: usize = 128;
const BATCH_BYTES: usize = 512 << 10;
const BATCHES_AT_ONCE: usize = 8;
const RENEWAL_CHECK: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Export {
    /// The client URLs of the etcd. It must have no keys
    #[arg(long, required = true, value_name = "URL", value_delimiter = ',')]
    to: Vec<Url>,
    /// The authorities that etcd's certificates come from [default: --cacert]
    #[arg(long, value_name = "FILE")]
    to_cacert: Option<PathBuf>,
    /// The certificate to show to etcd [default: --cert]
    #[arg(long, value_name = "FILE", requires = "to_key")]
    to_cert: Option<PathBuf>,
    /// The key of --to-cert
    #[arg(long, value_name = "FILE", requires = "to_cert")]
    to_key: Option<PathBuf>,
    /// The user to act as in etcd [default: --user]
    #[arg(long, env = "CAULK_TO_USER", value_name = "NAME:PASSWORD", hide_env_values = true)]
    to_user: Option<Login>,
    #[command(flatten)]
    dial: DialArgs,
}

impl Export {
    pub async fn run(self) -> Result<()> {
        let etcd = Remote::connect(&self.etcd()).await.context("cannot reach etcd")?;
        let (start, count) = (etcd.revision().await?, etcd.key_count(Revision(0)).await?);
        ensure!(
            count == 0,
            "etcd already has {count} keys, and nothing was changed. Export into a new etcd, or empty this one \
             with `etcdctl del --from-key ''`"
        );
        let read = async {
            let mut mirror = Mirror::copy(Remote::connect(&self.dial).await?).await?;
            let mut store = mirror.snapshot().await?;
            while !mirror.confirm(&store).await? {
                store = mirror.snapshot().await?;
            }
            anyhow::Ok((mirror, store))
        };
        let (mut mirror, store) = read.await.context("cannot read the cluster; nothing was changed")?;

        let target = Target { etcd, renewals: RefCell::default() };
        let advice = "empty etcd with `etcdctl del --from-key ''`, and export again";
        let incomplete = || format!("the export is incomplete; {advice}");
        let export = async {
            target.fill(&store).await.with_context(incomplete)?;
            let Since::Ended(ended) = mirror.since(&store).await.with_context(incomplete)? else {
                bail!(
                    "the cluster was written to during the export, and etcd lacks those writes. Stop the writers, {advice}"
                );
            };
            target.revoke(&ended).await.with_context(incomplete)?;
            let has_users = !Users::read(mirror.source()).await.is_ok_and(|users| users.is_empty());
            // This shows that none has run out, and leaves their holders all the time that there is.
            let leases = Vec::from_iter(target.renewals.borrow().keys().copied());
            target.renew(&leases).await.with_context(incomplete)?;
            Ok((ended, has_users))
        };
        let (ended, has_users) = tokio::select! {
            exported = export => exported?,
            error = target.keep_leases_alive() => return Err(error.context(incomplete())),
        };
        writeln!(stdout(), "Exported and verified {}.", crate::contents(&store))?;
        if !ended.is_empty() {
            writeln!(
                stdout(),
                "Of those leases, {} ended meanwhile, and so were revoked in etcd too.",
                ended.len()
            )?;
        }
        if has_users {
            writeln!(
                stdout(),
                "Users and roles were not exported. Add them to etcd before clients can reach it."
            )?;
        }
        // Each lease that runs out in the cluster from now on takes one more revision, which its watchers see.
        let last = Revision(store.revision().0 + store.lease_count().cast_signed());
        Ok(writeln!(stdout(), "{}", revision_advice(start, last))?)
    }

    fn etcd(&self) -> DialArgs {
        let mut dial = self.dial.clone();
        dial.endpoints = self.to.clone();
        dial.cacert = self.to_cacert.clone().or(dial.cacert);
        dial.cert = self.to_cert.clone().or(dial.cert);
        dial.key = self.to_key.clone().or(dial.key);
        dial.user = self.to_user.clone().or(dial.user);
        dial
    }
}

/// A watch that has seen `caulk` resumes just above it, and is told to read afresh only if etcd began above that.
fn revision_advice(Revision(etcd): Revision, Revision(caulk): Revision) -> String {
    let bump = caulk + 2 - etcd;
    if bump <= 0 {
        return format!(
            "etcd was at revision {etcd} before the export, so no client will see the revision fall. The keys have \
             new revisions: restart the clients, so that they read afresh."
        );
    }
    format!(
        "\nClients can see revision {caulk}, as the leases run out, but etcd began at {etcd}. Unless it begins \
         higher, their watches miss changes in silence.\nBefore any client uses this etcd, raise its revision (with etcdutl 3.5.10 or later):\n\n    \
         etcdctl snapshot save exported.db\n    \
         etcdutl snapshot restore exported.db --bump-revision {bump} --mark-compacted --data-dir NEW ...\n\n\
         Restore each member so, start etcd on the new directories, and restart the clients.\n\
         If revisions serve as fencing tokens, do that to an empty etcd and export again: only then is the \
         revision of every key above {caulk} too."
    )
}

struct Target {
    etcd: Remote,
    /// For each lease that has been granted, when to renew it and how often. Its holder cannot, until we are done.
    renewals: RefCell<BTreeMap<LeaseId, (Instant, Duration)>>,
}

impl Target {
    /// Leases come late, so that there are few to keep alive during the long part.
    async fn fill(&self, store: &Store) -> Result<()> {
        let everything = every_key();
        let (mut leased, plain): (Vec<_>, Vec<_>) =
            store.key_values(&everything).partition(|kv| kv.lease.0 != 0);
        leased.sort_by_key(|kv| kv.create_revision);

        self.put("Writing keys", batches(&plain), BATCHES_AT_ONCE).await?;
        self.grant(store).await?;
        // Each contender for a lock or an election puts a key with a lease, named as its client library likes, and the
        // key that was created first wins. Two that were created by one transaction would both take themselves for that.
        self.put("Writing keys with leases, in order", leased.chunks(1).collect(), 1).await?;
        self.verify(store).await
    }

    async fn put(&self, step: &'static str, batches: Vec<&[KeyValue]>, at_once: usize) -> Result<()> {
        let mut progress = Progress::new(step, batches.iter().map(|batch| batch.len() as u64).sum());
        let op = |kv: &KeyValue| {
            let (key, value, lease) = (kv.key.clone(), kv.value.clone(), kv.lease.0);
            pb::RequestOp {
                request: Some(RequestPut(pb::PutRequest { key, value, lease, ..Default::default() })),
            }
        };
        let write = async |batch: &[KeyValue]| {
            let txn = pb::TxnRequest { success: batch.iter().map(op).collect(), ..Default::default() };
            let written =
                self.etcd.retry(async || self.etcd.kv().txn(txn.clone()).await).await.map_err(explain);
            written
                .map(|_| batch.len())
                .with_context(|| format!("etcd refuses the keys from {:?} on", batch[0].key))
        };
        let mut writes = stream::iter(batches).map(write).buffer_unordered(at_once);
        while let Some(count) = writes.try_next().await? {
            progress.add(count);
        }
        progress.finish();
        Ok(())
    }

    async fn grant(&self, store: &Store) -> Result<()> {
        let mut progress = Progress::new("Writing leases", store.lease_count());
        let grant = async |(lease, ttl): (LeaseId, i64)| {
            let (id, asked) = (lease.0, Instant::now());
            let grant = async || self.etcd.leases().lease_grant(pb::LeaseGrantRequest { ttl, id }).await;
            // It is left from an earlier attempt, or from before the move to caulk, and may be about to end.
            if let Err(error) = self.etcd.retry(grant).await {
                ensure!(error.message().ends_with("lease already exists"), explain(error));
                let _ = self
                    .etcd
                    .retry(async || self.etcd.leases().lease_revoke(pb::LeaseRevokeRequest { id }).await)
                    .await;
                self.etcd.retry(grant).await.map_err(explain)?;
            }
            let period = Duration::from_secs(ttl.unsigned_abs()) / 3;
            self.renewals.borrow_mut().insert(lease, (asked + period, period));
            Ok(())
        };
        let mut grants = stream::iter(store.lease_ttls()).map(grant).buffer_unordered(CONCURRENCY);
        while grants.try_next().await?.is_some() {
            progress.add(1);
        }
        progress.finish();
        Ok(())
    }

    async fn revoke(&self, leases: &[LeaseId]) -> Result<()> {
        leases.iter().for_each(|lease| _ = self.renewals.borrow_mut().remove(lease));
        let revoke = async |&LeaseId(id): &LeaseId| match self
            .etcd
            .retry(async || self.etcd.leases().lease_revoke(pb::LeaseRevokeRequest { id }).await)
            .await
        {
            Err(error) if !error.message().ends_with("lease not found") => Err(explain(error)),
            _ => Ok(()),
        };
        stream::iter(leases).map(revoke).buffer_unordered(CONCURRENCY).try_collect().await
    }

    /// Returns only if it fails.
    async fn keep_leases_alive(&self) -> anyhow::Error {
        loop {
            tokio::time::sleep(RENEWAL_CHECK).await;
            let (now, mut due) = (Instant::now(), Vec::new());
            for (lease, (at, period)) in
                self.renewals.borrow_mut().iter_mut().filter(|(_, (at, _))| *at <= now)
            {
                *at = now + *period;
                due.push(*lease);
            }
            if let Err(error) = self.renew(&due).await {
                return error;
            }
        }
    }

    /// Fails if one of them has ended in etcd, unless it has in the cluster too.
    async fn renew(&self, leases: &[LeaseId]) -> Result<()> {
        if leases.is_empty() {
            return Ok(());
        }
        let requests = Vec::from_iter(leases.iter().map(|&LeaseId(id)| pb::LeaseKeepAliveRequest { id }));
        let renew = async || {
            let mut answers =
                self.etcd.leases().lease_keep_alive(stream::iter(requests.clone())).await?.into_inner();
            let mut gone = Vec::new();
            for _ in leases {
                let answer =
                    answers.message().await?.ok_or_else(|| tonic::Status::unavailable("the stream ended"))?;
                gone.extend((answer.ttl <= 0).then_some(LeaseId(answer.id)));
            }
            Ok(tonic::Response::new(gone))
        };
        let gone = self.etcd.retry(renew).await.map_err(explain).context("cannot keep the leases alive")?;
        match gone.iter().find(|lease| self.renewals.borrow().contains_key(lease)) {
            Some(LeaseId(id)) => bail!("the lease {id:x} has ended in etcd, and its keys are gone"),
            None => Ok(()),
        }
    }

    async fn verify(&self, store: &Store) -> Result<()> {
        let mut progress = Progress::new("Verifying etcd's keys", store.key_count());
        let essence = |kv: KeyValue| (kv.key, kv.value, kv.lease);
        let mut pages = Pages::new();
        while !pages.is_done() {
            let page = pages
                .read(&self.etcd, Revision(0))
                .await?
                .context("etcd has compacted its newest revision")?;
            progress.add(page.kvs.len());
            let is_equal = store.key_values(&page.range).map(essence).eq(page.kvs.into_iter().map(essence));
            ensure!(is_equal, "etcd differs from the cluster, in the keys from {:?} on", page.range.key);
        }
        progress.finish();

        let leases = store.lease_ttls().map(|(lease, _)| lease);
        let granted: BTreeMap<LeaseId, Life> = self.etcd.lives(leases).try_collect().await?;
        // etcd raises a short time to live to a minimum that depends on its election timeout.
        let lost = store.lease_ttls().find(|(lease, ttl)| granted[lease].granted_ttl < *ttl);
        ensure!(lost.is_none(), "etcd lacks the lease {:x}", lost.unwrap_or_default().0.0);
        Ok(())
    }
}

fn batches(mut kvs: &[KeyValue]) -> Vec<&[KeyValue]> {
    let mut batches = Vec::new();
    while !kvs.is_empty() {
        let mut bytes = 0;
        let fits = |kv: &&KeyValue| {
            bytes += kv.key.len() + kv.value.len();
            bytes <= BATCH_BYTES
        };
        let (batch, rest) = kvs.split_at(kvs.iter().take(BATCH_KEYS).take_while(fits).count().max(1));
        batches.push(batch);
        kvs = rest;
    }
    batches
}
