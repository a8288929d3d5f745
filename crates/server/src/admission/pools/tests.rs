//! How sources share the pools.

use super::*;
use futures_util::FutureExt;
use std::net::SocketAddr;

const BYTES: Resource = Resource::RequestBytes;
const MIB: usize = 1 << 20;

fn pools() -> Arc<Pools> {
    Pools::new(Arc::new(Refusals::new(Arc::default())), Arc::default())
}

fn account(pools: &Arc<Pools>, host: u8) -> Arc<Account> {
    pools.account(SocketAddr::from(([10, 0, 0, host], 1)).into())
}

/// Each claim is made as if on a new connection.
fn hoard(pools: &Arc<Pools>, host: u8) -> Vec<Claim> {
    std::iter::from_fn(|| account(pools, host).claim(BYTES, MIB)).collect()
}

#[test]
fn each_greedy_source_takes_half_of_what_is_left_and_a_newcomer_still_gets_some() {
    let pools = pools();
    let hoards: Vec<_> = (0..12).map(|host| hoard(&pools, host)).collect();
    assert_eq!(Vec::from_iter(hoards.iter().map(Vec::len)), [128, 64, 32, 16, 12, 10, 9, 8, 7, 6, 5, 5]);
    assert!(account(&pools, 99).claim(BYTES, 4 * MIB).is_some());
    assert!(account(&pools, 99).claim(BYTES, 5 * MIB).is_none());
    drop(hoards);
    assert!(pools.accounts.lock().is_empty());
    assert_eq!(hoard(&pools, 0).len(), 128);
}

#[test]
fn one_claim_may_be_larger_than_the_pool() {
    let pools = pools();
    let _list = account(&pools, 0).claim(BYTES, 1000 * MIB).unwrap();
    assert_eq!([0, 1].map(|host| hoard(&pools, host).len()), [0, 32]);
}

/// H667.
#[test]
fn one_huge_request_at_a_time_may_grow_beyond_its_share() {
    let pools = pools();
    let mut claims = [0, 1].map(|host| account(&pools, host).charge(BYTES, 0));
    let arrives = claims.each_mut().map(|claim| (1..=256).all(|size| claim.resize(size * MIB)));
    assert_eq!(arrives, [true, false]);
}

#[tokio::test]
async fn a_sources_shares_of_all_the_pools_are_limited_together_and_a_release_in_one_makes_room_in_another() {
    let pools = pools();
    let greedy = account(&pools, 0);
    let streams = greedy.claim(Resource::Streams, 16_384).unwrap();
    let requests = hoard(&pools, 0);
    let answers = Vec::from_iter(std::iter::from_fn(|| greedy.claim(Resource::AnswerBytes, MIB)));
    assert_eq!((requests.len(), answers.len()), (96, 4));
    assert!(greedy.claim(Resource::Calls, 1).is_some() && greedy.claim(Resource::Backups, 1).is_some());
    assert_eq!(hoard(&pools, 1).len(), 80);

    let mut waiter = std::pin::pin!(greedy.wait_for_room(BYTES));
    assert!(waiter.as_mut().now_or_never().is_none());
    drop(streams);
    assert!(waiter.now_or_never().is_some());
}

#[test]
fn connections_old_revisions_and_a_list_must_fit_beside_all_else_that_their_source_holds() {
    let account = account(&pools(), 0);
    let connect = || Vec::from_iter(std::iter::from_fn(|| account.connect(5000)).take(5000));
    assert_eq!((connect().len(), account.free_bytes()), (5000, u64::MAX));
    let view = account.clone().hold(1000 << 20);
    assert!(account.has_room(Resource::LargeAnswerBytes, 1000 * MIB));
    assert!(!account.has_room(Resource::Streams, 16_384));
    drop(view);

    let _streams = account.claim(Resource::Streams, 16_384).unwrap();
    assert_eq!(account.free_bytes(), 96 << 20);
    assert_eq!(
        [100, 190].map(|size| account.has_room(Resource::LargeAnswerBytes, size * MIB)),
        [true, false]
    );
    let _requests = account.claim(BYTES, 96 * MIB).unwrap();
    assert_eq!((connect().len(), account.free_bytes()), (682, 0));
}

#[test]
fn spare_connections_leave_room_for_a_stream_each_and_must_fit_beside_all_else() {
    let proxy = account(&pools(), 0);
    let watching = || proxy.connect(2000).zip(proxy.claim(Resource::Streams, 1));
    assert_eq!(Vec::from_iter(std::iter::from_fn(watching).take(5000)).len(), 5000);
    let _streams = proxy.claim(Resource::Streams, 16_384).unwrap();
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| proxy.connect(2000))).len(), 2036);
}

#[test]
fn a_list_of_any_size_leaves_its_source_all_its_calls() {
    let account = account(&pools(), 0);
    let _list = account.claim(Resource::LargeAnswerBytes, 2000 * MIB).unwrap();
    let calls = Vec::from_iter(std::iter::from_fn(|| account.claim(Resource::Calls, 1)));
    assert_eq!(calls.len(), 32_768);
}

#[tokio::test]
async fn all_who_wait_for_room_go_on_after_one_release() {
    let account = account(&pools(), 0);
    let claim = account.charge(BYTES, 128 * MIB);
    let mut all = futures_util::future::join_all((0..3).map(|_| account.wait_for_room(BYTES)));
    assert!((&mut all).now_or_never().is_none());
    drop(claim);
    all.await;
}

#[tokio::test]
async fn a_flood_waits_outside_the_node_and_other_sources_do_not() {
    let pools = pools();
    let (flood, other) = (account(&pools, 0), account(&pools, 1));
    let _inside = flood.enter_node(usize::MAX, Duration::ZERO).await.unwrap();
    assert!(flood.enter_node(1, Duration::ZERO).await.is_none());
    assert!(other.enter_node(1, Duration::ZERO).await.is_some());
}
