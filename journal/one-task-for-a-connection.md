# One task for a connection, and none for a call

## Problem

A crowded machine already has large batches, so what it pays for is each call. Two rounds of tuning had not made a call cheaper.

## How we knew

We profiled five nodes at 25,000 writes a second of the usual mix (ab440465, files in memory). The client port had about half of all samples.

| Share of all samples, with what it calls | % |
|---|---|
| Reading and writing clients' sockets | 10 |
| `h2`, without those | 10 |
| The rewriter of headers in front of it (S83), over half of it allocation | 1.5 |
| Our layers, from the request's head to the node's mailbox and back | 14 |
| hyper's part of each stream's task | 5 |
| The node's steps | 28 |

No function stood out. Nine tenths of the samples in the allocator's fast path were on one load, that of the next free block. So the cost is memory that has left the
cache, and a call touched much of it: three boxed futures, a task, a channel, a timer for a body that had come already, and a place in a list of those to wake if the node hangs.

`h2` also writes after each frame of over 256 bytes. So a value and the trailers behind it took two system calls, and each event of a watch one.

## Options

1. **A state machine for Put, Txn and Range in the connection.** A prototype without admission or metrics took 0.77 of the CPU at saturation. But a body may come late or
   compressed, a call may wait for room, be cancelled, or be read again. Each of those needs a second copy of its logic, or a way back to the general path.
2. **Frames parsed by us.** That prototype took 0.60. It would face strangers, so we did not take it.
3. **The same futures, run by the connection's task.** Every unary call keeps one path, in gRPC and JSON alike.

## Decision

The third, in `api/http2`.

- The task has an agenda, with a waker for the socket, for its deadlines and for each call. It looks only at what has news, and yields after 250 µs.
- A call's future lies in the place that was left last. Streams, locks and pages still get tasks.
- All that one exchange writes, up to 8 KiB, leaves in one system call.
- One ticket holds a call's shares, and is exchanged for the charge on its answer.
- Replies are awaited in one table, which also ends all waits when the node hangs.
- A body that is there needs no timer, and the rewriter keeps its small buffers.

## What it gained

**Much less than we had guessed, which was 0.8 of the CPU and 1.3 times the peak rate.** This is 3d6f7d5e beside 9db98f0e, in turn on 32 quiet cores: `caulk-lab cost --seconds 4`,
built without link-time optimisation, in plain text, and before [the beat](the-beat.md). The host took much from the first run of the old build.

| | Before | After |
|---|---|---|
| 5,000 waiting clients, writes a second | 70,500, 98,800, 103,200 | 101,100, 90,300, 100,400 |
| Their CPU for a write, µs | 103, 85, 84 | 78, 84, 78 |
| Eight clusters at 8,000 a second, µs | 203, 234, 227 | 238, 238, 220 |
| Their p99, ms | 102, 25, 33 | 22, 22, 23 |
| One waiting client, writes a second | 351, 593, 599 | 652, 596, 595 |
| Sixteen | 3,720, 4,060, 4,060 | 4,480, 4,020, 4,110 |

The parts of the change were not timed apart, and TLS only on a machine too busy to tell anything. Nor was the choice of TLS suites timed.

We had taken the samples in hyper and in tokio's tasks for work. Probably many were only the first touch of memory that had gone cold, and that moved to whatever now touches it first.
In profiles taken at the same time, hyper and tokio lost 5 µs for a write, and our own layers gained 5. The kernel and the allocator lost 3 to 9. A call's future still has 1.5 kB.
What the structure did buy is that a connection knows its streams, which closed [S85](bugs/s85-a-connection-keeps-room-for-its-streams.md).

## Smaller changes

These are shares of profiles on a busy machine, one or two runs each, and good to about half a point.

| Tried | Before, after | |
|---|---|---|
| Records are touched by loads that do not wait for each other, before a batch is applied and before old changes are dropped | The store's share: 13.5 and 15.2%, 11.5% | Kept |
| A leaf's hashes apart from its items, so that a look-up reads 4 cache lines and not 10 | The tree's share: 5.9%, 5.6% | [A patch](tags-apart-from-items.patch) |
| Huge pages, once more | 78, 75 µs at saturation; 220, 226 with eight clusters | Not kept |

## The limit now

At saturation each node's thread for clients is 100% busy, and the leader's own 80%, besides waiting for its disk. The one disk takes 650 MB/s. So relieving any one of the three would gain little.
Of the thread for clients, `h2` with its maps of headers has about two fifths, and system calls a tenth. The rewriter of headers has 1.5% of that thread.

The largest single items left are 4.6% of all samples for drawing the tree into the cache, and 2% for allocating records. Reusing the records that recent changes let go might save the second.
