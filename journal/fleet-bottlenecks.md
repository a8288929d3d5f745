# Where a rack outage's time goes

The runs are in [docs/fleet.md](../docs/fleet.md). None of the changes proposed here is made yet. The largest is first.

**1. The budget ignores the clients' writes.** Under the cap a node has 22 MB/s. Its budget gives 13 to recovery, which the
first scrub takes for minutes, and the load writes another 12 to 15. That is more than there is, and the log's writes queue
behind scrubbing. In three outages of four clusters, leaders asked for permits 211 times, one that had just been elected lost
its majority again, and 9 of 12 recoveries never reached the full rate. It would also explain the healthy neighbour's collapse.
This is inferred from the totals; no run with a smaller budget has tested it.
*Change:* count the log's writes against the ledger, or have the low classes yield when syncs get slow. Then write fewer
bytes: the values are only 3.4 MB/s of those 12 to 15.

**2. Three nodes wait two seconds to elect.** From the logs of the worst case on real machines, 60 clusters:

| Step | Median | Slowest |
|---|---|---|
| Start, until the disk is opened and checked | 0.54 s | 0.59 s |
| Hearing from the survivors | 0.02 s | 0.10 s |
| Fetching three segments | 1.24 s | 2.41 s |
| From recovered to a leader | 2.10 s | 2.35 s |

A wrong guess was that the last step is an election timeout. It is too steady for that, and with four nodes the election
follows within milliseconds. It matches the trio's permit ageing for the fsync window, which begins only after the repair.
*Change:* let the permit age while the node repairs, if the model shows that to be safe. That would hide up to 2 s.

**3. Fetching under the cap.** In the slowest capped worst case: 1.0 s to open, 1.05 s until the survivors' word, 3.5 s to
fetch 50 MB, 2.1 s to elect, and a second election straight after. The 3.5 s is simply 50 MB at the budget's 13 MB/s.
*Change:* let a repair that a quorum waits for have the whole disk. The 1.05 s, 1.8 s in another run, is 0.02 s without the cap: not explained.

**4. Half a second of optional verifying at each start**, of a median first write of 0.98 s. With a 2 GB log it cannot finish.
*Change:* skip it when the log is too long to finish.

**5. An idle node is not idle.** It reads its log again and again: nine idle nodes read 27 MB/s. While 3,000 nodes were
being founded, the machine's wait for its disk grew from 10% to 58%. With an hour's rest between passes instead of 5 s it
grew to 37%, so this is part of the trouble and not all of it.
*Change:* pace later passes to take hours, whatever the log's size.

**6. Syncs, with 3,000 nodes on one disk.** Ten writes a second to 600 clusters ask for 30,000 syncs a second. No processor
was idle: about 45% was the kernel, and 35% waiting for the disk. One run logged 604 requests for permits before the cut, each more metadata to
write. A cluster that holds a permit for the rack's trio must wait for all five, which may be what held the 13 that are not
explained. Their logs were not kept, so that is a guess.
*Change:* do not ask for a permit when all followers are slow alike. Have the drill write its verdicts before it reads keys back,
so that a run that is cut short still tells them.
