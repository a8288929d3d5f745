# L969: an older majority recovers by its own rules

**Status: fixed.** That took three steps. The fix of [L521](l521-a-half-upgraded-cluster-does-not-wait-for-a-disk.md) left it, as its author noted.

**How it shows.** Three of five members still run 0.1. After a blackout they go on without a write that only an unmounted disk has, as they would have before the upgrade began.

**Cause.** They lack the rule that waits for that disk, and can elect a leader by themselves.

**Fix.** Every release waits for a voter that has yet to search its disk. An upgraded voter that is unproven tells older members just that, until its own table would go on
(`health/older.rs`).

To withhold the answer was weighed. That would slow every rack outage, and keep older members from the second look that their own reports need.

**Cost.** A loss that only the newer rules see is reported 10 s later. Such a cluster also needs a person wherever the new release would, so with keepers after every blackout.
On real processes beside 0.1 and 0.2, a harmless blackout ended in 2.2 to 2.4 s.

## The second step

**How it showed.** A voter that kept its power ran no survey, and so held nobody back. Four members of 0.1 went on without an acknowledged write, and an upgraded fifth
that had only crashed followed them.

**Fix.** Whenever an older member surveys such a voter, that one asks everyone too, and reads its own table (`health/onlooker.rs`). Until the table would go on, it gives
the same answer as an unproven one. It stays a witness, so a rack outage is not held up. The older members can say only that they wait for it. So once a wait for a disk
or a keeper, or a loss, has lasted for three election timeouts, it reports that itself. It saves no such report, and finds it again after a restart if the evidence is still there.

To make it unproven for that time was weighed. That needs no new code, but takes away a witness.

**Cost.** Older members now wait if an upgraded voter cannot hear everyone, although they can.

## The end

Where the older rules needed no answer from an upgraded voter, as with enough witnesses or denials among themselves, they alone decided.
[Versions 1 and 2 no longer run](../one-protocol.md), which closes that case. Both rules above and their tests went with them.
