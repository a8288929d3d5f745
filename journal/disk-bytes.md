# Disk bytes

**The problem.** At 8,000 writes a second the five disks took 21 to 22 bytes for each byte of keys and values, and etcd's took 31.8.
We were to halve etcd's, and aim at a quarter. Every write was traced and put down to its file, on a virtual machine of 8 cores:

| Bytes for each byte | `baseline`, 45 s | Now, 110 s |
|---|---|---|
| Keys and values, five times | 5.0 | 5.0 |
| Headers, revisions and padding | 3.9 | 2.1 |
| The fill, which is as long as the log | 8.9 | 7.1 |
| Checkpoints | 3.0 | 1.25 |
| Metadata | 0.06 | 0.06 |
| All | 20.9 | 15.5 |

So the half is just met against that figure. In a run of 110 s on a busy host etcd fell behind and wrote 28.5 to our 15.4, which misses it.
And **the quarter cannot be** while there is a fill: two writes of five copies are 10 already.
A run of 30 s holds no checkpoint and shows 13.7. Do not quote it.

**Doing without the fill.** No design was found that still proves a write unfinished ([torn-or-corrupt.md](torn-or-corrupt.md)). Each
would reuse a trimmed segment, and take its old contents for "never written". None was built.

| Old contents are known by | Why not |
|---|---|
| A table of each sector's hash | Clients chose those bytes. A zeroed block matches an old value of zeros, and a misplaced one a repeated value, so an acknowledged entry could pass for unwritten |
| The same, with the log whitened by a key stream | Values must lie in the files as they came |
| A stamp at the end of each sector | Likewise: it would cut values in pieces |
| The old entries' own headers | Safe, but a large value leaves blocks with none, and a tear that spares no header looks corrupt |

All of them also see a tear only to the sector, or worse, where the fill sees it to the word. A plain tear inside a batch's last sector would
count as a corrupt entry, and a lone member would report a loss. Zeros, or the file's length, are what damage leaves too.

**Padding.** A millisecond holds about one block of entries, so a third of the log was padding, and it is paid for twice. Smaller blocks
are unsafe. The rules below were first tried on a model of the load's arrivals and sizes, which agreed with the two that were then run.

| A batch starts (model) | Batches a second | Padding | Wait, p50 and p99 |
|---|---|---|---|
| Every 1 ms, as before | 999 | 32% | 0.50, 0.99 ms |
| Every 1.5 ms | 666 | 24% | 0.75, 1.49 ms |
| Every 2 ms | 499 | 20% | 1.00, 1.98 ms |
| When a request spills into a new block, or after 1 ms | 1,278 | 20% | 0.41, 1.00 ms |
| The same between 0.5 and 1.5 ms. **Chosen** (b6f27eb) | 955 | 10% | 0.57, 1.50 ms |
| The same between 1 and 2 ms | 655 | 7% | 0.86, 2.00 ms |

The request that spills waits for the next batch. A slower clock alone misses the target even at 2 ms. Measured, each node's log went
from 5.95 to 4.64 MB/s and its batches from 946 to 886 a second; p50 rose from 1.85 to 1.97 ms. A lone client is never held back.

**Checkpoints** came with every epoch, 125 MB of log for a state of 43 MB, and the ratio was still 16.4. They now come with every
second one, unless they are small. Rarer still would save 0.4 more at 375 MB, but a restart replays all of that, and already pays:

| All five start cold, until a read (limit 2 s) | Entries replayed | Seconds | Peak memory |
|---|---|---|---|
| A checkpoint every second epoch, four runs | 357,000 to 406,000 | 1.32 to 1.68 | 191 to 210 MB |
| and the scrubber waits for the state, three runs | 358,000 to 383,000 | 1.07 to 1.57 | 177 to 181 MB |

**Wrong guess:** that replay was short of CPU. The trace showed the disk full of the five scrubbers' first pass, and each slice read with
half as much again of read-ahead. Only with those gone is it the CPU, at about 2.5 µs an entry.
