//! Watchers see exactly the model's events, however slowly they read and wherever those come from.

use crate::cluster::Cluster;
use crate::commands::{delete, keys, put, txn};
use crate::model::{Model, contains};
use crate::random::Run;
use caulk_kv::*;
use std::collections::BTreeMap;

const WINDOW: u64 = 1000;

/// One watch, as its client knows it.
struct Client {
    watch: Watch,
    /// It has had every event below this revision.
    next: Revision,
    ended: bool,
}

impl Client {
    fn owed(&self, model: &Model, through: Revision) -> Vec<Event> {
        let wanted = model.events.iter().filter(|event| {
            let filtered = if event.deleted { self.watch.no_deletes } else { self.watch.no_puts };
            (self.next..=through).contains(&event.kv.mod_revision)
                && contains(&self.watch.keys, &event.kv.key)
                && !filtered
        });
        wanted.cloned().collect()
    }

    fn receive(&mut self, events: &[std::sync::Arc<Change>], model: &Model) {
        let events = Vec::from_iter(events.iter().map(|change| change.to_event()));
        let last = events.last().unwrap().kv.mod_revision;
        let owed = self.owed(model, last);
        assert_eq!(events.len(), owed.len());
        for (event, owed) in events.iter().zip(owed) {
            assert_eq!((event.deleted, &event.kv), (owed.deleted, &owed.kv));
            if self.watch.prev_kv && event.kv.mod_revision.0 > model.compacted {
                assert_eq!(event.previous, owed.previous);
            }
        }
        self.next = Revision(last.0 + 1);
    }
}

struct Watching {
    run: Run,
    watchers: Watchers,
    clients: BTreeMap<(u64, WatchId), Client>,
    unsent: [u64; 3],
    reading: Option<CatchUp>,
    reads_of_the_log: usize,
}

impl Watching {
    fn advance(&mut self) {
        self.watchers.advance(&self.run.cluster.follower, &self.run.cluster.recent);
        while let Some(Delivery { stream, response, weight }) = self.watchers.poll() {
            self.unsent[stream as usize] += weight;
            let model = &self.run.model;
            let about = match response.news {
                WatchNews::Created(watch)
                | WatchNews::Events { watch, .. }
                | WatchNews::Compacted { watch, .. } => Some(watch),
                _ => None,
            };
            match response.news {
                WatchNews::Events { watch, events, .. } => {
                    assert!(
                        self.unsent[stream as usize] < 20 * WINDOW,
                        "a slow stream must cost bounded memory"
                    );
                    self.clients.get_mut(&(stream, watch)).unwrap().receive(&events, model);
                }
                WatchNews::Progress(None) => {
                    let mut clients =
                        self.clients.iter().filter(|((of, _), client)| *of == stream && !client.ended);
                    assert!(clients.all(|(_, client)| client.owed(model, response.revision).is_empty()));
                }
                WatchNews::Compacted { watch, .. } => {
                    self.clients.get_mut(&(stream, watch)).unwrap().ended = true
                }
                _ => {}
            }
            if let Some(watch) = about {
                let skipped = self.clients[&(stream, watch)].owed(model, response.revision);
                assert_eq!(skipped.first(), None, "a client may resume after any header");
            }
        }
    }

    fn create(&mut self, stream: u64) {
        self.advance();
        let random = &mut self.run.random;
        let watch = Watch {
            credential: Credential::Anonymous,
            id: WatchId(self.clients.len() as i64 + 1),
            keys: random.keys(),
            start: random.revision(2),
            prev_kv: random.rng.bool(),
            no_puts: random.one_in(6),
            no_deletes: random.one_in(6),
            progress_notify: false,
            compares_confirmation: false,
            writes: None,
            client: 0,
            connection: 0,
        };
        let next = if watch.start.0 > 0 { watch.start } else { Revision(self.run.model.revision().0 + 1) };
        self.watchers.handle_request(stream, WatchRequest::Create(watch.clone()));
        self.clients.insert((stream, watch.id), Client { watch, next, ended: false });
    }

    fn drain(&mut self, stream: u64) {
        self.watchers.handle_sent(stream, std::mem::take(&mut self.unsent[stream as usize]));
    }

    /// Finishes the read that is under way, if the log still holds it, and starts the next.
    fn read_log(&mut self) {
        if let Some(catch_up) = self.reading.take() {
            let (cluster, first) = (&self.run.cluster, catch_up.first);
            // A watch may begin at the very revision of a compaction.
            let before = if first.0 == self.run.model.compacted { first.0 } else { (first.0 - 1).max(1) };
            let hash = cluster.follower.read(&Command::Hash(Revision(before)), &[]);
            let gone = hash == Err(NotRun::Refused(Error::Compacted)) && !cluster.log.contains_key(&0);
            let next =
                Revision(if gone { first.0 } else { (first.0 + 10).min(self.watchers.revision().0 + 1) });
            let mut changes = if gone { Vec::new() } else { cluster.changes_from(first) };
            changes.retain(|change| change.record.revision() < next && catch_up.wants(change.record.key()));
            self.watchers.finish_catch_up(catch_up, changes.iter(), next);
            self.reads_of_the_log += 1;
        }
        self.advance();
        self.reading = self.watchers.start_catch_up();
    }
}

#[test]
fn every_watcher_gets_its_events_once_and_in_order() {
    watch_at_random(false);
}

#[test]
fn so_it_does_with_their_previous_values_while_those_are_absent() {
    watch_at_random(true);
}

fn watch_at_random(goes_cold: bool) {
    for seed in 0..60 {
        let (mut run, watchers, clients) = (Run::new(seed), Watchers::new(WINDOW), BTreeMap::new());
        run.reloads = !goes_cold;
        if seed % 2 == 0 {
            run.cluster.keep_footprints();
        }
        let mut test =
            Watching { run, watchers, clients, unsent: [0; 3], reading: None, reads_of_the_log: 0 };
        for _ in 0..2500 {
            let stream = test.run.random.rng.u64(..3);
            match test.run.random.rng.u8(..100) {
                0..2 => test.create(stream),
                2..4 => test.watchers.handle_request(stream, WatchRequest::Progress),
                4..20 if stream > 0 || test.run.random.one_in(20) => test.drain(stream),
                20..30 => test.read_log(),
                30..50 => test.advance(),
                50 if goes_cold => drop(test.run.cluster.go_cold(false)),
                _ => test.run.step(),
            }
        }
        test.run.cluster.run(&Command::Compact(Revision(test.run.model.compacted + 1))).ok();
        test.run.model.compacted += 1;
        for _ in 0..500 {
            (0..3).for_each(|stream| test.drain(stream));
            test.read_log();
        }
        let (model, mut going) = (&test.run.model, test.clients.values().filter(|client| !client.ended));
        assert!(going.all(|client| client.owed(model, model.revision()).is_empty()), "seed {seed}");
        assert!(test.reads_of_the_log > 0);
    }
}

pub fn exchange(cluster: &Cluster, watchers: &mut Watchers, requests: Vec<WatchRequest>) -> Vec<WatchNews> {
    watchers.advance(&cluster.follower, &cluster.recent);
    requests.into_iter().for_each(|request| watchers.handle_request(0, request));
    watchers.advance(&cluster.follower, &cluster.recent);
    std::iter::from_fn(|| watchers.poll()).map(|delivery| delivery.response.news).collect()
}

fn watch(id: i64, start: i64) -> WatchRequest {
    let (id, start) = (WatchId(id), Revision(start));
    WatchRequest::Create(Watch {
        id,
        start,
        keys: keys("a", ""),
        prev_kv: true,
        progress_notify: true,
        ..Watch::default()
    })
}

#[test]
fn ids_are_assigned_around_those_that_the_client_chose() {
    let news =
        exchange(&Cluster::new(), &mut Watchers::new(WINDOW), [1, 0, 0, 2].map(|id| watch(id, 0)).into());
    assert_eq!(news[..3], [1, 0, 2].map(|id| WatchNews::Created(WatchId(id))));
    assert!(matches!(news[3], WatchNews::Refused { .. }));
}

#[test]
fn a_watch_from_revision_one_asks_the_log_for_the_first_write() {
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(WINDOW));
    cluster.op(put("a", "")).unwrap();
    cluster.recent.shrink_to(0);
    exchange(&cluster, &mut watchers, vec![watch(1, 1)]);
    assert_eq!(watchers.start_catch_up().unwrap().first, Revision(2));
}

#[test]
fn a_watch_from_the_compaction_point_lacks_its_previous_value_and_an_older_one_is_ended() {
    let mut cluster = Cluster::new();
    ["2", "3"].into_iter().for_each(|value| _ = cluster.op(put("a", value)));
    cluster.run(&Command::Compact(Revision(3))).unwrap();
    let news = exchange(&cluster, &mut Watchers::new(WINDOW), vec![watch(2, 2), watch(3, 3)]);
    assert_eq!(news[2], WatchNews::Compacted { watch: WatchId(2), oldest: Revision(3) });
    assert!(matches!(&news[3], WatchNews::Events { events, .. } if events[0].previous.is_none()));
}

#[test]
fn progress_is_told_only_to_quiet_watchers_and_never_while_one_starts_in_the_future() {
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(WINDOW));
    let news = exchange(&cluster, &mut watchers, vec![watch(1, 0), watch(2, 9), WatchRequest::Progress]);
    assert_eq!(news.len(), 2);
    cluster.op(put("a", "")).unwrap();
    let news =
        exchange(&cluster, &mut watchers, vec![WatchRequest::Cancel(WatchId(2)), WatchRequest::Progress]);
    assert_eq!(news[1..], [WatchNews::Canceled(WatchId(2)), WatchNews::Progress(None)]);
    cluster.op(put("b", "")).unwrap();
    exchange(&cluster, &mut watchers, Vec::new());
    for expected in [vec![], vec![WatchNews::Progress(Some(WatchId(1)))]] {
        watchers.notify_progress();
        assert_eq!(exchange(&cluster, &mut watchers, Vec::new()), expected);
    }
}

/// Creates `count` watchers with `watch`, runs `op`, and returns how many events each `advance` then delivers.
fn events_in_each_pass(cluster: &mut Cluster, count: u64, watch: Watch, op: Op) -> Vec<usize> {
    let mut watchers = Watchers::new(4 << 20);
    watchers.advance(&cluster.follower, &cluster.recent);
    // Each has a client of its own, so that only the budget of a pass holds it back.
    let create = |client| WatchRequest::Create(Watch { client, ..watch.clone() });
    (0..count).for_each(|stream| watchers.handle_request(stream, create(stream)));
    while watchers.poll().is_some() {}
    cluster.op(op).unwrap();
    let mut passes = Vec::new();
    while passes.is_empty() || watchers.has_more_to_do() {
        assert!(passes.len() < 1000, "the watchers get no further");
        watchers.advance(&cluster.follower, &cluster.recent);
        let events = std::iter::from_fn(|| watchers.poll()).map(|delivery| match delivery.response.news {
            WatchNews::Events { events, .. } => events.len(),
            news => panic!("{news:?}"),
        });
        passes.push(events.sum());
    }
    passes
}

#[test]
fn a_crowd_of_watchers_is_served_in_turns() {
    let watch = Watch { keys: keys("a", ""), ..Watch::default() };
    let passes = events_in_each_pass(&mut Cluster::new(), 50_000, watch, put("a", "1"));
    assert!(
        passes.iter().sum::<usize>() == 50_000 && passes.iter().all(|&events| events < 4000),
        "{passes:?}"
    );
}

#[test]
fn a_smaller_crowd_that_keeps_up_is_served_in_one_pass() {
    let watch = Watch { keys: keys("a", ""), ..Watch::default() };
    assert_eq!(events_in_each_pass(&mut Cluster::new(), 12_000, watch, put("a", "1")), [12_000]);
}

#[test]
fn in_the_background_one_read_of_the_log_serves_watchers_that_a_pass_would_leave_behind() {
    let mut cluster = Cluster::new();
    (0..1000).for_each(|key| _ = cluster.op(put(&format!("k{key}"), "")));
    cluster.recent.shrink_to(0);
    let (changes, next) = (cluster.changes_from(Revision(2)), Revision(1002));
    let must_read_again = |in_background| {
        let mut watchers = Watchers::new(4 << 20);
        watchers.advance(&cluster.follower, &cluster.recent);
        let watch = Watch { keys: keys("k", "l"), start: Revision(2), ..Watch::default() };
        (0..100).for_each(|stream| watchers.handle_request(stream, WatchRequest::Create(watch.clone())));
        watchers.advance(&cluster.follower, &cluster.recent);
        let catch_up = watchers.start_catch_up().unwrap();
        assert_eq!(catch_up.looks(&changes, usize::MAX), 100 * 1000);
        let deliver = |watchers: &mut Watchers| watchers.finish_catch_up(catch_up, changes.iter(), next);
        if in_background {
            watchers.in_background(deliver)
        } else {
            deliver(&mut watchers)
        }
        watchers.has_more_to_do()
    };
    assert_eq!([false, true].map(must_read_again), [true, false]);
}

#[test]
fn a_large_revision_is_given_whole_to_a_few_watchers_at_a_time_and_filters_do_not_stop_them() {
    let passes = |no_deletes| {
        let mut cluster = Cluster::new();
        (0..20_000).for_each(|key| _ = cluster.op(put(&format!("k{key}"), "")));
        let watch = Watch { keys: keys("k", "l"), no_deletes, ..Watch::default() };
        events_in_each_pass(&mut cluster, 300, watch, delete("k", "l"))
    };
    assert_eq!(passes(false), [210 * 20_000, 90 * 20_000]);
    assert_eq!(passes(true).iter().sum::<usize>(), 0);
}

#[test]
fn a_pass_counts_only_the_keys_that_a_watcher_watches_and_their_length() {
    let passes = |length, count, watched: usize| {
        let (mut cluster, stem) = (Cluster::new(), "k".repeat(length));
        (0..4000).for_each(|key| _ = cluster.op(put(&format!("{stem}{key:04}"), "")));
        let keys = keys(&format!("{stem}0000"), &format!("{stem}{watched:04}"));
        let passes =
            events_in_each_pass(&mut cluster, count, Watch { keys, ..Watch::default() }, delete("k", "l"));
        assert_eq!(passes.iter().sum::<usize>(), count as usize * watched);
        passes.len()
    };
    assert_eq!([passes(100, 1500, 1), passes(100, 70, 4000)], [1, 1]);
    assert!(passes(100, 1500, 4000) > 1 && passes(10_000, 70, 4000) > 1);
}

#[test]
fn a_clients_unread_streams_share_a_limit_and_lose_nothing() {
    const WINDOW: u64 = 1 << 20;
    const OTHERS_STREAM: u64 = 2000;
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(WINDOW));
    (0..8).for_each(|_| _ = cluster.op(put("a", vec![0; 100_000])));
    let deliver = |watchers: &mut Watchers| {
        watchers.advance(&cluster.follower, &cluster.recent);
        for _ in 0..100 {
            if watchers.has_more_to_do() {
                watchers.advance(&cluster.follower, &cluster.recent);
            }
        }
        assert!(!watchers.has_more_to_do() && watchers.start_catch_up().is_none());
        Vec::from_iter(std::iter::from_fn(|| watchers.poll()))
    };
    let (mut unread, mut events) = (Vec::new(), BTreeMap::<u64, usize>::new());
    deliver(&mut watchers);
    for stream in 0..=OTHERS_STREAM {
        let (start, client) = (Revision(2), stream / OTHERS_STREAM);
        watchers.handle_request(
            stream,
            WatchRequest::Create(Watch { keys: keys("a", ""), start, client, ..Watch::default() }),
        );
        unread.extend(deliver(&mut watchers));
    }
    let is_for_other = |it: &&Delivery| it.stream == OTHERS_STREAM;
    assert!(unread.iter().filter(is_for_other).map(|it| it.weight).sum::<u64>() > 800_000);
    while !unread.is_empty() {
        assert!(unread.iter().map(|it| it.weight).sum::<u64>() < 34 * WINDOW);
        for Delivery { stream, response, weight } in std::mem::take(&mut unread) {
            if let WatchNews::Events { events: some, .. } = response.news {
                *events.entry(stream).or_default() += some.len();
            }
            watchers.handle_sent(stream, weight);
        }
        unread = deliver(&mut watchers);
    }
    assert!(events.len() == 2001 && events.values().all(|&count| count == 8));
}

/// Seventy clients stop reading, and so do some `paused` connections of one more. Returns how many events of 100 another connection of
/// that one gets, and whether its client is starved.
fn events_beside(paused: u64) -> (usize, bool) {
    const WINDOW: u64 = 64 << 10;
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(WINDOW));
    watchers.advance(&cluster.follower, &cluster.recent);
    for stream in 0..=paused + 70 {
        let (key, client) = (if stream == 0 { "b" } else { "a" }, stream.saturating_sub(paused));
        let watch = Watch { keys: keys(key, ""), client, connection: stream, ..Watch::default() };
        watchers.handle_request(stream, WatchRequest::Create(watch));
    }
    let (mut events, mut unread) = (0, 0);
    for round in 0..100 {
        cluster.op(put("a", vec![0; 4000])).unwrap();
        cluster.op(put("b", "")).unwrap();
        for _ in 0..20 {
            watchers.advance(&cluster.follower, &cluster.recent);
            while let Some(Delivery { stream, response, weight }) = watchers.poll() {
                if let (0, WatchNews::Events { events: some, .. }) = (stream, response.news) {
                    events += some.len();
                }
                // Its neighbours pause once the others have filled the pool.
                if stream == 0 || stream <= paused && round < 50 {
                    watchers.handle_sent(stream, weight);
                } else if stream <= paused {
                    unread += weight;
                }
            }
        }
        assert!(!watchers.has_more_to_do() && unread < 2 * WINDOW + 10_000);
    }
    (events, watchers.starved_clients().eq([0]))
}

/// H1140.
#[test]
fn a_connection_that_reads_goes_on_beside_paused_ones_in_a_full_pool_or_its_client_counts_as_starved() {
    assert_eq!([1, 20].map(events_beside), [(100, false); 2]);
    assert!(matches!(events_beside(40), (..100, true)));
}

#[test]
fn small_events_weigh_what_they_take_up_in_memory() {
    const WINDOW: u64 = 64 << 10;
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(WINDOW));
    watchers.advance(&cluster.follower, &cluster.recent);
    watchers.handle_request(0, WatchRequest::Create(Watch { keys: keys("a", ""), ..Watch::default() }));
    let mut unread = 0;
    for _ in 0..2000 {
        cluster.op(put("a", "")).unwrap();
        watchers.advance(&cluster.follower, &cluster.recent);
        while let Some(delivery) = watchers.poll() {
            if let WatchNews::Events { events, .. } = delivery.response.news {
                unread += (events.len() * size_of::<Event>()) as u64;
            }
        }
    }
    assert!((WINDOW / 2..WINDOW).contains(&unread), "{unread} bytes of events");
}

#[test]
fn keys_that_one_revision_changes_twice_are_found_in_a_few_passes_over_it() {
    let mut cluster = Cluster::new();
    (0..5000).for_each(|key| _ = cluster.op(put(&format!("a{key}"), "")));
    let twins = (0..100).map(|key| put(&format!("b{key}"), ""));
    let ops = [delete("a", "b")].into_iter().chain(twins).chain([delete("b", "\0")]);
    let start = cluster.op(txn(ops.collect(), Vec::new())).unwrap().revision;
    cluster.recent.shrink_to(0);
    let (changes, mut watchers) = (cluster.changes_from(start), Watchers::new(4 << 20));
    let watch = Watch { keys: keys("b", "c"), start, prev_kv: true, ..Watch::default() };
    exchange(&cluster, &mut watchers, vec![WatchRequest::Create(watch)]);
    let (catch_up, visits) = (watchers.start_catch_up().unwrap(), std::cell::Cell::new(0));
    let counted = changes.iter().inspect(|_| visits.set(visits.get() + 1));
    watchers.finish_catch_up(catch_up, counted, Revision(start.0 + 1));
    let WatchNews::Events { events, .. } = watchers.poll().unwrap().response.news else {
        panic!("no events")
    };
    assert!(events.len() == 200 && events.iter().all(|event| event.previous.is_none()));
    assert!(visits.get() < 10 * changes.len(), "{visits:?}");
}

/// W440.
#[test]
fn news_of_a_watch_that_is_behind_never_says_that_it_has_got_further() {
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(WINDOW));
    (0..8).for_each(|_| _ = cluster.op(put("a", "")));
    watchers.advance(&cluster.follower, &cluster.recent);
    let cancel = |id| WatchRequest::Cancel(WatchId(id));
    for request in [watch(1, 4), watch(1, 5), cancel(1), watch(2, 0), cancel(2), watch(3, 1), watch(4, 99)] {
        watchers.handle_request(0, request);
    }
    let headers = std::iter::from_fn(|| watchers.poll()).map(|delivery| delivery.response.revision.0);
    assert_eq!(Vec::from_iter(headers), [3, 4, 3, 9, 9, 1, 9]);
}

/// W442.
#[test]
fn a_watch_from_the_first_revision_of_an_era_goes_on_and_an_older_one_is_sent_there() {
    for later_writes in 0..2 {
        let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(WINDOW));
        let era = cluster.leader.begin_era(1, Revision(100), cluster.exec_context());
        cluster.commit(era);
        (0..later_writes).for_each(|_| _ = cluster.op(put("b", "")));
        let news = exchange(&cluster, &mut watchers, vec![watch(1, 99), watch(2, 100)]);
        assert_eq!(news[2..], [WatchNews::Compacted { watch: WatchId(1), oldest: Revision(100) }]);
        cluster.op(put("a", "")).unwrap();
        let news = exchange(&cluster, &mut watchers, Vec::new());
        assert!(matches!(news[..], [WatchNews::Events { watch: WatchId(2), .. }]), "{news:?}");
    }
}

/// W442.
#[test]
fn a_watch_from_a_deletion_that_ended_the_history_is_shown_it_from_memory_or_from_the_log() {
    let mut cluster = Cluster::new();
    cluster.op(put("a", vec![0; 65 << 20])).unwrap();
    (0..3).for_each(|_| cluster.begin_trim_unit());
    let start = cluster.op(delete("a", "")).unwrap().revision;
    let news = exchange(&cluster, &mut Watchers::new(WINDOW), vec![watch(1, start.0)]);
    assert!(matches!(news[1], WatchNews::Events { .. }));

    cluster.recent.shrink_to(0);
    let (mut watchers, plain) =
        (Watchers::new(WINDOW), Watch { keys: keys("a", ""), start, ..Watch::default() });
    let news = exchange(&cluster, &mut watchers, vec![watch(1, start.0), WatchRequest::Create(plain)]);
    assert!(
        matches!(news[2..], [WatchNews::Compacted { watch: WatchId(1), .. }]),
        "the previous value is gone"
    );
    assert_eq!(watchers.start_catch_up().unwrap().first, start);
}

#[test]
fn thousands_of_watchers_that_resume_share_about_one_reading_of_the_log() {
    const STEP: i64 = 100;
    let mut cluster = Cluster::new();
    (0..5000).for_each(|key| _ = cluster.op(put(&format!("k{key}"), "")));
    cluster.recent.shrink_to(0);
    let reads = |start: fn(i64) -> i64| {
        let mut watchers = Watchers::new(4 << 20);
        watchers.advance(&cluster.follower, &cluster.recent);
        for key in 0..5000 {
            let (keys, start) = (keys(&format!("k{key}"), ""), Revision(start(key)));
            watchers.handle_request(0, WatchRequest::Create(Watch { keys, start, ..Watch::default() }));
        }
        let (mut reads, mut told) = (0, Vec::new());
        watchers.advance(&cluster.follower, &cluster.recent);
        while let Some(catch_up) = watchers.start_catch_up() {
            let next = Revision(5002.min(catch_up.first.0 + STEP));
            let changes = cluster.changes_from(catch_up.first);
            watchers.finish_catch_up(catch_up, changes.iter().filter(|it| it.record.revision() < next), next);
            watchers.advance(&cluster.follower, &cluster.recent);
            reads += 1;
            while let Some(delivery) = watchers.poll() {
                if let WatchNews::Events { watch, events, .. } = delivery.response.news {
                    told.extend(events.iter().map(|event| (watch.0, event.record.revision().0)));
                }
            }
        }
        told.sort();
        assert!(told.into_iter().eq((0..5000).map(|key| (key, key + 2))));
        reads
    };
    assert_eq!(reads(|_| 2), 5000 / STEP);
    let scattered = reads(|key| 2 + key * 7919 % 1009 * key / 1009);
    assert!(scattered <= 5 * 5000 / STEP / 2, "{scattered}");
}
