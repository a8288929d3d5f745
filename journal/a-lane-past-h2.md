# A lane past the `h2` crate

## Problem

On a crowded machine a write takes about 195 µs of CPU on five nodes together. A minimal server that has only Puts takes 57 µs with the same batches.
A profile put 40% in `h2`, our layers above it and tokio, 18% in sockets and sleeping, 17% in consensus and storage, and 15% in executing, applying and watches.

## What was built

[The patch](a-lane-past-h2.patch) applies to a1487ebf, and `X_LANE=2` turns it on. The filter of frames takes a call away from `h2` if `h2` has already accepted the same header on that connection.
Put, Txn and Range then become rows in a table, and one read of the socket is one post to the node.

These are ratios to a release build of a1487ebf, with the usual load and no TLS, from shuffled turns on a virtual machine of 32 cores. Trust the CPU to 5%, and the peak to 20%.

| Each alone | CPU, eight clusters | CPU, one cluster | p50 | Peak rate |
|---|---|---|---|---|
| The lane | 0.83 | 0.83 | 0.93 | 1.1 to 1.3 |
| Past `h2`, but with today's futures for each call | 0.86 to 0.88 | | | |
| For comparison: `cargo xtask dist` | 0.80 | 0.76 | 0.83 | 1.25 |

Leaving out admission and metrics as well gained nothing more. Nor did code in huge pages (1.00 to 1.12), or reusing freed blocks (0.92 to 1.01).

## Decision

HTTP/2 stays in `h2`. The lane is a second parser that faces strangers, and the prototype lacks cancellation, GOAWAY, the limits on streams and bodies, the client's windows, and the charges for unread answers.

It also lacks tokens and deadlines. We expect a Go client's `grpc-timeout` to change the table of headers with each call, so the filter would have to own that whole table before Kubernetes gained anything. That was not measured.
