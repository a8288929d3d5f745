# The large state's memory

**The problem.** With 2,000 MB of live data a node may use 2,856 MB. `full-log --trials large-restart` gave 2,743 MB at 18d4de5, and 2,915 MB at fb6c77e.

Sampling the nodes' memory twice a second, on two fifths of that state, showed two parts. The store takes about 1.15 times its data, probably because the allocator
rounds each record up. The rest comes while a checkpoint is written: its snapshot keeps the old version of every key that is overwritten meanwhile. The trial
overwrites over a quarter of the keys at full speed just after a checkpoint has begun, and cuts the power. The restart replays all that in a second or two, under the same snapshot.

## First attempts

These were on a virtual machine of 8 cores, one run each unless two figures are given. The restart is with 400,000 keys. The steady load is
`bench --state large --keys 600000 --rate 8000 --seconds 100`, whose limit is 1,816 MB.

| | Peak in a restart | Peak under steady load |
|---|---|---|
| The snapshot is held to the end (fb6c77e) | 1,192 MB | 1,815 MB |
| **It is let go as it is written. Kept** | 1,178 MB | 1,659 MB |
| and the allocator returns memory after 10 ms, not 1 s | 1,185 MB | |
| and it reclaims pages across threads | 1,190 MB | |
| and a checkpoint that begins during a replay takes no pauses | 1,207 and 1,192 MB | |

We had guessed that letting go would mend the restart. It mends the steady load, where a checkpoint and the clients go at a like pace; but a replay is over before
a tenth of the checkpoint is written. Hurrying the checkpoint did nothing, perhaps because what its thread frees lies in other threads' pages.

## A replay past a checkpoint

The whole trial, on a memory file system and a busy machine, one run each. `--recovery-budget 200MB` stood in for a disk, and made sure that the power failed
before the checkpoint was written.

| | Peak in a restart | From a cold start to a read |
|---|---|---|
| The replay runs on under the snapshot (3286df3) | 2,856 MB | 17.7 s |
| Every node's replay waits for the checkpoint (abb5d2e) | 2,546 MB | 39.2 s |
| **Followers wait, and the leader leaves the checkpoint out (902f971). Chosen** | 2,569 MB | 16.5 s |

Waiting bounds the memory whatever the pattern of writes, but only the leader's wait delays service: a follower without its state still acknowledges, and forwards reads.
If every node left the checkpoint out, nothing could be trimmed until the next one. Cutting one wherever each node has got to would give five that cannot mend each other.
Writing the overwritten chunks first is no use either: a quarter of the keys, at random, is in nearly every chunk.

**A mistake.** At first a follower waited at every mark. One whose budget wrote checkpoints more slowly than marks came then never caught up: on real processes,
scaled down, it was 13,000 entries behind after 5 s and 22,000 after 75 s. It now waits at the first mark only (35b2889), and was loaded within 30 s.

The price: until the next mark that leader keeps more log, and once its peers have deleted its older checkpoint, a bad chunk of it costs a whole new one.
A waiting follower serves no watches. None of this happens unless both the state and the rest of the replay are over 64 MiB, which the usual state is not.

Clients are never held back for a checkpoint. But once they are 64 MiB ahead of a large one, it stops pausing for the disk's sake. With two fifths of the state on a real disk, it
was then written before the trial could cut the power.

## The allocator's rounding

A small program that only allocates records showed what the trial's mixed sizes hide. The allocator has four sizes of block in each doubling, so a value of
exactly 2 kB and its header take 2,560 bytes: 1.33 times the data when loaded, and 1.41 after overwriting from other threads. Reclaiming pages across threads changed neither.
So a million equal values missed the limit with no restart at all. One real node, with a million values written and half of them overwritten:

| Peak | Values of 2,000 B (limit 2,879 MB) | Of 2,049 B (limit 2,943 MB) |
|---|---|---|
| One block for a record (3286df3) | 3,053 MB | |
| Most of the value in a block that it fills exactly (171f85e) | 2,423 MB | 2,415 MB |
| **The whole value in a block of its own, where that saves 128 B (abb5d2e). Chosen** | 2,420 MB | 2,888 MB |

The second is better for memory, but a value in two pieces must be copied into every answer, before the bound on unread answers applies. A few small requests for the whole
store would then cost more than all that was saved. The usual state's writes took 49 to 51 µs of user time after these changes, and 50 to 58 before (three runs each, on a busy machine).

At 241efba, on a real disk, two runs of the whole trial peaked at 2,630 and 2,617 MB in the restart, and at 2,525 and 2,527 MB before it.

## What is still not bounded

- Values that are all just over a block size leave 55 MB of margin, which a checkpoint under load can use up.
- Clients that overwrite faster than the disk takes a checkpoint. With the budget above, filling at full speed peaked at 2,664 MB; without it, at 2,544 MB.
- A node that is elected while it waits for a checkpoint goes on at once, under the snapshot. So does a follower at the second mark of one replay.

Under the steady load, five such nodes on one disk also had a p99 of 170 to 185 ms, and gaps of 72 and 273 ms. At 592f208, on a virtual machine of 6 cores, the same load
peaked at 1,577 MB, with a p99 of 23 ms and a longest gap of 19 ms (one run). Nothing was changed for that, so the machine is the likely difference. The disk's counters
show what the log is up against: every 42 s, all five write their checkpoints together for 9 s and read them back for 10 s, with the disk at the whole budget of 900 MB/s.
On a disk that cannot do that with ease, lower `--recovery-budget`; we did not measure how much that helps.
