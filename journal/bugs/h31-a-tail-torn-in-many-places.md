# H31: A tail that is torn in many places can stop writes for over 30 s

**Status: open.**

**How it showed.** In one of the audit's storms three nodes lost power, and one returned with half of the sectors of its last 1.4 s. Its log
had 422 holes, which took it 12 s to repair, and the first write came after 17 s. Staged at 8,000 writes a second, on a disk that takes 2 ms
for a call, no write came within 30 s, in two runs of two. With none of those sectors, the same outage cost 6.9 s. The machine was very busy in all of these.

**Cause.** Each hole is fetched and written by itself, with a round trip and three syncs, and the node may not vote until the last is
filled. [H2](h02-scattered-damage-is-found-one-entry-at-a-time.md) made such damage quick to find, and left this half.

**Fix.** None has been tried. Holes that lie close together could be fetched and written as one range, or several repairs could share
their syncs.

**Test.** `cargo xtask audit last-sectors-torn`, beside `last-sectors-dropped`. It depends on timing, so CI does not run it.
A scale model, [`h31_a_tail_is_repaired_one_hole_at_a_time`](../../crates/sim/open-bugs/h31_a_tail_is_repaired_one_hole_at_a_time), is
expected to fail.
