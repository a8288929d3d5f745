# Many lists in pages, each at an old revision

## Problem

[A read at an old revision](reading-old-revisions.md) was quick where little of its range had changed. Where much had, lists in pages were
slower than etcd's: [H187](bugs/h187-old-pages-were-slow.md).

## How we knew

Eight lists at revisions 10 s old, over 100,000 keys of 2 kB with 3,000 writes a second, were reported to get a quarter of etcd's pages. `caulk-lab old-pages`
now stages that, and checks each page's keys, revisions and count. One page of 1 MB made a node read up to 69 MB of log.

## The roofline

A page of 500 such keys costs 1.2 ms of CPU if nothing has changed. Each changed key needs one read of the log, for its old version, unless that is kept in memory.
With even writes, that is 130 reads of about 8 kB, and 1 MB a page. At an estimated 10 µs each, a page should take 2.5 ms.

## Options

| | |
|---|---|
| Keep more whole views | Each has 57 MB of old versions, and the pool is 192 MiB. Not built |
| Scan the log once for each list, and note where each old version lies | Four minutes are over a gigabyte, for every list, before its first page. Not built |
| An index of all changes, as etcd has | Every write and every state would pay. Not built |
| A cache of old versions | It saves the last read too, but only among lists of about the same age. Not built. It is the next step for slow disks |
| **A listing for each list, and links that all lists share** | One read for each changed key, at any age. Nothing is kept while nobody lists |

1. **A view is weighed by what it can have kept alive:** its tree, and what has been replaced in the state since it was made. The bound of four states is the same.
2. **A read with a `limit` gets a listing** once its old versions seem to be over 1 MiB. The sizes of the present versions tell that without the log.
3. **A page starts from the listing,** which now knows an entry for each deleted key. So only the listing needs the list of deletions, or the scan that stands in for it.
4. **Links.** A job that goes backwards reads the 64 KiB around the entry, and keeps 24 bytes of each change. Later jobs pass over those in memory.
5. **Small pages have eight jobs and threads of their own,** since they wait for the disk. They are not used while the log has a bulky entry, which each might decode.

## Figures

One node, and eight lists. **The machine was very busy,** with a load of 60 to 230 on 32 cores, and these are single runs. Trust the CPU, and not the pages. etcd is 3.5.1, which counts
the rest of the range for each page, and so does worse on a busy machine. A newer one was not at hand. Files were in memory, unless it says otherwise.

| Pages a second (ms of CPU for each) | etcd | Before | Now |
|---|---|---|---|
| 100,000 keys of 2 kB, 10 s old, skewed writes | 33 (37) | 72 (10.7) | 203 (4.3) |
| Even writes | 43 (46) | 36 (51) | 174 (5.0) |
| The same on a disk | 15 (60); 26 (54) | 5 (190) | 109 (6.7) |
| 1 s old, skewed | 20 (54) | 132 (6.0) | 140 (3.7) |
| Values of 100 B, even | 27 (57) | 167 (5.8) | 464 (1.6) |
| A million keys of 430 B, even | 5 (289) | 167 (5.9) | 322 (1.9) |
| Values of 430 B, 4 minutes old, even | 16 (87) | Timed out | 155 (11) |

Only the first row's runs were side by side. In the others, "now" mostly had the higher load, and from the third on it lacked the last change to the lock. At a load of 60 to 90, etcd got 120 in the first row.
The slowest page of that row fell from 8.9 s to 0.4.

With even writes of 2 kB, the CPU is twice the roofline. The profile is flat, and half of it is the jobs'.

What each change gains was not measured apart, except for these two:

| | Without | With |
|---|---|---|
| The listing from 1 MiB on, and not from 8: values of 100 B | 303 pages a second, the slowest 2.2 s | 517, and 0.2 s |
| Eight jobs, and not three: even writes, on a disk | 75 pages a second | 109 |

## What failed

- **We guessed that whole views were better for small values,** since one sweep finds them all. But wide views are made one at a time, so the eighth list waited for seconds.
- **An early listing for every read** would have doubled the views that a transaction needs, of which it may have 16. So only a lone range with a `limit` gets one.
- **Two runs got only 22 and 26 pages a second,** at a load of 180. Jobs then held a lock for reading while they followed a trail, and we suspect that they queued behind one that
  was not running. It is now held for one look-up. That is not proven: the old lock got 188 in a later run, beside the new one's 203.
- **The first test passed without the fix.** With few changes, the old code read only 3.4 MB a page.

## What stays slow

- The first pages at an old age read all the log since then, for its links. Beyond 1.4 million changes, the oldest links are not kept.
- A listing looks at every key of its range, and wide ones are made one at a time.
- On a disk, a page waits for its reads one after another.
