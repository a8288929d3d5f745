# S505: stray pings flooded the log, and deposed the leader

**Status: fixed.** A test of the ports' guards found it.

**How it showed.** One connection to the metrics port acknowledged pings that the node had never sent, at under 2 MB/s. The log grew by 35 to 69 MB in 12 s, and the leader changed in 3 runs of 3.

**Cause.** `h2` warns of each such frame. Its events passed no `Throttle`, and the node's thread waits for each line.

**Fix.** Only caulk's own events are logged, so no library can do that.

**Cost.** `--log-level debug` no longer shows the libraries' events.

**Test.** [`s505_stray_pings_flood_the_log`](../../bug-tests/fixed/s505_stray_pings_flood_the_log.py).
