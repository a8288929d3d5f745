# L2401: a leader that drops syncs and is replaced is not put on record

**Status: fixed.** It is what the fix of [L851](l851-a-running-node-knew-no-new-stamp.md) left, and was first listed under [K1](k01-every-disk-drops-a-write.md).

**How it shows.** A leader loses power and drops synced writes. It returns after another has been elected, recovers, and its disk is not put on record.

**For an operator.** It matters only under `--after-blackout resume`, where a later blackout of disks that are all on record would be reported. The default reports that blackout anyway.

**Cause.** A survey reads only the stamps after the newest committed entry that states the configuration, and a new leader's first entry does.

**Fix.** The survey also reads an earlier stamp, if the disk of the voter in that place has the same configuration from before the stamp. The places cannot have changed in between and
changed back, because that takes a removal, which the configuration remembers. So any voter is caught that returns after an election or a trim, and not only a leader.

| Option | Verdict |
|---|---|
| Catch a node whose target has more entries of a term in which it led | Its vote may have been dropped too, and a candidate that lost has the same vote |
| Put the leader's directory into its leader id | An entry that it rightly cut can return through another voter, so an honest disk could be caught |
| **Read the stamp by the voter's own configuration** | Chosen |

**Cost.** More disks that drop syncs are put on record. One is still not caught if the members, the keepers or the version changed while it was away, or if every witness has restarted and no longer reads that stamp.

**Test.** Script `drops/a_leader_is_caught_after_another_was_elected`.
