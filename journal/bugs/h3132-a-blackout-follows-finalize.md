# H3132: a blackout just after `finalize` needed a person beside two backstops

**Status: fixed.** A test of the upgrade from 0.4 found it on real processes, in 4 of 4 runs. No release had it.

**How it showed.** The power failed within 2 s after `caulk finalize` had returned. The cluster reported a possible loss, although both backstops had every write.

**Cause.** At version 5 a backstop is proof only once its directory is on record, which takes it off duty for a moment. The call returned when the version had aged, and did not wait for that.

**Fix.** If the cluster had a backstop, the call waits until it has one again, and that has aged too. It waits for at most 15 s in all.

**Cost.** Such a `finalize` takes about 3 s longer.

**What is left.** A blackout while the command runs can still need a person, who is then at hand. To spare it, a backstop would have to count before its directory is known, and that lost writes.

**Test.** [`h3132_a_blackout_follows_finalize`](../../bug-tests/fixed/h3132_a_blackout_follows_finalize.py).
