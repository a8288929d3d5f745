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
A call now clears its connection's debt. What that gains has yet to be measured, and so has why events at one address are so late.
