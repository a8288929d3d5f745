# H1261: a restarted member said "no leader" at once

**Status: fixed.** A test of real clients found it.

**How it showed.** For its first 100 ms, a follower of a healthy cluster refused watches that require a leader. etcd's Go client gives a watch up at that error.

**Cause.** The [one and a half election timeouts](../require-leader.md) counted only from a leader's last word, and this process had heard none.

**Fix.** They also count from the start of the process, and from when it has opened its disk.

**Cost.** A member that starts without a leader refuses such a call up to 1.5 s later. A stream that it lets in meanwhile ends as any other does.

**Test.** `a_stream_that_requires_a_leader_may_begin_just_after_a_start`.
