# Checkpoints, trimming and pins

**The problem.** The log is always being trimmed, so what a repair needs can vanish under it; and a lying disk can take back the very
checkpoint that justified a trim. None of this was in the model. The rules are R8 and R9.

**A follower that is too far behind.** Raft sends it a snapshot and then the log, during which it counts for nothing. Options:

- *Fetch the checkpoint, then jump, and answer only for the log after it.* The node stays whole throughout. But old history would
  lose a copy with every replacement, and nodes would disagree on what is readable.
- *Jump to the trim point and be fed from there.* It chases a moving start, and counts for nothing until it has 2 GB.
- *Jump to the leader's commit, and treat all before as holes.* **Chosen.** It acknowledges at once, the holes come from all peers
  in parallel, and any that are trimmed meanwhile stop mattering. It may not vote until it is whole, as promise 4 asks.

**Who must have the checkpoint before a trim?** Four, to match commits, would let one dead and one slow peer fill everyone's disk.
A majority is enough, because no node deletes below its *own* aged checkpoint: the two survivors of an outage can always rebuild the
state, whether or not they were among the three.

**Pins** need no protocol of their own. Each fetch says what its sender still needs, so a pin is renewed exactly while it is used, and a
dead peer's lapses. A refusal says what the source has instead. The old log is not pinned, only the checkpoint in transit and what
follows it: losing old history to a trim is progress.

**Wrong guess.** With every copy of the metadata gone, nobody knows the trim point, and the trimmed log looks lost. The first fix took
the highest trim entry seen at *any* boot. The simulator's oracle failed a quarter of its seeds on that, since the entry may be
uncommitted. It is now taken only when there is no metadata, where it is safe for the reason given in R9.

**Three livelocks**, all found by one simulated stage: a wiped node behind a link whose round trip is longer than the time between trims.
An offered checkpoint was gone before the first fetch could pin it, so an offer now pins. Each jump forgot which checkpoints were
hopeless, and then which peers had refused, so a dead transfer was never given up; only a new target forgets now. And a jump replaced the
chain with one that began after the checkpoint in transit; chains are now joined where they meet.

**Measured.** With 100 MB retained, a wiped node behind 12 MB/s links was whole in 10 s, while 83,000 entries were trimmed under it. With
2 GB it took 132 s, all of it without a vote: that is the price of fetching the old log too. It can acknowledge only once it has recovered.
