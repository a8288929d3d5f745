# H290: at the peak rate, writes stopped for nearly every new segment

**Status: fixed.** `caulk-lab cost` showed it. Release 0.1 did not have it.

**How it showed.** With 5,000 clients the p99 was 127 to 140 ms, where 0.1 had 73 to 108. With a log that grew by 50 MB/s, the node's own thread filled nine segments in ten, and a job's fill of each was thrown away.

**Cause.** A log that has needed a segment in the last 0.8 s prepares the next without pauses. But with a [stock](../a-follower-returns.md), every segment was begun before it was needed. So each was paced to end just as the room did, and came late.

**Fix.** A segment for the stock counts as needed once the room runs short, and a log that grows so briskly adds nothing to its stock ([the figures](../costs-since-0-1.md)).

**Cost.** A log that grows by over 21 MB/s, and has used up its stock, has none until it slows down.

**Test.** `a_log_at_the_peak_rate_has_every_segment_prepared_briskly` in `crates/node/src/log/work/demand.rs`.
