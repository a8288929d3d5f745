# L969: an older majority recovers by its own rules

**Status: fixed.** That took two steps. The fix of [L521](l521-a-half-upgraded-cluster-does-not-wait-for-a-disk.md) left it, as its author noted.

**How it shows.** Three of five members still run 0.1. After a blackout they go on without a write that only an unmounted disk has, as they would have before the upgrade began.

**Cause.** They lack the rule that waits for that disk, and can elect a leader by themselves.

**Fix.** Every release waits for a voter that has yet to search its disk. An upgraded voter that is unproven tells older members just that, until its own table would go on
(`health/older.rs`).

To withhold the answer was weighed. That would slow every rack outage, and keep older members from the second look that their own reports need.

**Cost.** A loss that only the newer rules see is reported 10 s later. Such a cluster also needs a person wherever the new release would, so with keepers after every blackout.
On real processes beside 0.1 and 0.2, a harmless blackout ended in 2.2 to 2.4 s.

**Tests.** [`l969_a_majority_of_0_1_does_not_wait_for_a_disk.py`](../../bug-tests/fixed/l969_a_majority_of_0_1_does_not_wait_for_a_disk.py), and the script
`upgrades/an_older_majority_waits_for_the_verdict_of_the_newer`. Planted bug `older-members-go-on`. The model has one program, so it lacks this rule, which only delays a verdict.

## The second step

**How it showed.** A voter that kept its power ran no survey, and so held nobody back. Four members of 0.1 went on without an acknowledged write, and an upgraded fifth
that had only crashed followed them.

**Fix.** Whenever an older member surveys such a voter, that one asks everyone too, and reads its own table (`health/onlooker.rs`). Until the table would go on, it gives
the same answer as an unproven one. It stays a witness, so a rack outage is not held up. The older members can say only that they wait for it. So once a wait for a disk
or a keeper, or a loss, has lasted for three election timeouts, it reports that itself. It saves no such report, and finds it again after a restart if the evidence is still there.

To make it unproven for that time was weighed. That needs no new code, but takes away a witness.

**Cost.** Older members now wait if an upgraded voter cannot hear everyone, although they can.

**Tests.** [`l969_only_members_of_0_1_lose_power`](../../bug-tests/fixed/l969_only_members_of_0_1_lose_power.py), and the script
`upgrades/older_members_wait_for_a_newer_one_that_kept_its_power`. Planted bug `a-survivor-holds-nobody-back`.

**Beyond any fix.** Where the older rules need no answer from an upgraded voter, as with enough witnesses or denials among themselves, they alone decide.
