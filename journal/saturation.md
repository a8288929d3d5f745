# Relieving the leader's thread at saturation

## Problem

With as many clients as it can serve, caulk should take four times etcd's writes, and our aim was ten. On 32 cores it
took 3.6 times. One thread on the leader executes every command, builds each batch, writes it and sends it.

## How we knew

**On 8 cores,** a virtual machine held the five nodes and the load generator. Its neighbours moved one and the same
build between 47,000 and 102,000 writes a second, so we compare only runs made in turn, and shares of a profile. At [the
baseline](baseline.md) (c72f318), 87,600 writes a second kept the leader's thread 76% busy, the followers' 40%, the
threads that serve clients 37%, and both of the generator's 84%. The leader's thread also waits for its disk, so it is
the cluster's limit. (The generator's two threads were a limit too, at 97% with 5,000 clients. It now has three.) The
leader's 8.7 µs for each write were mostly spent waiting for memory. About 40% of the samples were in [the tree of
keys](tree.md), and the largest part of that in `memcmp`, fetching separator keys that each lay in an allocation of
their own.

**On 32 cores,** after the tree had been improved, 90,000 writes a second kept the leader's thread 81% busy, and no
other over 51%. With its files in memory it was 94% busy, and three threads for clients changed nothing. So it was that
thread, at 9 µs for each write. By call stack: executing commands and building batches 30%, decoding forwarded requests
11%, applying 12%, sending each batch four times 13%, and writing it 6%. The functions at the top were all waiting for
memory, so we moved work instead of tuning it.

## Options

### Fewer cache misses in the tree (67afea0)

A branch keeps eight bytes of each separator beside the child, taken after the prefix that its separators share, so a
look-up seldom follows a pointer. And before 32 commands are executed or entries applied, their keys are walked down the
tree together, a level at a time, so that the misses overlap. That uses plain loads, since a prefetch needs `unsafe`.
The tree fell to about 22% of the leader's samples. In three runs in turn on 8 cores, with the other changes up to
36828d1, caulk took 69,200 to 76,900 writes a second. The baseline took 61,700 to 65,600, and etcd 15,100 to 16,600.
What is left is flat: no function has a tenth, and the largest is the allocator's.

### Work moved to other threads

Only the second of these comes into play for small batches.

| | Why |
|---|---|
| A batch of 256 commands or more (now 128) is built by a background job (c8a2cc2) | The leader's speculative store is separate from the committed one, so the job can simply own it. The node stays deterministic: the simulator hands even batches of two to a job, and in 8,000 seeds 1,547 came back to a leader that had been deposed, was transferring leadership, or had added an entry. Those are asked again |
| A forwarded write stays encoded until it is executed (9f0c20d) | Once another thread freed its eight allocations, decoding had grown to 18% of the leader's thread |
| A log that takes a segment in under 0.8 s prepares the next at once (7aa7020) | The background [fill](torn-or-corrupt.md) of a new segment was paced to end just as the room did, so at 50 MB/s it was often late. The leader then filled another on its own thread, and the job's was wasted |
| Messages of 128 kB or more are encoded and sent on other threads (4b4ea9d) | No change to the wire, and TLS goes with it |

On a quiet machine of 32 cores, three runs of 8 s in turn, built without link-time optimisation. Medians and ranges:

| | Clients | Writes a second | p99, ms | Longest gap, ms | Disk bytes for a byte |
|---|---|---|---|---|---|
| Before (67d4fab) | 5,000 | 84,000 (82,000 to 86,400) | 123 | 51 | 16.1 |
| **After** (daa678f) | 5,000 | **126,300** (116,200 to 132,900) | 50 | 17 | 13.5 |
| After | 2,000 | 99,500 (96,900 to 100,400) | 29 | 14 | 13.8 |
| After, `--client-threads 3` | 5,000 | 129,200 (124,000 to 130,000) | 51 | 20 | 13.4 |
| etcd | 5,000 | 21,900 (19,800 to 23,000) | 276 | 5 | 17.8 |
| etcd | 2,000 | 22,800 (22,200 to 24,000) | 187 | 4 | 17.7 |
| etcd | 1,000 | 22,700 (22,200 to 22,900) | 100 | 3 | 17.5 |

The steps were not all measured apart. On another, slower machine the first alone gave 77,500 and 80,600, and the first
three 87,700 and 102,800. The fourth took the leader's thread from 6.6 to 5.5 µs for each write, in two runs each on a
busy machine, which could not show whether throughput rose.

Two more were not built. Writing the log on another thread: consensus counts on each step ending synced. One tree for
the leader in place of two: [it saves nothing](tree.md).

### Answers before applying, at saturation too

Later, 1,000 clients still kept the leader's thread 75% busy, and it waited for its disk for the rest. Their batches were
too small for a job. And [applying was put off](latency.md) only while less than 64 kB waited, which at saturation is
never, so every answer waited for the batch before it to be applied. Variants took turns every 0.3 s within one run, on
32 quiet cores, without link-time optimisation. Writes a second:

| | 1,000 clients | 5,000 clients |
|---|---|---|
| Before | 69,500 | 114,200 |
| A job builds batches of 64 commands or more | 78,700 | 115,300 |
| Up to 2 MB may wait to be applied | 80,800 | 129,600 |
| Both | 89,300 | |
| Before, on another machine | 76,300 | 128,100 |
| Both, there | 93,600 | 150,200 |
| **Both, with a job from 128 commands** | 95,000 | |

These gained 6% or less, which is the noise: at most 256, 512 or 1,024 commands in a batch, at most 256 kB applied in a
step, putting applying off for eight steps, sending on other threads from 32 kB, and looking at the sockets after 32 tasks
and not 256. With 5,000 clients the threads that serve them are now the limit, at 87% busy.

## What failed

On 8 cores:

| Tried | Hoped for | Found |
|---|---|---|
| At most 128, 256 or 512 commands in a batch | Leader and followers working at once, not in turn | 63,800, 73,800 and 74,700 writes a second, against 74,900 with 4,096 |
| Huge pages once the state passes 4 MB (6e87e78) | A fifth more, as two runs had shown | Those runs had given them to the generator too, on a machine whose speed drifted. Three runs in turn: 97,400, 90,100, 89,700 with them; 101,900, 92,400, 91,300 without. They cost an idle node 2 MB at best, and 5 MB if refused only after the flags are parsed |
| Reads waiting for the batch that a busy leader will probably send (ed4fd60) | Far fewer rounds of confirmation in the read-heavy mix | 937, 998, 980 µs a write against 974, 1,014, 1,005. Most reads rode on a batch already. Its first version also held them back when a batch had just been made, and lost a fifth at saturation |

- **We guessed that the job would take its whole 30% off the leader's thread.** That thread then meets every record and
  request in another core's cache, and relative to a follower's its cost fell by only 15%.
- **We guessed that the clients' threads were the next limit,** at 75% busy. Three of them gain nothing beyond the
  noise, for half as much CPU again.
- **Our comparison was unfair in three ways,** all since mended. Our allocator turns huge pages off for its process, and
  etcd inherited that. The removal of one run's files fell into the next run, which was the other system's. And a run of
  30 s held none of caulk's checkpoints.

## Decision

The tree's changes and all four moves were kept. That is 5.5 times etcd's best. CPU for a write stayed near 61 µs, and a
node's peak memory rose from 188 to 236 MB.

**The aim of ten times is not met.** No thread is now over 75% busy. The leader's is at 68%, and also waits for its
disk. Each of 5,000 clients waits its turn at every stage, and we did not find out which wait costs most. Ten times
would need nearly twice as much of every thread, and 1.3 GB/s of the one disk. A thread that serves clients spends 6 µs
for each of the cluster's writes, spread evenly over HTTP/2.

We left two things alone. The heavier mixes (many reads, many watchers, large values) were better than etcd's at the
baseline already. Their CPU goes where the usual mix's does: 40 to 60% in the kernel, on wake-ups and sockets. With
5,000 watchers, finding a change's watchers is under 2% of a follower's samples.

And overload was already bounded. Offered 8,000 writes of 64 kB a second, a cluster took about 1,750 and answered the
rest "too many requests". The largest node peaked at 722 MB in 15 s, and at 805 MB in 60 s, with a state of 128 MB.
Requests are bounded in bytes, and so are [unread answers](unread-answers.md). etcd, offered the same for 18 s, grew to
between 6 and 10 GB a node, and the kernel killed two of them.
