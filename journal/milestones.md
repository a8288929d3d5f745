# Milestones, so that large values are written once

**On a full machine with a disk of 500 MB/s, the fill fell from 197 MB/s to under 20, and the rate nearly lasts.** The limit on the p99 is still missed.

## The problem

A [recycled segment](recycling-segments.md) shows that a block is blank by an old header in it. A block within a large value has none, and needed the fill.
In [the trace](full-machine-trace.md) of 45 busy nodes that was 224 MB/s, beside the log's own 197. [No design was safe](fewer-bytes.md#large-values-we-found-no-safe-design) as long as a client chose every byte of such a block.

We had meant to compress first. But the drill's values are random, so [compression](compression.md) gains it nothing, and the fill is half of its bytes.

## Options

All give up some bytes of each block. They were weighed on paper, and only the last was built.

| Where the proof lies | |
|---|---|
| A key stream over the files | It hides the old bytes, but does not make them recognisable. It would still need a table of hashes, and a lost table would hide where the log ends |
| 8 bytes of every block of the file, below the log's offsets | Every offset, repair and fetched segment would need a translation, and small values would pay too |
| The last word of each block that an entry covers | It would also show a tear that lands only the first sectors. But an entry's last block ends in padding, which must be zeros, and so would have none |
| **The first word of each block that a long entry runs into** | The leader lays it out as part of the payload, so nothing below an entry changes |

We call that word a *milestone*, since "stamp" has two meanings already. It is the fill's function of an odd offset, so it is secret, differs from place to place, and is no word of fill.

What decided is that it adds no case. To a start, an old milestone is an old header at the beginning of its block, which every batch has always left. So one test in `blank.rs` was
extended, and the rules for partial writes, forced recoveries, imitations and maps apply as they were. `crates/model/src/milestones.rs` tries five weaker words against
zeroed, flipped, chosen, misplaced and dropped blocks, and each fails.

## What it gains

    caulk-lab rack-outage --clusters 9 --busy 9 --log-size 1GB --disk 500MB --patience 45s --trace

This ran on a virtual machine with 32 AMD EPYC cores and nothing else, with the data in memory. Its processors waited for their host for 34 s in the first run, and 2 and 7 s in the others.

| | Before, one run | With milestones, two runs |
|---|---|---|
| Fill as the members return, MB/s | 186 | 56, 53 |
| Fill later | 197 | 19, 16 |
| The log, later | 185 | 186, 185 |
| Later falls in the rate | 45, of 107 s in all | 2, of 2 s in all, in each |
| The worst p99 of the 30 s after the full rate. Usually it is about 40 ms | 1,090 ms | 108, 93 |
| Slowest first write | 2.5 s | 1.7, 1.8 |
| Slowest full rate | 4.5 s | 5.0, 5.0 |
| The slowest returning member votes | 16.8 s | 9.1, 9.9 |
| It is ready | Not within 45 s | 38, 37 |

Before the outage the fill was 200 MB/s in all three. We take that to be new files, which a log needs until it has first been trimmed, but did not trace it.
No cluster was verified within 45 s in any run.

## What it costs

- The log is 0.2% longer for large values. Whoever reads such an entry copies it once more, so entries over 4 MiB are left as they came.
- A tear that lands only the first sectors of a large entry's last block now looks corrupt, where the fill showed it. That was already so over small values, and errs on the safe side. A lone voter recycles nothing.
  With `--fsync-window 0` it can make a cluster [wait for an absent member](bugs/h2120-tears-hide-in-recycled-blocks.md), where it resumed before.
- An entry shorter than a block gets no milestone, so the last block of a batch may still need the fill.
- A value over 4 kB no longer lies in one piece. [The tests' searches](findings/changes-to-the-tests.md#after-milestones) allow for that, and `--compression none` turns milestones off.
