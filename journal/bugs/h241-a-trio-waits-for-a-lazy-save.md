# H241: on a crowded machine, a trio's writes took far longer than one window

**Status: fixed.** The rack drill showed it, with 200 small clusters.

**How it showed.** A cluster that was left with three nodes had a p99 of up to 6.3 s, and once took 30 s to show its full rate.

**Cause.** A trio's entry ages only once the metadata names it, and the leader learns of that only from a reply. On a congested disk that save was put off for up to a second,
like any lazy one. And a leader that was late itself left up to 1.5 s between heartbeats.

**Fix.** Such saves are 50 ms apart, plus twice the wait for the disk. While a trio's entries age, its leader asks every 50 ms.

**Cost.** Up to ten more syncs a second on each node of a trio.

**Test.** `a_congested_disk_hardly_puts_off_a_save_that_a_commit_waits_for` in `crates/consensus/src/context/schedule.rs`. The heartbeats have none.
