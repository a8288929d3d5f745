# L54: `recover` dropped committed records before a leader that nobody could name

**Status: fixed.** Found by the simulator (seed 36001144 of `--climate rack`), with the check that came with [L44](l44-recover-drops-earlier-records.md).

**How it showed.** The state that was kept was a checkpoint from a later leadership than any log that was left. The intact records of that log were trimmed, although their nodes knew that they were committed.

**Cause.** The older log was kept only if its entries could be named all the way to the checkpoint.

**Fix.** Two commits of one era are of one history. So the log is kept up to its last known commit, and one gap leads from there to the checkpoint. Entries after that commit are
[K12](k12-a-record-that-nobody-knows-to-be-committed.md).

The first form of this fix also led from an earlier era, and so brought back a record that had been given up. A reader of the change found that.

**Cost.** If one era has had two histories, which takes a broken assumption (R7), the records that are kept may be of the other one. The gap goes by the name of the checkpoint's leader, which may not have written all of it.

**Tests.** Scripts `forced_recovery/records_before_a_leader_that_nobody_names_are_kept` and `a_record_that_was_given_up_is_not_kept_later`.
