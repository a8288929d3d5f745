//! The same requests, valid or not, to five caulk nodes and to a real etcd. The answers must be equal.

mod auth;
mod gateway;
mod requests;
mod side;

use crate::tools::{PATIENCE, cluster, etcd};
use requests::{Request, Requests};
use side::Side;
use std::time::{Duration, Instant};

const ROUNDS: usize = 50;
const WATCHES_A_ROUND: usize = 8;
const REQUESTS_A_ROUND: usize = 100;
/// etcd serves watches that start in the past every 100 ms.
const SETTLE: Duration = Duration::from_millis(250);

/// `CAULK_TEST_SEED` chooses other requests.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_requests_get_the_same_answers_errors_revisions_and_events() {
    let seed = std::env::var("CAULK_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let cluster = cluster();
    let etcd = etcd();
    let mut ours = Side::connect(cluster.endpoints()).await;
    let mut theirs = Side::connect(etcd.endpoints()).await;
    let mut requests = Requests::new(seed);
    let (mut refusals, mut news) = (0, 0);
    for round in 0..ROUNDS {
        let watches: Vec<_> = (0..WATCHES_A_ROUND).map(|_| requests.watch()).collect();
        let (our_news, their_news) = (ours.watch(&watches).await, theirs.watch_as_caulk_must(&watches).await);
        for _ in 0..REQUESTS_A_ROUND {
            refusals += usize::from(compare(&mut ours, &mut theirs, &requests.next()).await);
            requests.revision = theirs.revision;
        }
        tokio::time::sleep(SETTLE).await;
        let began = Instant::now();
        while our_news.so_far() != their_news.so_far() && began.elapsed() < PATIENCE {
            tokio::time::sleep(SETTLE).await;
        }
        news += our_news.assert_equal(&their_news, &format!("round {round}, {watches:?}"));
        // What etcd sends to a watch that a compaction overtakes depends on timing.
        drop((our_news, their_news));
        let compaction = requests.compaction();
        compare(&mut ours, &mut theirs, &compaction).await;
    }
    let total = ROUNDS * REQUESTS_A_ROUND;
    println!("{total} requests, {refusals} refused, {} revisions, {news} items of news", theirs.revision);
    assert!(refusals > total / 20 && theirs.revision as usize > total / 10 && news > total / 2);
}

/// Returns whether the request was refused.
async fn compare(ours: &mut Side, theirs: &mut Side, request: &Request) -> bool {
    let (our_answer, their_answer) = tokio::join!(ours.send(request.clone()), theirs.send(request.clone()));
    assert_eq!(our_answer, their_answer, "caulk (left) and etcd (right) differ on {request:?}");
    their_answer.is_err()
}
