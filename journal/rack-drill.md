# Holding the rack to its share, and judging it from outside

**Problem.** The drill's figure means something only if the returning nodes have no more disk and link than on the
reference machine, whatever caulk's own budget does, and if a refusal is judged by something other than the refuser.

**The cap.** Control groups need privileges, and do not limit loopback. So a machine's nodes share a small file that
says when its disk and link are next free, and each sleeps out its turn, 128 kB at a time. The harness's own proxies
could not carry the links: 600 clusters would need some 40,000 descriptors in one process. The relays run inside each
lab node instead, and lose power with it. They and the faulty disk cost time that a real node would not spend.

**A wrong first design.** A healthy bystander was part of every run, and brought three more shares into the pool. With one
returning node that made the cap four times its due. The bystander is now asked for by a flag. It hardly moved the worst
case (10.1 s with it, 9.9 s without; one run each, one cluster of 2 GB, on an overloaded machine).

**Torn tails.** A kill seldom lands inside a write, least of all under a light load, so a power loss alone would not tear
half the tails. The drill tears the last append itself, even if its sync had returned. That is harsher than a real tear.

**The judge** knows one rule, R5's second row: the survivors can vouch for a returning node unless it holds a permit for the
rack's trio. With all five running before the cut, only damage excuses that: a wiped node holds all permits. One whose every copy of the metadata was hit may or may not, so either outcome
is accepted. For a loss to be certain the survivors are crashed as well, or they might mend the entry from memory.

**The cut** is one signal to a process group, from a thread that does nothing else. It used to be a signal for each node, after a look
at every node's status, and on an overloaded machine that ran past its limit.

**The dark.** Each load keeps the newest time at which a write was due, of those acknowledged before the power came back. If that is after
the last of the three was killed, the survivors acknowledged it alone. Across machines, a second at each end is left for their clocks.

**The entry to lose** was first sent a second before the cut, so that it would be among the newest. With 600 clusters a write can take longer
than that. It is now written before the load begins, and that cluster's load is kept light enough to leave it within what a start verifies.

**Several machines** share only a seed and a start time. How long filling takes cannot be known, and one late machine spoils the run, so the time can be
given once all are full. Each writes down what it did and saw, and judging is a function of
those records, so one machine is the same drill with one record.

**What overload found.** At 60 clusters all recovered within 3.8 s. At 200, on a machine whose load reached several hundred,
six clusters beside the doomed ones took no write in 60 s (9a932e9). In those whose logs we read, four nodes were up and the two survivors split the vote for
over 80 terms in a row: messages took longer than the whole spread of the retry delay. Run the drill on too small a machine, too.

**A fixed minute to settle was wrong twice.** A wiped node needs 2 GB, and one that never returned needs all that was written while we watched. We mended the
first and overlooked the second, because every trial had a short `--patience`. It showed only in a run with no flags. Run the command that others will run.
