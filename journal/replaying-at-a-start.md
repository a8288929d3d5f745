# A quicker replay, and how often to write a checkpoint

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

We replayed 620,000 entries, which is three trim units. Four turns on those files, at a load of about 160, most of it at low
priority:

| | Until a linearizable read, s | Peak memory of the largest node, MB |
|---|---|---|
| As before | 2.05; 1.85; 1.76; 1.94 | 239; 187; 218; 210 |
| In place, and a new thread reads ahead | 1.26; 1.36; 0.95; 1.21 | 182; 172; 175; 182 |
| **In place, and the new thread is the one that applies** | 1.13; 1.23; 1.12; 1.09 | 119; 114; 113; 110 |

The last two differ only in which thread allocates. The allocator keeps memory for each thread that lives, and jobs take turns on a pool.

## What failed

- **A checkpoint of the usual state with every third trim unit,** in place of every second, would save about 0.45 disk bytes for a byte. On
  the strength of the table we built that (bb61b1b). But `caulk-lab full-log`, with a whole log of 2 GB and the same 620,000 entries to replay,
  then took 2.43 and 2.33 s, and 7.18 s before the last row's change. The machine's load was 90 to 130, and we did not find out why that is
  so much slower than the table. A start that is not safely within its limit is too high a price, so we went back.
- **A thread for each read gained nothing.** The kernel often ran the new thread only once its parent had finished applying. One thread
  for the whole job, with a short queue, does overlap.
- **Decoding on the reading thread** was no quicker, and took 145 MB in place of 90.
- **Skipping versions that a later entry replaces** was rejected on paper. A job's 32 MB hold fewer writes than the state has keys, so
  few would be skipped. Skipping across jobs would leave states in between that never existed.

## Decision

A state that nobody has seen yet is replayed in place, while another thread reads ahead. A checkpoint that would add more than an eighth to
the log is put off until the replay would take as long as reading 600 MB, where a change counts for 1 kB. That is every second unit for
the usual state, as before, and every fifth for values of 64 kB.

Separately, a chunk of a checkpoint is now at most 192 KiB, unless it holds one larger value. It could be 256 KiB and a record, and a
flipped bit, which costs one chunk, may cost only 256 kB.
