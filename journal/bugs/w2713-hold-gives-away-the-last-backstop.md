# W2713: `fleet hold` gave away the last backstop

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** A hold of an only power-safe keeper, of the rack that has both, or of the two in turn, printed "0 will have slow writes. It is safe to stop". A clean stop then paused every write for 2.5 s,
and the cluster had no backstop for the whole maintenance.

**Cause.** `Remainder::of` in `fleet/holds.rs` knew nothing of backstops.

**Fix.** A hold of a backstop needs `--allow-slow`, unless another stays that is ready and not held. The command then says how many clusters will have none.
`CaulkNoBackstop` still fires during such a hold, since the risk is real.

**Cost.** A loop for maintenance needs `--allow-slow` on the machine of an only power-safe keeper.

**Test.** [`w2713_hold_gives_away_the_last_backstop`](../../bug-tests/fixed/w2713_hold_gives_away_the_last_backstop.py).
