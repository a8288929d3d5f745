# A load that checks every answer, and is cheap

**Problem.** A benchmark that does not check its answers rewards a server for being wrong. But the generator shares
its machine with five servers, and has to outrun one that is ten times as fast as etcd's 20,000 writes a second.

**Checking.** Recording the history for a linearizability checker, as the chaos runs do, was not tried at these
rates. Instead each key remembers the newest revision that any answer has shown and the values still in doubt, and a
value ends with a digest of its key and bytes. That finds stale reads, lost, invented and altered values, two guards
holding on one revision, and a watch that skips a version. It misses a skipped first event of a key that has a second.

It earned its keep on the first run against etcd 3.5.1: at saturation, 94 renewals of leases that had just been granted
were answered with a TTL of 0. We kept the check, and `compare` reports etcd's wrong answers apart from caulk's.

**Whose fault those are.** etcd's. Its leader renews a lease without first applying what is committed, so it may not know one that a
follower has already granted. That is its [issue 13675](https://github.com/etcd-io/etcd/issues/13675), mended for 3.5.3 by
[13932](https://github.com/etcd-io/etcd/pull/13932). To test that reading we loaded one cluster of 3.5.1 four times in turn, for 8 s with 2,000
clients. Through all five nodes there were 9 and 6 wrong answers, all of this kind. Through the followers alone, whose renewals take another path, there were none.

**Cost.** Calls go straight onto the `h2` crate, and each thread is a runtime with its own connections. A tonic client
was not measured beside it. Against a stub that answers at once, on a machine with a load of 32 on 32 cores, four threads
made 74,000 writes and 16,000 reads a second on 2.2 cores: 30 µs a write, without watch events, of which the checks were
under a tenth. We had guessed half of that. So 200,000 writes a second takes six cores or more, and `bench` prints the
cores that it used. That was with the C library's allocator, before both programs took mimalloc.

**Pacing.** Tokio's timers round up to a millisecond, and an open loop would charge that to the server. Arrivals are
timed with a timerfd.
