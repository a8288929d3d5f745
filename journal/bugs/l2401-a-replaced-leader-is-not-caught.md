# L2401: a leader that drops syncs and is replaced is not put on record

**Status: open.** It is what the fix of [L851](l851-a-running-node-knew-no-new-stamp.md) leaves, and was first listed under [K1](k01-every-disk-drops-a-write.md).

**How it shows.** A leader loses power and drops synced writes. It returns after another has been elected, recovers, and its disk is not put on record.

**For an operator.** It matters only under `--after-blackout resume`, where a later blackout of disks that are all on record would be reported. The default reports that blackout anyway.

**Cause.** A survey reads only the stamps after the newest committed entry that states the configuration, and a new leader's first entry does.

**A lead.** The target itself shows the drop: it has entries of a term in which this node led, beyond the end of its log. But a node's vote may have been dropped too, and then nothing on its
disk says that it led. No fix was built, since [the default no longer rests on such signs](../proof-after-a-blackout.md).

**Test,** expected to fail: [`l2401_a_leader_is_not_caught_after_another_was_elected`](../../crates/sim/open-bugs/l2401_a_leader_is_not_caught_after_another_was_elected).
