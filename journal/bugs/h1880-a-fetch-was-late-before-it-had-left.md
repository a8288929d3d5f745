# H1880: a fetch was taken for late before it had left

**Status: fixed.** A tester of [numbered writes](../numbered-writes.md) found it, by running a script with other seeds. No release has it.

**How it showed.** Three of five lose power, and one returns with 200 holes, on a disk whose syncs take 100 ms. In 5 seeds of 16 no write was taken for over 30 s. Nothing was lost.

**Cause.** A request for entries waits for the node's own write, like any message. Its time limit of half an election timeout began when it was queued, so it could run out meanwhile.
The node then asked again, and the same entries came twice. It took that for a sign that requests must not span gaps, and fetched each hole by itself from then on.

**Fix.** The time limit begins again when the request leaves.

| Simulated seconds until there is a leader, in 16 seeds | Least | Most |
|---|---|---|
| Before numbered writes | 18.2 | 20.9 |
| With them | 18.3 | 34.3 |
| With the fix | 18.0 | 21.0 |
| Without it, but a repair that begins with no leader takes the widest window | 18.2 | 28.3 |
| With both | 18.0 | 19.8 |

**A wrong guess.** We first blamed the window, which falls back to one I/O unit whenever all known damage is repaired. Widening it gains about 1.5 s where a unit is 512 bytes. That was not kept, since the usual unit is 1 MiB.

**Test.** [`a_fetch_that_waits_for_a_write_is_not_taken_for_late`](../../crates/sim/scripts/in_flight/a_fetch_that_waits_for_a_write_is_not_taken_for_late).
