# H897: a blackout that strikes a refill needs a person

**Status: open.** It is the cost of the fix of [L61](l61-a-late-mount-gave-up-the-only-copy.md), as its author noted.

**How it shows.** A disk is replaced, and all members lose power before the new one is admitted. They wait for the old disk. So they do if a disk
is lost during a restore ([H88](h88-a-disk-was-lost-during-a-restore.md)), or a rack outage wipes one just after another was emptied. The test stages only the first.

**For an operator.** A person is needed if a blackout strikes a refill, if a disk is lost during a restore, or if a rack outage wipes a disk just after another was emptied.
What helps: `caulk recover`.

**Cause.** The old disk may merely be unmounted, and have the only copy of a write that the others dropped.

**What was tried.** We let row 4a go on if only one voter is on another directory. The test then passed. But in `row4a_one_disk_of_three_that_is_mounted_late`, where the
old disk is only unmounted and the other two have dropped a write, that write was lost in silence. The disks that answer cannot tell the two stories apart.

**Lead.** H88 has a rule for the restore, which has not been modelled. In the other cases only a person knows that the disk is gone.

**Test,** expected to fail: [`h897_a_blackout_strikes_a_refill`](../../crates/sim/open-bugs/h897_a_blackout_strikes_a_refill).
