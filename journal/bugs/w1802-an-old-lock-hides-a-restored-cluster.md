# W1802: an old lock hid a restored cluster from the next restore

**Status: fixed.** A tester found it. No release has it.

**How it showed.** A cluster had been restored, and was serving. With a lock from before that, `fleet restore` did not refuse. Its new lock would have replaced the running cluster, on that one's own ports.

**Cause.** A restore takes new ports, and members were looked for only on the lock's, or on those that a first plan would give.

**Fix.** Each folder `NAME@SERIAL` that is newer than the lock stands for a restore, which is planned again to learn its ports. Members are looked for there, and those ports are not used again.
A restore that has no backup yet has left no folder. So it also refuses if anything answers with data where the new members are to be.

**What it left.** These are guesses, and missed members that had moved since. That is [W2488](w2488-without-its-lock-a-restore-misses-a-running-cluster.md).

**Test.** `a_lock_from_before_a_restore_neither_hides_the_restored_cluster_nor_gives_its_ports_away`.
