# Testing under Kubernetes

## Problem

A real control plane had found [H160](bugs/h160-a-clean-stop-cuts-off-slow-writes.md) and [H186](bugs/h186-a-large-list-failed-after-a-restart.md), which our own clients had not. But no test ran one.

## The test

`bug-tests/under_kubernetes.py` must pass on a crowded machine, so it times nothing.

| Choice | Why |
|---|---|
| A second API server, with no cache, serves the checked watch | A cache lists afresh after an error, which would hide an event that the store had skipped. The usual server's cache must still come to equal the store |
| Leases of 20 minutes | Losing an election is a matter of speed. That is measured below |
| Pods have a finalizer | After a failed call, a controller may rightly delete one |
| Failed calls are allowed | So it would not have found [H310](bugs/h310-a-clean-stop-cut-off-calls-on-their-way.md), which has a test of its own |
| It follows `bug-tests/`, on their cores | They take about 1:15, it takes about 0:30, and the audit beside them takes over three minutes |
| Without micromamba it is left out | The run's last line says so. An installation that fails is a failure |

It passed ten runs of ten, on 32 cores with a load of about 100. When we put old copies of all five disks back in its middle, it failed and named the lost writes.

## Two of five, killed for a minute

This repeats [one earlier run](keepers-for-operators.md). The leader and one more voter were killed, under Kubernetes 1.34.3 with its default leases and a raised limit on its clients' rates. Each rollout
bound 100 more pods. The data were in memory, and the runs with and without keepers shared 32 cores with other work. Times are in seconds.

| Keepers | The machine's load | Three rollouts before | Meanwhile | After |
|---|---|---|---|---|
| Two | 222 | 1.5, 2.3, 1.8 | 2.8, 1.9, 1.9 | 3.4, 3.2, 3.6 |
| Two | 181 | 3.6, 2.4, 3.3 | 1.9, 2.6, 3.0 | 0.8, 0.9, 1.0 |
| Two | 119 | 0.7, 0.6, 0.6 | 0.6, 0.7, 1.0 | 0.7, 0.9, 0.6 |
| None | 222 | 1.4, 1.0, 1.1 | 24.4, 21.4, 23.4 | 3.7, 3.4, 3.9 |
| None | 189 | 1.9, 2.1, 3.8 | 24.8, 22.8, 23.3 | 1.1, 0.8, 1.2 |
| None | 119 | 0.7, 0.7, 0.9 | 23.4, 21.2, 22.9 | 0.8, 0.8, 0.7 |

No election was lost in any run. With keepers, the slowest rollout took 1.7 times its run's median before, where the aim was at most twice. The machine's own noise was larger than that.
