# H16: Three nodes acknowledge nothing if the fsync window is long

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** With `--fsync-window 7s` and only one rack answering, every write was committed just after its client had
been told of a timeout. The status said that writes were taken. With the default window, a call that met a failover to three
nodes timed out although the failover succeeded.

**Cause.** A call had `--request-timeout`, 7 s, whatever W was. A write on three nodes takes W. In a failover the permits, the new
leader's first entry and the write age one after another, which is 3 W. The simulator hid it, by giving labelled seeds a
longer timeout than a real node has.

**Fix.** `Config::call_timeout` is the request timeout and 3 W. Calls, the leader's queues, a deposed leader's replies and watches
that wait for a current state all use it, and so does the simulator, which has no special case any more. A write whose link to
the leader broke waits W more for its answer, and a call waits W more for a leader to be elected. `caulk serve` warns of a window of over 5 s, with which service may not resume
within 30 s.

**Cost.** A call that cannot succeed, on a node that still knows a leader, fails after 13 s and not 7. A node that knows none refuses calls
after 6 s and not 4.

**Test.** The scripts `three_acknowledge_writes_however_long_the_window` and `a_call_outlasts_a_failover_to_three`.
