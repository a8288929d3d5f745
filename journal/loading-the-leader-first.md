# Load the leader's state first

## Problem

When every node of a cluster has just started, it elects a leader within a second, and then takes no write until that
leader has read its keys from disk. The nodes share [a budget](machine-budget.md) with each other, or with other clusters'.

## How we knew

In a check of 0785927, five nodes with 400 MB of keys and a budget of 22 MB/s said `serving` after 0.5 s, and took their
first write after 33 s. Nothing showed what they were doing.

The leader's loading did have the highest priority. But a job keeps the priority that it began with, and each node began
a job of 32 MiB before the election. So the leader shared the budget equally with four followers until that job ended.

## Options

Five nodes with 100,000 values of 4 kB were killed and started again with `--recovery-budget 22MB`, on a busy machine. The
leader reads about 420 MB, which takes 19 s at that rate. Each figure is one run: the time to the first write, and in
brackets the time until all five said `serving`.

| | All five share one budget | Each has its own |
|---|---|---|
| Jobs of 32 MiB throughout | 25.7 s (0.7), 27.6 s (2.7) | 22.6 s (2.7), 22.7 s (2.7) |
| **Jobs of 2 MiB until there is a leader, and the leader's scrubber waits** | 23.6 s (2.7), 25.6 s (2.5) | 19.2 s (0.5), 22.4 s (2.7) |
| Load nothing until there is a leader | Not built. It wastes the time of a long recovery | |
| Let a job's priority change while it runs | Not built. Every job would need a channel to the node | |

## What failed

We expected more. With a shared budget the gain is 2 to 4 s, and with separate ones there is none: those runs were
already within a second of the disk's limit. The followers used to draw 105 MB at the leader's priority, and now draw 13 MB.
What is left is the reading itself, the nodes' starts, and the 5% that repair and scrubbing are each guaranteed.

## Decision

Short jobs while there is no leader. `/status` has `loading`, with the bytes read and the total, `caulk status` prints that
for a leader, and `caulk_loading_bytes` is what is left.

That still left a wait that grew with the log, and broke promise 5 on a small budget. Since [H83](bugs/h83-a-leader-waited-for-the-budget.md), a leader's loading does not wait for the budget, and a job's priority
can rise while it runs.
