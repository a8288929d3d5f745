# One table of calls, and gRPC framing of our own

**Problem.** One port has to serve 40 calls over both gRPC and JSON, each with the same bounds, metrics and
`hasleader` rule, and CPU per write is a headline figure.

**Options.**

1. tonic's generated servers, with pbjson's generated JSON and an axum router beside them. Every call is then
   written down three times, and the common rules are layers on two stacks.
2. One table of calls that are bytes to bytes, with two small transports over it. gRPC's framing is a five-byte
   prefix and a trailer, about 120 lines on hyper. The gateway translates with prost-reflect, from the descriptors.

**Wrong guess.** We expected the second to be clearly cheaper, since tonic sets up buffers and boxed layers for
each call. It is not. CPU of the server's one thread for each 400-byte Put, in front of a node that answers at once
(8 connections, 64 calls in flight, 192,000 calls a run, alternated, on a machine busy with other work):

| | Five runs, µs | Median |
|---|---|---|
| tonic's generated server | 16.8, 16.9, 17.2, 16.1, 18.9 | 16.9 |
| The table | 16.5, 12.5, 16.5, 17.8, 17.2 | 16.5 |

The difference is within the noise. Whatever a call costs is spent below both, in HTTP/2 and the sockets.
A profile of five real nodes (`perf record` under `caulk-lab bench --rate 8000`, on an overloaded machine) agrees: the
threads that serve clients had 37% of all samples, of which h2, hyper and http had 7.9 points, the kernel 7.5, copying
4.6, tokio 3.6, this module 1.0 and prost 0.6. No single function in it is worth attacking.

**Choice.** The table, for its shape and not for speed. A call is one line in `calls.rs` and one function, and it is
on the gateway, bounded and counted by being there. It also lets the port charge a request's bytes to one pool as
they arrive. tonic still generates the messages and the clients.

**Given up.** Compressed gRPC messages, and server-side `grpc-timeout`: a client's own cancellation ends a call.
The gateway decodes each message twice; we did not measure that, and no one sends JSON for speed.

## Answers that nobody reads

**Problem.** They were bounded in number, 4,096 to a connection, and not in bytes. 2,000 reads of one 1 MiB key on a connection that
read nothing took a node to 2.1 GB. With lists of the whole store it would have been killed.

**Options.** Only the last was built.

- Make an answer wait for room before it is encoded. A list of 100,000 keys is megabytes even so, and there may be thousands.
- One pool for all. A single stuck client would then deny everybody their large answers, unless a timer hung up on it.
- A fixed share for each connection. A Kubernetes API server does all its listing on very few, and would meet it in honest work.
- One pool, of which a connection may hold as much as is still free (`unread.rs`), as a switch shares its buffer. It needs no timer.

An answer that is dropped may be a write's, so the error cannot be "too many requests", which clients take for "not executed".

**Left.** Each watch stream may have 4 MiB of events queued behind the answers that are counted. One request can ask for the whole store
128 times, and its answer is built before it is weighed. Enough stuck connections take the whole pool, and then only small answers pass.
