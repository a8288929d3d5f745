# Reading an old revision without reading all that was written since

## Problem

The store holds only the newest version of each key, and [history lives in the log](history.md). A read at an old revision
went through all the log since then, to undo the changes in its range. Its cost followed the whole cluster's writes, even
for a range in which nothing had changed. Every page of a Kubernetes list but the first is such a read.

## How we knew

40 clients paged through a quiet prefix of 10,000 keys under 8,000 writes a second. They waited up to 6.7 s for a page, where
etcd took 28 ms. One read at a revision 480,000 writes old took 600 ms, against 3. Two things made the lists so much
worse than one read: a node kept only four views, since each could keep a whole old state alive, and it made one at a time.

## Options

We built only the last. The others' figures are computed.

| | Against |
|---|---|
| An index of every change in memory, as etcd has | 2 GB of log is four million changes: 64 MB at 16 bytes each, and a cost on every write |
| A snapshot of the store every few seconds | Under the usual load most keys change within half a minute, so each is soon a whole state of 60 MB |
| For each stretch of log, the prefixes that it touches | It helps only where *nothing* has changed. One write in each stretch brings the whole scan back |
| **Follow each changed key backwards** | It needs a list of deletions. A busy key takes one random read for each of its changes |

Most of the last was there already. A record says which entry wrote it, and each change points at the version that it replaced.
So the keys of the range whose revision is newer lead straight to their old versions. Only a deleted key leaves no trace.

- **Deletions** are packed into a list of at most 8 MB, which is some 150,000 of them. It is not replicated or saved. Where it does
  not reach back far enough, the old scan covers just the revisions that it lacks.
- **Busy keys.** The load's busiest key changes 100 times a second, so a minute is 6,000 reads backwards. But the scan meets its
  first change at once. So the two ways take turns, with about equal time for each.
- **A view holds only its range,** as a few shared nodes of the tree. So up to 128 are kept, within the old worst case of four states.

`caulk-lab bulk` measures this, here in three turns with 0785927. **The machine was very busy,** with a load of 80 to 220 on 32 cores,
so a read of the present could itself take over 100 ms. "Timeout" is a page that took over 7 s.

| Slowest, ms | 0785927 | Now |
|---|---|---|
| A page of the quiet prefix | 5,284; timeout; 6,953 | 136; 288; 105 |
| The same runs' slowest *first* page, which is of the present | 136; unknown; 104 | 136; 78; 66 |
| The same runs' median page | 117; unknown; 123 | 29; 25; 18 |
| The same runs' peak memory, MB | 324; 379; 392 | 129; 133; 131 |
| A page, with 100 changes a second in the prefix | 5,032; timeout; timeout | 184; 231; 198 |
| Six reads at a revision 480,000 writes old | 4,443; 3,221; 4,711 | 265; 2,025; 128 |
| Of those, a key that has not changed, which needs no disk in either | 21; 44; 140 | 181; 89; 23 |

Three more turns, when the load had fallen to 50 to 75:

| Slowest, ms | 0785927 | Now |
|---|---|---|
| A page of the quiet prefix | 6,763; 4,395; 5,117 | 182; 52; 73 |
| The same runs' peak memory, MB | 350; 244; 239 | 129; 124; 126 |
| Six reads at a revision 480,000 writes old | 1,091; 1,692; 1,196 | 84; 47; 78 |

## What failed

**Of six runs of lists, only two were within the 100 ms that we require.** In the others the slowest page was about as slow as the
run's slowest write (102, 289, 88 and 131 ms), so we blame the machine. [On a quiet one](findings/results-of-0-1-performance.md), the slowest page later took 10 ms.

The old read of 2,025 ms came when the machine's load was over 200. The load's own calls then waited for up to 42 s, and 427,000 failed. A run of
lists at the same time collapsed in the same way. An earlier turn of lists, at a load of 130, gave 348 ms, against a timeout.

## Decision

Follow changed keys backwards, in turns with the scan. Of all writes, only a deletion does anything more than before. What stays slow:

- A range in which most keys have changed costs a scan, as before.
- So does a revision from before the checkpoint that the node started from, up to that checkpoint. A deletion of more than
  150,000 keys has the same effect on the revisions before it.
