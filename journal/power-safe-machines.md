# Power-safe machines in a fleet

## Problem

A keeper with `--power-safe-disk` spares its cluster a pause and a person, and a fleet needs only a few such disks. But a plan put keepers on any machine, and gave every one the same flags.

## Options

| What is declared | |
|---|---|
| A setting of the cluster | The claim is about a disk. A keeper that moved would take it along to a disk that nobody has tested. The file refuses it |
| **A list of machines** | The flag follows from the lock, and a lock without such machines is unchanged, so 0.3 still reads it |

| What comes first for a keeper | |
|---|---|
| The disk | With such disks in one rack of three, two clusters in three would have both keepers beside two voters. That rack's outage would slow their every write |
| **The rack, and then the disk** | No rack's outage is worse than before. The plan names the clusters that are left with an ordinary keeper |

| If a rack has just two such machines | |
|---|---|
| Place voters as before | A lone voter on one of them leaves its cluster a single such keeper |
| Keep all voters off such machines | It wastes half a fleet of which half is power-safe |
| **Keep off only the voter in whose rack the keepers will be, if the rack has as many other machines** | 66 new clusters on 30 machines get all 132 keepers onto six |

A founded cluster's keepers move when machines are marked, since they have nothing to copy. Its voters do not. So there, three such machines in each rack are needed to reach every cluster.

## What `plan` and `status` say

Both end with when a blackout would need a person. `plan` goes by the lock. `status` goes by what the leader has heard from its keepers, so a keeper that has lost its standing, or a cluster that is not yet
finalized, does not pass for safe. One such keeper [spares the person](the-moving-gate.md), but only two spare the pause, so the plan aims for two. `fleet status` prints this only while all is well, and always has it in its JSON.

None of this was timed.
