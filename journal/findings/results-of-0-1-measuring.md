# Measuring caulk

Speed is measured by benchmarks, never by timed tests. Every command here checks each answer that it gets, and exits 0
only if all checks held. With `--json` it ends with one line of JSON, and `--help` has the rest. [The
results](results-of-0-1.md) are of the program that we ship. `cargo xtask dist` builds it into `target/dist`, beside
a `caulk-lab` that runs it. Results from before that build was [profile-guided](../profile-guided-optimisation.md) had only
whole-program optimisation.

| `caulk-lab` | Measures | Needs |
|---|---|---|
| `bench --endpoints URL,... --rate 8000 --seconds 30` | Latency of any etcd v3 cluster; without `--rate`, its throughput | A cluster that may be written to and compacted |
| `compare` | caulk beside a tuned etcd 3.5 and, with `--baseline`, another build of caulk: [performance.md](results-of-0-1-performance.md) | Two hours, 12 GB of disk, pip, strace |
| `compare --scenarios full-machine` | Nine clusters on one machine, each at the full rate: [below](#a-full-machine) | 32 cores; 8 GB of disk at least, and 115 GB for whole logs |
| `cost --loads full:8,fleet:40 [--caulk PROGRAM]` | Latency, CPU and disk bytes of any one build, in a line for each load: clusters at the full rate, an uneven fleet, or clients that wait. Also with `--tls`, `--values json` and full logs (`--log-size`) | 32 cores; 15 s a load |
| `compare-merge FILE... --plots DIR` | Nothing: it makes one table, and plots, of saved runs of `compare --json` | |
| `old-pages` | The pages that lists get at old revisions, while their keys are rewritten. `--etcd PATH` runs etcd | Half a minute, 1 GB of memory |
| `bulk` | Pages of lists, old reads, and the gap in writes during mass changes. `--caulk PATH` runs another build | Five minutes, 6 GB of memory |
| `failover --jobs 4` | The gap in writes when a node, a rack or the network fails, beside its limits | About an hour, 18 GB of disk, taskset |
| `change-members` | Failed calls and the longest gap while a cluster grows from one member to five, has every machine replaced, and shrinks to three | 4 GB of disk |
| `full-log` | Restarts, memory, repair, transfers and an hour's soak, beside their limits: [full-log.md](results-of-0-1-full-log.md) | 45 GB for the large state, otherwise 12 GB |
| `full-log --keys N [--value-bytes N] [--nodes N]` | For that state: bytes written, disk traffic and p99 from one checkpoint to the next, and a cold start at the worst moment. `--hurry` counts no bytes, and is far quicker | For each node, 2 GB and seven times the state |
| `full-log --trials backup --keys N` | The time and memory in which one node is loaded, writes a checkpoint, restarts, and is backed up and restored | Up to seven times the state, and 2.6 times in memory |
| `move-from-etcd --limit 5s` | How long a move from a busy etcd stops its writers ([it now misses that limit](../moving-from-etcd.md)), and that nothing differs afterwards | A minute, 4 GB of disk, pip |
| `rack-outage --clusters 4 --outages 20 --report rack.html` | Recovery from a rack outage: [fleet.md](results-of-0-1-fleet.md) | 12 GB for each cluster |
| `rack-outage --clusters 200 --log-size 4MB --rate 10 --already-down 1 --keepers 2` | Clusters with keepers in the spared racks. Their full rate allows nothing for ageing | |
| `rack-outage --clusters 4 --no-labels` | No `--rack`, and with connections that close at the cut | |
| `rack-outage --clusters 100 --log-size 4MB --rate 10 --already-down 1 --switch-first 8s` | Members that were down beforehand, and a switch that dies before the power | |
| `rack-share --clusters 30 --busy 30` | How soon many clusters are all back at the full rate: `slowest_full_rate_s` | [Several machines](#the-rack-outage) |
| `rack-outage --clusters 1 --keys 1000000` | A state ten times the usual | |
| `rack-outage --clusters 4 --worst-case` | One returning node that lacks three segments | |
| `rack-outage --clusters 4 --naive` | Verifying everything first, with no budget | |
| `rack-outage --clusters 4 --bystander` | The p99 of a healthy cluster on the same disk, which must stay within twice its usual | An otherwise idle machine |
| `rack-outage --clusters 600 --log-size 4MB --rate 10` | 3,000 processes on one machine | |
| `services` | [Each kind of call by itself](../each-service-beside-etcd.md): reads, JSON, leases, locks and the log service | 75 s. With `--etcd`, an etcd |

## The load

It imitates a control plane. One write in ten goes to eight hot keys, mostly as a plain put. The others are mostly
guarded transactions, on values of mixed sizes. There is a linearizable read for every five writes, a watcher on every
key, leases, and a compaction every ten seconds. [Every answer is checked](../checked-load.md).

Only acknowledged writes count as writes. A guard that fails is a read, and failed calls are listed apart from the
latencies. With `--rate`, latency runs from when a call was due, so a stall counts against every call that it delays.

## A full machine

Our reference machine runs 45 nodes. `compare --scenarios full-machine` puts nine whole clusters on one machine and one
disk, which is the same work, and gives each 8,000 checked writes a second. It prints the CPU for a write, the p50 and
p99 of all writes together, the disk bytes for a byte, and the peak memory of the largest node. With `--baseline` it runs
another build in turn with this one, or with the one that `--caulk` names:

    caulk-lab compare --scenarios full-machine --caulk target/dist/caulk --baseline OTHER/caulk --disk-space 40GB

- **The logs are filled first,** so that the run includes trimming. They are as long as `--disk-space` allows, up to
  `--log-size`. By default that space is three quarters of what is free.
- **The state shrinks with the log,** so that checkpoints are the same share of the bytes as with 100,000 keys and 2 GB.
  They come that much more often, and the default 55 s always hold one from every node. The first line of output says
  which sizes were chosen. Compare only runs of the same sizes.
- **The nodes share one `--run-dir`,** and so one budget for background work. The load generator runs on the same
  processors as they do, and its CPU is not counted.

## Failover

`caulk-lab failover` gives each run a fresh cluster of five under 8,000 writes a second. Its clients call only the nodes
that survive. The figure is the longest time in which no client had a write acknowledged, and a scenario is judged by
its worst run. `--help` lists the scenarios, `--scenarios` and `--runs` choose among them, and `--caulk` measures
another build.

- **Silent** means that packets vanish, as in a power cut. [A proxy](../silent-failures.md) on each link
  between nodes does that, and adds a little latency.
- **`partitions`** cuts links both ways. Counting each place of the leader apart, 54 shapes leave three nodes connected
  to each other. Each is named by its cut links: `12+13` parts the leader, n1, from n2 and n3. Clients call the nodes
  that are in such a trio.
- **`busy-machine`** runs nine clusters at the full rate for half an hour, and counts their elections. One node of each
  shares a single processor with the other eight and a spinning thread. Another's disk takes 20 ms for each call, and
  hangs for 0.3 s in every 5 s.

## The rack outage

Three nodes of each cluster stand in one rack, 45 to a machine. The drill cuts their power, damages their files, and
brings some of them back. The racks are labelled three, one and one, and the cut is silent to peers. With
`--already-down`, some members are down from 15 s before anything else fails until the outage has been judged. With
`--switch-first`, each cluster's three are cut off from the other two for a random time before they lose power.

**The share.** A test machine with a few clusters would give each too much of its disk. So a machine's nodes share a cap
of 22 MB/s of disk and 28 MB/s of link to peers for each node that returns. That is a node's share of our reference
machine, which has a disk of 1 GB/s and a link of 10 Gbit/s. caulk's own budget is set to 90% of that disk, as its
default is of the reference machine's. Clients' traffic and the two survivors are not capped.

**The judge.** A cluster is judged from what was done to it, and not from what it says. It must recover if a member
survived and three run with readable metadata, and its times run from the start of the third. It must refuse if three
members are down or wiped, unless all five run. A write that the survivors acknowledge alone is a violation, and so is
any lost write. With `--already-down`, the report gives the first writes of the clusters that had all five members apart
from the others. The verdicts, and the status of every stalled node, are written beside the nodes' logs. [The
journal](../rack-drill.md) has the reasons.

**The figures.** Each is the worst cluster's. [The journal](../the-full-rate-lasts.md) has the reasons for the limits.

| Key in `--json` | Is |
|---|---|
| `slowest_first_write_s`, `slowest_full_rate_s` | The full rate needs two half seconds in a row with all the offered writes, and a p99 within 250 ms or twice the usual. `with_four_running` and `with_three_running` give both apart |
| `usual_p99_ms`, `next_p99_ms`, `p99_limit_ms` | The p99 of 4 s before the cut, that of the 30 s after the full rate is back (`--lasting`), and twice the first. Clusters with under 250 writes a second count as one |
| `p99_with_three` | The same for clusters that are left with three nodes. Their limit is the fsync window, plus 250 ms or twice the usual |
| `later_falls`, `longest_later_fall` | Seconds that were not at the full rate, from then until the watch ends |
| `full_rate_lasts` | Those limits were met, and there was no fall. With `--must-last` the drill fails otherwise |
| `slowest_watches_s`, `slowest_wiped_watches_s` | From a returning node's start until it shows a watch a new write |
| `slowest_whole_s` | Until every returning node has verified and repaired its files |

**The end.** Only the last outage of a run is watched until every log is verified. The others end once every cluster has had
its full rate for `--lasting`. Then the nodes that stayed down or were down already return too, and all must serve within 60 s. For a node that was wiped
or lost segments, those begin after the time that fetching what it lacks takes at its share. Last, every key is read back
through every node.

**On several machines,** run this on each, with its own `--machine`, and then merge the files anywhere:

    caulk-lab rack-share --clusters 60 --dir /data --out share-0.json \
        --machines 192.0.2.1,192.0.2.2,192.0.2.3,192.0.2.4,192.0.2.5 --machine 0 \
        --start-at-file /tmp/go
    caulk-lab rack-merge share-*.json --report rack.html

When every machine says `filled`, write the same time, at least 30 s ahead, into that file on each:
`2027-01-31T12:00:00Z`. Each cluster's nodes are dealt round the machines. All keep to one timetable, in which an outage
takes about five minutes, and the last one `--patience` more. Power is cut through the faulty disk, as on one
machine.

## Beside etcd

To repeat [the comparison](results-of-0-1-performance.md), with an older caulk as a third system:

    git worktree add ../baseline 0785927 && (cd ../baseline && cargo build --release)
    caulk-lab compare --baseline ../baseline/target/release/caulk --json > runs.txt
    caulk-lab compare-merge runs.txt --plots docs/results

A run takes ten seconds more than `--seconds`, and one that first fills its logs a minute or two more, so all of it takes over two hours.
`--scenarios` picks a part, and `compare-merge` joins the outputs of any number of parts.

What authentication costs is the same program with a user, beside itself without:

    caulk-lab compare --scenarios steady --only caulk,baseline --baseline target/release/caulk --with-user --runs 5

`caulk-lab bench --user NAME:PASSWORD` runs against a cluster that already has users.

On five machines, start one of these on each. `$PEERS` is `n1=http://HOST1:2380,...`, and `$ENDPOINTS` is
`http://HOST1:2379,...`.

    FLAGS="--name n$N --data-dir $DIR --initial-cluster $PEERS
           --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://$HOST:2379
           --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://$HOST:2380"
    caulk serve $FLAGS --allow-plain-text       # and then, once: caulk init --endpoints $ENDPOINTS
    GOGC=400 etcd $FLAGS --quota-backend-bytes 8589934592 --backend-batch-limit 300 --log-level warn

Then run the load from a sixth. Both systems show `process_cpu_seconds_total` at `/metrics`.

    caulk-lab bench --endpoints $ENDPOINTS --rate 8000 --seconds 35 --threads 3
    caulk-lab bench --endpoints $ENDPOINTS --clients 5000 --seconds 20 --threads 6
