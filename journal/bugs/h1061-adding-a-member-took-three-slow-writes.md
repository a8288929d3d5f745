# H1061: adding a member took three slow writes

**Status: fixed.** The fix of [S800](s800-any-user-holds-a-member-that-is-yet-to-be-added.md) caused it, as its author noted. No release has it.

**How it showed.** With users, while writes were slow, `etcdctl member add` gave up after 5 s, although the member was added.

**Cause.** The newcomer's holds were revoked before the change and after it. A revocation waits for a commit even if it finds nothing, and so does a question about one lease's time to live.

**Fix.** The list of leases is a plain linearizable read, so only holds that are on it are revoked. After a change whose outcome is unknown, all are, as before. With a window of 3 s, an addition took 9 s, and now takes 3.

**Cost.** Two lists of all leases for each addition. If a hold does exist, ending it takes one more window.

**Test.** [`h1061_adding_a_member_takes_three_slow_writes`](../../bug-tests/fixed/h1061_adding_a_member_takes_three_slow_writes.py).
