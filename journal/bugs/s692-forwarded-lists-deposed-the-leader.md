# S692: lists through a restarted follower swelled and deposed the leader

**Status: fixed.** A test of the client port's guards found it.

**How it showed.** A follower that had yet to load its values was sent 400 lists of 4 MB. The leader grew by up to 1.5 GB and stood still, the others elected another, and that one was sent the same.

**Cause.** Such a follower forwards its reads, and the leader encoded all of a step's answers at once, on its own thread. Most were then dropped by the link, and asked for again.

**Fix.** An answer of over 4 KiB to a peer's read needs room first (`calls/peer_answers.rs`): 8 MB at once, and 250 MB a second. Addresses [take turns](h693-reads-of-the-log-took-every-job.md) at that. A read that waits is
forgotten once its follower has asked again. The leader grows by 13 to 31 MB.

A window on the follower was not built. It cannot know an answer's size, and one that is small enough for lists would throttle small reads.

**Cost.** That rate, for all followers together. A leader of 0.2 is not protected.

**Tests.** [`s692_lists_through_a_restarted_follower`](../../bug-tests/fixed/s692_lists_through_a_restarted_follower.py), and `a_burst_is_small_and_the_rest_follows_at_the_rate`.
