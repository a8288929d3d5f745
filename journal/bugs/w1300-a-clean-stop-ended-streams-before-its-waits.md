# W1300: a clean stop ended streams before its waits

**Status: fixed.** A test of the fix of [W1260](w1260-a-clean-stop-ended-watches-for-good.md) found it. That fix caused it, and no release had it.

**How it showed.** One of three voters, beside two keepers, was restarted cleanly. For a client with no other endpoint, the longest gap between renewals grew from
0.2 s to 2 s. With `--fsync-window 6s`, its leases of 5 s ended.

**Cause.** The stop ended its streams, and only then waited for the gates, for its disk to have its state, and to outlive its log. It takes no new connection meanwhile.

**Fix.** It ends them last.

**Cost.** A client that has other endpoints moves only at the end of the stop, as in 0.2. A second signal during those waits breaks its connection, as W1260 describes.

**Test.** `a_clean_stop_serves_its_streams_for_as_long_as_it_waits`.
