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
