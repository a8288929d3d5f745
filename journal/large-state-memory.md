# The large state's memory

**The problem.** With 2,000 MB of live data a node may use 2,856 MB. `full-log --trials large-restart` gave 2,743 MB at 18d4de5, and 2,915 MB at fb6c77e.

Sampling the nodes' memory twice a second, on two fifths of that state, showed two parts. The store takes about 1.15 times its data, probably because the allocator
rounds each record up. The rest comes while a checkpoint is written: its snapshot keeps the old version of every key that is overwritten meanwhile. The trial
overwrites over a quarter of the keys at full speed just after a checkpoint has begun, and cuts the power. The restart replays all that in a second or two, under the same snapshot.

**What was tried,** on a virtual machine of 8 cores, one run each unless two figures are given. The restart is with 400,000 keys. The steady load is
`bench --state large --keys 600000 --rate 8000 --seconds 100`, whose limit is 1,816 MB.

| | Peak in a restart | Peak under steady load |
|---|---|---|
| The snapshot is held to the end (fb6c77e) | 1,192 MB | 1,815 MB |
| **It is let go as it is written** | 1,178 MB | 1,659 MB |
| and the allocator returns memory after 10 ms, not 1 s | 1,185 MB | |
| and it reclaims pages across threads | 1,190 MB | |
| and a checkpoint that begins during a replay takes no pauses | 1,207 and 1,192 MB | |

We had guessed that letting go would mend the restart. It mends the steady load, where a checkpoint and the clients go at a like pace; but a replay is over before
a tenth of the checkpoint is written. Hurrying the checkpoint did nothing, perhaps because what its thread frees lies in other threads' pages.

**Not built.** Holding the replay back for the checkpoint would delay the return of service to save memory. Skipping that checkpoint, and cutting one wherever
the node has got to, would give five different checkpoints that cannot mend each other.

Under the steady load, five such nodes on one disk also had a p99 of 170 to 185 ms, and gaps of 72 and 273 ms. That was not looked into.
