# L857: a stop mark that comes back excuses a caught disk

**Status: fixed.** A test of the fix of [L850](l850-disks-that-were-caught-were-believed-again.md) found it.

**How it shows.** A quorum of disks are on record for dropping syncs. One member is restarted cleanly just before a blackout. An
acknowledged write vanishes unreported, as in K1.

**Cause.** `known_to_drop` believes a single stop mark, which the dropped syncs have brought back. Nor is its report saved, so deleting
`drops-syncs` ends it.

**Fix.** A node that is on record neither votes nor acknowledges while its mark could come back. One that reports a loss saves in its metadata that it was on record,
until it has a target. Both need version 3. [The design](../stamps.md#when-a-mark-clears-a-caught-disk) has the options.

**Cost.** Such a member counts W later after a clean stop. Its `/readyz` fails meanwhile, and with three voters and no keepers, a write in that time takes W. At first that passed if the leader had not yet missed the member, and a rolling restart on real processes stalled a write for 1.3 s.

**Tests.** Scripts `drops/a_mark_that_comes_back_clears_no_caught_disk`, `drops/a_caught_disk_is_not_ready_while_it_sits_out` and `drops/a_mark_on_a_caught_disk_costs_one_window`. The model's `CaughtDisks` and `CaughtDiskActs`.
Planted bugs `a-caught-disk-never-sits-out` and `a-mended-cache-ends-a-report`.
