# L969: an older majority recovers by its own rules

**Status: open.** It is fixed in part. The fix of [L521](l521-a-half-upgraded-cluster-does-not-wait-for-a-disk.md) left it, as its author noted.

**How it shows.** Three of five members still run 0.1. After a blackout they go on without a write that only an unmounted disk has, as they would have before the upgrade began.

**Cause.** They lack the rule that waits for that disk, and can elect a leader by themselves.

**Fix.** Every release waits for a voter that has yet to search its disk. An upgraded voter that is unproven tells older members just that, until its own table would go on
(`health/older.rs`). One upgraded voter is enough, if it lost power too. One that kept its power runs no survey, and holds nobody back.

To withhold the answer was weighed. That would slow every rack outage, and keep older members from the second look that their own reports need.

**Cost.** A loss that only the newer rules see is reported 10 s later. Such a cluster also needs a person wherever the new release would, so with keepers after every blackout.
On real processes beside 0.1 and 0.2, a harmless blackout ended in 2.2 to 2.4 s.

**Tests.** [`l969_a_majority_of_0_1_does_not_wait_for_a_disk.py`](../../bug-tests/fixed/l969_a_majority_of_0_1_does_not_wait_for_a_disk.py), and the script
`upgrades/an_older_majority_waits_for_the_verdict_of_the_newer`. Planted bug `older-members-go-on`. The model has one program, so it lacks this rule, which only delays a verdict.

**What is left.** If every voter that loses power runs an older release, nobody holds them back, and an acknowledged write is still lost. Four members of 0.1 go on without it,
and an upgraded fifth that had only crashed follows them. With all five upgraded, the same story waits for the disk. No cure has been tried. A lead: an upgraded voter that kept
its power could judge the older members' answers too. That cannot help while it is out of reach.

**Test,** expected to fail: [`l969_only_members_of_0_1_lose_power`](../../bug-tests/open/l969_only_members_of_0_1_lose_power.py).
