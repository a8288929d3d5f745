# H1193: with disks that are declared honest, a rehearsal on an old copy halts the live cluster

**Status: open.** The fix of [W1021](w1021-a-replaced-majority-never-halted.md) caused it, and a test of that fix found it.

**How it shows.** Under `--fsync-window 0`, `caulk recover` is rehearsed on an old copy of n3's disk, and that cluster is left running. The live one writes on. When n3's disk is
emptied, or n3 is removed, the live members halt. Another token does not help. With the default window they go on.

**Cause.** The live cluster tells an old copy from n3's own disk by the commit that is known to have aged in n3's metadata. With a window of 0 the leader publishes none.
So once n3's directory is out of touch, any copy passes for it.

**Lead.** Publish those commits with a window of 0 too. That was not tried.

**Test,** expected to fail: [`h1193_a_rehearsal_on_an_old_copy_halts_the_live_cluster`](../../bug-tests/open/h1193_a_rehearsal_on_an_old_copy_halts_the_live_cluster.py).
