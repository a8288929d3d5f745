# Memory while a large checkpoint is written

## Problem

All keys live in memory. With 2,000 MB of live data, our limit for a node is 2,856 MB. A checkpoint is written from a
copy-on-write snapshot, which keeps the old version of every key that is overwritten meanwhile.

## How we knew

`caulk-lab full-log --trials large-restart` gave 2,743 MB at 18d4de5, and 2,915 MB at fb6c77e. The trial overwrites over
a quarter of the keys at full speed just after a checkpoint has begun, and cuts the power. The restart replays all that
in a second or two, under the same snapshot.

We sampled the nodes' memory twice a second, on two fifths of that state, and saw two parts. The store takes about 1.15
times its data, probably because [the allocator rounds each record up](allocator-rounding.md). The rest comes while a
checkpoint is written.

## Options

### Let go of the snapshot sooner

These were on a virtual machine of 8 cores, one run each unless two figures are given. The restart is with 400,000 keys.
The steady load is `bench --state large --keys 600000 --rate 8000 --seconds 100`, whose limit is 1,816 MB.

| | Peak in a restart | Peak under steady load |
|---|---|---|
| The snapshot is held to the end (fb6c77e) | 1,192 MB | 1,815 MB |
| **It is let go as it is written. Kept** | 1,178 MB | 1,659 MB |
| and the allocator returns memory after 10 ms, not 1 s | 1,185 MB | |
| and it reclaims pages across threads | 1,190 MB | |
| and a checkpoint that begins during a replay takes no pauses | 1,207 and 1,192 MB | |

### Do not replay under the snapshot

The leader names *checkpoint points* in the log, and every node writes its state at those, so that the checkpoints are
identical and can repair each other. A replay that passes one can run on, wait for the checkpoint, or leave it out. This
is the whole trial, on a memory file system and a busy machine, one run each. `--recovery-budget 200MB` stood in for a
disk, and made sure that the power failed before the checkpoint was written.

| | Peak in a restart | From a cold start to a read |
|---|---|---|
| The replay runs on under the snapshot (3286df3) | 2,856 MB | 17.7 s |
| Every node's replay waits for the checkpoint (abb5d2e) | 2,546 MB | 39.2 s |
| **Followers wait, and the leader leaves the checkpoint out (902f971). Chosen** | 2,569 MB | 16.5 s |

Waiting bounds the memory whatever the pattern of writes, and only the leader's wait delays service: a follower without
its state still acknowledges, and forwards reads.

Three more were rejected on paper. If every node left the checkpoint out, nothing could be trimmed until the next one. A
checkpoint wherever each node has got to would give five that cannot repair each other. And writing the overwritten
chunks first is no use: a quarter of the keys, at random, is in nearly every chunk.

## What failed

- **We guessed that letting go would mend the restart.** It mends the steady load, where a checkpoint and the clients go
  at a like pace. But a replay is over before a tenth of the checkpoint is written. Hurrying the checkpoint did nothing,
  perhaps because what its thread frees lies in other threads' pages.
- **At first a follower waited at every checkpoint point.** One whose budget wrote checkpoints more slowly than the
  points came then never caught up. On real processes, scaled down, it was 13,000 entries behind after 5 s, and 22,000
  after 75 s. It now waits at the first only (35b2889), and was loaded within 30 s.

## Decision

The snapshot is let go as it is written. In a replay, followers wait and the leader leaves the checkpoint out. That
happens only if both the state and the rest of the replay are over 64 MiB, which our usual state of 100,000 small keys
is not. At 241efba, on a real disk, two runs of the whole trial peaked at 2,630 and 2,617 MB in the restart, and at
2,525 and 2,527 MB before it.

The price is that such a leader keeps more log until the next checkpoint point. Once its peers have deleted its older
checkpoint, a bad chunk of that costs a whole new one. And a waiting follower serves no watches.

Clients are never held back for a checkpoint. But once they are 64 MiB ahead of a large one, it stops [pausing for the
disk's sake](writing-the-log.md). With two fifths of the state on a real disk, it was then written before the trial
could cut the power.

Two cases are still not bounded:

- Clients that overwrite faster than the disk takes a checkpoint. With the budget above, filling at full speed peaked at
  2,664 MB, and without it at 2,544 MB.
- A node that is elected while it waits for a checkpoint goes on at once, under the snapshot. So does a follower at the
  second checkpoint point of one replay.

Under the steady load, five such nodes on one disk also had a p99 of 170 to 185 ms, and gaps of 72 and 273 ms. At
592f208, on a virtual machine of 6 cores, the same load peaked at 1,577 MB, with a p99 of 23 ms and a longest gap of
19 ms (one run). Nothing was changed for that, so the machine is the likely difference. The disk's counters show what
the log is up against. Every 42 s, all five write their checkpoints together for 9 s and read them back for 10 s, with
the disk at the whole budget of 900 MB/s. On a disk that cannot do that with ease, lower `--recovery-budget`. We did not
measure how much that helps.
