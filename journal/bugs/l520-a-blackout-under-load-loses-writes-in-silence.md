# L520: a blackout in which disks plainly dropped writes was not reported

**Status: fixed.** That needs version 3. A test of outages on real processes found it.

**How it showed.** All five lost power under load, and each disk dropped a different part of its last two seconds. The cluster went on without the last
writes, although the best disk recorded a commit that the other four did not reach.

**Cause.** `Table::read` (`health/survey.rs`) looked only for signs beyond the best chain. It never asked how many disks lack what they are known to
have acknowledged. This is the part of [K1](k01-every-disk-drops-a-write.md) that leaves evidence.

**Fix.** [Stamps](../stamps.md). `caulk recover` names the disks that were caught, and sets `may_give_up_writes`.

**Cost.** A blackout needs a person if four disks drop syncs, or three beside a dead voter, even if the last disk has everything.

**Tests.** Script `recovery/disks_that_plainly_dropped_writes_are_reported`, the simulator's `study`, and
[`l520_a_blackout_under_load_loses_writes_in_silence`](../../bug-tests/fixed/l520_a_blackout_under_load_loses_writes_in_silence.py). Planted bugs `stamps-unheeded` and `the-dead-corroborate`.
