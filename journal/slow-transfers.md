# Keeping a transfer ahead of the writes

## Problem

A node that repairs or catches up must fetch faster than clients write and the log is
[trimmed](checkpoints-and-pins.md), or it never finishes. Bulk data moves in *I/O units* of a fixed size, and each disk
read is a background job. If jobs start late, one I/O unit for each job can be less than the clients write. caulk
promises service within 30 s.

## How we knew

After its faults, [the simulator](simulator.md) has a fair phase in which it demands service. We had given that phase
fast links and jobs, because seeds failed without them, and had blamed the simulator's tiny sizes. We put each slowness
back, in the same 3,000 seeds. Slow links failed none, late jobs 15, and lateness of the scrubber (which verifies old
log in the background) 273. The system was at fault.

Later, the slowest recovery of a long run took 29 s of the 30 allowed, and one seed took longer. Six of the eight
slowest were transfers that trimming kept overtaking.

## Options

**To move more for each job.** Reading ahead needs the next entry's id. Larger I/O units for all would cost memory and
fairness where nothing is wrong. So only a transfer that crawls doubles its *fetch window*, up to 16 I/O units. The
scrubber's first pass went from one I/O unit for each job to 32, and draws on [the machine's budget](machine-budget.md)
for each.

**To outrun the trimming.** To see enough cases we forced every seed into that corner: jobs up to 250 ms late, a pin of
8 kB in most, little log kept, and no help in the fair phase. A pin is what a source keeps for a peer that fetches from
it.

| Change, each on top of the last | Seeds | Over 10 s | Over 20 s | Over 30 s |
|---|---:|---:|---:|---:|
| None | 1,500 | 67 | 15 | 5 |
| A pin keeps its checkpoint even when it must let go of the log | 1,500 | 47 | 1 | 0 |
| A pin from before a source's first entry keeps all that it has, not nothing | 3,000 | 78 | 2 | 0 |
| An overtaken repair takes its widest fetch window at once | 3,000 | 30 | 0 | 0 |
| A peer's refusal is forgotten when the peer's answer to a survey contradicts it, or the peers have trimmed | 6,000 | 53 | 3 | 1 |
| An overtaken repair fetches the log first, and takes the checkpoint that comes with the news | 9,000 | 89 | 0 | 0 |

## What failed

- Our first rule for followers was to double the window while one loses ground. That left behind one that gained too
  slowly, and one behind a long link.
- A fetch stopped at the end of one leader's entries, so a log written by 56 leaders took a round trip for each. A wide
  window now crosses them.
- A narrow link crawls too. There, windows of 16 MB slowed a wiped node's 2 GB from 132 s to over 180, which failed that
  trial. We take it that they outlasted their time limit and were fetched twice, but did not count the bytes. With at
  most 2 MB it took 118 s.
- The scrubber's larger jobs alone left 367 failures in 6,000 seeds: its pass went on to each newer checkpoint, for
  ever. It now goes from the newest back. One slow seed was still its first pass, over 2 MB in 65 late jobs. That pass
  now takes 16, however long the log.
- Putting off the jump to the leader's commit, while another peer might still have the log, gained nothing (84 of 3,000
  over 10 s), and was dropped.
- We first dropped "fetch the log first" too, since it moved no average. The one slow seed in 6,000 then showed the
  checkpoint taking both peers every time.

## Decision

A transfer that crawls or is overtaken widens its window to at most 16 I/O units and 2 MB, and every change in the table
was kept. In the slowest seed that we then read, the time went on jobs that the simulator makes ten times as late. The
slowest since are steady refills of a log that is never trimmed, in I/O units of 1 or 2 kB.

## Finer points at release 0.2

These complete [the rule for the brake](../docs/internals/protocol-history.md#a-member-that-trimming-overtakes).

A node that takes on a second checkpoint, because the log was trimmed past the first before it had caught up, asks the leader to slow down.
In each election timeout in which it is behind, it allows half of what it took in. In each in which it keeps up, it allows an eighth more, and after 60 of
those it stops asking. The leader spaces its batches out accordingly. Three healthy nodes must go on whatever the others do, so an I/O unit always
passes in each election timeout, no pause is longer than one, and a node that takes in fewer than two does not ask. (With a pin of under 16 units, those two
figures shrink in proportion, down to a sixteenth.) Nor may a write fail for it: one that has waited for one and a half election timeouts goes
ahead regardless, and so does a queue of over 256 KiB, counting 2 KiB more for each write. A server would keep a longer one waiting outside, and refuse it there.
So the brake slows only a few clients who wait for their replies. Safety depends on none of this.
