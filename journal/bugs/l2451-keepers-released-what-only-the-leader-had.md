# L2451: keepers released entries that only the leader had fetched

**Status: fixed.** A test of the system at its limits found it, on real processes of 9b13aa6d.

**How it showed.** Three voters dropped 22 to 35 MB that the keepers held. The leader fetched that quickly, and the other four slowly. The keepers released it all, the leader's disk failed, and 22 to 24 acknowledged writes were lost.

**Cause.** Voters acknowledge what they have skipped. The fix of [L2261](l2261-a-keeper-released-what-every-voter-had-skipped.md) checked only the leader's own log for holes.

**Fix.** From version 5, an acknowledgement says where the voter's newest hole ends, until the fill has aged. The leader then asks the keeper where its entries begin. A voter counts towards that keeper's release only if all its holes lie before that, and so does the leader.

To count only voters with no hole at all would need no new message. But a rack that has long been dark returns with old holes, and the keepers would fill up while it fetched them.

**Cost.** Keepers hold entries until a majority have fetched them, and can fill up meanwhile. A hole in older log no longer holds the release up.

**Test.** The script `l2451_a_keeper_releases_nothing_that_only_the_leader_has_fetched`, the model's `releases.rs`, and the planted bug `a-followers-holes-count-as-copies`.
