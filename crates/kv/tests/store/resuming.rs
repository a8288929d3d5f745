//! What a watch is told before its stream ends, and where it goes on afterwards.

use crate::cluster::{Cluster, load};
use crate::commands::{delete, keys, put};
use crate::watches::exchange;
use caulk_kv::*;

fn create(keys: Keys, start: i64, progress_notify: bool) -> Vec<WatchRequest> {
    vec![WatchRequest::Create(Watch { keys, start: Revision(start), progress_notify, ..Watch::default() })]
}

/// Trims away every change so far.
fn trim(cluster: &mut Cluster) {
    (0..4).for_each(|_| cluster.begin_trim_unit());
    cluster.trim();
    cluster.recent.shrink_to(0);
}

/// `quiet/a` is written at revision 2. `gone/a` is written at 3, and deleted at 4. `busy` is written at 5 and 6.
fn with_trimmed_history(keeps_footprints: bool) -> Cluster {
    let mut cluster = Cluster::new();
    if keeps_footprints {
        cluster.keep_footprints();
    }
    for op in [put("quiet/a", ""), put("gone/a", ""), delete("gone/a", ""), put("busy", ""), put("busy", "")]
    {
        cluster.op(op).unwrap();
    }
    trim(&mut cluster);
    cluster.follower = load(cluster.follower.chunks(64)).unwrap();
    cluster
}

/// The revisions of its events, or the one that it is told is the oldest.
fn resume(cluster: &Cluster, keys: Keys, start: i64) -> Result<Vec<i64>, i64> {
    match &exchange(cluster, &mut Watchers::new(1000), create(keys, start, false))[1..] {
        [] => Ok(Vec::new()),
        [WatchNews::Events { events, .. }] => Ok(events.iter().map(|it| it.record.revision().0).collect()),
        [WatchNews::Compacted { oldest, .. }] => Err(oldest.0),
        news => panic!("{news:?}"),
    }
}

/// W2705.
#[test]
fn a_watch_goes_on_from_a_trimmed_place_if_and_only_if_it_has_missed_nothing() {
    let mut cluster = with_trimmed_history(true);
    ["quiet/a", "never/a", "gone/a"].into_iter().for_each(|key| _ = cluster.op(put(key, "")));
    let prefix = |name: &str, start| resume(&cluster, keys(&format!("{name}/"), &format!("{name}0")), start);
    assert_eq!([2, 3].map(|start| prefix("quiet", start)), [Err(7), Ok(vec![7])]);
    assert_eq!([3, 4, 5].map(|start| prefix("gone", start)), [Err(7), Err(7), Ok(vec![9])]);
    assert_eq!([prefix("never", 1), prefix("other", 1)], [Ok(vec![8]), Ok(vec![])]);
    assert_eq!(resume(&cluster, Keys::all(), 6), Err(7));

    cluster.run(&Command::Compact(Revision(7))).unwrap();
    assert_eq!(resume(&cluster, keys("other", ""), 6), Err(7));
}

#[test]
fn without_footprints_only_a_key_that_exists_shows_that_it_was_quiet() {
    let cluster = with_trimmed_history(false);
    let watches =
        [(keys("quiet/a", ""), 3), (keys("quiet/a", ""), 2), (keys("gone/a", ""), 4), (keys("q", "r"), 3)];
    assert_eq!(
        watches.map(|(keys, start)| resume(&cluster, keys, start)),
        [Ok(vec![]), Err(6), Err(6), Err(6)]
    );
}

/// W2704.
#[test]
fn a_compacted_watch_is_sent_to_a_revision_that_exists_unless_it_began_at_the_newest() {
    let cluster = with_trimmed_history(true);
    assert_eq!([2, 6].map(|start| resume(&cluster, keys("busy", ""), start)), [Err(6), Err(7)]);
}

/// W2700.
#[test]
fn progress_never_has_the_revision_of_the_watchs_last_event() {
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(1000));
    exchange(&cluster, &mut watchers, create(keys("a", ""), 0, true));
    for (key, messages) in [("a", 0), ("b", 3)] {
        cluster.op(put(key, "")).unwrap();
        exchange(&cluster, &mut watchers, Vec::new());
        watchers.notify_last_progress(&cluster.follower);
        (0..2).for_each(|_| watchers.notify_progress());
        assert_eq!(exchange(&cluster, &mut watchers, Vec::new()).len(), messages);
    }
}

/// W2703 and W1541.
#[test]
fn a_stop_sends_progress_that_was_not_asked_for_only_to_a_watch_that_would_be_ended_without_it() {
    let messages = |keeps_footprints, compacts| {
        let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(1000));
        if keeps_footprints {
            cluster.keep_footprints();
        }
        exchange(&cluster, &mut watchers, create(keys("q", "r"), 0, false));
        (0..5).for_each(|_| _ = cluster.op(put("busy", "")));
        exchange(&cluster, &mut watchers, Vec::new());
        trim(&mut cluster);
        if compacts {
            cluster.run(&Command::Compact(Revision(6))).unwrap();
        }
        watchers.notify_last_progress(&cluster.follower);
        exchange(&cluster, &mut watchers, Vec::new()).len()
    };
    assert_eq!([messages(true, false), messages(true, true), messages(false, false)], [0, 1, 1]);
}

/// W2901. The key changes, and the log is trimmed, between the stop and the resumption.
#[test]
fn a_watch_outlasts_a_clean_stop_whatever_happens_while_it_resumes() {
    for (keeps_footprints, neighbours, is_in_log) in
        (0..8).map(|it| (it & 1 > 0, 1000 * (it & 2), it & 4 > 0))
    {
        let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(1000));
        if keeps_footprints {
            cluster.keep_footprints();
        }
        let write_a_unit = |cluster: &mut Cluster| {
            (0..=neighbours).for_each(|key| _ = cluster.op(put(&format!("k{key}"), "")));
            (0..20).for_each(|_| _ = cluster.op(put("busy", "")));
            cluster.begin_trim_unit();
        };
        let trim_to = |cluster: &mut Cluster, unit: usize| {
            let to = cluster.follower.trim_points().nth(unit).unwrap().0.start;
            cluster.both(|store| store.apply_trim(to));
        };
        (0..3).for_each(|_| write_a_unit(&mut cluster));
        exchange(&cluster, &mut watchers, create(keys("k5x", ""), 0, false));
        let mut start = cluster.op(put("k5x", "")).unwrap().revision.0 + 1;
        (0..4).for_each(|_| write_a_unit(&mut cluster));
        exchange(&cluster, &mut watchers, Vec::new());
        trim_to(&mut cluster, if is_in_log { 0 } else { 1 });
        watchers.notify_last_progress(&cluster.follower);
        if let Some(progress) = watchers.poll() {
            assert!(!keeps_footprints || neighbours > 0, "the footprints can tell");
            start = progress.response.revision.0 + 1;
        }
        let changed = cluster.op(put("k5x", "")).unwrap().revision.0;
        trim_to(&mut cluster, 1);
        assert_eq!(
            resume(&cluster, keys("k5x", ""), start),
            Ok(vec![changed]),
            "{keeps_footprints} {neighbours} {is_in_log}"
        );
    }
}

/// W2901. The prefix has marks of its own at the stop, and loses them to its neighbours before the watch resumes.
#[test]
fn a_watch_outlasts_a_clean_stop_in_which_its_neighbours_become_more() {
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(1000));
    cluster.keep_footprints();
    let write = |cluster: &mut Cluster, jobs: std::ops::Range<u32>| {
        for key in jobs.filter(|&job| job != 500).map(|job| format!("jobs/{job}/")) {
            [put(&key, ""), delete(&key, "")].into_iter().for_each(|op| _ = cluster.op(op));
        }
    };
    let watched = [keys("jobs/500/", "jobs/5000"), keys("quiet/", "quiet0")];
    watched.iter().for_each(|keys| _ = exchange(&cluster, &mut watchers, create(keys.clone(), 0, false)));
    write(&mut cluster, 400..700);
    exchange(&cluster, &mut watchers, Vec::new());
    trim(&mut cluster);
    watchers.notify_last_progress(&cluster.follower);
    assert_eq!(exchange(&cluster, &mut watchers, Vec::new()), [WatchNews::Progress(Some(WatchId(0)))]);

    write(&mut cluster, 700..900);
    trim(&mut cluster);
    assert!(resume(&cluster, watched[0].clone(), 2).is_err(), "without that message it would have ended");
    assert_eq!(resume(&cluster, watched[1].clone(), 2), Ok(vec![]));
}

/// W2900.
#[test]
fn a_prefix_among_thousands_that_are_written_goes_on_if_and_only_if_it_has_missed_nothing() {
    let mut cluster = Cluster::new();
    cluster.keep_footprints();
    (0..2000).for_each(|job| _ = cluster.op(put(&format!("jobs/{job}/state"), "")));
    let start = cluster.follower.revision().0 + 1;
    for op in [
        put("jobs/501/state", ""),
        put("jobs/502/new", ""),
        put("jobs/503/brief", ""),
        delete("jobs/503/brief", ""),
    ] {
        cluster.op(op).unwrap();
    }
    (0..2000)
        .filter(|job| !(500..505).contains(job))
        .for_each(|job| _ = cluster.op(put(&format!("jobs/{job}/state"), "")));
    trim(&mut cluster);
    cluster.follower = load(cluster.follower.chunks(64)).unwrap();
    let last = cluster.op(put("jobs/504/new", "")).unwrap().revision.0;
    let told = [500, 501, 502, 503, 504]
        .map(|job| resume(&cluster, keys(&format!("jobs/{job}/"), &format!("jobs/{job}0")), start).ok());
    assert_eq!(told, [Some(vec![]), None, None, None, Some(vec![last])]);
}

/// W2702.
#[test]
fn a_client_that_compares_the_confirmation_with_its_start_is_told_the_stores_revision() {
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(1000));
    (0..8).for_each(|_| _ = cluster.op(put("a", "")));
    watchers.advance(&cluster.follower, &cluster.recent);
    let confirmed = [false, true].map(|compares_confirmation| {
        let watch =
            Watch { keys: keys("a", ""), start: Revision(4), compares_confirmation, ..Watch::default() };
        watchers.handle_request(0, WatchRequest::Create(watch));
        watchers.poll().unwrap().response.revision.0
    });
    assert_eq!(confirmed, [3, 9]);
}

#[test]
fn footprints_are_written_and_read_as_ever() {
    let mut cluster = with_trimmed_history(true);
    (0..1000).for_each(|key| _ = cluster.op(put(&format!("many/{}", key * 7919 % 10_007), "")));
    let summary = cluster.follower.chunks(128).take(1);
    caulk_fixtures::pin_each("version-5/footprint-chunks.txt", (1..).zip(summary));
}
