# Judging what the clients of real processes saw

## Problem

A chaos run kills a real node several times a second, so many writes never get an answer. A linearizability checker must
try each such write at every later point, or not at all, and a check that runs out of time proves nothing. We also want
to catch needless refusals, though from outside nobody can see which disk holds what.

## How we knew

By reasoning about the search. We then checked the checker in two ways. Its unit tests spoil a good record in each way
that matters. And against five nodes of etcd 3.5.1, two of them killed twelve times, the same clients made 14,279
answered calls, and it found nothing.

## Options

For writes with no answer. None of the rejected options was built or measured.

| | |
|---|---|
| Leave them open-ended, as Jepsen does | The search is exponential in their number |
| Drop those whose value no one saw | That is sound for puts of unique values. But a delete has no value, and a dropped put spoils the key's `version` |
| Settle them from a watch, as etcd's robustness tests do | Here history ages out with the log, within seconds at the retention that the runs use. And the watch is itself on trial |
| **Every write also puts a key of its own, in the same transaction** | Registers can then be written only by transactions |

## What failed

- **We held that with harm on two nodes at most, any `lost` is needless.** Seed 107 showed otherwise (seeds have shifted
  since). All five lost power, and entries that only the two harmed nodes had were ruined, after one of them had
  recorded them as synced. They had never been acknowledged, but [no one can know that](excuses.md). Such a report is
  now counted apart, but only if it is not called certain and lies beyond the log of every unharmed node. The harmed
  disks are then wiped, and the cluster must go on with every acknowledged write.
- **We held that a node which shows no permit cannot have one after a power loss.** Seed 4036 showed that a disk may
  forget that a permit was dropped. That led to [permit serials](permit-serials.md).
- **Random faults were too blunt.** With the bug `trust-the-disk` or `plain-majorities` planted, 992 and 1,237 crashes
  showed nothing, because the survivors were always there to be asked. With rounds that bring a forgetful majority back
  alone, 920 and 986 crashes gave 3 and 12 failures.
- **On separate machines we overlooked that two loads both compact.** The first run cancelled four of `bench`'s
  watchers.

## Decision

The keys that the writes left are read back from every node at the end. They say which writes happened, and at which
revision. The Porcupine checker then has no write to guess at. A second check, which shares nothing with it, rebuilds
the whole history, and holds every read, old read and watch event against it. [These are the bugs that it
found](findings/what-real-processes-found.md).

To know when service is due, each round starts from a cluster that is whole and holds no permit, and limits its harm. It
damages a minority, or three nodes whose two peers stay up, or it spares each segment on two nodes. Only the last round
of a cluster's life is not limited, and there either outcome is accepted: every write back, or `lost`. [The
simulator](simulator.md), which does see the disks, judges whether such a `lost` was needed.

On separate machines, `caulk-lab record` is told nothing of the faults, so it needs no link to whatever deals them. The
price is that it cannot know when writes are due. It fails on any gap over 30 s, so outages must be short, and it prints
each gap's time of day for a person to lay beside the faults. Its own load is about 400 writes a second, since every
write leaves a key. `bench` beside it gives the rest.

Two details of the harness. A port from the kernel is free only while it is held, and a crashed node holds nothing. So a
cluster claims a loopback subnet of its own, with ports below the ephemeral range. And children must end with their
parent. `PR_SET_PDEATHSIG` does that, but it needs `unsafe` and follows the thread that spawned them. A shell that waits
on a pipe and then kills its own process group has neither fault.
