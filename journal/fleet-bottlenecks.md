# Where a rack outage's time went

The final runs are in [docs/fleet.md](../docs/fleet.md). Every figure here is from one run. Changes were made in groups, so few have a figure of their own.

## Density: a disk that is short of bytes

**The budget ignored the clients' writes.** Under the cap a node has 22 MB/s. The budget gave 13 to the first scrub, and the load wrote
another 12 to 15. Now [the ledger](machine-budget.md) counts every byte. With that and the next two changes, the healthy neighbour took
7,903 writes a second with a p99 of 92 ms, against its usual 56. At `baseline` it took 5,233, with a p99 at the clients' timeout.

**Half a second of verifying at each start** could never finish with 2 GB. A start now asks the budget whether the whole log fits, and
the scrubber begins where the boot's own check ended. From start to opened went from 0.95 s to 0.36 s.

**Three nodes waited 2.1 s to elect**, for permits that were asked for only after the repair. A node with over 4 MB to fetch now asks as
soon as it has its target. That is safe because a permit promises nothing until a proven node uses it, and ages only by lying on the disk.
In the run whose log we read, the election then followed the repair by 33 ms. For a short repair it is not worth its syncs.

**Fetching three segments.** The slowest of four took 6.33 s, and loading the state read 34 to 40 MB/s while it still fetched. A repair's
class is empty while the node writes its last slice, so the ledger gave that time away. Keeping it for 200 ms gave 5.58 s. The rest is
that the clusters which finish first bring their load back to the same disk.

**Watchers stuck on a node that was loading.** That run ended with two watchers behind. Under the cap a follower replays for longer than we
watched, and a stream was closed only if the state stood still. Now it is closed after two timeouts of loading, and none was behind.

*Not done:* refills still go through the mend journal. That is about 12 kB and two syncs for each megabyte, and fetching already ran at 70 of
the budget's 80 MB/s.

## Count: a disk that is short of syncs

First came [permits and elections under overload](overload.md). Then, with 600 clusters:

| Step | Result |
|---|---|
| The changes above; a rest between scrubs of a quarter of the node's age; no resizing of metadata at boot | Stopped before the cut: a leader had waited 3 s for its disk. The machine read 1.2 GB/s before the load began |
| A longer rest, a pause of 100 times each read, and marks that wait while syncs are slow | Median 10.4 s, slowest 28.2 s. It read 0.5 GB/s. No doomed write was acknowledged within its second |
| Leaders leave gaps between small batches while their syncs are slow | Median 8.69 s, slowest 19.3 s. All checks held |
| Half that rest, a fix to yielding, and a merge; seed 2, on another virtual machine | Median 19.3 s, slowest 24.5 s. Three doomed writes were late. We do not know why the median doubled |

**Wrong guess: a node that is young may scrub often.** 3,000 young nodes with 4 MB each read more than the disk could give. But with the longer rest,
two tests of damage under a running node took over a minute, so it is now half the time since the last start or find, at most ten minutes.

**Why gaps help.** Ten writes a second ask for more syncs than the disk has, so nearly every node was always in its queue: some 2,800 blocked
threads. A recovery is a couple of dozen syncs in a row, each behind all of those. Batching by itself begins only once the queue is full; leaving
gaps batches before that. It applies only when two syncs in a row took over 20 ms, and only to batches of under 16 requests. The factors were
not tuned. Not syncing the mark at all was rejected on paper: it is the second copy of the log's end.

**Two candidates yielded to each other.** In the slowest cluster of the third run, four nodes served for 5.6 s before anyone stood, and then three
did at once. We infer that each had noted a better rival, and one had become the better since by loading its state. Merit is now compared when the poll carries.

**Survivors polled twenty times a second** all through the dark. They now poll twice a second while short of a majority, and a node says when it begins to serve.
