# W2705: a quiet watch ended when its member was killed

**Status: fixed.** The fix of [W1541](w1541-a-restart-ended-quiet-watches.md) left it, and a test of suspected bugs showed it on real processes, at 5d6fa5e9.

**How it showed.** A watch without `progress_notify` was quiet while the log moved past its place. Its member was killed. The watch then ended as "compacted", although it had missed nothing and nobody had compacted.

**Cause.** A client resumes after its last message, and nothing but the log said what had changed since.

**Fix.** The store keeps [footprints](../quiet-watches.md), which say roughly which keys changed when. A watch goes on from a trimmed place if they show that it has missed nothing, or if its one key is older than that place.
Footprints are kept from the first election at version 5. [W2900](w2900-a-quiet-prefix-among-busy-ones-ends-at-a-kill.md) is what they cannot show.

**Cost.** Each change takes a search among at most 384 marks. In a loop of a million changes on a busy machine, that took 0.12 µs for random keys, 0.21 µs for random ids and 0.29 µs for rising keys.
A checkpoint, and each section of an index, grew by 3 to 8 kB there, and can grow by about 75 kB.

**Tests.** `a_watch_goes_on_from_a_trimmed_place_if_and_only_if_it_has_missed_nothing`, `no_change_is_hidden_and_a_copy_that_is_loaded_stays_the_same`, and [`w2705_a_quiet_watch_ends_when_its_member_is_killed`](../../bug-tests/fixed/w2705_a_quiet_watch_ends_when_its_member_is_killed.py).
The simulator's watchers, and the store's random ones, start from old revisions and must miss nothing. The planted bugs are `no-footprints` and `a-footprint-is-overlooked`.
