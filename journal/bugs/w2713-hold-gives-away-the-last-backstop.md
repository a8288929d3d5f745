# W2713: `fleet hold` gives away the last backstop

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** A hold of an only power-safe keeper, of the rack that has both, or of the two in turn, prints "0 will have slow writes. It is safe to stop". A clean stop then paused every write for 2.5 s.
The cluster has no backstop for the whole maintenance, and the hold does not silence `CaulkNoBackstop`.

**What helps.** Hold one keeper's machine at a time.

**Cause,** by reading. `Remainder::of` in `fleet/holds.rs` and `judge_at` in `fleet/maintenance.rs` know nothing of backstops.

**Lead.** Refuse such a hold without `--allow-slow`, and name the risk.

**Test,** expected to fail: [`w2713_hold_gives_away_the_last_backstop`](../../bug-tests/open/w2713_hold_gives_away_the_last_backstop.py).
