# Watchers that resume, and Tails, share their reading of the log

## Problem

In 0.3, 20,000 watches that resumed from 500 MB ago read 11.8 GB and took 25 s, since only 1,024 shared a read. And 1,000 Tails read 700 MB a second, each for itself.

## Watchers

The limit of 1,024 bounds what the node's thread does in a step, so it stays. But up to 65,536 of those that wait behind them now come along on a read of the log.
The job builds their index, and a large group is delivered to in the background. Every other read begins with the ready watcher that is furthest behind, so that groups merge.
If all reads did, one old watch would hold up the rest.

With the log in memory, 1, 2,000 and 20,000 watches took 0.45, 0.53 and 1.45 s. In the lab's case, 20,000 read 369 MB in 0.6 s. 0.3 read 5,080 MB in 4.7 s, and etcd took 10.8 s.

## Tails

| Option | Why, or why not |
|---|---|
| Keep the newest records in the state | Every append pays, with or without Tails, and Tails that are far behind gain nothing |
| Let equal requests share a job | Tails that are out of step stay so |
| **Keep the last 16 MiB of pages that Tails have read, with every entry's receipt** | A Tail can join in anywhere, and then ends where the others do |

1,000 Tails at 200 appends a second had a median delay of 88 ms on a busy machine, and as many watches 41 ms. Each page is still a call with a read index.
In the lab's case, 1,000 appends cost 1,083 reads, and 113,618 in 0.3.
`caulk-lab cliffs resumed-watches tails` repeats both.
