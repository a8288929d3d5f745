# K853: a blackout can drop a report together with its evidence

**Status: fixed.** It is what the fix of [L405](l405-a-report-ended-with-its-evidence.md) leaves.

**Fix.** From version 5 the second blackout [is itself reported](../proof-after-a-blackout.md), so no write is taken without a person. The new report no longer names the entry.
Under `--after-blackout resume` all is as the rest of this page describes.

**How it shows.** A loss is reported. Within W every node that reports it loses power and drops that save. The evidence is destroyed too, or stays away. Writes are then taken.

**For an operator.** A report of loss ends if a blackout within 2 s of it makes every disk drop it, and its evidence is gone too.
What helps: Act on the alert, even if it has ended.

**Why no sign can close it.** The disks are byte for byte those of a cluster whose evidence was gone before anybody surveyed it.

One could keep a report to oneself until its save has aged. The test would then pass, and save nothing: the same write would be lost, with no alert and no line
in any log, and every other report would come W later. So that was not built.

**In the model,** this is how `Gates` fails at seeds 28099, 28166 and 52465, and `StoppedRuns` at 36448. Each has one or two voters. A commit's last copy is ruined, and the voters then drop it and their
reports. One report is left, on a node that was removed or was never a member, which no survey waits for. The checker counts that as a trace, and was left so. The real node gives a learner 10 s.

**Test.** Script `proof/a_blackout_that_drops_a_report_is_reported_in_turn`.
