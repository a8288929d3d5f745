//! How much one source may have inside the node at once. That shrinks while its requests take too long.
//!
//! A fixed amount is many seconds of work for a cluster that is short of CPU. Each request then waits in line for longer
//! than its timeout, and is executed after its client has given up. The cluster commits all the time, and acknowledges
//! nothing. So the room of a request that ended late is withheld, until the line is short enough, and what does not fit is
//! refused before it has cost the leader anything.
//!
//! Many sources share that line, and each may be far from filling its own room. So those that are late shrink together: each as
//! many times faster as there are of them, and down to its part of one least room for all. A source that is not late loses nothing.
//!
//! Commits that must age (R13) are slow for another reason, and a shorter line would not help. All the writes of the last
//! W are then under way. So that time is not held against a request, and the room takes more small ones.

use super::forecast::{Forecast, Hurried, SHORT_LINE};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The whole room, and the least that a request counts for.
///
/// The node cannot tell sources apart, and refuses everybody once it holds 64 MiB or 131,072 requests. A leader holds
/// those of all five members, so a source that floods them all must stay under a fifth of both on each.
const ROOM_BYTES: usize = 12 << 20;
const LEAST_REQUEST_BYTES: usize = 2 << 10;
/// The least while commits age. There is then room for 8,000 writes a second, which take 2 s each, and half as many again.
const LEAST_AGEING_REQUEST_BYTES: usize = 512;
/// With more than that in the node, from all sources together, slow commits are no excuse: the line takes too much memory.
const MOST_EXCUSED_REQUESTS: usize = ROOM_BYTES / LEAST_AGEING_REQUEST_BYTES;
/// This much is not withheld from a source,
const LEAST_ROOM_BYTES: usize = 256 * LEAST_REQUEST_BYTES;
/// unless so many are late that together they would keep more than this.
const LEAST_ROOM_OF_ALL_BYTES: usize = 16 * LEAST_ROOM_BYTES;
/// This much is never withheld.
const LAST_ROOM_BYTES: usize = 16 * LEAST_REQUEST_BYTES;
// Otherwise a leader that slows writes for one member (R9) could have them refused here.
const _: () = assert!(2 * caulk_node::MOST_HELD_BYTES <= LEAST_ROOM_BYTES);

/// What slow commits may add to a request just now, as the node last said.
#[derive(Default)]
pub(crate) struct Ageing {
    millis: AtomicU64,
    is_due_to_load: AtomicBool,
}

impl Ageing {
    pub fn set(&self, time: Duration) {
        self.millis.store(time.as_millis() as u64, Relaxed);
    }

    pub fn blame_load(&self, is_due_to_load: bool) {
        self.is_due_to_load.store(is_due_to_load, Relaxed);
    }

    /// Whether calls would be slow however short the line was.
    fn is_unavoidable(&self) -> bool {
        !self.get().is_zero() && !self.is_due_to_load.load(Relaxed)
    }

    pub fn get(&self) -> Duration {
        Duration::from_millis(self.millis.load(Relaxed))
    }
}

/// What the rooms of one node's sources know of each other.
#[derive(Default)]
pub(super) struct Crowd {
    /// Those that have room withheld.
    late_sources: AtomicUsize,
    requests: AtomicUsize,
    /// The sources that have any of those.
    sources: AtomicUsize,
    forecast: Forecast,
}

pub(super) struct NodeRoom {
    ageing: Arc<Ageing>,
    crowd: Arc<Crowd>,
    free: Arc<Semaphore>,
    withheld: Mutex<Withheld>,
    requests: AtomicUsize,
}

struct Withheld {
    bytes: usize,
    /// None is given back before this.
    until: Instant,
}

/// The room of one request, from when it enters the node until it has been answered.
pub(crate) struct Admitted {
    room: Arc<NodeRoom>,
    permit: OwnedSemaphorePermit,
    /// Before it waited for its room, for its client has waited since then.
    arrived: Instant,
    timeout: Duration,
    /// How many the node had when it entered.
    others: usize,
}

impl NodeRoom {
    pub fn new(ageing: Arc<Ageing>, crowd: Arc<Crowd>) -> Arc<NodeRoom> {
        let withheld = Mutex::new(Withheld { bytes: 0, until: Instant::now() });
        let (free, requests) = (Arc::new(Semaphore::new(ROOM_BYTES)), AtomicUsize::new(0));
        Arc::new(NodeRoom { ageing, crowd, free, withheld, requests })
    }

    /// Whether the line is too long for one more such call, and this source has its share of that line.
    pub fn would_be_late(&self, call: Hurried) -> bool {
        let Crowd { requests, sources, forecast, .. } = &*self.crowd;
        let (all, own) = (requests.load(Relaxed), self.requests.load(Relaxed));
        let is_too_long = |longest| all >= longest && own * sources.load(Relaxed) >= longest;
        all >= SHORT_LINE && forecast.longest_line(call, Instant::now()).is_some_and(is_too_long)
    }

    /// Waits for room for a request of this size, whose `timeout` it is. `None` if there is none in time.
    pub async fn enter(self: &Arc<Self>, bytes: usize, timeout: Duration) -> Option<Admitted> {
        let (arrived, withheld) = (Instant::now(), self.withheld.lock().bytes);
        let least =
            if self.ageing.get().is_zero() { LEAST_REQUEST_BYTES } else { LEAST_AGEING_REQUEST_BYTES };
        let cost = bytes.clamp(least, ROOM_BYTES - withheld) as u32;
        let permit = match self.free.clone().try_acquire_many_owned(cost) {
            Ok(permit) => permit,
            Err(_) => {
                // Under overload, a long wait would only move the line from inside the node to here.
                let patience = if withheld > 0 { timeout / 8 } else { timeout };
                // Boxed, so that the future of an ordinary call stays small.
                Box::pin(self.wait(cost, patience)).await?
            }
        };
        if self.requests.fetch_add(1, Relaxed) == 0 {
            self.crowd.sources.fetch_add(1, Relaxed);
        }
        let others = self.crowd.requests.fetch_add(1, Relaxed);
        Some(Admitted { room: self.clone(), permit, arrived, timeout, others })
    }

    async fn wait(&self, cost: u32, patience: Duration) -> Option<OwnedSemaphorePermit> {
        let mut waiting = std::pin::pin!(self.free.clone().acquire_many_owned(cost));
        match tokio::time::timeout(patience, &mut waiting).await {
            Ok(permit) => permit.ok(),
            // Commits may have turned slow meanwhile.
            Err(_) => tokio::time::timeout(self.ageing.get(), waiting).await.ok()?.ok(),
        }
    }
}

impl Drop for NodeRoom {
    fn drop(&mut self) {
        self.crowd.late_sources.fetch_sub(usize::from(self.withheld.get_mut().bytes > 0), Relaxed);
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.leave(Instant::now());
        self.room.crowd.requests.fetch_sub(1, Relaxed);
        if self.room.requests.fetch_sub(1, Relaxed) == 1 {
            self.room.crowd.sources.fetch_sub(1, Relaxed);
        }
    }
}

impl Admitted {
    /// The node has answered it, whether or not its client still waits.
    pub fn note_answered(&self, call: Hurried) {
        if self.others >= SHORT_LINE && !self.room.ageing.is_unavoidable() {
            let now = Instant::now();
            self.room.crowd.forecast.note(call, self.others, now - self.arrived, now);
        }
    }

    /// A request is late after two thirds of its timeout, which is longer than a change of leader takes. One that took under
    /// a quarter gives back as much room as it had, so the room doubles with each round of prompt answers.
    fn leave(&mut self, now: Instant) {
        let cost = self.permit.num_permits();
        let mut permit = self.permit.split(cost).expect("it is the whole");
        let is_excused = self.room.crowd.requests.load(Relaxed) <= MOST_EXCUSED_REQUESTS;
        let took = (now - self.arrived).saturating_sub(self.room.ageing.get() * u32::from(is_excused));
        let mut withheld = self.room.withheld.lock();
        if took > self.timeout * 2 / 3 {
            let is_new = usize::from(withheld.bytes == 0);
            let sources = self.room.crowd.late_sources.fetch_add(is_new, Relaxed) + is_new;
            let least = (LEAST_ROOM_OF_ALL_BYTES / sources).clamp(LAST_ROOM_BYTES, LEAST_ROOM_BYTES);
            let wanted = (cost * sources).min((ROOM_BYTES - least).saturating_sub(withheld.bytes));
            let own = wanted.min(cost);
            permit.split(own).expect("it is at most the whole").forget();
            let bytes = own + self.room.free.forget_permits(wanted - own);
            *withheld = Withheld { bytes: withheld.bytes + bytes, until: now + self.timeout / 4 };
        } else if withheld.bytes > 0 && withheld.until <= now && took < self.timeout / 4 {
            let bytes = cost.min(withheld.bytes);
            withheld.bytes -= bytes;
            self.room.crowd.late_sources.fetch_sub(usize::from(withheld.bytes == 0), Relaxed);
            self.room.free.add_permits(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::collections::VecDeque;

    const TIMEOUT: Duration = Duration::from_secs(7);

    /// It executes requests in order, also those whose clients have been told of a timeout. Its clock is the test's.
    struct Cluster {
        room: Arc<NodeRoom>,
        now: Instant,
        line: VecDeque<Option<Admitted>>,
    }

    impl Cluster {
        fn new() -> Cluster {
            Cluster {
                room: NodeRoom::new(Arc::default(), Arc::default()),
                now: Instant::now() + TIMEOUT,
                line: VecDeque::new(),
            }
        }

        fn enter(&self, bytes: usize) -> Option<Admitted> {
            let mut admitted = self.room.enter(bytes, TIMEOUT).now_or_never()??;
            admitted.arrived = self.now;
            Some(admitted)
        }

        /// Is offered 1,500 requests a second, and executes `rate`. Returns how many it answered in time, and refused.
        fn run(&mut self, rate: usize, seconds: u32) -> (usize, usize) {
            let (mut answered, mut refused) = (0, 0);
            for _ in 0..seconds * 10 {
                let admitted: Vec<_> = (0..150).filter_map(|_| self.enter(1)).collect();
                refused += 150 - admitted.len();
                self.line.extend(admitted.into_iter().map(Some));
                self.now += Duration::from_millis(100);
                let now = self.now;
                let timed_out =
                    self.line.iter_mut().filter_map(|it| it.take_if(|it| it.arrived + TIMEOUT <= now));
                timed_out.for_each(|mut request| request.leave(now));
                for mut request in self.line.drain(..self.line.len().min(rate / 10)).flatten() {
                    request.leave(now);
                    answered += 1;
                }
            }
            (answered, refused)
        }
    }

    #[tokio::test]
    async fn an_overloaded_cluster_answers_all_that_it_executes_and_the_room_returns_afterwards() {
        let mut cluster = Cluster::new();
        cluster.run(400, 30);
        assert_eq!(cluster.run(400, 60).0, 400 * 60);
        cluster.run(10_000, 10);
        assert_eq!(cluster.room.free.available_permits(), ROOM_BYTES);
    }

    #[tokio::test]
    async fn four_seconds_without_a_leader_cost_no_room() {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.run(0, 4), (0, 0));
        cluster.run(100_000, 1);
        assert!(cluster.room.withheld.lock().until < cluster.now - TIMEOUT, "no request counted as late");
    }

    #[tokio::test]
    async fn while_commits_age_there_is_room_for_the_usual_load_and_a_failover_costs_none() {
        let cluster = Cluster::new();
        cluster.room.ageing.set(Duration::from_secs(6));
        let under_way: Vec<_> = (0..8000 * 5 / 2).filter_map(|_| cluster.enter(600)).collect();
        assert_eq!(under_way.len(), 20_000);
        under_way.into_iter().for_each(|mut request| request.leave(cluster.now + Duration::from_secs(10)));
        assert_eq!(cluster.room.free.available_permits(), ROOM_BYTES);
    }

    /// H695.
    #[tokio::test]
    async fn slow_commits_excuse_no_longer_line_than_one_source_may_have() {
        let (ageing, crowd) = <(Arc<Ageing>, Arc<Crowd>)>::default();
        ageing.set(Duration::from_secs(6));
        let (rooms, mut line) = ([(); 2].map(|()| NodeRoom::new(ageing.clone(), crowd.clone())), Vec::new());
        for (requests, late_sources) in [(24_000, 0), (25_000, 1)] {
            for at in line.len()..requests {
                line.push(rooms[at % 2].enter(1, TIMEOUT).await.unwrap());
            }
            line.pop().unwrap().leave(Instant::now() + TIMEOUT);
            assert_eq!(crowd.late_sources.load(Relaxed), late_sources);
        }
    }

    /// H695.
    #[tokio::test]
    async fn many_sources_that_are_late_shrink_together_and_one_that_is_not_keeps_its_room() {
        let crowd = Arc::<Crowd>::default();
        let rooms = Vec::from_iter((0..=200).map(|_| NodeRoom::new(Arc::default(), crowd.clone())));
        // One second of the usual load.
        for room in rooms[1..].iter().cycle().take(8000) {
            room.enter(600, TIMEOUT).await.unwrap().leave(Instant::now() + TIMEOUT);
        }
        let requests = |room: &Arc<NodeRoom>| room.free.available_permits() / LEAST_REQUEST_BYTES;
        assert_eq!((requests(&rooms[0]), rooms[1..].iter().map(requests).sum()), (6144, 4000));
        drop(rooms);
        assert_eq!(crowd.late_sources.load(Relaxed), 0);
    }

    #[tokio::test]
    async fn a_long_line_turns_away_only_sources_that_fill_it() {
        let (crowd, second) = (Arc::<Crowd>::default(), Duration::from_secs(1));
        let [flood, other] = [(); 2].map(|()| NodeRoom::new(Arc::default(), crowd.clone()));
        let enter = |room: &Arc<NodeRoom>| room.enter(1, TIMEOUT).now_or_never().flatten().unwrap();
        let line = Vec::from_iter(
            [(&flood, 2000), (&other, 100)].iter().flat_map(|&(room, n)| vec![room; n]).map(enter),
        );
        // A thousand places took a second. The verdict outlasts any pause of this test.
        let (call, later) = (Hurried { method: "Put", allowed: second }, Instant::now() + 3600 * second);
        (0..1000).for_each(|ms| crowd.forecast.note(call, 1000, second, later + second * ms / 1000));
        assert_eq!([&flood, &other].map(|room| room.would_be_late(call)), [true, false]);
        drop(line);
        assert!(!flood.would_be_late(call) && crowd.sources.load(Relaxed) == 0);
    }

    #[tokio::test]
    async fn the_wait_for_room_counts_towards_being_late() {
        let room = NodeRoom::new(Arc::default(), Arc::default());
        let first = room.enter(usize::MAX, TIMEOUT).await;
        let mut second = std::pin::pin!(room.enter(1, TIMEOUT));
        assert!((&mut second).now_or_never().is_none());
        let freed_at = Instant::now();
        drop(first);
        assert!(second.await.unwrap().arrived <= freed_at);
    }

    #[tokio::test]
    async fn the_least_room_takes_a_request_of_any_size() {
        let cluster = Cluster::new();
        cluster.enter(usize::MAX).unwrap().leave(cluster.now + TIMEOUT);
        assert_eq!(cluster.room.free.available_permits(), LEAST_ROOM_BYTES);
        assert!(cluster.enter(usize::MAX).is_some());
    }
}
