# What the fixes since 0.2 cost in the drill

Each row is `caulk-lab rack-outage --clusters 4` on 32 cores that ran nothing else, in turn with 0.2. No run lost a write.

| Commit | Runs | First write | The same on 0.2 | Full rate | The same on 0.2 |
|---|---|---|---|---|---|
| 50120299 | 3 | 0.29 to 0.66 s | 0.18 to 0.42 s | 2.01 to 2.51 s | 2.01 to 2.52 s |
| 7afc8f6d | 1 | 0.14 to 0.18 s | 0.18 to 0.23 s | 2.00 to 2.51 s | 2.01 s |
| 04b48964 | 1 | Up to 0.20 s | Up to 0.21 s | Up to 2.51 s | Up to 3.51 s |
| fac96d17 | 1 | Up to 0.33 s | Up to 0.24 s | Up to 3.03 s | Up to 2.51 s |

One run of 50120299 missed the limit on the lasting p99. The run of 7afc8f6d met it, with 15.2 ms, where 0.2 had 15.9.
That of 04b48964 had 17.3 ms, against 27.3. One of its clusters later fell to 0.9 of its rate for a second, which was not traced.
That of fac96d17 missed the limit, with 30.7 ms against a usual 13.1. 0.2 had 20.7 ms, against a usual 30.7. That was not traced either.

The outages that now need a person are in [stamps](../stamps.md). Each bug's file has its own fix's cost.

## The keepers' gate

[The gate](../the-keepers-gate.md) ends the quick failover with keepers. The last column has the medians of [three runs](measuring-the-fixes.md#failover) on a quiet machine.

| With keepers | 0.2 | Simulator | Real processes |
|---|---|---|---|
| Two followers fall silent: the pause | 15 ms | Under 3.3 s | 3.1 s |
| The leader and a follower do: the pause | 0.17 s | | 3.2 s |
| A rack of three loses power, and one returns: the first write | 0.08 s | Under 2.4 s, or 5.2 s with an election | 2.2 s |
| Three voters are restarted in turn: the slowest write | 70 ms | Under 40 ms | 25 ms |

Each of those restarts takes W longer.

## Commands and sign-ins

| Fix | Cost |
|---|---|
| [W1113](../bugs/w1113-a-restore-brings-back-a-keepers-hold.md) | Without users, adding a member or a keeper takes two more reads, of which one lists all leases |
| [H1146](../bugs/h1146-leases-end-in-a-storm-of-sign-ins.md) | While sign-ins wait, a member's memory has quick hashes of up to 256 passwords |
| [W933](../bugs/w933-finalize-counts-a-member-that-has-just-hung.md) | `caulk finalize` waits for one more heartbeat |
| [H1261](../bugs/h1261-a-restarted-member-said-no-leader-at-once.md) | A member that starts without a leader refuses calls that require one 1.5 s later |
