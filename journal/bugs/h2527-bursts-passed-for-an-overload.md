# H2527: bursts on an idle cluster passed for an overload

**Status: fixed.** A tester of [the new bound on the backlog](../a-backlog-in-seconds.md) found it. No release has it.

**How it showed.** Five quick nodes got a burst of 400 writes every 6 s. In 3 of 11 bursts, many were refused with `too many requests`.

**Cause.** The leader judged its queue only at a batch, by the rate since the last judgement. That included the idle time, so whatever a burst's first batch left behind seemed to be many seconds of work. Two bursts made two bad periods in a row.

**Fix.** A batch that empties the queue ends any run of bad periods, and an idle spell of a quarter of a second has everything judged afresh.

**Cost.** None.

**Tests.** `bursts_on_an_idle_cluster_are_no_overload` and `an_idle_spell_ends_an_overload`.
