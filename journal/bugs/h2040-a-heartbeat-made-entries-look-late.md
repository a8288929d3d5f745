# H2040: a heartbeat made the entries that it passed look late

**Status: fixed.** `a_large_put_over_slow_links_deposes_nobody` found it. It came with [numbered writes](../numbered-writes.md), so no release has it.

**How it showed.** That test timed out in 4 of 48 runs on a busy machine. No follower had the entry after twice the time that it takes to send.

**Cause.** The leader's attendance changed while it synced the entry. A heartbeat passed the entry with the newer statement, so the followers dropped the entry as late.
The script's trace shows that: the entry is sent again 0.28 s later, and the followers ask for pre-votes meanwhile. The real test's failures were not traced.

**Fix.** Such a heartbeat waits behind the entries. The test then passed 48 of 48 runs.

**Cost.** Followers hear nothing for the rest of that one write, which is a quarter of an election timeout at most before the leader would fall silent anyway.

**A false alarm.** The fix redrew the simulator's seeds, and `usual` 1298 without keepers then said that n5 had acknowledged an entry before it was written.
The disk had the entry, synced, and metadata that named it. The oracle was wrong, and [is mended](../findings/changes-to-the-tests.md#a-voter-that-turns-into-a-learner).

**Tests.** Script `in_flight/no_heartbeat_makes_the_entries_that_it_passes_look_late`. Planted bug `a-heartbeat-makes-entries-late`.
