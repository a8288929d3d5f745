//! A copy, in memory, of a cluster that is still in use.
//!
//! One rule keeps the copy exact. A watch of every key brings it from revision to revision, and each page of keys is
//! read at the revision that the watch has reached. So whatever has been copied so far is as the cluster had it at
//! that revision, and since the revision is always recent, a compaction during a long copy does no harm.
//!
//! Leases have no revisions and no watch. They are listed, and looked up when a key names one that is not known.
//! A client may also revoke a lease and grant its id again, for another time. Such a lease is then either empty, or
//! named by a later put, so those two kinds are looked up once more.
//!
//! All that holds only while the connection lasts. An etcd that has restarted may have lost writes and used their revisions
//! again, or lost leases, and no watch shows it. So after each break the whole copy is verified again.

use super::pages::{Page, Pages};
use super::progress::Progress;
use super::remote::{self, Life, PATIENCE, Remote};
use anyhow::{Context, Result, anyhow, bail, ensure};
use caulk_node::kv::{KeyValue, LeaseId, Revision, Store};
use caulk_server::proto::etcdserverpb::WatchResponse;
use caulk_server::proto::mvccpb::{Event, event::EventType};
use futures_util::TryStreamExt;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;
use tonic::Streaming;

/// The most keys in an error.
const KEYS_NAMED: usize = 20;

pub struct Mirror {
    source: Remote,
    store: Store,
    /// Every change up to this one has been applied.
    revision: Revision,
    watch: Streaming<WatchResponse>,
    /// The [`Remote::connection`] when the watch was asked for. On a member that has been left, it may stay silent.
    watched_over: u64,
    /// The [`Remote::connection`] over which the copy was verified, unless the watch has broken since.
    verified_over: Option<u64>,
    /// The last revision that put a key, or deleted one that had no lease.
    last_write: Revision,
    /// The leases of the keys that were put, and of those that were deleted, since the last [`Mirror::refresh`].
    put_on: BTreeSet<LeaseId>,
    deleted_from: BTreeSet<LeaseId>,
    /// For each lease, [`Life::lasts_until`] as of when it was last looked up.
    lasts_until: BTreeMap<LeaseId, Instant>,
}

/// The source has compacted changes before they could be copied, or its history is no longer the copy's. Only a new
/// copy can help.
#[derive(Debug)]
pub struct Overtaken;

impl std::fmt::Display for Overtaken {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("the source has had changes that can no longer be copied; run this again")
    }
}

/// What has happened at the source since a snapshot.
pub enum Since {
    /// A client has changed something.
    Written,
    /// Nothing, but that these leases have ended, each at a time when it may have run out. No watch
    /// shows a renewal, so any of them may have been revoked all the same.
    Ended(Vec<LeaseId>),
}

impl Mirror {
    /// Copies every key and lease, and then reads the keys a second time to check the copy.
    pub async fn copy(source: Remote) -> Result<Mirror> {
        let verified_over = Some(source.connection());
        let revision = source.revision().await?;
        ensure!(
            revision <= Revision::HIGHEST_ASKED,
            "its revision, {}, is too high to go on from",
            revision.0
        );
        let watched_over = source.connection();
        let watch = source.watch(Revision(revision.0 + 1)).await?;
        let (store, put_on, deleted_from, lasts_until) = Default::default();
        let mut mirror = Mirror {
            source,
            store,
            revision,
            watch,
            watched_over,
            verified_over,
            last_write: revision,
            put_on,
            deleted_from,
            lasts_until,
        };

        let leases = mirror.source.lease_ids().await?;
        let mut progress = Progress::new("Reading leases", leases.len() as u64);
        for batch in leases.chunks(4 * remote::CONCURRENCY) {
            mirror.look_up(batch.iter().copied()).await?;
            mirror.catch_up().await?;
            progress.add(batch.len());
        }
        progress.finish();

        mirror.for_each_page("Reading keys", async |mirror, page| mirror.put(&page.kvs).await).await?;
        mirror.verify_keys(true).await?;
        Ok(mirror)
    }

    /// A difference is our own mistake if the copy `is_new`, and has been made without a break.
    async fn verify_keys(&mut self, is_new: bool) -> Result<()> {
        let compare = async |mirror: &mut Mirror, Page { range, kvs, .. }: Page| {
            let is_equal = mirror.store.key_values(&range).eq(kvs);
            ensure!(is_equal || is_new && mirror.is_unbroken(), Overtaken);
            ensure!(is_equal, "the copy differs from its source, in the keys from {:?} on", range.key);
            Ok(())
        };
        self.for_each_page("Verifying keys", compare).await
    }

    fn is_unbroken(&self) -> bool {
        self.verified_over == Some(self.source.connection())
    }

    async fn verify_after_break(&mut self) -> Result<()> {
        while !self.is_unbroken() {
            self.verified_over = Some(self.source.connection());
            // The old one may hold news of another history that has yet to be read.
            self.watch_again().await?;
            self.catch_up().await?;
            self.look_up_again(self.store.lease_ttls().map(|it| it.0).collect()).await?;
            self.verify_keys(false).await?;
        }
        Ok(())
    }

    async fn for_each_page(
        &mut self,
        step: &'static str,
        visit: impl AsyncFn(&mut Mirror, Page) -> Result<()>,
    ) -> Result<()> {
        let mut progress = Progress::new(step, self.source.key_count(Revision(0)).await?);
        let mut pages = Pages::new();
        while !pages.is_done() {
            let Some(page) = pages.read(&self.source, self.revision).await? else {
                self.catch_up().await?;
                continue;
            };
            let current = page.current;
            progress.add(page.kvs.len());
            visit(self, page).await?;
            self.advance_to(current).await?;
        }
        progress.finish();
        Ok(())
    }

    /// Brings keys and leases up to date.
    pub async fn refresh(&mut self) -> Result<()> {
        let listed = loop {
            self.verify_after_break().await?;
            let listed = BTreeSet::from_iter(self.source.lease_ids().await?);
            self.look_up(listed.iter().copied()).await?;
            self.catch_up().await?;
            if self.is_unbroken() {
                break listed;
            }
        };
        // One that still has keys was granted after the listing.
        let ended: Vec<_> = self.store.empty_leases().filter(|lease| !listed.contains(lease)).collect();
        for lease in ended {
            self.store.forget_lease(lease);
            self.lasts_until.remove(&lease);
        }
        self.check_for_lost_leases(&listed)?;
        self.deleted_from.clear();
        let put_on = std::mem::take(&mut self.put_on);
        self.look_up_again(put_on.into_iter().filter(|&lease| self.store.has_lease(lease)).collect()).await
    }

    /// Keys whose lease has gone stay at the source for ever. No store of ours can hold them so, and to drop them is not ours
    /// to decide.
    fn check_for_lost_leases(&self, listed: &BTreeSet<LeaseId>) -> Result<()> {
        let leases = self.store.lease_ttls().map(|it| it.0);
        let mut lost =
            BTreeSet::from_iter(leases.filter(|it| !listed.contains(it) && !self.put_on.contains(it)));
        self.store.empty_leases().for_each(|lease| _ = lost.remove(&lease));
        if lost.is_empty() {
            return Ok(());
        }
        let every_key = remote::every_key();
        let left = self.store.key_values(&every_key).filter(|kv| lost.contains(&kv.lease));
        bail!(
            "the source has keys whose leases it has lost, so they never expire. Delete them or put them again, and run this \
             again. The first are {:?}",
            Vec::from_iter(left.take(KEYS_NAMED).map(|kv| kv.key))
        )
    }

    /// The cluster as it is now. It costs nothing more than a [`Mirror::refresh`].
    pub async fn snapshot(&mut self) -> Result<Store> {
        self.refresh().await?;
        let mut store = self.store.clone();
        store.detach_from_log(self.revision);
        Ok(store)
    }

    pub fn source(&self) -> &Remote {
        &self.source
    }

    /// Checks the last `snapshot` for what a watch cannot show: that no key is missing, and that no empty lease was
    /// granted again for another time. If one was, this corrects the mirror and returns false.
    pub async fn confirm(&mut self, snapshot: &Store) -> Result<bool> {
        let (source, revision, copied) = (self.source.clone(), snapshot.revision(), snapshot.key_count());
        let (count, ()) = tokio::try_join!(
            source.key_count(revision),
            self.look_up_again(snapshot.empty_leases().collect())
        )
        .map_err(|error| {
            if error.to_string().ends_with("has been compacted") { anyhow!(Overtaken) } else { error }
        })?;
        ensure!(count == copied || self.is_unbroken(), Overtaken);
        ensure!(
            count == copied,
            "the copy has {copied} keys at revision {}, and its source {count}",
            revision.0
        );
        Ok(self.store.lease_ttls().eq(snapshot.lease_ttls()))
    }

    /// Looks for changes since the last `snapshot`. A lease that has ended before it could run out was revoked.
    pub async fn since(&mut self, snapshot: &Store) -> Result<Since> {
        let listed = loop {
            self.verify_after_break().await?;
            self.catch_up().await?;
            let listed = BTreeSet::from_iter(self.source.lease_ids().await?);
            if self.is_unbroken() {
                break listed;
            }
        };
        let is_new_or_in_use =
            |lease: &LeaseId| !snapshot.has_lease(*lease) || self.deleted_from.contains(lease);
        let ended =
            Vec::from_iter(snapshot.lease_ttls().map(|it| it.0).filter(|lease| !listed.contains(lease)));
        let now = Instant::now();
        let was_revoked = |lease| self.lasts_until.get(lease).is_some_and(|&until| now < until);
        let is_written = self.last_write > snapshot.revision()
            || !self.store.lease_ttls().eq(snapshot.lease_ttls())
            || listed.iter().any(is_new_or_in_use)
            || ended.iter().any(was_revoked);
        if is_written {
            return Ok(Since::Written);
        }
        // A lease that has ended has taken its keys with it. One that etcd has lost since the snapshot has not.
        if !ended.is_empty() {
            self.catch_up().await?;
            self.check_for_lost_leases(&listed)?;
        }
        Ok(Since::Ended(ended))
    }

    async fn catch_up(&mut self) -> Result<()> {
        let current = self.source.revision().await?;
        ensure!(
            current >= self.revision,
            "the source's revision has fallen from {} to {}, so it was restored or is another cluster; run this again",
            self.revision.0,
            current.0
        );
        self.advance_to(current).await
    }

    /// Every revision changes some key, so the watch is sure to have news of `target`.
    async fn advance_to(&mut self, target: Revision) -> Result<()> {
        let mut heard = Instant::now();
        while self.revision < target {
            if self.watched_over != self.source.connection() {
                self.watch_again().await?;
            }
            let message =
                tokio::time::timeout(PATIENCE.saturating_sub(heard.elapsed()), self.watch.message()).await;
            match message.ok().filter(|_| heard.elapsed() < PATIENCE).context("the watch brings no news")? {
                Ok(Some(news)) if news.compact_revision > 0 => {
                    bail!(Overtaken)
                }
                Ok(Some(news)) if news.canceled => bail!("the watch was cancelled: {}", news.cancel_reason),
                Ok(Some(news)) if news.events.is_empty() => {}
                Ok(Some(news)) => {
                    self.apply(news.events).await?;
                    heard = Instant::now();
                }
                Err(error) if !remote::is_passing(&error) => return Err(remote::explain(error)),
                Ok(None) | Err(_) => {
                    self.verified_over = None;
                    remote::pause().await;
                    self.watch_again().await?;
                }
            }
        }
        Ok(())
    }

    async fn watch_again(&mut self) -> Result<()> {
        self.watched_over = self.source.connection();
        self.watch = self.source.watch(Revision(self.revision.0 + 1)).await?;
        Ok(())
    }

    async fn apply(&mut self, events: Vec<Event>) -> Result<()> {
        self.look_up(events.iter().filter_map(|event| Some(LeaseId(event.kv.as_ref()?.lease)))).await?;
        for event in events {
            let is_deletion = event.r#type() == EventType::Delete;
            let kv = KeyValue::from(event.kv.context("an event has no key")?);
            let (last, next) = (self.revision.0, kv.mod_revision.0);
            // Some releases of etcd leave out a deletion at the very revision of a compaction.
            ensure!(next <= last + 1, Overtaken);
            ensure!(next >= last, "the watch went from revision {last} to {next}; run this again");
            self.revision = kv.mod_revision;
            if !is_deletion {
                self.insert(&kv)?;
                self.put_on.insert(kv.lease);
            } else if let Some(lease) = self.store.import_deletion(&kv.key) {
                self.deleted_from.insert(lease);
                continue;
            }
            self.last_write = self.revision;
        }
        Ok(())
    }

    async fn put(&mut self, kvs: &[KeyValue]) -> Result<()> {
        self.look_up(kvs.iter().map(|kv| kv.lease)).await?;
        kvs.iter().try_for_each(|kv| self.insert(kv))
    }

    fn insert(&mut self, kv: &KeyValue) -> Result<()> {
        self.store.import_key(kv).map_err(|_| anyhow!("the key {:?} makes no sense", kv.key))
    }

    /// Copies those that are not known yet. One that has just ended gets the shortest life, so that its keys go as
    /// they do at the source.
    async fn look_up(&mut self, leases: impl Iterator<Item = LeaseId>) -> Result<()> {
        let unknown: BTreeSet<_> =
            leases.filter(|&lease| lease.0 != 0 && !self.store.has_lease(lease)).collect();
        let lives: Vec<_> = self.source.lives(unknown).try_collect().await?;
        lives.into_iter().for_each(|(lease, life)| self.note(lease, life));
        Ok(())
    }

    /// One that has ended meanwhile is left as it was.
    async fn look_up_again(&mut self, leases: Vec<LeaseId>) -> Result<()> {
        let lives: Vec<_> = self.source.lives(leases).try_collect().await?;
        lives
            .into_iter()
            .filter(|(_, life)| life.granted_ttl > 0)
            .for_each(|(lease, life)| self.note(lease, life));
        Ok(())
    }

    fn note(&mut self, lease: LeaseId, life: Life) {
        self.store.import_lease(lease, life.granted_ttl);
        self.lasts_until.insert(lease, life.lasts_until);
    }
}
