# A benchmark that checks every answer

## Problem

A benchmark that does not check its answers rewards a server for being wrong. But checking must be cheap. The load
generator shares its machine with five servers, and has to outrun one that is ten times as fast as etcd's 20,000 writes
a second.

## How we knew

The checks earned their keep on the first run against etcd 3.5.1. At saturation, 94 renewals of leases that had just
been granted were answered with a TTL of 0.

The fault is etcd's. Its leader renews a lease without first applying what is committed, so it may not know one that a
follower has already granted. That is its [issue 13675](https://github.com/etcd-io/etcd/issues/13675), mended for 3.5.3
by [13932](https://github.com/etcd-io/etcd/pull/13932). To test that reading we loaded one cluster of 3.5.1 four times
in turn, for 8 s with 2,000 clients. Through all five nodes there were 9 and 6 wrong answers, all of this kind. Through
the followers alone, whose renewals take another path, there were none.

## Options

| | |
|---|---|
| Record the history for a linearizability checker, as [the chaos runs](checking-real-clusters.md) do | Not tried at these rates |
| **Each key remembers the newest revision that any answer has shown, and the values still in doubt. Each value ends with a digest of its key and bytes** | It finds stale reads; lost, invented and altered values; two guards that hold on one revision; and a watch that skips a version. It misses a skipped first event of a key that has a second |

Calls go straight onto the `h2` crate, and each thread is a runtime with its own connections. A tonic client was not
measured beside it. Against a stub that answers at once, on a machine with a load of 32 on 32 cores, four threads made
74,000 writes and 16,000 reads a second on 2.2 cores. That is 30 µs for each write, without watch events, and the checks
were under a tenth of it. This was with the C library's allocator, before both programs took mimalloc.

## What failed

We had guessed half of that cost. So 200,000 writes a second takes six cores or more, and `bench` prints the cores that
it used.

## Decision

The checks on each key. `compare` reports etcd's wrong answers apart from caulk's. Arrivals are timed with a timerfd,
because tokio's timers round up to a millisecond, and a load that sends on schedule would charge that to the server.
