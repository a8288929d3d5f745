# Gaps in the hour's soak

The soak runs five nodes for an hour at 8,000 writes a second. No gap between acknowledgements may exceed 50 ms. [Pacing
the background writes](../writing-the-log.md) removed one cause, but the next long soak had a gap of 86 ms, again soon
after the log was filled.

Five short soaks with nothing else on the machine had no gap over 9 ms. Longer gaps came from outside:

- Another program wrote and synced 200 MB on the same disk: 87 ms. The kernel wrote back 82 MB of other files: 48 ms.
  All five nodes sat in one write or sync of the log, with no work of their own in the way. The long soak was not
  traced, so this is only a likely cause of its gap.
- On a busy host, which also stopped whole processors for up to 18 ms, one soak of 90 s had a gap of 51 ms. Each of its
  three worst moments had writes of a new segment's fill in it, taking 12 to 23 ms. We do not know whether they were
  cause or victim. If cause, reusing files is the cure to try.

So sync the machine before a soak, and leave it alone.

| An hour at | Longest gap |
|---|---|
| aacab4f | 54 ms |
| 36828d1 | 41.9 ms |
| fb6c77e | Four gaps of 58 to 88 ms, at multiples of two minutes from each other |
| 592f208 | 25.9 ms |

Nothing said why those four had happened. So the soak now has probes: a sleeping thread on each processor, a probe of
the disk, and the times of checkpoints and trims. Tried with a pause of 200 ms, they tell a stopped machine from stopped
nodes. In the hour at 592f208, which had no gap over 26 ms, a processor stalled for up to 21 ms, and the disk's probe
for 15 ms. The four gaps remain unexplained, and no change was aimed at them.
