# Speed and cost

How many clusters fit on a machine, and how does caulk compare with etcd? Every run has a fresh cluster of five with real
fsyncs, under [the checked load](results-of-0-1-measuring.md#the-load). The systems take turns, three runs each. **No run of caulk on this
page gave a wrong answer, lost a write or left a watcher behind.**

The machines were virtual, and their hosts had other tenants. When a host takes processors away,
a p99 can grow tenfold. So the tables give every run, in order, and ratios are of medians.

## Beside 0.1

`caulk-lab cost` on 32 cores, with release builds, random values, no TLS, and logs that were not full.
[The journal](../the-beat.md) has every run and its commit.

| | As a ratio to 0.1 | Runs |
|---|---|---|
| CPU for a write with 6, 8 and 10 clusters at the full rate, on a quiet host | 0.64, 0.81, 0.91 | One |
| Their p99, which stays under 25 ms in both | 1.46, 1.04, 0.98 | One |
| CPU with 10 and 13 clusters, and for an uneven fleet of 40, while the host took cores away | 1.04, 0.96, 0.90 | Three |
| Their p99 | 1.45, 1.14, 3.1 | Three |
| One cluster: p50 and p99 | 1.06, 1.08 | Three |
| Writes a second from 1, 16 and 5,000 clients that wait for each answer | 0.91, 0.91, 0.89 | Three |

So a machine that is partly full spends less on a write, and **a full one holds no more clusters than it did.** The runs of one
build differed by more than the last two rows do from 1.

## More clusters on each machine

We set these targets against 0785927, which wrote its log twice and had no [profile-guided
build](../profile-guided-optimisation.md). The second table has the commands, commits and machines.

| | Now | 0785927 | Required | Aim | Reached |
|---|---|---|---|---|---|
| Disk bytes for a byte, usual mix | 8.4, 8.5, 8.4 | 15.2, 15.2, 15.2 | 9 | 7 | 8.4 |
| The same, values of 64 kB | 12.6, 12.6, 12.7 | 14.8, 14.6, 14.7 | 12 | 7 | **12.6, missed** |
| 45 nodes: CPU for a write, µs | 189, 164, 171 | 175, 185, 172 | 0.8 times | 0.6 | **0.98 times, missed** |
| 45 nodes: p99, ms | 24.6, 23.8, 22.1 | 33.5, 24.2, 39.9 | 0.75 times | 0.5 | 0.71 times, but see below |
| One cluster: p50, ms | 2.08, 1.82, 2.67 | 1.98, 2.27, 2.54 | No worse | 0.7 times | 0.92 times |
| One cluster: p99, ms | 3.66, 3.20, 6.97 | 3.46, 5.66, 22.3 | No worse | 0.7 times | 0.65 times, but see below |
| Thousands of writes a second, 1,000 calls in flight | 94.7, 90.1, 91.8 | 77.9, 70.6, 70.5 | 1.25 times | 2 | 1.30 times |
| The same, 5,000 in flight | 134, 148, 166 | 117, 121, 141 | 1.25 times | 2 | **1.22 times, missed** |
| The slowest page of 40 lists, ms | 7.7, 9.5, 7.4 | 3,189 (one run) | 100 | etcd's: 33 (one run) | 7.7 |
| The slowest of six reads 480,000 writes back, ms | 56, 38, 40 | 683 (one run) | 100 | etcd's: 19 (one run) | 40 |
| Longest gap among lists, deletions and 1,000 watchers, ms | 21.5, 18.6, 14.8 | 47.8, 43.0, 36.3 | Half | 10 | 0.43 times |
| Longest gap as 1,800 leases expire, ms | 2.7, 2.4, 3.1 | 3.9, 2.8, 3.1 | Half | 10 | **0.86 times, not halved** |
| Peak memory of a node at 8,000 writes a second, MB | 130, 138, 136 | 139, 146, 151 | 256 | 128 | 136 |
| [A cold start](results-of-0-1-full-log.md), until a linearizable read, s | 0.73, 0.80, 1.33 | | 2 | 1 | 0.80 |

| Rows | `caulk-lab` | Commit | Cores |
|---|---|---|---|
| Usual mix, one cluster, memory | `compare --baseline OLD --scenarios steady` (55 s, with a full log) | 92ae161 | 8 |
| 64 kB | `compare --baseline OLD --scenarios large-values --seconds 110` | 92ae161 | 8 |
| 45 nodes | `compare --baseline OLD --scenarios full-machine --disk-space 10GB` (55 s) | 92ae161 | 32 |
| Calls in flight | `compare --baseline OLD --scenarios saturation --seconds 12 --clients N` | 27f5a7c for 1,000; a5670c8 | 32 |
| Lists, old reads and gaps | `bulk nothing expiry mixed lists old-read`, and the same with `--caulk OLD` | a5670c8 | 32 |

- **With 45 nodes, CPU has not fallen, and the gain in the p99 is in doubt.** The host took 0.15, 1.4 and 0.7 cores from this build, and
  1.3, 0.6 and 1.4 from 0785927. So both rounds that met the target favoured us. [An earlier build](earlier-results.md#a-full-machine),
  with longer logs, had 0.83 and 0.89 of the CPU in its two quiet rounds, and a worse p99 than 0785927 in both.
- **That machine's logs held only 124 MB,** with [a state to match](results-of-0-1-measuring.md#a-full-machine). It took 71,200 writes a second with a p50 of
  6.5 ms (0785927: 9.3), and no call failed.
- **The disk writes less, and reads more.** By the kernel's counts, the 45 nodes wrote 255 MB/s in place of 445, but read 240 in place of about 45. A segment
  is read once before it is [recycled](../recycling-segments.md). That spares the disk's wear, and not its bandwidth.
- **One cluster is about as quick as it was.** In the first round, the only one in which the host left both builds alone, it was 5 to
  6% slower. In the other two the host took more from 0785927, so we do not claim the aim.
- **Expiry pauses neither build.** The load alone has gaps of 2.7 to 3.8 ms. We could not reproduce the 40 ms that the target was to halve.
- **Large values** gain little from [recycling segments](../disk-bytes.md#values-of-64-kb). Nor do the saturated runs, whose logs
  do not begin full: they wrote 13.4 to 13.8 bytes for a byte. With 5,000 calls in flight, a node's memory peaked at 239 MB.

The journal says where [throughput](../saturation.md), [CPU](../cpu-per-write.md) and [disk
bytes](../disk-bytes.md) go, and [why the p99 stops where it does](../latency.md).

## Beside etcd

A tuned etcd 3.5.1 took its turn on 32 cores, with `caulk-lab compare --scenarios NAME`. The first two steady rounds and the large values
are of 27f5a7c, and the rest of a5670c8. Only the large values shared their machine, with a build during the later runs. The last three columns
say how many times better than etcd caulk is, was required to be, and aimed to be.

| | | caulk | etcd | Reached | Required | Aim |
|---|---|---|---|---|---|---|
| `steady`: 8,000 writes a second, 55 s | p99, ms | 68.1, 5.66, 3.60 | 737, 19.6, 28.7 | **5.1, missed** | 10 | 30 |
| | p50, ms | 25.3, 2.67, 2.14 | 11.4, 4.77, 5.60 | 2.1 | 2 | 5 |
| | CPU for a write, µs | 154, 297, 265 | 1,245, 1,211, 1,230 | 4.6 | 4 | 10 |
| | Disk bytes for a byte | 7.8, 8.4, 8.4 | 28.7, 33.7, 32.2 | 3.8 | 2 | 4 |
| | Memory, MB | 145, 130, 133 | 951, 1,001, 997 | 7.5 | | |
| `saturation`: 5,000 calls in flight, 12 s | Thousands of writes a second | 134, 148, 166 | 18.9, 22.7, 22.5 | 6.6 | 4 | 10 |
| | Failed calls | 0 | 57,521 to 167,844 | | | |
| `large-values`: 64 kB, 55 s | p99, ms | 7.87, 8.90, 21.2 | 44.8, 58.6, 45.6 | 5.1 | 1 | 5 |
| | CPU for a write, µs | 2,934, 3,392, 2,924 | 10,785, 12,147, 10,751 | 3.7 | 1 | 5 |
| | Disk bytes for a byte | 12.3, 12.4, 12.5 | 17.1, 17.3, 17.0 | 1.4 | 1 | 5 |
| | Memory, MB | 247, 235, 238 | 3,558, 3,480, 3,233 | 15 | 1 | 5 |
| `leader-killed`, 9 s | Longest gap, ms | 25, 25, 20 | 1,539, 1,029, 1,256 | 50 | 2 | 10 |
| | Failed calls | 41, 37, 26 | 148, 134, 131 | | | |

![How many times better than etcd, for each goal](results-of-0-1-advantage.svg)

*A dot is a run, over etcd's median. The baseline here is 0785927.*

- **In the first steady round, caulk's median write took twice as long as etcd's.** The host took 2.3 cores from caulk and 4.7 from etcd, which
  failed 4,859 calls. The leader [took the delays for a crowded disk](../crowded-machine.md#queueing-that-is-not-ours), and left 20 ms
  between batches. 92ae161 bounds that gap, and has not been run beside etcd.
- The p50 also missed its target in the second round (1.8 times), when the host took nothing.
- Here some clients call the leader that is killed. caulk's failed calls are all broken connections. [Failover](results-of-0-1-failover.md) has the
  other failures, with clients on the survivors. With two of five nodes lost and no rack labels, caulk stops for 3 s, and etcd for 0.05.
- etcd lost no write, but the checks counted 188 wrong answers from it, here and in `bulk`. Those that we looked at were [a bug that 3.5.3
  mends](../checked-load.md).

### Older runs, not repeated

Medians of three runs in turn, caulk's and then etcd's. caulk still wrote its log twice.

| Scenario | Commit, and cores | p99, ms | Also |
|---|---|---|---|
| [Five machines](results-of-0-1-measuring.md#beside-etcd), 8,000 writes a second | 592f208, 5 each | 24.3 and 71.7 | p50: 8.45 and 13.4 ms. CPU: 231 and 863 µs |
| Five machines, 5,000 clients (six runs and four) | fb6c77e, 8 each | | 127,900 and 29,300 writes a second |
| `read-heavy`: ten reads for each write | 592f208, 32 | 3.81 and 7.29 | In one round, etcd's p99 was the better |
| `watchers`: 5,000 of them | 592f208, 32 | 3.85 and 17.9 | p99 of events: 4.32 and 15.2 ms |
| `slow-fsync`: each takes 2 ms longer | fb6c77e, 8 | 21 and 397 | p50: 10.9 and 45 ms |
| `tls`: mutual, on both ports | fb6c77e, 8 | 3.3 and 459 | CPU: 255 and 724 µs |

**Across a network much of the lead goes, and three targets were missed: the p99 was 2.9 times better than etcd's, the p50 1.6 times, and CPU
3.7 times.** That network was tunnelled through the machines' own processors, so it is slower than a real one. On 5 or 8 cores etcd had little to
spare. [On larger machines](earlier-results.md#beside-etcd) its p99 was only 1.6 times caulk's.

## What is fair, and what is not

- etcd has an 8 GB quota, `--backend-batch-limit 300`, `GOGC=400`, a fifth of the cores for each node, and 40
  connections or a few more. With its defaults it fails a good share of these writes. caulk runs with its defaults.
- 3.5.1 is the etcd that a package registry supplies as a program. Later ones may be faster, and `--etcd` takes any.
- Against caulk: its log holds 2 GB before the steady runs, while etcd holds only the state. It commits on four nodes,
  and etcd on three.
- For caulk: memory is a node's peak resident size, which for etcd includes the file that it maps. A steady run shorter
  than 54 s holds none of caulk's checkpoints, and understates its disk bytes. In the short runs of the other scenarios,
  a checkpoint may or may not fall.
- Failed calls are counted apart, and are in no latency. At saturation there are 5,000 clients, of which etcd refuses
  some. Try `--clients 2000` too.
- On one machine, all share one disk and one set of cores with the load, and talk over loopback. Each run prints its
  busiest threads, and how much processor time the machine's host took.
