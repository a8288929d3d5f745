# H1193: with disks that are declared honest, a rehearsal on an old copy halts the live cluster

**Status: fixed.** The fix of [W1021](w1021-a-replaced-majority-never-halted.md) caused it, and a test of that fix found it.

**How it showed.** Under `--fsync-window 0`, `caulk recover` is rehearsed on an old copy of n3's disk, and that cluster is left running. The live one writes on. When n3's disk is
emptied, or n3 is removed, the live members halt. Another token does not help. With the default window they go on.

**Cause.** The live cluster tells an old copy from n3's own disk by the commit that is known to have aged in n3's metadata. With a window of 0 the leader published none.
So once n3's directory was out of touch, any copy passed for it.

**Fix.** From version 4 the leader publishes those commits whatever the window. With a window of 0, surveys are not told of them.

**What failed.** At first they were. Under `--strict-recovery`, three disks that dropped a write then passed for old images, and `row3_strict_recovery_with_no_window` reported a loss that was none.
Release 0.3 would pass them on likewise, so the fix waits for version 4.

**Cost.** Under load, a small note to each member twice in an election timeout, as with the default window.

**Tests.** [`h1193_a_rehearsal_on_an_old_copy_halts_the_live_cluster`](../../bug-tests/fixed/h1193_a_rehearsal_on_an_old_copy_halts_the_live_cluster.py), and
`aged_logs_are_published_whatever_the_window`.
