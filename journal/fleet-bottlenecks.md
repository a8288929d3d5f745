# Where a rack outage's time went

The final runs are in [docs/results/fleet.md](../docs/results/fleet.md). Every figure here is from one run. Changes were made in groups, so few have a figure of their own.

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

## The worst case again: 5.4 s to 4.0

The floor is the cap itself: four nodes read 42 MB and fetch 201 MB through 89 MB/s, which is 2.7 s, or 3.0 s within the budget's 90%.
The traffic, sampled twice a second, showed two things above that (300 MB logs, slowest 5.44 s).

- In the first second the nodes wrote 65 MB that they had not fetched. Each had been preparing a spare segment at the cut, and began again
  as a client's work. With no leader the log does not grow, so a node that is not whole now waits.
- Three finished by 3.9 s and the fourth at 5.4 s. "Least damaged first" looked at what a node *still* lacked, so whichever of four equals got ahead
  stayed ahead, and its clients then took the disk from the last. That is good for the mean, and we are judged on the slowest. A repair now keeps the
  rank that it began with.

With both, and 2 GB logs: 3.4, 3.5, 3.5 and 4.0 s. The aim of 3 s would need less to be fetched, and promise 4 forbids voting before it is.

## A wiped node: 160 s to 62

With two wiped nodes among twelve (`--seed 177`), each refilled at 12 MB/s, and one missed the drill's limit by a second.
**Wrong guess:** the mend journal's syncs. The metrics showed that the node spent 4% of its time in syncs, and the rest waiting for the budget. Followers
that were loading their state shared its class. Ten of them replayed at about 7 MB/s each, behind logs that grew by over 4: most of the class's bytes
went on keeping their distance. Loading now comes after repair, and the follower that is least behind goes first, so they finish one by one.

| Seconds to refill 2 GB, under the full load | Before | After |
|---|---|---|
| Two wiped at once | 159 and 161 | 62 and 62 |
| One | about 155 | 39 |

The price is that followers forward their clients for longer while a neighbour refills.

## Count again: the tail was elections

We read every node's log and timed each phase, in seconds (seed 2, slowest 17.5 s):

| Phase | Median | Slowest, before | Slowest, after |
|---|---|---|---|
| Reading 4.5 MB at boot, 8 GB in all at 2.3 GB/s | 4.2 | 7.2 | 7.2 |
| Survey | 0.8 | 3.8 | 2.7 |
| Mending, at three syncs for each hole | 1.3 | 12.3 | 11.0 |
| From serving to a candidate | 0.4 | 10.9 | 6.1 |
| From a leader to a write | 1.3 | 9.5 | 3.7 |
| **First write** | **8.2** | **17.5** | **13.4** |

- *A fourth node was waited for twice.* A poll allowed it 5 s under strain, and began again before the permits had aged. Now it has half of that, once.
- *Candidates deposed each other*, up to term 6. Saving a term took half a second, and meanwhile the poll of a node that had just recovered carried too.
  Under strain such a node now lets the survivors go first. On a prompt machine neither rule changes anything.
- *Second passes of the scrubber* began just as the stragglers mended. They now wait while the node's own syncs take over 100 ms. The machine's reads
  at that time fell only from 1.5 to 1.1 GB/s, so this is the least of the three.

**The median follows the host.** On a virtual machine that waited for its processors twelve times as long, the same code had a median of 14.4 s and a slowest of
20.0 s, and another run there was stopped by our own limit of 240 s before it had reported. That fits the doubled median above.

*Not done.* The load alone nearly fills the machine: at ten writes a second nothing is batched, and a write costs about 6 ms of processor over five nodes
and their relays. The profile is flat, mostly wake-ups and loopback. One journal entry for several holes would shorten the mending.
