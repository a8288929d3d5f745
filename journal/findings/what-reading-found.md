# What reading found that the simulator had not

**The problem.** The simulator only tries faults that someone thought of. So consensus, storage and the replica were also read
against the model, line by line, for schedules outside its repertoire. R1 to R5 matched. The faults were all at the edges.

| Fault | Why it had been missed | Now |
|---|---|---|
| A member started alone, with a shorter `--initial-cluster`, would lead and fork the history | Settings never changed at a restart | The metadata names the members |
| One start at a wrong address made a node open-ended for good; three gave `lost` on perfect disks | Likewise | That is saved only when the seat moves |
| A checkpoint copied from a peer that is ahead would halt the cluster as diverged | Files were never taken from peers | The node recovers instead |
| One failed read during a mend wrote garbage over the block's other entries | It looks like rot, and peers mend it | The block is read up to three times |
| A boot restored a stray's padding over entries that a repair had put there | It needs a crash between two slices that arrive out of order | A stray with a header in its padding is not an entry |
| Mending padding made up a missing last segment, whose fill then "proved" the log short | It needs segments of mixed sizes | Not before the log's end is known |

The last two were shown by a failing test before they were fixed. The others were found by argument; each now has a test.

**Options for a read that fails in a mend.** Failing the write is safe, but a block that is unreadable for good could then never
be mended, since only writing it helps. Retrying every read would multiply the wait on a dying disk. So only this read is retried.
Three errors in a row that then pass still cost the neighbours, which become holes when next read.

**A wrong guess.** The padding case was first judged too narrow to matter, because a boot ignored any stray that reached into listed
entries. A change to the search, minutes later and for a good reason, removed that accident. Hence the test.

**The property tests found nothing.** Chains, holdings and piecing together agreed with per-entry oracles at the first run, and so
did a boot after random damage. They stay because everything else rests on those few functions.
