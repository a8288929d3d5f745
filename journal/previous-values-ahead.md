# Previous values are fetched far ahead

## Problem

With 200 MB of keys, 1,000 writes and 500 reads a second, a watch with `prev_kv` that was 30,000 events behind fell further behind. A catch-up remembers
64 MiB of versions. Beyond that, each event cost a read.

## Options

| Option | Events a second | Why, or why not |
|---|---|---|
| 0.3 | 400 | |
| Remember as much as the state | Not built | It doubles a node's memory |
| Read pointers in parallel | Not built | It does not help a disk that limits the number of reads |
| Read the log ahead for its pointers, and fetch them in one sweep | 1,400–1,900 | A wrong guess: a span of 1 MiB was not one read. The cursor begins at 8 KiB, and reads averaged 106 kB |
| **The same, and each span of up to 4 MiB begins with one read** | 3,000 | Reads average 170 kB |

Every step of a catch-up also bisected the log, which takes a hundred reads among large entries. It now resumes from a bookmark. Before that, the lab's case got
5.3 events for each read, and 0.3 got 0.7. With it, the case got 8.1, and 8.4 to 9.4 in five more runs. The drill asks for 6.
On the limited disk above, the watch then had 3,217 events a second.

Each figure is one run on a busy machine. Forecasts hold a quarter of the state, or 64 MiB if that is more. A state that fits the old memory
still uses that, since it reads the log only once.

At first, what a forecast supplied did not count towards the limits of a step. So one deletion could be given all of a forecast, where it should have
left its versions in the log, and a slow client then kept that alive. Now it counts.

## What is left

One job makes a whole forecast, which may read more than the state's size. Other watchers that need the log wait for that.

The log ahead is read twice, in reads of at most 256 KiB. A short backlog has too few pointers to share reads, so a watch on such a disk may
settle some seconds behind. `caulk-lab cliffs previous-values` counts the events for each read.
