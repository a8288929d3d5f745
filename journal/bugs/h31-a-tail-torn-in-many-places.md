# H31: A tail that is torn in many places stopped writes for over 30 s

**Status: fixed.**

**How it showed.** In one of the audit's storms three nodes lost power, and one returned with half of the sectors of its last 1.4 s. Its log
had 422 holes, which took it 12 s to repair, and the first write came after 17 s. Staged at 8,000 writes a second, on a disk that takes 2 ms
for a call, no write came within 30 s, in two runs of two. With none of those sectors, the same outage cost 6.9 s. The machine was very busy in all of these.

**Cause.** Each hole was fetched and written by itself, with a round trip and three syncs, and the node may not vote until the last is
filled. [H2](h02-scattered-damage-is-found-one-entry-at-a-time.md) made such damage quick to find, and left this half.

**Fix.** A node that is in a hurry asks for holes that lie within 32 KiB of each other in one request. It writes only the holes, because
writing over the intact entries between them would put those at risk. But up to 32 of them share one use of the repair journal, and so its
three syncs. A peer that has the same holes may reply with nothing but what lies between two of them. From then on each is asked for by itself.

**Cost.** Such a node fetches up to 32 KiB that it does not need for each hole. The repair journal grows from 2 blocks to at most 64.

**Test.** Script `regressions/a_tail_with_many_holes_is_repaired_at_once`, and `a_reply_from_between_two_holes_is_not_asked_for_again` in `consensus`.
In `storage`, `tests/many_holes.rs` cuts the power after every call to the disk that such repairs make.
With real processes, `cargo xtask audit last-sectors-torn`, which depends on timing, so CI does not run it. Writes resumed after 13 s
in one run, on a machine that was as busy.
