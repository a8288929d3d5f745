# Moving fewer bytes on a full machine

**A restart no longer costs a reading of the whole log, or new files for the segments that waited to be recycled. Large values still need the fill, and checkpoints are as they were.**

## The problem

[The trace](full-machine-trace.md#where-the-bytes-go) of 45 busy nodes found four costs beside the log's own 197 MB/s. They were the fill for large values (224), reading segments to recycle them after a restart (121),
new files after a restart (65), and checkpoints (92). On a slow disk, segments also came too late, and the nodes stopped to fill them.

## What each change gains

    caulk-lab rack-outage --clusters 1 --busy 1 --log-size 1GB --disk 1GB --fill-like-load --lasting 60s --seed 91505 --trace

That is one cluster of the nine, with three nodes restarted. Figures are MB/s for all five nodes, from one run each on a busy machine. The counts of bytes can be trusted, but the runs differ in where a trim or a checkpoint falls.

| | Before | With saved maps | And early stock |
|---|---|---|---|
| Read to recycle, in the first 60 s | 11.3 | 4.3 | 3.5 |
| The same, in the next 40 to 60 s | 14.4 | 0.005 | 0.007 |
| Fill, in the first 60 s | 3.5 | 0.96 | 0.10 |
| Maps, written | | 0.02 | 0.03 |
| The log, written | 24 | 23 | 24 |

The maps write no less fill by design, so the fall from 3.5 to 0.96 is probably chance: a restart lost as many files as happened to wait. What is still read is the segments that were trimmed and not yet deleted at the
outage, or were damaged, or were written since the last save.

With `--dark 60s --down 2`, two nodes jump. In the first 60 s, reading to recycle fell from 10.0 to 0.006, and 4.6 of that had been on the nodes' own threads. Fill fell from 4.1 to 2.9.
The rest stays because a jump needs segments at once, while the old ones may go only after a checkpoint has been fetched and has aged.

## Large values: we found no safe design

The fill proves that a block was never written. Take a block that lies wholly within an old value. Values lie in the files as they came, so a client chose all of its bytes. Call them X. If the block is left as it is, these two histories
can end in the same disk:

1. A new write never reached the block. Nothing was acknowledged.
2. The write was finished and acknowledged, and then one fault turned the block into X.

The first may be cut off and the second must not be, so no reader is right in both. A design is safe only if no fault can make X. One can: X may be zeros, or differ in one bit from the new value, or be a block that a checkpoint or
another entry also has, and that the disk misplaces. Rewriting a large value with small changes, which is common, makes the last two possible.

| Design | Why not |
|---|---|
| A table of the old blocks' hashes, saved with the maps | The argument above. Zeros and near copies could be caught as they are written. Duplicates would need a set of the hashes of every block in the directory, checkpoints included, and repeated values would still need the fill. A lost table would also hide where the log ends |
| Verifying the old entry as a whole | The new log overwrites its start first |
| Hashes of its blocks at the end of a large entry | They are the same table, and a torn write can land on them |
| One block of fill after each batch | A block that a disk dropped within a batch would look corrupt, and not unwritten. Telling those apart is how a node catches a disk that drops syncs |
| The same, with the batch's first block synced last | It is exact on honest disks, but takes two syncs for a batch, and fails in the same way on the others |
| Unwritten extents, as the file system reports them | Each sync commits its journal. And a sparse copy turns a zeroed block into a hole |
| **A stamp of 8 bytes in each block, or a key stream over the log** | **Safe, and needs no fill and no maps.** But values would not lie as they came |

So the last row belongs with [compression](compression.md), behind the same switch. We later built it, as [milestones](milestones.md).

## The maps of headers

| Where | |
|---|---|
| Made again by the first scrub | That goes newest first and takes minutes, and recycling wants the oldest at once |
| In a block after the segment's end | Every check of a file's length would change, and the log's own write would grow the file |
| In the segment's name | 512 bytes do not fit, and release 0.3 must read the names |
| **In two small files, written in turn by a job** | Release 0.3 ignores them. They cost about a thousandth of the log |

A saved map can be stale: the log may have been cut, damaged, or run by release 0.3 since. An entry's id fixes all the bytes before it, so a map names its last entry, and counts only if the node holds that and all back to the segment's start.
No write has to invalidate a file.

A seed then found a gap. A block was damaged while its node was down, and its segment was trimmed before the scrubber got there. It was recycled unread after that pass had ended, so a node that called itself verified had a spoiled block
in its blank space. Now, when the first pass comes to the blank space, the saved maps of all that it has missed cease to count. The figures above are from before that, which costs the reading of a few more segments.
Once writes had a thread of their own, the gap was open again: the pass settled how much blank space to check while a write in flight was adding such a segment. It now waits until the maps have ceased to count.

We first read the files only once there was a leader, to keep a start short. But the leader's first word may trim the log, and the maps of just those segments are needed first. A job now reads them at once.

## Trimmed segments at a restart

Our first plan was to give a waiting file a name that says where it was. A disk that drops syncs can forget the next renaming and keep the writes after it. The file would then pass for untouched, with the fill or the entries of another place in it.
Only reading it would tell, and that costs as much as filling a new one.

So no file waits, if its map shows that at most a quarter needs the fill. It is prepared at once, and a restart finds it as a segment like any other. The stock grows from two segments to at most ten, and as many fewer may wait, so the disk holds
no more. A start reads 64 KiB more for each. Two rules had to follow: a disk with no room for a checkpoint gives the extra stock up, and so does a voter that is left alone.

A second reader found a third. A repair that runs out of room has the disk opened again, which used to remove the files that waited. The stock stayed, so a node with six segments to spare stayed damaged for want of one.
An opening that follows a full disk now gives the stock up.

## Late segments

When a disk has a long queue, a call takes as long whatever its size. The log makes up for that with longer batches. The fill took steps of 256 KiB, so at 80 ms a call it made 3 MB/s against the log's 4.4, and had to lose.
The node then threw the half-made file away and filled another on its own thread. Now, once room is short, each step is long enough to end while half the room is left, up to 4 MiB.

With large values and `--disk 1GB,65MB@0s`, the nodes' own threads wrote 2 MB/s of fill in the first 30 s before, and none after. That is one run each. Neither reached its full rate, since the disk is too slow for the log and its fill.

## Checkpoints

| Option | |
|---|---|
| Half as many with a log of 1 GB ([the patch](fewer-checkpoints.patch)) | It wrote and read 2.1 MB/s each over 110 s, where the others had 3.4 to 3.9. That would spare 45 nodes about 40 MB/s. But a start then has 62 MB more log behind its checkpoint on average, and reads it for the values. By computation that is 1.7 GB for 27 nodes, or 40 s of the saving, just when the disk is short. One run had its first write at 0.29 s, against 0.16 to 0.18 |
| Reading back only those that a trim needs, about one in eight | It would spare 40 MB/s. But a node has to read back an unread checkpoint at a start, which is 0.7 GB for 27 nodes just when the disk is short, and peers would be offered one that is up to a whole log old. Not built |
| Leaving the reading to the scrubber | A pass comes once an hour, and a checkpoint lives for a minute, so this is the row above |

We kept them as they are.

## Is the disk still the limit at 500 MB/s?

These are sums for 45 nodes from the figures above, and not a run. With values like the load's, a steady machine moves 300 MB/s. It moved 420 for four minutes after a restart, and now moves 300. That leaves 200 MB/s for the return, where 80 were left.
So the disk limits how soon the return ends, and no longer whether the rate can last. With large values, the log, its fill and checkpoints need over 500, and the rate cannot last.

**Compression is worth building next.** Two thirds of what is left is the log, which it would shrink to 0.37 for JSON, and most of the rest is checkpoints. It is also what allows the stamps that would end the fill.

## Rollback

Three members that release 0.3 had founded ran this code for 25 s at 8,000 writes a second, then 0.3 for 8 s, and then this code again, with a kill between each. The log was 64 MB. No answer was wrong, and `caulk inspect` of both releases found every directory whole each time.
