# A rack outage on a disk that is short of syncs

## Problem

600 small clusters on one machine are 3,000 processes on one disk. Ten writes a second in each ask for more syncs than
the disk has, so nearly every node is always in its queue: some 2,800 blocked threads. A recovery is a couple of dozen
syncs in a row, and each waits behind all of those. Every cluster must take a write within 30 s of a rack outage.

## How we knew

From [the rack drill](rack-drill.md), once [permits and elections under overload](overload.md) and [the
budget](recovery-short-of-bytes.md) had been mended. Every figure is from one run. The final runs are in [the
results](findings/results-of-0-1-fleet.md).

## Options

### Ask less of the disk

The *scrubber* verifies old log in the background. A *doomed write* is one of which the drill will ruin every copy, and
it had to be acknowledged within a second.

| Step | Result |
|---|---|
| A rest between scrubs of a quarter of the node's age; no resizing of metadata at boot | Stopped before the cut: a leader had waited 3 s for its disk. The machine read 1.2 GB/s before the load began |
| A longer rest, a pause of 100 times each read, and updates of `synced_to` that wait while syncs are slow | Median 10.4 s, slowest 28.2 s. It read 0.5 GB/s. No doomed write was acknowledged within its second |
| Leaders leave gaps between small batches while their syncs are slow | Median 8.69 s, slowest 19.3 s. All checks held |
| Half that rest, a fix to candidates' yielding, and a merge; seed 2, on another virtual machine | Median 19.3 s, slowest 24.5 s. Three doomed writes were late. We do not know why the median doubled |

Batching by itself begins only once the disk's queue is full, and leaving gaps batches before that. It applies only when
two syncs in a row took over 20 ms, and only to batches of under 16 requests. The factors were not tuned. Not syncing
`synced_to` at all was rejected on paper: it is the second record of where the log ends.

### Hold fewer elections

We read every node's log and timed each phase, in seconds (seed 2):

| Phase | Median | Slowest, before | Slowest, after |
|---|---|---|---|
| Reading 4.5 MB at boot, 8 GB in all at 2.3 GB/s | 4.2 | 7.2 | 7.2 |
| Asking the peers what to recover | 0.8 | 3.8 | 2.7 |
| Repair, at three syncs for each hole | 1.3 | 12.3 | 11.0 |
| From serving to a candidate | 0.4 | 10.9 | 6.1 |
| From a leader to a write | 1.3 | 9.5 | 3.7 |
| **First write** | **8.2** | **17.5** | **13.4** |

Three changes lie between "before" and "after". On a prompt machine the first two change nothing.

- A candidate with three votes waited twice for a fourth. Its pre-vote allowed 5 s on a lagging machine, and began again
  before the permits had aged. Now it allows half of that, once.
- Candidates deposed each other, up to term 6. Saving a term took half a second, and meanwhile the pre-vote of a node
  that had just recovered succeeded too. On a lagging machine such a node now lets the survivors go first.
- The scrubbers' second passes began just as the stragglers were repairing. They now wait while the node's own syncs
  take over 100 ms. The machine's reads at that time fell only from 1.5 to 1.1 GB/s, so this is the least of the three.

One write to the repair journal for several holes would shorten the repair. It was not built.

## What failed

- **We guessed that a young node may scrub often.** 3,000 young nodes with 4 MB each read more than the disk could give.
  But with the longer rest, two tests of damage under a running node took over a minute. So the rest became half the
  time since the last start or find, and at most ten minutes.
- **Two candidates yielded to each other.** In the slowest cluster of the third run, four nodes served for 5.6 s before
  anyone campaigned, and then three did at once. We infer that each had noted [a better rival](split-votes.md), and that
  one had since become the better by loading its state. They are now compared when the pre-vote succeeds.
- **Survivors asked for pre-votes twenty times a second** all through the outage. They now ask twice a second while
  short of a majority, and a node says when it begins to serve.
- **The median follows the host.** On a virtual machine that waited for its processors twelve times as long, the same
  code had a median of 14.4 s and a slowest of 20.0 s. Another run there was stopped by our own limit of 240 s before it
  had reported. That fits the doubled median in the first table.

## Decision

When a node's own syncs are slow, it batches more, scrubs less and campaigns later. The slowest first write took 13.4 s.
The load alone nearly fills the machine: at ten writes a second nothing is batched, and a write costs about 6 ms of
processor over five nodes and the drill's relays. The profile is flat, mostly wake-ups and loopback.
