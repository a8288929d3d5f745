# H730: three disks that drop the founding stop the cluster

**Status: open.** Found by a check of clients' records against every promise. Release 0.2 has it.

**How it shows.** Three of five members lose power within `--fsync-window` of `caulk init`, and come back blank. The cluster needs `caulk
recover`, which keeps every write.

**For an operator.** A majority that loses power within 2 s of `caulk init` can come back blank, and needs a person.
What helps: `caulk recover`.

**Cause.** Writes are taken before the members' directory ids have aged, so the three look like disks that were never admitted.

**What was tried.** We had the first leader commit nothing until its first entry had aged on a majority. In the simulator, an outage after the first write then
needed nobody. But one within W of `caulk init` still left three blank disks, and still needed `caulk recover`. No write is lost either way. So every new
cluster would wait W for its first write, and the same outages would need a person. It was not kept.

**Lead.** The two that are left cannot tell those disks from three that were wiped after going on alone (K3), unless they know that too little time has passed
for that. Or each founder's directory id could age before anyone founds, which needs a new step in `caulk init`.

**Test,** expected to fail: [`h730_three_disks_drop_the_founding.py`](../../bug-tests/open/h730_three_disks_drop_the_founding.py).
