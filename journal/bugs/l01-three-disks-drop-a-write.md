# L1: three disks drop an acknowledged write

**Status: fixed.** Found by the review of bbff0a6, and shown by the audit too.

**How it showed.** With default flags, three members of five went on alone, lost power, and dropped their last second. Acknowledged
writes vanished, and nothing reported that. So too with three of four voters, as in every `caulk replace`, with two of three, and
in racks of two, two and one after a hiccup of 0.4 s.

**Cause.** A permit tells the others that a trio may have committed something. It does not keep the trio's own disks from dropping
that. Commits waited to age only if the labels put the whole quorum in one rack.

**Fix.** An entry commits at once only if four voters hold it, or all of fewer. Otherwise it must have aged on a quorum
([R13](../../docs/internals/protocol-members.md)). We did not report a loss whenever such a trio loses power: the writes would still
be gone, and every such outage would need a person.

**Cost.** While only three answer, a write takes W, and a failover 3 W and more. The leader may then have 32 MiB uncommitted, and not 8.
With four or five up, nothing changes.

**Test.** Scripts `racks/three_without_labels_drop_a_write`, `three_of_four_voters_drop_a_write`, `two_of_three_voters_drop_a_write`,
`four_voters_lose_a_write_in_an_outage_of_three` and `three_across_racks_drop_a_write_after_a_hiccup`. In every seed the oracle
checks the age of each commit on too few disks. In the rack climate any three may now fail, after their switch, and during a change of
members. Planted bug `hasty-trio`.
