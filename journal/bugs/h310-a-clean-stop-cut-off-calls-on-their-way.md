# H310: a clean stop cut off calls that were on their way

**Status: fixed.** It was found by restarting three members in turn under a real Kubernetes, after [H160](h160-a-clean-stop-cuts-off-slow-writes.md) was fixed.

**How it showed.** Now and then a few of the API server's writes failed with `error reading from server: EOF, received prior goaway`, whichever probe gated the restart.
On loopback that happened only on a crowded machine. With 10 ms each way between the API server and the members, it happened in every run.

**Cause.** A stop asked its clients to go elsewhere, and 10 ms later looked whether the node had any request. If not, the process ended. But a client sends calls until it has
heard, and etcd's client does not repeat a write whose connection broke. Nothing waited for an answer to be sent, either.

**Fix.** A stop waits for its connections to end, for up to 250 ms. It does so before it waits for the node's requests, and again afterwards.

These are the API server's failed store calls, with 60 clients. Each member was down for 1 s and lost its memo, and the next was stopped once `/health` passed.
The three stores ran at the same time, in memory, on 32 cores with a load of 120 to 270. The two waits were not measured apart.

| Three runs | Before | After | etcd 3.5.1 |
|---|---|---|---|
| 30 restarts, on loopback | 5, 0, 0 of 19,971 | 0, 0, 0 of 30,332 | 16, 61, 61 of 76,108 |
| 15 restarts, through a proxy that adds 10 ms each way | 106, 21, 23 of 11,695 | 0, 0, 0 of 15,562 | 83, 114, 93 of 34,682 |

This may be what failed 124 calls in H160's trial. That procedure was not kept, and etcd failed none there, so we cannot tell.

**What was not done.** HTTP/2 shows when a client has heard, by its answer to a ping, but our library does not pass that on. Stopping the node first would end the watches,
and so let every connection end by itself. But peers might then wait for a member that is silent and still linked.

**Cost.** A watch keeps its connection open, so a member that has one takes 0.5 s longer to stop. A client that is over 250 ms late can still lose a call ([H1063](h1063-a-late-client-loses-a-call-at-a-clean-stop.md)).

**Test.** `a_clean_stop_waits_for_a_client_that_has_not_left`, in `crates/server/src/serve.rs`.
