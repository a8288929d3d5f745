# What reading found that the simulator had not

The simulator tries only the faults that someone thought of. So we also read consensus, storage and the code that joins
them against [the model](../../crates/model/README.md), line by line, looking for schedules that the simulator does not
make. The core rules matched the model. The faults were all at the edges. A node is *open-ended* if it cannot tell where
its log ended, and a member's [seat](../seats.md) was the address that could speak for it. Other terms are in [the
glossary](../../docs/internals/glossary.md).

| Fault | Why it had been missed | The fix |
|---|---|---|
| A member started alone, with a shorter `--initial-cluster`, would lead and fork the history | Settings never changed at a restart | The metadata names the members |
| One start at a wrong address made a node open-ended for good; three gave `lost` on perfect disks | Likewise | That is saved only when the seat moves |
| A checkpoint copied from a peer that is ahead would halt the cluster as diverged | Files were never taken from peers | The node recovers instead |
| One failed read during a repair wrote garbage over the block's other entries | It looks like bit rot, and peers repair it | The block is read up to three times |
| A boot restored a discarded entry's padding over entries that a repair had put there | It needs a crash between two I/O units that arrive out of order | A discarded entry with a header in its padding is not an entry |
| Repairing padding made up a missing last segment, whose fill then "proved" the log short | It needs segments of mixed sizes | Not before the log's end is known |

The last two were shown by a failing test before they were fixed. The others were found by argument, and each then got a
test.

**A read that fails during a repair** left a choice. Failing the write is safe, but a block that is unreadable for good
could then never be repaired, since only writing it helps. Retrying every read would multiply the wait on a dying disk.
So only this read was retried. Three errors in a row that then passed still cost the block's other entries, which became
holes when they were next read. [That was closed later](reading-the-tail.md#three-ways-to-destroy-a-last-copy).

**A wrong guess.** We first judged the case of the padding too narrow to matter, because a boot ignored any discarded
entry that reached into listed ones. Minutes later, and for a good reason, a change to the search removed that accident.
Hence the test.

**The property tests found nothing.** Chains, holdings and the assembling of a history agreed with naive versions at the
first run, and so did a boot after random damage. They stay because everything else rests on those few functions.
