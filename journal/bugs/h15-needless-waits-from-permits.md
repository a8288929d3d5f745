# H15: permits cause needless waits and reports

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** There were three stories. The permit of an earlier trio was never dropped, so a power cut made the cluster wait
for that trio. Disks forgot that their permits had been dropped, with the same result. And three that had run alone reported a loss that their own aged
logs disproved, on real processes in 11 of 460 rounds of `caulk-lab chaos`.

**Cause.** Only a commit on four dropped a permit. A node with a permit was taken to have committed anything that it may have acknowledged, though three
commit only what has aged. And `synced_to` counted as evidence even where the log showed that the disk had dropped that very write.

**Fix.** Each permit is dropped by itself, also once another trio holds all that was promised under it. And a survey has a new row, 2a: two
witnesses and two of the other three are enough, if the best chain has all that can have aged on those two. Blank space below `synced_to` shows where that ends.
The row replaces an earlier exception, which was not in the model, and which let a disk with no records deny.

The model showed what else the row needs. The absent third may lead by votes that the other two have forgotten. So a permit is used only in an epoch that has
aged, and the node goes on to the next.

**Cost.** The first write after row 2a waits W for the new epoch. One election in 1,024 by three waits W too. An answer to a survey has one more field.

**What still waits, or reports.** One log alone denies nothing. It looks the same as an old image, or as a disk that has misplaced its last write, and the other two
may then have the only copies (K2, K5). So one of three that ran alone waits for a second. And if the last entry is ruined on two of the three, and not visibly dropped,
it is reported as perhaps lost (K3). With `--survive-power-loss-of rack` three commit at once, so their logs deny nothing.

**Tests.** Scripts `away/an_earlier_trios_permit_is_dropped`, `racks/three_that_dropped_what_they_recorded_lost_nothing`, `racks/one_denial_of_three_disproves_nothing`, and
those in `recovery/` that begin with `row2a`. Planted bugs `any-log-denies`, `one-denial`, `damage-passes-for-a-drop` and `permit-in-a-young-epoch`. `chaos` excuses the
report only if two of the three disks hold noise or damage, and the simulator demands that two of the three resume. The model has the rules, with [their variants](../../crates/model/RULES.md).
