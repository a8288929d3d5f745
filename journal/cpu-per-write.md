# CPU per write: threads, and what else was tried

**Problem.** At 8,000 writes a second `baseline` took 234 to 288 µs of CPU a write over five nodes, and etcd 640. A quarter
of etcd's is required. **That is not reached** on this machine. With all that is kept below, and the other work up to 5fc86e8,
`compare` gave 253 and 272 µs, against 322 and 374 for `baseline` and 670 for etcd (two runs of 30 s, while the machine was slow).

**Method.** An 8-core virtual machine whose neighbours moved the same binary's cost by 30% within minutes. So two builds
were run *at the same time*, each as its own cluster under its own `caulk-lab bench --rate 8000`, and their CPU clocks read
over the same 5 s. A build beside itself gave 231 and 232 µs. Only the two figures of one pair can be compared.

**Where it went,** for each write at `baseline`: 5.3 wake-ups (1.7 of them of client threads), 3.6 `writev`, 2.7 `epoll_wait`,
2.5 `recvfrom`, 1.1 `pwrite`, 0.9 writes to wake another thread, and 0.54 `fdatasync`. The kernel had 55% of the samples.

## The threading model

| | Wake-ups a write | One cluster, µs (a pair) | 45 nodes, µs | Their p50, p99 in ms | Idle node |
|---|---|---|---|---|---|
| A thread for the node, one for clients (67afea0) | about 5 | 269 | 1,232, 1,223 | 10.0, 30 to 38 | 0.12% |
| The same with `--client-threads 4` | | | 1,256, 1,273 | 10.3 to 12.0, 42 | |
| **One thread, and an understudy** (6151e21) | 3.0 | 241 | 1,197, 1,155 | 9.6 to 10.3, 43 to 51 | 0.13% |

The 45 nodes are nine clusters at 500 writes a second each, on those 8 cores and one disk; two runs, means over the clusters.
There the model hardly matters, for nearly every write has a batch of its own: see [batching.md](batching.md). One thread won by
10% where it does matter (by 18 to 20% in runs one after the other), and a lone client's write went from 0.95 to 0.86 ms (one run each). Its p99 among 45 nodes was worse.

A second thread is still needed, so that `/status` answers while the disk hangs, and for heavy load. The understudy drives
the same tokio runtime when a step has lasted 50 ms, or when one thread is over 85% busy and clients take a fifth of it.
With a tenth it joined in for a merely slow disk. At saturation on 8 cores it gains nothing (55,100 writes a second with it, 55,800
without, at 75 and 60 µs), but the leader's steps then take 90% of a thread and its clients 38%, which needs two.

**What it broke.** Costly calls now shared a runtime with the peers' sockets: 200 clients listing keys as JSON at the leader
delayed everyone's writes by seconds. We had moved answers over a megabyte to other threads, and thought that enough. 7c360db
limits the clients' turn by time. In a pair, that and the commits around it cost 2%.

## The rest, in pairs

| Tried | Without, with (µs) | |
|---|---|---|
| Fat LTO, one codegen unit | 245, 225 | **Kept.** The program shrinks from 16 to 12 MB; its build takes minutes, so tests do without |
| Searching the recent changes from their end (with the nap removed) | 274, 269 | **Kept** |
| Thin LTO | 255, 253 | |
| Fat LTO with `opt-level = "s"` | 220, 240 | |
| Compiling out the libraries' tracing | 233, 232 | |
| jemalloc | 254, 257 | |
| Huge pages for the heap | 244, 242 | And 108 MB a node for 92 |
| The leader naps, deaf, until its next batch (6151e21; removed in cda677b) | 247, 247 | Alone at 1.5 ms it saved 0.13 wake-ups a write, and no CPU |
| A follower reads its clients before it acknowledges, so that both go in one write | 237, 238 | |

**Wrong guesses.** That wake-ups were most of the cost: 40% fewer bought 10 to 20%. That the allocator's 8% of the samples could be
had by changing it: under jemalloc its share fell and the total did not. That a response took several writes: the count
shows that it takes one. The same code costs 60 µs a write at saturation, in large batches, and no function outside the kernel has more than 4% of the samples.
Our reading is that each node runs through cold code and data once a batch, so that only fewer batches or less code help.

**Not built.** HTTP/2 of our own: h2, hyper and http have 8% of the samples, and that is a protocol that strangers can reach.
io_uring: the samples are in TCP and the scheduler, not in entering the kernel. Reading clients only once a batch: it adds up
to a batch's time to every call, and a client that waits for each answer would miss every second batch.
