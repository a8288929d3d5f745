# One table of calls, and gRPC framing of our own

## Problem

One port has to serve 40 calls over both gRPC and JSON, each with the same bounds, the same metrics and etcd's
`hasleader` rule. CPU for each write is one of our headline figures.

## How we knew

We built both options, and measured the CPU of the server's one thread for each Put of 400 bytes, in front of a node
that answers at once. There were 8 connections, 64 calls in flight and 192,000 calls a run. The runs alternated, on a
machine busy with other work.

## Options

1. tonic's generated servers, with pbjson's generated JSON and an axum router beside them. Every call is then written
   down three times, and the common rules are layers on two stacks.
2. **One table of calls from bytes to bytes, with two small transports over it.** gRPC's framing is a five-byte prefix
   and a trailer, about 120 lines on hyper. The JSON gateway translates with prost-reflect, from the descriptors.

| | Five runs, µs | Median |
|---|---|---|
| tonic's generated server | 16.8, 16.9, 17.2, 16.1, 18.9 | 16.9 |
| The table | 16.5, 12.5, 16.5, 17.8, 17.2 | 16.5 |

## What failed

We expected the table to be clearly cheaper, since tonic sets up buffers and boxed layers for each call. The difference
is within the noise. Whatever a call costs is spent below both, in HTTP/2 and the sockets.

A profile of five real nodes agrees (`perf record` under `caulk-lab bench --rate 8000`, on an overloaded machine). The
threads that serve clients had 37% of all samples. Of those, h2, hyper and http had 7.9 points, the kernel 7.5, copying
4.6, tokio 3.6, this module 1.0 and prost 0.6. No single function is worth attacking.

## Decision

The table, for its shape and not for speed. A call is one line and one function, and by being in the table it is on the
gateway, bounded and counted. It also lets the port charge a request's bytes to one pool as they arrive. tonic still
generates the messages and the clients.

We gave up compressed gRPC messages, and the server's side of `grpc-timeout`: a client's own cancellation ends a call.
The gateway decodes each message twice. We did not measure that, and no one sends JSON for speed.
