# Judging what real clients saw

**Problem.** A chaos run kills a node several times a second, so many writes never get an answer. A linearizability
checker must try each such write at every later point, or not at all, and a check that runs out of time proves nothing.

**Options.** None of the rejected ones was built or measured.
- *Leave them open-ended*, as Jepsen does. The search is exponential in their number.
- *Drop those whose value no one saw.* That is sound for puts of unique values, but a delete has no value, and a dropped
  put spoils the key's `version`.
- *Settle them from a watch*, as etcd's robustness tests do. But here history ages out with the log, within seconds
  at the retention that the runs use, and the watch is itself on trial.
- *Make each write leave a trace.* Every write puts a key of its own, in the same transaction. Chosen.

The ledger of those keys is read back from every node at the end. It says which writes happened, and at which revision.
Porcupine then has no write to guess at, and a second check, which shares nothing with it, rebuilds the whole history and
holds every read, old read and watch event against it. The price is that registers are written only by transactions.

**Is the checker right?** `history/tests.rs` spoils a good record in each way that matters. Against five etcd 3.5.1 nodes,
two of them killed twelve times, the same clients made 14,279 answered calls and the checker found nothing.

**Knowing when a refusal is needless.** From outside no one can see which disk holds what. So each round starts from a
cluster that is whole and holds no permit, and limits its harm so that the promises demand service: damage and forgetting
on a minority, or on three whose two peers stay up, or sparing each segment on two nodes. Only the last round of a
cluster's life is not limited, and there either outcome is accepted: every write back, or `lost`. The simulator, which
does see the disks, judges whether such a `lost` was needed.

**A wrong guess.** We first held that with harm on two nodes at most, any `lost` is needless. Seed 107 showed otherwise:
all five lost power, and entries that only the two harmed nodes had were ruined below one's mark. They had never been
acknowledged, but no one can know that, and R5's third row says `lost`. Such a report is now counted apart, only if it is
not called certain and lies beyond the log of every unharmed node. The harmed disks are then wiped, and the cluster must
go on with every acknowledged write. (Seeds have shifted since.)

**Another.** We held that a node which shows no permit cannot have one after a power loss. In seed 4036 a rack outage came
1.4 s after a permit for that very trio was asked for, the disk forgot its last 2 s, and the node waited. A disk may forget
that a permit was dropped. We first made the test wait one window, which was wrong: the survivors
[can remember the drop](four-node-quorums-and-permits.md), and now do. That the permit had come back was inferred from the logs, not seen; a late append that
recorded a dropped permit again, which the simulator found at the same time, would look the same.

**Random faults were too blunt.** With `trust-the-disk` or `plain-majorities` planted, 992 and 1,237 crashes showed nothing:
the survivors were always there to be asked. With rounds that bring a forgetful majority back alone, 920 and 986 crashes gave
3 and 12 failures.

**What it found** is listed in [docs/results/promises.md](../docs/results/promises.md).

**The harness.**
- A port from the kernel is free only while it is held, and a crashed node holds nothing. So a cluster claims a loopback
  subnet of its own, with ports below the ephemeral range.
- `PR_SET_PDEATHSIG` would end children with their parent, but needs `unsafe` and follows the thread that spawned them. A
  shell that waits on a pipe and then kills its own process group does the same with neither fault.

**Separate machines.** `caulk-lab record` is told nothing of the faults, so it needs no link to whatever deals them. The price is that it cannot know when writes
are due. It fails on any gap over 30 s, so outages must be short, and it prints each gap's time of day for a person to lay beside the faults. Its own load is about
400 writes a second, since every write leaves a key; `bench` beside it gives the rest. We overlooked that both compact, and the first run cancelled four of `bench`'s watchers.
