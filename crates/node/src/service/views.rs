//! Finds keys as they were at an old revision, and caches the latest of these views. The pages of one list
//! all ask for the same revision, and only the first should pay for it.
//!
//! A view holds the versions that have been replaced since its revision, which may be all the log. So the large ones share
//! one pool of memory. Nothing tells a view's size beforehand: a job is allowed what is free, and one that outgrows that
//! is run again once there is more. A read that outgrows the whole pool is refused. But most want only a page of
//! their range. So if a first try shows the view to be large, a read is given a listing of its keys, and comes back for those
//! that it looks at. The listing serves all pages of the list, and the small view of each page is dropped once that has been read.
//!
//! A view also counts against the [`MemoryShare`] of the client for which it is made, and is allowed no more than is free there.
//! A job is charged for what it has taken so far. Most take little of their allowance, and the client may need the rest.

use super::history::{History, LinkCache, Shortcut};
use super::outbox::Outbox;
use super::state::State;
use super::view_turns::{Asker, Free, Need, ViewTurns};
use super::{Context, Finished};
use crate::api::{Error, MemoryShare, Request};
use crate::config::Config;
use crate::job::Priority;
use crate::log::Replica;
use caulk_consensus::Time;
use caulk_kv::{self as kv, Command, Deletions, HistoricalView, Keys, Op, Revision, Rewind, Search, Store};
use caulk_storage::ReadError;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// A view keeps alive the versions in its range that have been replaced since it was made, at worst all of them. So
/// beyond the newest few, views are kept only while what they may be keeping alive adds up to no more than that many whole states.
const WHOLE_STATES_KEPT: usize = 4;
const MAX_KEPT: usize = 128;
/// Each has a copy of its range, which may be as long as a request.
const MAX_OUTGROWN: usize = 16;
const KEPT_UNUSED: Duration = Duration::from_secs(3);
/// A range with more keys than this is wide. Only one job at a time works on a wide one, which may take long and hold
/// much memory. The second job keeps it from delaying narrow ones.
const WIDE_KEYS: usize = 16_384;
const MAX_JOBS: usize = 2;
/// Besides those, for small pages. None is used while the log may have a bulky entry, for each job might decode that.
const MAX_PAGE_JOBS: usize = 8;
/// The most changes and keys in memory that the node's thread goes through in one step. Further views are left to jobs.
const VISITS_PER_STEP: usize = 32_768;
/// What any view counts for.
const VISITS_PER_VIEW: usize = 32;

/// The pool has this, and as much again for each four times this of the state.
const POOL_BYTES: u64 = 192 << 20;
/// A view that is no larger takes nothing from the pool.
const SMALL_BYTES: u64 = 4 << 20;
/// While calls hold this much in small views, one that has more than a trifle is refused, and does not wait for another.
const SMALL_POOL_BYTES: u64 = 64 << 20;
/// The most that is kept in small views that no call holds.
const IDLE_SMALL_BYTES: u64 = 64 << 20;
const TRIFLE_BYTES: u64 = 16 << 10;
/// A larger view is made only for a read that has had a listing, and still wants it.
const IO_UNITS_OF_FIRST_TRY: u64 = 32;
/// The same for an [`Extent::Page`].
const IO_UNITS_OF_FIRST_TRY_FOR_A_PAGE: u64 = 1;
/// What is free of a client's share counts in these steps, so that a job is not run again for each few bytes more.
const SHARE_STEP_BYTES: u64 = 16 << 20;

type Share = Arc<dyn MemoryShare>;

#[derive(Default)]
pub(super) struct ViewCache {
    /// In the order of their last use. A large one stays here for as long as any call has it.
    kept: Vec<Kept>,
    running: Vec<Wanted>,
    turns: ViewTurns,
    /// The jobs that have ended since the blocked reads were last tried.
    news: Vec<Wanted>,
    /// For the pages of listings. It goes with the last view.
    links: Option<LinkCache>,
    /// The sizes of the small views that jobs have made, and what calls held of them when this step began.
    small: Vec<Weak<u64>>,
    small_bytes_held: u64,
    /// The latest jobs that exceeded their allowances. That never goes out of date, and its call may wait long for another turn.
    outgrown: VecDeque<Wanted>,
    /// After a failure, the log is left to be repaired until this.
    retry_at: Time,
    visits_in_this_step: usize,
}

struct Kept {
    view: HistoricalView,
    weight: Weight,
    used: Time,
    /// It was made for a call that has yet to come for it.
    is_awaited: bool,
    /// In the share of that call's client.
    charge: Option<Box<dyn Send + Sync>>,
}

/// What a view keeps alive of the state from which it was made.
#[derive(Clone, Copy)]
struct Weight {
    /// Once all its keys have been replaced.
    most_bytes: u64,
    tree_bytes: u64,
    /// That of the state, when the view was taken from it. A page has none: it is taken from a listing.
    replaced_bytes: Option<u64>,
}

impl Weight {
    fn beside(self, state: Option<&State>) -> u64 {
        let since =
            state.zip(self.replaced_bytes).and_then(|(state, then)| state.replaced_bytes.checked_sub(then));
        since.map_or(self.most_bytes, |replaced| self.most_bytes.min(self.tree_bytes + replaced))
    }

    fn is_of_a_page(self) -> bool {
        self.replaced_bytes.is_none()
    }
}

/// The view that a job makes.
#[derive(Clone, PartialEq)]
struct Wanted {
    keys: Keys,
    revision: Revision,
    is_wide: bool,
    is_listing: bool,
    priority: Priority,
    allowance: u64,
}

impl Wanted {
    /// Whether it would be a small view even if all its keys had changed, to judge by the store's average key.
    fn seems_small(&self, store: &Store) -> bool {
        let bytes_per_key = store.memory_bytes() / store.count(&Keys::all()).max(1) as u64;
        !self.is_wide && store.count(&self.keys) as u64 * bytes_per_key <= SMALL_BYTES
    }
}

/// What it makes that from.
enum Start {
    Present(Rewind, Deletions),
    Listing(HistoricalView),
}

impl Start {
    /// `None` if the view is not worth a try, since its read `may_list` instead.
    fn search(self, wanted: &Wanted, may_list: bool) -> Option<Search> {
        let Wanted { ref keys, is_listing, allowance, .. } = *wanted;
        Some(match self {
            Start::Listing(listing) => Search::for_page(&listing, keys, allowance),
            Start::Present(rewind, deletions) if is_listing => {
                Search::new(rewind.into_listing(), &deletions, allowance)
            }
            Start::Present(rewind, _) if may_list && rewind.seems_larger_than(allowance) => return None,
            Start::Present(rewind, deletions) => Search::new(rewind, &deletions, allowance),
        })
    }
}

pub(super) struct Rewound {
    wanted: Wanted,
    /// `None` if it has outgrown its allowance.
    result: Result<Option<(HistoricalView, Weight)>, ReadError>,
    charge: Option<JobCharge>,
}

/// What a job holds of its client's share.
struct JobCharge {
    share: Share,
    bytes: u64,
    parts: Vec<Box<dyn Send + Sync>>,
    /// The job needed more than `bytes`, and meanwhile the client had taken that for something else.
    fell_short: bool,
}

impl JobCharge {
    fn new(share: Share) -> JobCharge {
        let parts = vec![share.clone().hold(SMALL_BYTES)];
        JobCharge { share, bytes: SMALL_BYTES, parts, fell_short: false }
    }

    /// Returns whether there was room.
    fn grow_to(&mut self, bytes: u64) -> bool {
        let more = bytes.saturating_sub(self.bytes).next_multiple_of(SMALL_BYTES);
        self.fell_short |= more > 0 && more > self.share.free_bytes();
        if more > 0 && !self.fell_short {
            self.parts.push(self.share.clone().hold(more));
            self.bytes += more;
        }
        !self.fell_short
    }
}

/// How much of its range a request is likely to look at.
#[derive(Clone, Copy)]
pub(super) enum Extent {
    Page,
    Whole,
}

impl Extent {
    /// A transaction may hold only a few views, so it is spared listings as long as can be.
    pub fn of(request: &Request) -> Extent {
        match request {
            Request::Kv { command: Command::Op(Op::Range(range)), .. } if range.limit > 0 => Extent::Page,
            _ => Extent::Whole,
        }
    }

    fn first_try_bytes(self, config: &Config) -> u64 {
        match self {
            Extent::Page => IO_UNITS_OF_FIRST_TRY_FOR_A_PAGE * config.io_unit_bytes,
            Extent::Whole => IO_UNITS_OF_FIRST_TRY * config.io_unit_bytes,
        }
    }
}

pub(super) enum Found {
    Ready(HistoricalView),
    /// Ask again when a job has finished, or more has been applied.
    Later,
    /// This node cannot read that part of the log just now.
    Unavailable,
    Refused(Error),
}

/// `held` are the views that the request has already. Without them it is never refused, which is for one that has taken
/// effect.
pub(super) fn find(
    keys: &Keys,
    revision: Revision,
    (asker, extent): (Asker, Extent),
    held: Option<&[HistoricalView]>,
    share: Option<&Share>,
    cx: &mut Context,
) -> Found {
    at_hand(keys, revision, held, cx)
        .map_or_else(|| make(keys, revision, (asker, extent), held, share, cx), Found::Ready)
}

/// The first half of [`find`]: a view that is cached, or that the changes in memory give.
pub(super) fn at_hand(
    keys: &Keys,
    revision: Revision,
    held: Option<&[HistoricalView]>,
    cx: &mut Context,
) -> Option<HistoricalView> {
    let state = cx.applier.state().filter(|state| state.store.revision() >= revision)?;
    let (store, cache) = (&state.store, &mut *cx.views);
    let listing = held.unwrap_or_default().iter().find(|view| view.lists(keys, revision));
    let (is_wide, may_list) = (store.count(keys) > WIDE_KEYS, held.is_some() && listing.is_none());
    let replaced_bytes = listing.is_none().then_some(state.replaced_bytes);
    let known = cache.kept.iter().position(|kept| kept.view.covers(keys, revision));
    let listed = || cache.kept.iter().position(|kept| may_list && kept.view.lists(keys, revision));
    let known = known.or_else(listed);
    let known = known.map(|at| cache.kept.remove(at)).map(|kept| (kept.view, kept.weight, kept.charge));
    let from_memory = || {
        let (recent, measured) = (cx.applier.recent(), if is_wide { 0 } else { store.count(keys) });
        let visits = cache.visits_in_this_step + VISITS_PER_VIEW + recent.count_after(revision) + measured;
        let view = (visits <= VISITS_PER_STEP).then(|| recent.rewind(store, keys, revision))??;
        cache.visits_in_this_step = visits;
        let most_bytes = if is_wide { store.bytes() } else { view.bytes() };
        let weight = Weight { most_bytes, tree_bytes: view.tree_bytes(), replaced_bytes };
        Some((view, weight, None))
    };
    let (view, weight, charge) = known.or_else(from_memory)?;
    cache.kept.push(Kept { view: view.clone(), weight, used: cx.now, is_awaited: false, charge });
    Some(view)
}

/// The second half: it starts a job for the view, if it can.
pub(super) fn make(
    keys: &Keys,
    revision: Revision,
    (asker, extent): (Asker, Extent),
    held: Option<&[HistoricalView]>,
    share: Option<&Share>,
    cx: &mut Context,
) -> Found {
    let Some(state) = cx.applier.state().filter(|state| state.store.revision() >= revision) else {
        return Found::Later;
    };
    let (store, cache) = (&state.store, &mut *cx.views);
    let listing = held.unwrap_or_default().iter().find(|view| view.lists(keys, revision));
    let (is_wide, may_list) = (store.count(keys) > WIDE_KEYS, held.is_some() && listing.is_none());
    let replaced_bytes = listing.is_none().then_some(state.replaced_bytes);
    let holds = held.unwrap_or_default().iter().map(small_bytes).sum::<u64>();
    if holds > TRIFLE_BYTES && cache.small_bytes_held > SMALL_POOL_BYTES {
        return Found::Refused(Error::Overloaded);
    }
    let mut wanted = Wanted {
        keys: keys.clone(),
        revision,
        is_wide,
        is_listing: false,
        priority: Priority::Client,
        allowance: u64::MAX,
    };
    let is_small_page =
        listing.is_some() && wanted.seems_small(store) && cache.too_little_for(&wanted).is_none();
    if is_small_page && state.bulky_entry_end <= cx.replica.trim().end {
        wanted.priority = Priority::Page;
    }
    if cache.running.iter().any(|job| job.revision == revision && job.keys.covers(keys)) {
        return Found::Later;
    }
    wanted.is_listing = may_list && cache.too_little_for(&wanted).is_some();
    let is_large = held.is_some() && cache.too_little_for(&wanted).is_some();
    let need = Need { asker, address: share.map(|share| share.address()), is_wide, is_large };
    let may_start = match wanted.priority {
        Priority::Page => cache.free_jobs(Priority::Page) > 0,
        _ => cache.turns.take(need, cache.free(), cx.now + cx.config.heartbeat_interval),
    };
    if !may_start {
        return Found::Later;
    }
    let Some(history) = History::of(cx).filter(|_| cx.now >= cx.views.retry_at) else {
        return Found::Unavailable;
    };
    let pool = pool_bytes(store);
    if let Some(held) = held {
        wanted.allowance = match cx.views.allowance(&wanted, held, pool, share, cx.out) {
            Ok(Some(allowance)) if may_list && !wanted.is_listing => {
                allowance.min(extent.first_try_bytes(cx.config))
            }
            // Or the jobs for pages, which follow each other closely, would always have claimed the pool.
            Ok(Some(_)) if is_small_page => SMALL_BYTES,
            Ok(Some(allowance)) => allowance,
            Ok(None) => return Found::Later,
            Err(error) => {
                let instead = listing.filter(|_| error == kv::Error::TooMuchChanged.into());
                return instead
                    .and_then(|it| it.as_last_resort(held))
                    .map_or(Found::Refused(error), Found::Ready);
            }
        };
    }
    wanted.keys = keys.detached();
    let start = match listing {
        Some(listing) => Start::Listing(listing.clone()),
        None => Start::Present(Rewind::new(store, keys, revision), state.deletions.clone()),
    };
    let shortcut = (listing.is_some() && !is_wide)
        .then(|| Shortcut::new(cx.views.links.get_or_insert_default(), revision));
    cx.views.running.push(wanted.clone());
    let mut charge = share.cloned().map(JobCharge::new);
    cx.out.spawn("rewind", wanted.priority, move |_| {
        let Some(search) = start.search(&wanted, may_list) else {
            return Finished::HistoricalView(Rewound { wanted, result: Ok(None), charge });
        };
        let result = history.rewind(search, shortcut, |search| {
            if let Some(charge) = &mut charge
                && !search.is_too_large()
                && !charge.grow_to(search.bytes())
            {
                search.allow_at_most(charge.bytes);
            }
        });
        let weigh = |view: &HistoricalView| Weight {
            most_bytes: view.bytes(),
            tree_bytes: view.tree_bytes(),
            replaced_bytes,
        };
        let result = result.map(|view| view.map(|view| (view.clone(), weigh(&view))));
        Finished::HistoricalView(Rewound { wanted, result, charge })
    });
    Found::Later
}

pub(super) fn pool_bytes(store: &Store) -> u64 {
    POOL_BYTES * (1 + store.memory_bytes() / (4 * POOL_BYTES))
}

fn pooled_bytes(view: &HistoricalView) -> u64 {
    if view.own_bytes() > SMALL_BYTES { view.own_bytes() } else { 0 }
}

fn small_bytes(view: &HistoricalView) -> u64 {
    view.own_bytes() - pooled_bytes(view)
}

impl ViewCache {
    pub fn jobs(&self) -> usize {
        self.running.len()
    }

    /// Whether a read that was told to wait for this view, and has no listing of it, need not even ask. Every job that ends wakes all
    /// such reads, and only one of them can have the next.
    pub fn has_nothing_for(&self, keys: &Keys, revision: Revision) -> bool {
        self.free_jobs(Priority::Client) == 0
            && !self.news.iter().any(|job| job.revision == revision && job.keys.covers(keys))
    }

    pub fn forget_news(&mut self) {
        self.news.clear();
    }

    fn free_jobs(&self, priority: Priority) -> usize {
        let most = if priority == Priority::Page { MAX_PAGE_JOBS } else { MAX_JOBS };
        most - self.running.iter().filter(|job| job.priority == priority).count()
    }

    fn free(&self) -> Free {
        Free {
            jobs: self.free_jobs(Priority::Client),
            wide: self.running.iter().all(|job| !job.is_wide),
            pool: self.running.iter().all(|job| job.allowance <= SMALL_BYTES),
        }
    }

    /// Call it once all who were woken have asked. Returns whether they must be woken again.
    pub fn forget_absent_askers(&mut self, now: Time) -> bool {
        // Otherwise they may not have asked.
        self.free_jobs(Priority::Client) > 0 && self.turns.forget_absent(now)
    }

    /// The largest allowance that this view has outgrown.
    fn too_little_for(&self, wanted: &Wanted) -> Option<u64> {
        let tried = self.outgrown.iter().filter(|job| {
            job.revision == wanted.revision && job.is_listing == wanted.is_listing && job.keys == wanted.keys
        });
        tried.map(|job| job.allowance).max()
    }

    /// What a job may spend on this view, or `None` if it must wait for room.
    fn allowance(
        &mut self,
        wanted: &Wanted,
        held: &[HistoricalView],
        pool: u64,
        share: Option<&Share>,
        out: &mut Outbox,
    ) -> Result<Option<u64>, Error> {
        let free_in_pool = |cache: &ViewCache| {
            let kept = cache.kept.iter().map(|kept| pooled_bytes(&kept.view));
            let running = cache.running.iter().map(|job| job.allowance).filter(|&bytes| bytes > SMALL_BYTES);
            kept.chain(running).fold(pool, u64::saturating_sub)
        };
        let free = |cache: &ViewCache| {
            let in_share = share.map_or(u64::MAX, |share| share.free_bytes());
            free_in_pool(cache).min(in_share - in_share % SHARE_STEP_BYTES)
        };
        let Some(too_little) = self.too_little_for(wanted) else {
            return Ok(Some(if self.turns.is_pool_awaited() { 0 } else { free(self) }.max(SMALL_BYTES)));
        };
        let held: u64 = held.iter().map(pooled_bytes).sum();
        if too_little.saturating_add(held) >= pool {
            return Err(kv::Error::TooMuchChanged.into());
        }
        if free(self) <= too_little {
            let is_idle =
                |kept: &mut Kept| pooled_bytes(&kept.view) > 0 && !kept.is_awaited && !kept.view.is_shared();
            // Their charges end at once.
            self.kept.extract_if(.., is_idle).for_each(|kept| out.discard(kept.view));
        }
        match free(self) {
            free if free > too_little => Ok(Some(free)),
            // Two that each held a part of the pool could wait for each other.
            _ if held > 0 => Err(Error::Overloaded),
            // Its client's share is taken up by other things than views, and those may last.
            _ if free_in_pool(self) == pool => Err(Error::Overloaded),
            _ => Ok(None),
        }
    }

    pub fn finish(
        &mut self,
        Rewound { mut wanted, result, charge }: Rewound,
        config: &Config,
        replica: &mut Replica,
    ) {
        if let Some(at) = self.running.iter().position(|job| *job == wanted) {
            self.news.push(self.running.remove(at));
        }
        self.turns.expect_all(replica.now());
        match result {
            Ok(Some((view, weight))) => {
                self.small.extend((small_bytes(&view) > 0).then(|| view.own_bytes_while_alive()));
                let charge = charge.map(|charge| charge.share.hold(view.own_bytes()));
                self.kept.push(Kept { view, weight, used: replica.now(), is_awaited: true, charge })
            }
            Ok(None) => {
                if let Some(charge) = charge.filter(|charge| charge.fell_short) {
                    wanted.allowance = charge.bytes;
                }
                self.outgrown.truncate(MAX_OUTGROWN - 1);
                self.outgrown.push_front(wanted);
            }
            Err(error) => {
                self.retry_at = replica.now() + config.heartbeat_interval;
                if let ReadError::Suspect(suspect) = error {
                    replica.handle_suspect(suspect);
                }
            }
        }
    }

    pub fn forget_unused(&mut self, state: Option<&State>, out: &mut Outbox, now: Time) {
        self.visits_in_this_step = 0;
        let has_been_read = |kept: &mut Kept| {
            kept.weight.is_of_a_page()
                && pooled_bytes(&kept.view) == 0
                && !kept.is_awaited
                && !kept.view.is_shared()
        };
        let pages = Vec::from_iter(self.kept.extract_if(.., has_been_read));
        if !pages.is_empty() {
            out.discard(pages);
        }
        if self.kept.is_empty()
            && self.running.is_empty()
            && let Some(links) = self.links.take()
        {
            out.discard(links);
        }
        self.small.retain(|bytes| bytes.strong_count() > 0);
        let alive: u64 = self.small.iter().filter_map(Weak::upgrade).map(|bytes| *bytes).sum();
        let idle = self.kept.iter().filter(|kept| !kept.view.is_shared()).map(|kept| small_bytes(&kept.view));
        let mut idle: u64 = idle.sum();
        self.small_bytes_held = alive.saturating_sub(idle);
        if idle > IDLE_SMALL_BYTES {
            let oldest = self.kept.extract_if(.., |kept| {
                let bytes = small_bytes(&kept.view);
                let goes = idle > IDLE_SMALL_BYTES && bytes > 0 && !kept.view.is_shared();
                idle = idle.saturating_sub(if goes { bytes } else { 0 });
                goes
            });
            out.discard(Vec::from_iter(oldest));
        }
        let (mut bytes, state_bytes) = (0, state.map_or(0, |state| state.store.bytes()));
        let worth_keeping = self.kept.iter().rev().take(MAX_KEPT).enumerate().take_while(|(newer, kept)| {
            bytes += kept.weight.beside(state);
            let has_room = *newer < WHOLE_STATES_KEPT || bytes <= WHOLE_STATES_KEPT as u64 * state_bytes;
            has_room && now < kept.used + KEPT_UNUSED
        });
        let gone = self.kept.len() - worth_keeping.count();
        if gone > 0 {
            let is_in_use = |kept: &Kept| pooled_bytes(&kept.view) > 0 && kept.view.is_shared();
            let (in_use, unused): (Vec<_>, Vec<_>) = self.kept.drain(..gone).partition(is_in_use);
            self.kept.splice(..0, in_use.into_iter().map(|kept| Kept { used: now, ..kept }));
            if !unused.is_empty() {
                out.discard(unused);
            }
        }
    }

    pub fn forget_all(&mut self, out: &mut Outbox) {
        out.discard(std::mem::take(&mut self.kept));
    }

    pub fn deadline(&self) -> Time {
        self.kept.iter().map(|kept| kept.used + KEPT_UNUSED).fold(Time::MAX, Time::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::ClientAddress;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    /// It gets nothing back.
    struct Free(AtomicU64);

    impl MemoryShare for Free {
        fn address(&self) -> ClientAddress {
            ClientAddress([0; 16])
        }

        fn free_bytes(&self) -> u64 {
            self.0.load(Relaxed)
        }

        fn hold(self: Arc<Self>, bytes: u64) -> Box<dyn Send + Sync> {
            self.0.fetch_sub(bytes, Relaxed);
            Box::new(())
        }
    }

    fn share_with(free: u64) -> Share {
        Arc::new(Free(free.into()))
    }

    #[test]
    fn a_job_is_charged_for_what_it_has_taken_and_stops_if_its_client_has_taken_the_rest() {
        let share = share_with(200 << 20);
        let mut charge = JobCharge::new(share.clone());
        assert!(charge.grow_to(1 << 20) && share.free_bytes() == 196 << 20);
        assert!(charge.grow_to(9 << 20) && share.free_bytes() == 188 << 20);
        let _streams = share.clone().hold(180 << 20);
        assert!(charge.grow_to(20 << 20) && !charge.grow_to(21 << 20));
        assert_eq!((charge.bytes, share.free_bytes()), (20 << 20, 0));
    }

    #[test]
    fn a_view_is_allowed_no_more_than_is_free_in_its_clients_share() {
        let (keys, revision) = (Keys::default(), Revision(1));
        let wanted = Wanted {
            keys,
            revision,
            is_wide: false,
            is_listing: false,
            priority: Priority::Client,
            allowance: 64 << 20,
        };
        let mut cache = ViewCache::default();
        let allowance = |cache: &mut ViewCache, free| {
            let share: Share = share_with(free);
            cache.allowance(&wanted, &[], POOL_BYTES, Some(&share), &mut Outbox::default())
        };
        assert_eq!(allowance(&mut cache, 0), Ok(Some(SMALL_BYTES)));
        cache.outgrown.push_back(wanted.clone());
        assert_eq!(allowance(&mut cache, u64::MAX), Ok(Some(POOL_BYTES)));
        assert_eq!(allowance(&mut cache, 100 << 20), Ok(Some(96 << 20)));
        assert_eq!(allowance(&mut cache, 70 << 20), Err(Error::Overloaded));
    }
}
