# The journal

One file for each decision: the problem, what was tried, what failed, and why one way was chosen. A figure here is from the time of
that decision. For caulk as it is now, see [docs/](../docs).

**The protocol**

- [Our own consensus core](own-consensus-core.md)
- [Four-node quorums and permits](four-node-quorums-and-permits.md), and how a member moves
- [A memo can be stale](stale-memos.md)
- [Checkpoints, trimming and pins](checkpoints-and-pins.md)
- [The way out of a refusal](rulings.md)
- [Permits and elections on an overloaded machine](overload.md)

**The disk**

- [Telling torn from corrupt](torn-or-corrupt.md)
- [One layout for every node](one-layout-for-every-node.md), and naming entries across a gap
- [Lazy verification](lazy-verification.md)
- [The machine's budget](machine-budget.md)

**Keys and clients**

- [Where history lives](history.md)
- [Leases](leases.md)
- [A B+tree of our own](tree.md)
- [The client port](client-port.md)
- [Threads, timers and links](threads-and-links.md), and [clients that share the node's thread](turns-for-clients.md)

**Bottlenecks**, measured from [the baseline](baseline.md)

- [Where a rack outage's time went](fleet-bottlenecks.md)
- [How long a batch waits](batching.md)
- [Writing the log](writing-the-log.md)
- [Disk bytes](disk-bytes.md)
- [CPU per write](cpu-per-write.md)
- [A write's journey](latency.md)
- [Saturation](saturation.md)
- [The large state's memory](large-state-memory.md)

**Checking**

- [The simulator and its oracle](simulator.md), and [what reading found that it had not](findings/what-reading-found.md)
- [The cases that the oracle excuses](excuses.md)
- [Judging what real clients saw](checking-real-clusters.md)
- [A real etcd as the oracle](comparing-with-etcd.md)
- [A load that checks every answer](checked-load.md)
- [The rack drill](rack-drill.md)
- [What following the runbook found](findings/following-the-runbook.md)
- [Changes to the tests](findings/changes-to-the-tests.md)
