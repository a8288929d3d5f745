# What seemed to cost more than in 0.1, and what did

## Problem

[Beside 778d5a8a](the-beat.md#what-it-came-to), eight clusters at the full rate wrote 1.2 to 1.3 times the bytes, and an uneven fleet 1.5 to 1.7 times. One cluster's peak rate was 0.91 of what it had been, with a worse p99.

Unless they say otherwise, the runs below were on 32 cores with a load of 100 to 400 from other work. The builds that are compared ran at the same time. Their counts of bytes are exact, and their times are rough.

## The peak rate: every segment came late

We traced each write to its file and its thread. This is one node with 800 writes of 64 kB a second, at which the log grows as it does at the peak rate. Three runs, with the bytes of the last 16 s:

| | Before | With [H290](bugs/h290-a-stock-made-each-segment-late.md) fixed, and nothing else |
|---|---|---|
| The log, MB | 810, 810, 794 | 810, 821, 806 |
| Fill and checkpoints, by jobs | 924, 917, 878 | 963, 952, 906 |
| Fill by the node's own thread, while all writes wait | 772, 772, 738 | 0, 0, 0 |
| p99, ms | 1,090, 79, 83 | 1,376, 29, 36 |

Both stalled for half a second in the first run. At 27 MB/s the node's thread wrote 84 MB of fill before, and none after. At 18 MB/s it wrote none either way.

We had [cured this once](saturation.md), and the stock of segments undid that. No test had guarded it.

## Bytes at the usual rates: the stock is paid for in advance

A node first sizes its [stock](a-follower-returns.md) 8 s after it begins to serve, and then fills up to two more segments. Our runs of 5 s held that moment. The log later uses those segments, so each is still filled once.

| Bytes written for a byte | 778d5a8a | 98b5f4e9 |
|---|---|---|
| The full rate, JSON values, a full log of 256 MB, 70 s. Both fell behind, to 5,100 and 6,600 a second | 8.0 | 8.1 |
| An uneven fleet of 8, JSON values, logs that are not full: the first 40 s | 17.1 | 17.1 |
| The next 40 s | 16.6 | 18.0 |
| 40 writes a second, after 100,000 keys were loaded: the first 14 s | 58 | 836 |
| The next two | 56, 57 | 51, 61 |
| Four clusters at 10 a second, four times 25 s | 77 to 79 | 78 to 80 |

The last three rows are of builds with H290 fixed. We did not trace the difference in the third, which is the size of ten segments among 40 nodes.

Of our other suspects, the [index](local-index.md) adds about 1% for good. The metadata adds nothing: 12.2 MB in a minute, against 12.3.

We left the stock as it is. It could be held to a share of the log's length, or not be sized by a load that has ended. Either would improve short runs, save nothing in long ones, and leave a young cluster without its stock in an outage.
**So a run of a few seconds still shows more bytes than 0.1.** To see what lasts, name the load twice in `caulk-lab cost --loads`, or give it `--log-size`.

## The fill's scrambling

Without link-time optimisation, it had become a call into another crate for each word. Inlining it took the making of the fill from 1.3% of all samples at the full rate to 0.8%, in one run.

## What failed

- **We guessed that the leader's thread had gained work.** Its profile is as flat as 0.1's. Applying takes 20%, half of it in waiting for the tree, writing the log 12%, and taking in messages 10%.
  The thread for clients has no new peak either. Allocation is about 9% of both, spread over dozens of callers. We found nothing small that could give the required 1.3 times the rate.
- **We guessed that the beat's timers cost a quiet cluster more than they save.** They do not show. In µs for a write, over two or three spans of 14 to 20 s:

  | Writes a second | 778d5a8a | With the beat | Without |
  |---|---|---|---|
  | 10 | 6,210 to 6,680 | 6,690 to 7,040 | 6,710 to 7,330 |
  | 40 | 4,170 to 4,470 | 4,330 to 4,760 | 4,070 to 4,510 |
  | 100 | 2,980 to 3,060 | 2,840 to 3,190 | 3,410 to 3,610 |
  | 300 | 1,540 to 1,580 | 1,230 to 1,410 | 1,930 to 2,070 |

  **At 10 writes a second a cluster takes about 7% more CPU than with 0.1,** and we did not find where.
- **A quiet cluster has little fixed work outside the protocol.** At 40 writes a second, the standby thread and those that watch the memo, the directory and free memory have 3% of the samples together.
  At 100, writing the log and the metadata has 20%, the links 13%, sleeping and waking 10%, the service 11% and the clients' port 9%. To halve that takes fewer messages and syncs for a write, which are rules of the protocol.
  **The fleet's 0.7 stays missed.**
