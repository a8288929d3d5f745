# A quicker replay, and fewer checkpoints

## Problem

After a cold start, no read is answered until the leader has loaded its checkpoint and replayed the log after it. That may take 2 s, and
we aim at 1 s. A node may use 256 MB of memory, and we aim at 128. But checkpoints cost 1.4 disk bytes for each byte of payload, and the
only way to write fewer is to replay more.

## How we knew

`caulk-lab full-log` took 0.7 to 0.8 s at fb6c77e, and 1.8 to 2.0 s at 241efba. We took that for a regression, and blamed the machine's
budget. So we started fb6c77e and 0785927 in turns, on the very same files, on a machine with a load of 60 on 32 cores:

| | fb6c77e | 0785927 |
|---|---|---|
| Until a linearizable read, s | 2.27; 1.58; 1.19; 1.32 | 1.51; 1.70; 1.26; 0.84 |
| CPU of each node, ms | 500 to 700 | 490 to 750 |

**With the usual state, the code had not become slower.** The two figures came from different machines. A start also takes as long as the
log since the last checkpoint is, which is anything from nothing to 250 MB. We did not repeat the large state, which needs 45 GB.

A trace showed what a start does spend. The election ends after 0.2 s. Then each megabyte is read and verified in 1.4 ms, and applied in
1.7 ms, one after the other. Each job of 32 MB worked on a copy of the state, and so kept every version that it replaced.

## Options

The longest replay that the new rule allows is about 620,000 entries. Four turns on those files, at a load of about 160, most of it at low
priority:

| | Until a linearizable read, s | Peak memory of the largest node, MB |
|---|---|---|
| As before | 2.05; 1.85; 1.76; 1.94 | 239; 187; 218; 210 |
| In place, and a new thread reads ahead | 1.26; 1.36; 0.95; 1.21 | 182; 172; 175; 182 |
| **In place, and the new thread is the one that applies** | 1.13; 1.23; 1.12; 1.09 | 119; 114; 113; 110 |

The last two differ only in which thread allocates. The allocator keeps memory for each thread that lives, and jobs take turns on a pool.

How often to write a checkpoint of the usual state. The figures are computed from the above:

| Every | Disk bytes for a byte of payload | The longest start |
|---|---|---|
| Second trim unit, as before | 1.4 | 0.8 s, which meets the aim |
| **Third** | 0.9 | 1.15 s |
| Fourth | 0.7 | 1.5 s, which is too near the limit |

## What failed

- **A thread for each read gained nothing.** The kernel often ran the new thread only once its parent had finished applying. One thread
  for the whole job, with a short queue, does overlap.
- **Decoding on the reading thread** was no quicker, and took 145 MB in place of 90.
- **Skipping versions that a later entry replaces** was rejected on paper. A job's 32 MB hold fewer writes than the state has keys, so
  few would be skipped. Skipping across jobs would leave states in between that never existed.

## Decision

A state that nobody has seen yet is replayed in place, while another thread reads ahead. A checkpoint that would add more than an eighth to
the log is put off until the replay would take as long as reading 600 MB, where a change counts for 512 bytes. That is every third unit for
the usual state, and every fifth for values of 64 kB.

The price is that the longest start misses the aim of 1 s, and that a follower which restarts has half as much again to replay.

Separately, a chunk of a checkpoint is now at most 192 KiB, unless it holds one larger value. It could be 256 KiB and a record, and a
flipped bit, which costs one chunk, may cost only 256 kB.
