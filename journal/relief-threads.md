# Costly client tasks move to relief threads

## Problem

Beside 1,000 watchers of values of 30 kB, a small put took 350–590 ms in 0.3, and 17–83 ms in etcd. One thread served all clients in turn.

## Options

| Option | Why, or why not |
|---|---|
| Four client threads always | It cures this, but [a write costs more](cpu-per-write.md) on a machine of 45 nodes |
| Let small calls go first | Not built. One thread still sends only half of what the watchers are owed |
| **Move the tasks that run long without beginning calls, while they take a quarter of a core** | Small calls stay where they are cheapest, and a quiet node starts no thread |

A task keeps its sockets and timers in the first runtime, so the four threads need no descriptors. Each source has separate slices of time there, or its puts would wait
for its own lists. A connection that both watches much and calls little moves as a whole. With `--client-threads` above 1, nothing moves.

`caulk-lab cliffs busy-watchers large-lists` repeats both loads.

## Result

One run each, on a machine with twice as much load as cores, and before the last change below.

| | caulk | 0.3 | etcd |
|---|---|---|---|
| Puts beside 16 lists, p50 and p99 in ms | 4.3, 35 | 37, 123 | 1.2, 100 |
| Lists a second | 34 | 14 | 7 |
| Puts beside 1,000 watchers at one address | 8, 609 | 3, 1,275 | 9, 80 |
| Their events | 1,191, 2,354 | 11,609, 19,647 | 26, 80 |

A wrong guess: 200 µs for each call was taken to be ample. With watchers at 1,000 addresses, the member sent all 1,200 MB/s, but a put every 0.3 s still took 357 ms.
A call now clears its connection's debt. On a busy machine, those puts then took a median of 14 ms, and at most 1.6 s.

Events at one address still took 1.2 to 2.5 s, against etcd's 26 ms. The suspects were the address's room and its slices of time. But with `--client-threads 4`, which has both,
they took 56 ms. The cause was the time until a crowd had moved: each of its 2,000 tasks had to spend 1.2 ms on the one thread, which makes 2.4 s of a run of five.
Now a run counts for at least 150 µs, so a task is costly after eight runs without a call. These are three runs each, in turn, on a machine with twice as much load as cores:

| In ms | Before | After |
|---|---|---|
| Events, p50 | 695, 642, 1,093 | 488, 39, 23 |
| Events, p99 | 1,288, 1,375, 1,872 | 1,326, 439, 191 |
| Puts, p99 | 418, 400, 568 | 69, 52, 30 |

Some minutes earlier etcd's events took 1,269 and 2,365 ms there, so only a quiet machine can rank the two.
