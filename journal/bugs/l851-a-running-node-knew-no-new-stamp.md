# L851: a node that kept its power caught nobody

**Status: fixed.** Found by reading, during the fix of L850.

**How it showed.** One voter is cut off, and the other four then lose power and drop more than it had missed. Its log proves that, but the cluster went on from that log in silence.

**Cause.** Stamps were collected only at a start.

**Fix.** A node notes the stamp of each batch that it writes.

**What failed.** With that alone, a rack outage needed a person if a fourth voter had only just been promoted. The test `as_the_promotion_is_switched_to` showed it.
So beside a proven voter with every known commit, the caught disks must be a whole quorum.

Stamps from before the last committed election or trim are not believed, so a disk that returns after one is not caught. Believing them if the configuration is the same
as before blamed honest disks in usual seeds 295 and 676: a member had run on a second directory and gone back to the first. That was undone, and
[L2401](l2401-a-replaced-leader-is-not-caught.md) was what that left.

**Cost.** Four disks that drop need a person even if the fifth kept its power. Each batch's headers are walked once more.

**Tests.** Scripts `drops/a_voter_that_kept_its_power_catches_the_others` and
`drops/a_rack_returns_though_a_fourth_had_just_lost_power`. Planted bug `stamps-only-from-the-start`.
