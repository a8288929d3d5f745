# H2840: one flipped bit cost a start its index

**Status: fixed.** Found by the rack drill, in which the slowest of 27 returning nodes served watches after 9 to 12 s.

**How it showed.** The drill damages about seventy files of a machine, and in most runs one is an index. That node read a checkpoint and all the log after it, at a tenth of the disk's speed.

**Cause.** The index had no redundancy, and damage during the outage is not found before the start ([H960](h960-a-damaged-index-is-found-only-at-a-start.md)). And the replay's rank in the budget gained
it nothing, since the other nodes' scrubbing and warming kept nine calls in flight beside its one.

**Fix.** Each index file has a twin. And work that nobody waits for gets few places in flight while other work goes on. [The design](../the-first-seconds.md) has the figures.

**Cost.** The index is written twice, which is 0.15 to 0.3 MB/s more for a node at 8,000 writes a second.

**Tests.** Script `index/h2840_one_flipped_bit_costs_no_index`, and `one_job_that_is_awaited_is_not_crowded_out_by_many_that_are_not` on the modelled disk.
