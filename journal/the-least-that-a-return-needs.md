# The fewest reads, syncs and round trips before the first write

## Problem

With four clusters of 2 GB, the first write after a rack outage must come within 0.35 s, and the full rate within 2 s. With 200 small clusters the limits are
4 and 5 s, for those in which four nodes run. These are three runs each on a quiet machine of 32 cores, builds alternating, each with its own `caulk-lab`. Each figure is the slowest cluster's, in seconds.

| `rack-outage` | Build | First write | Full rate |
|---|---|---|---|
| `--clusters 4` | 778d5a8a | 0.63, 0.71, 0.66 | 40.7, 43.6, 42.1 |
| | c1fb0d8a | 0.56, 0.53, 0.59 | 2.51, 4.02, 2.51 |
| `--clusters 200 --log-size 4MB --rate 10 --already-down 1` | 778d5a8a | 8.8, 8.9, 8.8 | 11.0, 13.5, 10.5 |
| | ab440465 | 4.3, 5.5, 5.6 | 9.2, 11.7, 30.2 |

At c1fb0d8a watches were served after 4 s, and all was verified after 247 to 255 s. One run had four later falls, and the host's CPU was 15% higher. We traced neither.
With the small clusters the full rate lasted in no run: there were 288 to 564 later falls.

## How we knew

We logged every call to the disk, job and message of the first seconds, with `--clusters 4 --log-size 300MB --keys 100000` and with 24 small clusters. The machine was busy, so go by the counts.

| | ab440465 | Now | The least |
|---|---|---|---|
| Syncs as a node opens its files | 7 to 9 | 5 | 1, if it could be sure that no process had crashed |
| Syncs of the metadata until it is proven | 10 to 12 | 6 | 3, if the target cut and lacked nothing |
| The same, for a trio that is never used: on each of three nodes | 4 before the first write, and 3 after | 0 | 0 |
| Syncs for the leader's uncommitted entries | 1 to 6 | The same | 1 |
| Read by a busy node before it is proven | 2.0 MB, and the first of its state | 1.5 MB | 0.5 MB, with no search of blank space |
| Written by it until the first commit | 0.9 MB, and a batch of 2.1 | 0.9 and 0.13 MB | 0.9 MB |
| Read by a witness | 8 MiB, and every returning node's lost segments | 8 MiB | The same, while an entry that is ruined everywhere must stop the first write |
| Round trips after the handshake | Nonces, survey, fetch and check, pre-vote, a heartbeat, the batch | The same | Under 15 ms in all |

At a node's 22 MB/s that leaves 0.11 s of its disk, and 0.04 s of its link.

## Options

None has a quiet run of its own. Each gain is what the step took in the trace.

| What the trace showed | The change | By itself |
|---|---|---|
| A start truncated and synced every file that might be a spare, and so each trimmed segment that was waiting to be recycled | After a power loss, a job removes them. What is left goes before the next segment is made | 80 ms for each of three files. Much of that was the drill's faulty disk, which copies what is cut off |
| A glance at 64 KiB of a segment read 256, and an empty repair journal was synced | Neither | 0.5 MB, and one sync |
| A witness's check waited for the budget, and the fetches of uncommitted entries waited behind it | While commits are overdue, reads of the newest 10 MiB for a peer are the clients' work. The smallest request goes first | The check went from 478 ms to 41, and a fetch from 205 to 20 |
| The first batch was 2 MiB, and every disk stood idle while it was built and sent | Batches double from 128 KiB | About 0.1 s |
| The state began to load before the proof. The newest 8 MiB were read during the clients' backlog | Both wait. The second waits while the log grows by 10 MB/s, for up to 3 s, and only under a leader | 0.05 s of the disk before the first write, and 0.38 s of it during the backlog |
| A leader resumed with the first node to return, and named that trio, a few milliseconds before the fourth came | It gives a fourth that it has heard a fifth of its patience | 8 syncs in a row, and 21 in each cluster. It costs 0.2 s, or 1 s on a crowded machine, if that one never comes. A wiped one is not waited for |
| A start saved its metadata, and saved it again for its target 20 ms later. Lazy saves followed | The first save and the lazy ones wait, for up to an election timeout | 4 to 6 syncs |
| On a crowded disk every node read its whole log just 3 s after its proof: [H240](bugs/h240-a-rack-reads-at-once.md) | Each waits for up to 5 s more, at random | See below |
| A trio's writes took up to 4 s more than their window: [H241](bugs/h241-a-trio-waits-for-a-lazy-save.md) | Its saves and heartbeats hardly slow down with the machine | Their worst p99 was 6.3, 6.0 and 2.7 s, and then 3.0, 3.3 and 2.6 |

**The third gain is smaller where survivors are crowded too.** The drill caps only the rack's disks, and a survivor's budget was all that held it to its share. On a
machine whose 45 nodes all survive, half of them would read 8 MiB at once, which takes that disk 0.19 s. Each then writes three times as much for its clients, with no budget either.

Not built:

| | Would save | Why not |
|---|---|---|
| A survivor reads its newest log again and again during the outage | The witness's read | 8 MB/s for each cluster, perhaps for hours |
| A proof saves one copy of the metadata | 2 syncs | The others would not name the commit, and a start from them would take a hole for a dropped write |
| No sync of blank segments at a start | 3 syncs, with nothing to write | No memo does not prove a power loss. A process may have crashed in the middle of a cut |
| A wiped voter's directory is taken off the record before the trio has aged | One window, for a cluster whose fourth node is wiped | If that entry never committed, it would keep the right disk from counting |

## What failed

- **We took the later falls for healthy clusters that dropped to a trio.** No leader asked for one later than 4 s after the power came back, in seven runs. Falls with a p99 of 2.6 s are those of clusters that have only three nodes.
- **We put off the memo together with the first save.** The script `an_ack_bound_outlives_a_crash_in_mid_recovery` then ended in a needless report of loss. The memo is written at once.
- **We left an empty repair journal alone.** Truncating it is also how a start finds out that its disk is read-only, and such a node then answered no survey.
- **With no leader, we read one unit in each job,** in case one should turn up. That delayed an election by 20 ms. The job now ends early instead.
- **We measured a backlog in I/O units.** Where those are small any load passed for one, and a rebooted node was not ready to vote a second later.

## What it came to

The 200 small clusters, three runs each on a quiet machine, alternating. The new build had all of the above but H240's fix. The host was short of CPU in ab440465's first run.

| Seconds | ab440465 | New |
|---|---|---|
| First write, median | 3.65, 1.95, 2.03 | 1.59, 1.04, 1.21 |
| First write, 96% of the clusters | 5.06, 2.27, 2.39 | 2.02, 1.56, 1.53 |
| First write, slowest with four nodes (limit 4) | 7.22, 4.21, 4.05 | **4.59**, 3.34, 2.93 |
| Full rate, 96% of the clusters | 9.28, 3.97, 6.22 | 3.65, 3.06, 7.16 |
| Full rate, slowest with four nodes (limit 5) | 9.64, 7.98, 7.99 | **6.98, 6.97, 7.99** |
| First write, slowest with three | 7.23, 5.31, 4.55 | 5.13, 4.53, 7.26 |
| Full rate, slowest with three | 13.1, 7.66, 11.0 | 8.94, 5.91, 10.6 |
| Later falls, and those of them between 3 and 6 s | 182 and 7, 209 and 191, 166 and 155 | 223 and 188, 282 and 187, 734 and 170 |

**The limit for the full rate is missed.** The slowest cluster with four is always the one whose fourth node was wiped. Its trio must age, and then the entry that takes the old directory
off the record, before the new one can be admitted. So it needs two windows after the others' first write.

**The full rate does not last, and after the first 6 s the new build had more falls than the old.** The steady load alone keeps this disk's queue full, and a cluster's usual p99 is the slowest of 40 writes.
We did not find out whether that explains the difference.

Four clusters of 2 GB, likewise, with every change. The old build was watched for 10 s and the new for 34, so neither had verified everything. The host was somewhat short of CPU.

| Seconds | ab440465 | f123bbc1 |
|---|---|---|
| First write, median | 0.58, 0.49, 0.61 | 0.23, 0.20, 0.24 |
| First write, slowest (limit 0.35) | 0.65, 0.56, 0.67 | **0.50**, 0.23, 0.25 |
| Full rate, slowest (limit 2) | 3.01, 4.02, 3.01 | **2.51, 2.51, 2.01** |
| Watches | 4.0, 4.1, 3.6 | 3.8, 3.7, 3.7 |
| The p99 of the next 30 s, in ms | | 24, 27, 40 |
| Later falls | 1, 0, 0 | 0, 0, 1 |

We did not trace the 0.50. The drill judges the rate in half seconds, and [the backlog alone takes 1.4 s](a-follower-returns.md).

With `--keepers 2 --patience 20s --lasting 10s`, the 200 small clusters had their median first write after 1.37, 1.79 and 1.84 s at f123bbc1. The slowest took **2.27, 2.72 and 3.00 s, against a limit of 2.**
All were at their full rate after 4.27, 4.98 and 5.72 s, and there were 75, 155 and 166 later falls. These are the only runs with H240's fix, so its gain is not measured by itself.
Its price shows: all was verified after 10.8 to 12.2 s, where that had taken 6.4 to 8.7. We did not run 600 clusters again.

## Decision

All the changes are kept. Small clusters are still bound by the disk's syncs. The next step is one save for a target and its proof.

## The slow runs with full logs

At bec10c4d the slowest first writes of three quiet runs were 0.59, 0.53 and 0.23 s, and the full rate came after 2.01, 2.51 and 2.01 s. Their logs were not kept. We ran `--clusters 4` four more times, with a trace of every call to the disk.
Three of those had [a patch](a-shorter-log-after-a-delay.patch), which is described below.

| | The host held back CPU for | Slowest first write, s | Each cluster's full rate, s |
|---|---|---|---|
| 98b5f4e9 | 0.7 s | 0.26 | 2.01, 2.01, 2.01, 2.01 |
| With the patch | 12 s | 0.25 | 2.51, 2.51, 2.01, 2.51 |
| | 109 s | 0.18 | 2.01, 2.01, 2.01, 2.51 |
| | 562 s | 0.62 | Over 5, 4.54, 4.04, 3.03 |

**The slow case did not recur on a quiet host, so its cause is not proven.** In no trace, here or in 24 recoveries of small clusters, did a first write wait for a timer, a redial or an election. Two things did cost about the 0.3 s in question, and both are bytes under the cap.

- **A start that reads far more.** In the two quietest runs one node, whose planned damage is four flipped bits, read 11.4 and 9.8 MB on its own thread, where the others read 1.5. It was proven up to 0.27 s later than they were, but its cluster had four without it.
  In two of the drill's clusters every returning node is needed. Probably a bit hit the busy copy of the metadata. A resting copy is up to 2.7 s older, and a start must search all the log since. That is a safety rule.
- **A leader that was lately slow appends for longer.** It stops at 512 KiB of uncommitted log only once it suspects its followers, and one delay stretches that for up to 10 s. The drill cuts the power 8 s after it has filled the logs at the disk's full speed.
  The patch goes by the leader's last two syncs instead. At a load of 220, a returning node then fetched 1.3, 0.9 and 0.6 MB, where it had fetched 5.0, 3.0 and 1.8 in alternate runs.

**The patch is not kept.** It showed no gain on a quiet host, and the full rate was later in half the clusters. It may drain the pipeline while followers write large batches. A floor of 300 ms in place of 150 would rule that out, and was not tried.
Its first form read the clock in `may_propose`. Time passes between that check and the assertion in `propose`, so real leaders aborted. Its script did not show that.

**The limit of 2 s for the full rate cannot be met as the drill counts.** It names the end of the first clean half second, by a timer that is a few milliseconds late. The 25 MB of backlog end after 1.5 s at the soonest, so 2.01 is the best figure that there can be.
We left the judge alone.
