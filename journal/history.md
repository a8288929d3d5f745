# Entries record effects, and history lives in the log

**Problem.** etcd's clients read at old revisions, and watch from them with each event's previous value. A node
keeps 2 GB of history and may use 256 MB of memory, so history has to be on the disk, and should not be there twice.

**Requests or effects.** A log of requests can be read only by executing it again from a checkpoint. A log of
effects *is* the list of events. It also lets one node execute instead of five, and a failed compare takes no entry.
The price: the leader executes ahead of the commit, must hold every answer until what it saw is committed, and must
settle those answers if it is deposed. We chose effects on this reasoning, and did not build the other.

**Finding what a change replaced.** Always copying it into the entry doubles the log. Always pointing at it breaks
when the older entry is trimmed. So the log is cut into 16 epochs, and a change points if its predecessor is near
enough. Our first plan was "in the same epoch". Share of overwrites that carried a copy, and the mean payload, with
epochs of 125 MB:

| Pointers reach back | 100,000 keys of 430 B, uniform | The same, half the writes on 100 keys | 1,000,000 of 2 kB |
|---|---|---|---|
| Within the epoch | 47%, 662 B | 32%, 597 B | 99%, 4,100 B |
| One epoch more | 3.7%, 470 B | 9.9%, 497 B | 96%, 4,039 B |
| Two epochs more (chosen) | 0.3%, 455 B | 2.8%, 466 B | 93%, 3,978 B |

The price is that history begins two epochs after the trim point: it covers 14/16 of `--retain-bytes`. With the large
state and uniform writes nothing helps, for a key's last version is about as old as the whole log.

**Wrong guess.** We took it that following a pointer was cheap enough. On five real nodes, on a busy machine, with
20,000 keys and 100 MB of log:

| | One read for each pointer | Pointers gathered, and the log swept where they lie thick |
|---|---|---|
| First page of a list at an old revision | 3.9 s to over the 7 s timeout | 0.3 to 1.0 s |
| A watch catches up 70,000 events, with previous values | 28.6 s | 1.7 s |
| The same without previous values | 0.7 s | 0.7 s |

The first is slower than the 8,000 writes a second that it has to overtake, so such a watch would never have caught up.

**Given up.** A read at a revision that is minutes old costs a scan of the log since then; only the later pages of
that list are cheap. One deletion whose old values exceed 64 MB ends history at that revision, as a compaction would.
