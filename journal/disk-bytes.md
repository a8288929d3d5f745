# Writing fewer bytes to disk

## Problem

At 8,000 writes a second, the five disks together took 21 to 22 bytes for each byte of keys and values. etcd's took
31.8. Our target was half of etcd's, and our aim a quarter.

## How we knew

We traced every write and put it down to its file, on a virtual machine of 8 cores. The *fill* is the pattern with which
a segment is written before use, so that [a torn write can be told from a corrupt one](torn-or-corrupt.md).

| Bytes for each byte | [The baseline](baseline.md), 45 s | After this work, 110 s |
|---|---|---|
| Keys and values, five times | 5.0 | 5.0 |
| Headers, revisions and padding | 3.9 | 2.1 |
| The fill, which is as long as the log | 8.9 | 7.1 |
| Checkpoints | 3.0 | 1.25 |
| Metadata | 0.06 | 0.06 |
| All | 20.9 | 15.5 |

## Options

### Do without the fill

Each design would reuse a trimmed segment, and take its old contents for "never written". None still proves a write
unfinished, and none was built. Two clash with a rule that we keep: values lie in the files as they came, so that a
test can find one and damage it.

| Old contents are known by | Why not |
|---|---|
| A table of each sector's hash | Clients chose those bytes. A zeroed block matches an old value of zeros, and a misplaced one a repeated value, so an acknowledged entry could pass for unwritten |
| The same, with the log whitened by a key stream | Values must lie in the files as they came |
| A generation number at the end of each sector | Likewise: it would cut values in pieces |
| The old entries' own headers | Safe, but a large value leaves blocks with none, and a tear that spares no header looks corrupt |

All of them also see a tear only to the sector, or worse, where the fill sees it to the word. A plain tear inside a
batch's last sector would count as a corrupt entry, and a lone member would report a loss. Zeros, or the file's length,
prove nothing, because damage leaves them too.

### Pad less

Each batch is padded to the end of a 4 kB block, and smaller blocks are unsafe. A millisecond holds about one block of
entries, so a third of the log was padding, and the fill makes us pay for it twice. We first tried these rules on a
model of the load's arrivals and sizes. It agreed with the two that we then ran.

| A batch starts (model) | Batches a second | Padding | Wait, p50 and p99 |
|---|---|---|---|
| Every 1 ms, as before | 999 | 32% | 0.50, 0.99 ms |
| Every 1.5 ms | 666 | 24% | 0.75, 1.49 ms |
| Every 2 ms | 499 | 20% | 1.00, 1.98 ms |
| When a request spills into a new block, or after 1 ms | 1,278 | 20% | 0.41, 1.00 ms |
| The same between 0.5 and 1.5 ms. **Chosen** (b6f27eb) | 955 | 10% | 0.57, 1.50 ms |
| The same between 1 and 2 ms | 655 | 7% | 0.86, 2.00 ms |

The request that spills waits for the next batch. A slower clock alone misses the target even at 2 ms. On real nodes,
each log went from 5.95 to 4.64 MB/s and its batches from 946 to 886 a second. The p50 rose from 1.85 to 1.97 ms. A lone
client is never held back.

### Write fewer checkpoints

The log is trimmed in units of 125 MB. A checkpoint of the 43 MB state came with every unit, and the ratio was still
16.4. One for every 375 MB would save 0.4 more than one for every second unit. But a restart replays all the log since
the last, and is already near its limit:

| All five start cold, until a read (limit 2 s) | Entries replayed | Seconds | Peak memory |
|---|---|---|---|
| A checkpoint every second unit, four runs | 357,000 to 406,000 | 1.32 to 1.68 | 191 to 210 MB |
| and the scrubber waits for the state, three runs | 358,000 to 383,000 | 1.07 to 1.57 | 177 to 181 MB |

Replay has since become quicker, but [not enough for every third unit](replaying-at-a-start.md).

### Values of 64 kB

With 2,000 keys of 64 kB we once measured 14.9 bytes for a byte, where the baseline had 10.4. **That was no regression.** Those runs took
12 s and wrote 154 MB, so one checkpoint of the 128 MB state adds 4.2, if it happens to fall in the run. One run each, before any trim:

| | 12 s | 90 s |
|---|---|---|
| The baseline, c72f318 | 10.3 | 14.4 |
| A checkpoint every second unit | not run | 14.6 |
| Every fifth | 10.8 | 13.3 |

By computation, the payload is 5.0, padding 0.2, and [copies of replaced values](history.md) 0.55, since one write in nine replaces a value
that is older than pointers reach. The fill is as much again, 5.7. Checkpoints were 2.9, and are now 1.2 over a long run.

**The target of 12 is missed.** [Recycling](recycling-segments.md) spares only a sixteenth of this fill. Pointers that reached back four units
would save about 0.9, but history would then cover three quarters of the log, where we promise seven eighths.

## What failed

- **We guessed that replay was short of CPU.** The trace showed the disk full of the five scrubbers' first pass, and
  each read came with half as much again of read-ahead. Only with those gone is it the CPU, at about 2.5 µs for each
  entry.
- **Short runs flatter us.** One of 30 s holds no checkpoint, and shows 13.7. Do not quote it.

## Decision

The fill stays. A batch ends with a block, between 0.5 and 1.5 ms after the last. A checkpoint comes with every second
unit, unless it is small.

The target is just met against etcd's 31.8. In a run of 110 s on a busy host, etcd fell behind and wrote 28.5 to our
15.4, which misses it. **The aim of a quarter cannot be met** while there is a fill: two writes of five copies are 10
already.

We later [recycled segments after all](recycling-segments.md), by the last of the four designs above, with the fill only in
the blocks that have no old header.
