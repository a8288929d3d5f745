# H1: the recommended rack labels made some outages worse

**Status: fixed.** Found by the review of bbff0a6, and shown by the audit too.

**How it showed.** In racks of two, two and one, three members lost power across the labels, and two came back whole. Four running
nodes then waited for the fifth for ever. So did three, when one rack was down and another had a power cut. Without labels both resumed.

**Cause.** The trios that one rack's outage could leave held their permits in advance, so no recovery could ever rule them out. They
also recorded nobody as away.

**Fix.** Those *standing* trios are deleted. Since [L1](l01-three-disks-drop-a-write.md) their writes would take W anyway.

**Cost.** When a labelled rack falls silent, writes stop for an election timeout, W for the permits and W for the write. That was
0.18 s. A node's records have one field fewer, in the metadata, the memo and surveys.

**Test.** Scripts `racks/three_across_racks_lose_power` and `a_rack_down_and_then_another_loses_power`. The simulator's checks of
service no longer spare any trio.
