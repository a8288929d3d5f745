//! The node, as the tasks that serve clients see it.
//!
//! They may run on another thread than the node, which blocks in every sync. What is asked of it goes through a
//! mailbox; what it says about itself is published, and so can be read while it is stuck.
//!
//! A busy node takes thousands of steps a second, and its whole status would be a twentieth of their cost. So each step
//! publishes only a [`Headline`]. The status is renewed when somebody wants it, and now and then in case the node sticks.

mod disk_record;
mod founding;
pub(crate) mod mailbox;
mod replies;
mod unread;
mod waking;
mod watch;

pub(crate) use replies::ReplySender;
pub use waking::Audience;
pub(crate) use watch::Watcher;
pub use watch::{WatchReceiver, WatchSender};

use crate::admission::{Ageing, Refusals};
use crate::metrics::Metrics;
use crate::settings::Roster;
use caulk_node::kv::{Credential, Revision, WatchRequest, WatchResponse};
use caulk_node::{
    Done, Error, Founding, FoundingError, Headline, Introduction, Member, MemberStatus, Origin, Overload,
    OverloadCause, RecoverError, RecoverReply, RecoverStep, Reply, Request, RequestId, State, Status,
    StreamId, Tenure,
};
use mailbox::Mailbox;
use parking_lot::Mutex;
use replies::{Replies, ReplyReceiver};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Poll, ready};
use std::time::{Duration, Instant};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Requests that may wait for the node at once. The node has tighter bounds for those that it has seen.
const MAX_WAITING: usize = 32_768;
/// The same for the requests of watch streams and Tails. They take turns, so a flood of them makes no step long.
const MAX_WATCH_REQUESTS: usize = 2048;
/// An idle node steps every second or so. One that has been silent this long is stuck, in its disk or in its work.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// How often a node that is stuck is looked at.
const STUCK_CHECK_EVERY: Duration = Duration::from_millis(250);
/// A step that has waited this long for the disk is logged. It is half of the default election timeout.
const LONG_DISK_WAIT: Duration = Duration::from_millis(500);
/// How long a reader of the status waits for the step that is under way, before it makes do with an older status.
const STATUS_PATIENCE: Duration = Duration::from_millis(50);

tokio::task_local! {
    /// Set within [`abandoned`].
    static IS_ABANDONED: ();
}

/// Runs the rest of a call whose client has gone. The node is told so, for each request that the call waits for.
pub(crate) async fn abandoned<T>(call: impl Future<Output = T>) -> T {
    IS_ABANDONED.scope((), call).await
}

pub(crate) fn is_abandoned() -> bool {
    IS_ABANDONED.try_get().is_ok()
}

#[derive(Clone)]
pub struct Handle(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub inbox: Mailbox<Input>,
    pub outbox: Mailbox<Delivery>,
    pub metrics: Arc<Metrics>,
    refusals: Arc<Refusals>,
    ageing: Arc<Ageing>,
    /// They are not in the log. Each member tells its own in the handshake.
    client_urls: Mutex<BTreeMap<u32, Vec<String>>>,
    client_urls_changed: Notify,
    pub peers_changed: Notify,
    keepsake: std::sync::OnceLock<Arc<crate::host::Keepsake>>,
    published: Mutex<Published>,
    status_renewed: Notify,
    /// Rings while the node [is hung](Published::is_hung), and ends the streams that wait for it.
    hung: Arc<Notify>,
    /// Set as a clean stop begins. Each call that has a key in the queue of a lock holds a receiver.
    pub stopping: tokio::sync::watch::Sender<bool>,
    /// Set at the end of a clean stop, once it has nothing else to wait for.
    pub ends_streams: tokio::sync::watch::Sender<bool>,
    /// Each stream of watches holds a receiver.
    pub open_watches: tokio::sync::watch::Sender<()>,
    pub is_removed: tokio::sync::watch::Sender<bool>,
    pub has_listened: tokio::sync::watch::Sender<bool>,
    pub fsync_window: Duration,
    me: Member,
    room: Arc<Semaphore>,
    watch_room: Arc<Semaphore>,
    replies: Arc<Replies>,
    streams: AtomicU64,
}

struct Published {
    status: Status,
    /// The node has taken a step since it made `status`.
    is_stale: bool,
    /// When the node was asked to renew `status`, if it has not done so yet.
    wanted_at: Option<Instant>,
    headline: Headline,
    header_info: HeaderInfo,
    /// When the last step ended.
    at: Instant,
    /// The total of the node's waits for the disk, at that time.
    disk_wait: Duration,
    /// When the node last heard from a leader, or as the leader from a majority. Until it has, when it started.
    led_at: Option<Instant>,
    /// It has been silent for as long as a call may wait. Its own timeouts cannot fire, since they are part of a step.
    is_hung: bool,
}

/// The node has not finished a step for long.
struct Stall {
    lasted: Duration,
    in_disk: bool,
}

impl std::fmt::Display for Stall {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match (self.in_disk, self.lasted.as_secs()) {
            (true, seconds) => write!(f, "The node has waited {seconds} s for its disk."),
            (false, seconds) => write!(f, "The node has been busy for {seconds} s, and not with its disk."),
        }
    }
}

/// What every response's header needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeaderInfo {
    /// Zero while the node is opening its disk, or is blank.
    pub cluster_id: u64,
    /// etcd's id for this node. It depends on `cluster_id`.
    pub member_id: u64,
    /// Never goes back in one process.
    pub term: u32,
    /// For answers that do not come from the store. It never goes back, even across a restart, and so is `None` until
    /// the node has caught up with a leader.
    pub revision: Option<Revision>,
    /// The node has opened its disk. Until then the status is the server's, and a long silence is no sign of trouble.
    pub has_started: bool,
    pub has_leader: bool,
    /// See [`Status::auth_enabled`]. It may be out of date, so it never decides whether a client sees a key.
    pub auth_enabled: bool,
}

/// etcd's id for a member. It is never zero, and is below 2^63, because some clients keep it in a signed number.
pub(crate) fn member_id(cluster: u64, member: Member, tenure: Tenure) -> u64 {
    xxh3_64_with_seed(&u32::from(member).to_le_bytes(), cluster ^ u64::from(tenure.0)) >> 1 | 1
}

/// The same for one of a list of members.
pub(crate) fn id_of(cluster: u64, member: &MemberStatus) -> u64 {
    member_id(cluster, Member::at(&member.address), member.tenure)
}

/// For the node's thread.
pub(crate) enum Input {
    Request(RequestId, Credential, Origin, Request, ReplySender, OwnedSemaphorePermit),
    Abandoned(RequestId),
    WatchOpened(StreamId, Watcher),
    Watch(StreamId, WatchRequest, OwnedSemaphorePermit),
    WatchSent(StreamId, u64),
    WatchClosed(StreamId),
    Founding(Box<Founding>, oneshot::Sender<Result<Introduction, FoundingError>>),
    /// With whether the caller has shown that it is an administrator.
    Recover(RecoverStep, bool, oneshot::Sender<Result<RecoverReply, RecoverError>>),
    Done(Done),
    /// Somebody waits for [`Handle::publish_status`].
    StatusWanted,
    DiskRecord(caulk_node::DiskRecord),
    VerifyAnew(oneshot::Sender<Option<u64>>),
    AnnounceStop,
    TransferLeadership,
    EndWatches,
    Stop,
}

/// For a client's task.
pub(crate) enum Delivery {
    Reply(ReplySender, Result<Reply, Error>),
    Watch(Watcher, Result<WatchResponse, Error>, u64),
}

impl Handle {
    pub(crate) fn new(roster: &Roster) -> Handle {
        let me = Member::at(&roster.address.to_string());
        let seed = |(name, address)| MemberStatus { name, address, ..MemberStatus::default() };
        let status = Status {
            name: roster.name.clone(),
            role: if roster.is_keeper { caulk_node::Role::Keeper } else { caulk_node::Role::Follower },
            members: roster.seeds().into_iter().map(seed).collect(),
            address: roster.address.to_string(),
            detail: "Starting: it is reading and verifying its disk.".into(),
            ..Status::default()
        };
        let header_info =
            HeaderInfo { member_id: member_id(0, me, Tenure::default()), ..HeaderInfo::default() };
        let metrics = Arc::<Metrics>::default();
        Handle(Arc::new(Shared {
            inbox: Mailbox::default(),
            outbox: Mailbox::default(),
            refusals: Arc::new(Refusals::new(metrics.clone())),
            ageing: Arc::default(),
            fsync_window: roster.fsync_window,
            metrics,
            client_urls: Mutex::new([(me.into(), roster.client_urls.clone())].into()),
            client_urls_changed: Notify::new(),
            peers_changed: Notify::new(),
            keepsake: Default::default(),
            published: Mutex::new(Published {
                status,
                is_stale: false,
                wanted_at: None,
                headline: Headline::default(),
                header_info,
                at: Instant::now(),
                disk_wait: Duration::ZERO,
                led_at: Some(Instant::now()),
                is_hung: false,
            }),
            status_renewed: Notify::new(),
            hung: Arc::default(),
            stopping: Default::default(),
            ends_streams: Default::default(),
            open_watches: Default::default(),
            is_removed: Default::default(),
            has_listened: Default::default(),
            me,
            room: Arc::new(Semaphore::new(MAX_WAITING)),
            watch_room: Arc::new(Semaphore::new(MAX_WATCH_REQUESTS)),
            replies: Arc::default(),
            streams: AtomicU64::new(1),
        }))
    }

    /// Dropping the future does not withdraw the request. Finishing it within [`abandoned`] may.
    pub async fn request(&self, credential: Credential, request: Request) -> Result<Reply, Error> {
        self.request_from(Origin::default(), credential, request).await
    }

    /// The same, for a client's connection. It asks at once, so that the future need not have room for the request.
    pub fn request_from(
        &self,
        origin: Origin,
        credential: Credential,
        request: Request,
    ) -> impl Future<Output = Result<Reply, Error>> {
        self.request_with(self.place_in_inbox(), origin, credential, request)
    }

    pub(crate) fn place_in_inbox(&self) -> Result<OwnedSemaphorePermit, Error> {
        self.0.room.clone().try_acquire_owned().map_err(|_| Error::Overloaded)
    }

    /// The same for a stream's request that may wait in the node, as a Tail's does. Thousands may come at once, so they take turns.
    pub(crate) async fn turn_of_a_stream(&self) -> Result<OwnedSemaphorePermit, Error> {
        tokio::select! {
            biased;
            Ok(permit) = self.0.watch_room.clone().acquire_owned() => Ok(permit),
            () = self.0.hung.notified() => Err(Error::TimedOut),
        }
    }

    pub(crate) fn request_with(
        &self,
        permit: Result<OwnedSemaphorePermit, Error>,
        origin: Origin,
        credential: Credential,
        request: Request,
    ) -> impl Future<Output = Result<Reply, Error>> {
        let (posted, mut has_told) = (self.post(permit, origin, credential, request), false);
        poll_fn(move |context| {
            let reply = match &posted {
                Ok(reply) => {
                    if is_abandoned() && !std::mem::replace(&mut has_told, true) {
                        self.0.inbox.post_quietly(Input::Abandoned(reply.id));
                    }
                    ready!(reply.poll(context))
                }
                Err(refusal) => Err(refusal.clone()),
            };
            if matches!(reply, Err(Error::Overloaded)) {
                self.0.refusals.shed(OverloadCause::Requests, None);
            }
            Poll::Ready(reply)
        })
    }

    fn post(
        &self,
        permit: Result<OwnedSemaphorePermit, Error>,
        origin: Origin,
        credential: Credential,
        request: Request,
    ) -> Result<ReplyReceiver<'_>, Error> {
        // A removed member's state will never change again, and nor will the users in it.
        let may_be_stale = matches!(request, Request::Kv { serializable: true, .. });
        if self.is_stuck() || may_be_stale && self.0.published.lock().status.removed {
            return Err(Error::NoLeader);
        }
        let permit = permit?;
        let (reply_to, reply) = self.0.replies.open();
        self.0.inbox.post(Input::Request(reply.id, credential, origin, request, reply_to, permit));
        Ok(reply)
    }

    /// Answers in every state, also while the node is opening or its disk hangs.
    pub async fn status(&self) -> Status {
        let renewed = self.0.status_renewed.notified();
        if let Some(wanted_at) = self.ask_for_status() {
            let _ = tokio::time::timeout_at((wanted_at + STATUS_PATIENCE).into(), renewed).await;
        }
        let mut status = {
            let published = self.0.published.lock();
            // The quota's alarm goes by the size, and must be no older than an answer that this node has given.
            let Headline { revision, state_bytes, .. } = published.headline;
            Status { revision, state_bytes, ..published.status.clone() }
        };
        // What a person must do about a loss or an empty directory is the same for a node that was removed.
        if status.removed && !matches!(status.state, State::Blank | State::Lost) {
            status.state = State::Removed;
        }
        for member in &mut status.members {
            member.client_urls = self.client_urls(Member::at(&member.address));
        }
        for keeper in &mut status.keepers {
            keeper.client_urls = self.client_urls(Member::at(&keeper.address));
        }
        status.overloads = self.0.refusals.overloads();
        if let Some(stall) = self.stall() {
            status.takes_writes = false;
            // The others have probably elected another by now, and this node could not know.
            if status.role == caulk_node::Role::Leader {
                (status.role, status.leader) = (caulk_node::Role::Follower, None);
            }
            status.detail = format!("{stall} Before that: {}", status.detail);
            status.disk_hangs = stall.in_disk;
            if !stall.in_disk {
                status.overloads.push(Overload { cause: OverloadCause::Work, source: None });
            }
            if status.state == State::Serving {
                status.state = State::Waiting;
            }
        }
        status
    }

    /// Returns since when a new status has been wanted, or `None` if the last is up to date.
    fn ask_for_status(&self) -> Option<Instant> {
        let mut published = self.0.published.lock();
        if published.is_stale && published.wanted_at.is_none() {
            published.wanted_at = Some(Instant::now());
            self.0.inbox.post(Input::StatusWanted);
        }
        published.wanted_at
    }

    pub fn header_info(&self) -> HeaderInfo {
        let known = self.0.published.lock().header_info;
        // A node whose disk hangs takes no step, and so would never take back that it has a leader.
        HeaderInfo { has_leader: known.has_leader && !self.is_stuck(), ..known }
    }

    pub(crate) fn name_and_address(&self) -> String {
        let Status { name, address, .. } = &self.0.published.lock().status;
        format!("{name} at {address}")
    }

    /// Empty until this node has reached the member, or a peer that has.
    pub(crate) fn client_urls(&self, member: Member) -> Vec<String> {
        self.0.client_urls.lock().get(&member.into()).cloned().unwrap_or_default()
    }

    pub(crate) fn set_client_urls(&self, member: Member, urls: Vec<String>) {
        self.0.client_urls.lock().insert(member.into(), urls);
        self.0.client_urls_changed.notify_one();
    }

    /// Those that an earlier process or a peer knew. A member's own word comes first.
    pub(crate) fn recall_client_urls(&self, mut earlier: BTreeMap<u32, Vec<String>>) {
        let mut known = self.0.client_urls.lock();
        earlier.append(&mut known);
        *known = earlier;
        self.0.client_urls_changed.notify_one();
    }

    pub(crate) fn all_client_urls(&self) -> BTreeMap<u32, Vec<String>> {
        self.0.client_urls.lock().clone()
    }

    pub(crate) async fn client_urls_changed(&self) {
        self.0.client_urls_changed.notified().await
    }

    pub fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    pub(crate) fn refusals(&self) -> &Arc<Refusals> {
        &self.0.refusals
    }

    /// Returns once any cluster that has a member at this node's address, and can reach it, has called.
    pub(crate) async fn has_listened(&self) {
        let _ = self.0.has_listened.subscribe().wait_for(|&has_listened| has_listened).await;
    }

    pub(crate) fn ageing(&self) -> &Arc<Ageing> {
        &self.0.ageing
    }

    /// As of the node's last step. It is false while the node is opening, so only [`Handle::recover`] has the last word.
    pub(crate) fn is_guarded(&self) -> bool {
        self.0.published.lock().headline.is_guarded
    }

    pub(crate) async fn recover(
        &self,
        step: RecoverStep,
        is_proven: bool,
    ) -> Result<RecoverReply, RecoverError> {
        let (reply_to, answer) = oneshot::channel();
        self.0.inbox.post(Input::Recover(step, is_proven, reply_to));
        answer.await.unwrap_or(Err(RecoverError::NotFenced))
    }

    /// See [`caulk_node::Node::verify_anew`].
    pub(crate) async fn verify_anew(&self) -> Option<u64> {
        let (reply_to, answer) = oneshot::channel();
        self.0.inbox.post(Input::VerifyAnew(reply_to));
        answer.await.ok()?
    }

    /// Whether the node has heard from a leader, or has started, within the last `while_ago`.
    pub(crate) fn was_led_within(&self, while_ago: Duration) -> bool {
        let published = self.0.published.lock();
        // A lone voter has nobody to hear from, and so may not have stepped for a while.
        let leads_alone = published.header_info.has_leader && published.headline.has_lone_voter;
        leads_alone || published.led_at.is_some_and(|at| at.elapsed() < while_ago)
    }

    /// `status` must be as of the last step that was published.
    pub(crate) fn publish_status(&self, status: Status) {
        self.0.is_removed.send_if_modified(|was| std::mem::replace(was, status.removed) != status.removed);
        let mut published = self.0.published.lock();
        (published.status, published.is_stale, published.wanted_at) = (status, false, None);
        self.0.status_renewed.notify_waiters();
    }

    /// The node has finished a step.
    pub(crate) fn publish_step(&self, headline: Headline, now: Instant) {
        self.0.ageing.set(headline.ageing);
        self.0.ageing.blame_load(headline.is_delay_due_to_load);
        let mut published = self.0.published.lock();
        if let Some(silence) = headline.leader_silence {
            published.led_at = now.checked_sub(silence);
        } else if !published.header_info.has_started {
            published.led_at = Some(now);
        }
        let before = published.header_info;
        let known = before.revision.filter(|_| before.cluster_id == headline.cluster_id);
        let is_known = headline.has_caught_up || known.is_some();
        published.header_info = HeaderInfo {
            cluster_id: headline.cluster_id,
            member_id: member_id(headline.cluster_id, self.0.me, headline.tenure),
            term: headline.term.max(before.term),
            revision: known.max(is_known.then_some(Revision(headline.revision))),
            has_started: true,
            has_leader: headline.leader_silence.is_some(),
            auth_enabled: headline.auth_enabled,
        };
        (published.headline, published.is_stale, published.at) = (headline, true, now);
        published.is_hung = false;
        let total = self.0.metrics.disk_wait.total();
        let waited = total - std::mem::replace(&mut published.disk_wait, total);
        drop(published);
        if before.has_started && waited > LONG_DISK_WAIT {
            self.0
                .refusals
                .log("disk", format_args!("slow disk: one step of the node waited {waited:.1?} for it"));
        }
    }

    /// A step that never ends cannot log that itself.
    pub(crate) async fn log_stalls(self) {
        loop {
            tokio::time::sleep(STUCK_AFTER).await;
            if let Some(stall) = self.stall() {
                self.0.refusals.log("stall", format_args!("{stall}"));
            }
        }
    }

    /// Nor can it end the calls and streams that wait for it, so that their clients go to another node.
    pub(crate) async fn end_waits_while_hung(self, call_timeout: Duration) {
        loop {
            let silence = self.0.published.lock().at.elapsed();
            tokio::time::sleep(call_timeout.max(STUCK_AFTER).saturating_sub(silence)).await;
            // If the whole process was paused, the node gets a chance to step first.
            tokio::time::sleep(STUCK_CHECK_EVERY).await;
            let mut published = self.0.published.lock();
            if published.at.elapsed() >= call_timeout.max(STUCK_AFTER) {
                published.is_hung = true;
                self.0.hung.notify_waiters();
                for id in self.0.replies.time_out_all() {
                    self.0.inbox.post_quietly(Input::Abandoned(id));
                }
            }
        }
    }

    fn stall(&self) -> Option<Stall> {
        let published = self.0.published.lock();
        let (lasted, waited) =
            (published.at.elapsed(), self.0.metrics.disk_wait.total() - published.disk_wait);
        (published.header_info.has_started && lasted > STUCK_AFTER)
            .then_some(Stall { lasted, in_disk: waited > lasted / 2 })
    }

    /// Runs among the clients' tasks, so that a batch of answers costs at most one wake-up across threads.
    pub(crate) async fn deliver(self) {
        let (mut batch, mut waking) = (Vec::new(), waking::Waking::default());
        loop {
            match waking.is_idle() {
                true => self.0.outbox.arrival().await,
                // This resumes once the sockets have been looked at, and the node has had its turn.
                false => tokio::task::yield_now().await,
            }
            self.0.outbox.collect(&mut batch);
            // A client that has gone needs no answer.
            for delivery in batch.drain(..) {
                match delivery {
                    Delivery::Reply(reply_to, result) => _ = reply_to.send(result),
                    Delivery::Watch(watcher, response, weight) => {
                        watcher.queue((response, weight), &mut waking)
                    }
                }
            }
            waking.round();
        }
    }

    /// A client does better to try another node than to queue behind a long start, or a disk that hangs.
    fn is_stuck(&self) -> bool {
        self.0.published.lock().at.elapsed() > STUCK_AFTER
    }
}

/// W696.
#[tokio::test]
async fn a_status_that_is_not_renewed_in_time_has_the_size_as_of_the_last_step() {
    let handle = Handle::new(&crate::settings::tests::parse("").roster().unwrap());
    handle.publish_status(Status { quota_bytes: 100, state_bytes: 99, ..Status::default() });
    handle.publish_step(Headline { state_bytes: 100, ..Headline::default() }, Instant::now());
    assert!(handle.status().await.is_over_quota());
}
