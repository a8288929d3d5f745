# W1021: a replaced majority never halted, although it was called

**Status: fixed.** That needs version 3. A test of the fix of [W525](w525-two-sides-of-a-split-never-halt.md) found it. It was filed as a part of [W790](w790-a-replaced-majority-serves-until-it-is-called.md).

**How it showed.** n3's disk is recovered at a new address, and n1 and n2 run again. Both sides took writes for good, in three cases.

| Case | Cause | Fix |
|---|---|---|
| The disk had lost the end of its log | It lacked a commit that had aged on it, as an old copy does | It is an old copy only if its last save of the metadata can be read, and names too little as well |
| An empty node runs at n3's old address | The old side was in touch with n3, and soon had another directory on record | Being in touch goes by directory. A configuration records when each of the last five directories was retired, and one that was retired after the recovery still counts |
| The new cluster has another token | The handshake refused the call | That lane needs no token. The seal shows the cluster |

**Cost.** Up to 35 bytes in a configuration for each retired directory. Another token no longer keeps a rehearsal apart. One on a copy can halt the live cluster, if the original is down, for a few W longer after the copy is made, since the metadata
ages later than the log. A copy without its last save can do so at any age. A retirement and a recovery are put in order by wall clocks, as in [K7](k07-slow-clocks-hide-an-old-era.md).

**Tests.** [`w1021_a_recovered_disk_had_lost_its_end`](../../bug-tests/fixed/w1021_a_recovered_disk_had_lost_its_end.py),
[`w1021_an_empty_node_runs_at_the_old_address`](../../bug-tests/fixed/w1021_an_empty_node_runs_at_the_old_address.py),
[`w1021_the_new_cluster_has_another_token`](../../bug-tests/fixed/w1021_the_new_cluster_has_another_token.py) and `a_history_gives_way_only_to_an_era_that_has_taken_its_voters`.
[`h820_a_trial_on_a_discarded_disk_halts_the_live_cluster`](../../bug-tests/fixed/h820_a_trial_on_a_discarded_disk_halts_the_live_cluster.py) guards the other side.
