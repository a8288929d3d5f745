# H644: one large put on a slow link deposed the leader

**Status: fixed.** A test of slow links on real processes found it.

**How it showed.** One put of 1.5 MB deposed the leader in 2 of 5 tries at 100 Mbit/s, and in all at 30. At 10 it timed out, after four or five terms.

**Cause.** Heartbeats queue behind the entry, and a peer counted as heard only once a whole message had come.

**Fix.** A link tells its node while a long message is arriving. If that is from the leader, the follower goes on waiting, for ten election timeouts at most, and tells the leader that it is there.

**Cost.** A leader that loses power in the middle of a message of 512 KiB or more, or of one that takes over 25 ms, is replaced after 1 to 1.5 s.

**Test.** `a_large_put_over_slow_links_deposes_nobody` in `crates/lab/tests/faults/slowness.rs`. The simulator has no partial messages.
