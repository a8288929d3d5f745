# K2: after all lose power, the cluster waits for all

**Status: open.** Found by the review of bbff0a6, and shown by the audit too.

**How it shows.** All five suddenly lose power, and four return with whole disks. They wait for the fifth, until it returns or a
person runs `caulk recover`. So does a cluster in which three lose power within seconds of a fourth's death, or only one returns of three that ran alone. Two of those wait too,
if each disk shows a write that it no longer has, or has lost its latest metadata ([L51](l51-two-misplaced-writes.md)).
After a clean shutdown and a reboot four are enough, but three wait for a fourth, and a cluster of fewer than five voters waits as after a power loss
([H7](h07-a-clean-shutdown.md)).

With keepers, the first to return of a rack of three can also wait for a second. A voter rewrites all four copies of its metadata whenever it goes on or off keepers. Before version 3,
[a short stall](h536-a-stall-and-a-power-cut-tear-all-metadata.md) of two others is enough for that. A power cut in the next W can then tear them all ([the check](../findings/checking-the-release.md#what-broke)). That case has no test, and another layout of the copies might avoid it.

**For an operator.** Three or four intact nodes [wait](../../docs/operating/limits.md#when-caulk-waits) for an absent one that may have the only copy of a write, as after a blackout. So does one of three voters in a new container while another is dead, and a rack whose switch failed three times in 20 s before its power did.
What helps: Bring it back, or run `caulk recover`.

**Cause.** The disks that returned may have dropped their last syncs, and the absent node may have the only copy of a write.

**Why no fix can exist.** The four disks look the same whether or not it has. Promises 1 and 5 collide here, and promise 1 goes
first. A clean shutdown is different only in part: three such disks could be believed if no two of them were old images. That was judged too likely,
since disks are imaged while their nodes are stopped. So that wait is a choice. So is that of [a node in a new container](../a-new-container.md).

**Tests,** expected to fail:

- [`k02_a_new_container_waits_for_a_dead_voter`](../../crates/sim/open-bugs/k02_a_new_container_waits_for_a_dead_voter), whose [options were tried in the model](../a-new-container.md)
- [`k02_a_racks_switch_fails_three_times`](../../crates/sim/open-bugs/k02_a_racks_switch_fails_three_times), which the fix of [H61](h61-an-earlier-stall-hurried-a-rack.md) leaves
- [`k02_four_whole_nodes_wait_for_the_fifth`](../../crates/sim/open-bugs/k02_four_whole_nodes_wait_for_the_fifth)
- [`k02_one_returns_of_three_that_ran_alone`](../../crates/sim/open-bugs/k02_one_returns_of_three_that_ran_alone)
- [`k02_three_wait_after_a_clean_shutdown`](../../crates/sim/open-bugs/k02_three_wait_after_a_clean_shutdown)
