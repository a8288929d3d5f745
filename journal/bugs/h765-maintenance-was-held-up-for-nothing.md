# H765: maintenance was held up for nothing

**Status: fixed.** Found by a test of the fleet's tools.

**How it showed.** With `fsync-window: 0` and three voters, `hold` refused because "writes would be slow". And a rotation of the racks'
names stalled at `release`.

**Cause.** The count of quick quorums ignored the window. `release` waited for a keeper to count, which it cannot while it has the rack of a
majority.

**Fix.** Without a window, `hold` and `plan` call no write slow. `release` lets go of a keeper that answers, if only its rack keeps it from
counting. The next hold does not count on it, and may need `--allow-slow`.

**Test.** `without_an_fsync_window_no_hold_makes_writes_slow` and `a_keeper_that_only_its_rack_keeps_from_counting_is_released` in
[fleet/holds.rs](../../crates/lab/tests/operator/fleet/holds.rs).
