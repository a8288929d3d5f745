# H240: on a crowded disk, every cluster's rate fell again 3 s after an outage

**Status: fixed.** The rack drill showed it, with 200 small clusters.

**How it showed.** 155 to 191 of 196 clusters had a fall between 3 and 6 s after the power came back. Clusters with three nodes got their first write just then, and so late.

**Cause.** A node that acknowledges leaves a crowded disk alone for three election timeouts before it reads its newest log. All were proven within a second of each other, and so read 2.6 GB at once.

**Fix.** Each waits for up to five more, at random ([the decision](../the-least-that-a-return-needs.md)).

**Cost.** Its gain was not measured by itself, and such a machine still has falls. While it has a leader and its disk stays crowded, a node is ready and verified up to 5 s later. With no leader it reads at once.

**Test.** `a_rack_on_a_crowded_disk_does_not_read_at_once` in `crates/node/src/log/scrub/newest.rs`.
