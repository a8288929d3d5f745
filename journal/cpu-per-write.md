# One thread for a node, to save CPU

## Problem

At 8,000 writes a second, [the baseline](baseline.md) (c72f318) took 234 to 288 µs of CPU for each write over five
nodes, and etcd took 640. Our target was a quarter of etcd's.

## How we knew

We counted what each write cost at the baseline: 5.3 wake-ups (1.7 of them of threads that serve clients), 3.6 `writev`,
2.7 `epoll_wait`, 2.5 `recvfrom`, 1.1 `pwrite`, 0.9 writes to wake another thread, and 0.54 `fdatasync`. The kernel had
55% of the samples.

The machine was a virtual one of 8 cores, whose neighbours moved the same program's cost by 30% within minutes. So two
builds were run *at the same time*, each as its own cluster under its own `caulk-lab bench --rate 8000`, and their CPU
clocks were read over the same 5 s. A build beside itself gave 231 and 232 µs. Only the two figures of one pair can be
compared.

## Options

| | Wake-ups a write | One cluster, µs (a pair) | 45 nodes, µs | Their p50, p99 in ms | Idle node |
|---|---|---|---|---|---|
| A thread for the node, one for clients (67afea0) | about 5 | 269 | 1,232, 1,223 | 10.0, 30 to 38 | 0.12% |
| The same with `--client-threads 4` | | | 1,256, 1,273 | 10.3 to 12.0, 42 | |
| **One thread, and a standby thread** (6151e21) | 3.0 | 241 | 1,197, 1,155 | 9.6 to 10.3, 43 to 51 | 0.13% |

The 45 nodes are nine clusters at 500 writes a second each, on those 8 cores and one disk: two runs, and means over the
clusters. There the threads hardly matter, because nearly every write has [a batch of its own](batching.md), and the p99
was worse with one thread. For one busy cluster, one thread won by 10% (by 18 to 20% in runs made one after the other).
A lone client's write went from 0.95 to 0.86 ms, in one run each.

A second thread is still needed, so that `/status` answers while the disk hangs, and for heavy load. This *standby
thread* drives the same tokio runtime when a step of the node has lasted 50 ms, or when the first thread is over 85%
busy and clients take a fifth of it. With a tenth, it joined in for a merely slow disk. At saturation on 8 cores it
gains nothing (55,100 writes a second with it and 55,800 without, at 75 and 60 µs). But the leader's steps then take 90%
of a thread and its clients 38%, which needs two.

Smaller changes, each measured in a pair. LTO is link-time optimisation.

| Tried | Without, with (µs) | |
|---|---|---|
| Fat LTO, one codegen unit | 245, 225 | **Kept.** The program shrinks from 16 to 12 MB; its build takes minutes |
| Searching the recent changes from their end (with the nap removed) | 274, 269 | **Kept** |
| Thin LTO | 255, 253 | |
| Fat LTO with `opt-level = "s"` | 220, 240 | |
| Compiling out the libraries' tracing | 233, 232 | |
| jemalloc | 254, 257 | |
| Huge pages for the heap | 244, 242 | And 108 MB a node for 92 |
| The leader naps, ignoring its sockets, until its next batch (6151e21; removed in cda677b) | 247, 247 | Alone at 1.5 ms it saved 0.13 wake-ups a write, and no CPU |
| A follower reads its clients before it acknowledges, so that both go in one write | 237, 238 | |

Three more were not built. HTTP/2 of our own: h2, hyper and http have 8% of the samples, and it is a protocol that
strangers can reach. io_uring: the samples are in TCP and the scheduler, not in entering the kernel. Reading from
clients only once for each batch: it adds up to a batch's time to every call, and a client that waits for each answer
would miss every second batch. [Naps](crowded-machine.md) later did much the same, but only while writes queue anyway.

### What crept back in

Users, changes of members and the bounds on clients then made a write cost 10 to 14% more than at 0785927, in two pairs.
Half of that was in two places. The whole status was made after every step, and with its list of members had grown to 4%
of the samples; now a step publishes a few numbers, and the status is made when it is wanted. And each step bisected all
recent changes, to see whether watchers had bulk work: 1.2%. The rest is spread thinly over the client port.

## What failed

- **One thread let costly calls starve the peers' sockets.** 200 clients that listed keys as JSON at the leader delayed
  everyone's writes by seconds. We had moved answers of over a megabyte to other threads, and thought that enough.
  [7c360db limits the clients' turn by time](turns-for-clients.md). In a pair, that and the commits around it cost 2%.
- **We guessed that wake-ups were most of the cost.** 40% fewer bought 10 to 20%.
- **We guessed that another allocator would save its 8% of the samples.** Under jemalloc its share fell, and the total
  did not.
- **We guessed that a response took several writes to its socket.** The count shows that it takes one.

The same code costs 60 µs for each write at saturation, in large batches, and no function outside the kernel has more
than 4% of the samples. Our reading is that each node runs through cold code and data once for each batch, so only fewer
batches or less code would help.

## Decision

One thread, with a standby. **The target was not reached** on this machine. With all that was kept, and the other work
up to 5fc86e8, `caulk-lab compare` gave 253 and 272 µs, against 322 and 374 for the baseline and 670 for etcd (two runs
of 30 s, while the machine was slow).
