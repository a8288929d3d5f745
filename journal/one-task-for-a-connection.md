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
