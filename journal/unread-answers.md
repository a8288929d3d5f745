# Bounding answers that nobody reads

## Problem

A client can send requests and never read the answers, which then wait in the node's memory. They were bounded in
number, 4,096 to a connection, but not in bytes.

## How we knew

2,000 reads of one key of 1 MiB, on a connection that read nothing, took a node to 2.1 GB. With lists of the whole store
it would have been killed.

## Options

Only the last was built.

| | |
|---|---|
| Make an answer wait for room before it is encoded | A list of 100,000 keys is megabytes even so, and there may be thousands |
| One pool for all | A single stuck client would deny everybody their large answers, unless a timer hung up on it |
| A fixed share for each connection | A Kubernetes API server does all its listing on very few connections, and would meet the bound in honest work |
| **One pool, of which a connection may hold as much as is still free** | That is how a network switch shares its buffer. It needs no timer |

## What failed

The bound by number, as above. Three gaps remain. Each watch stream may have 4 MiB of events queued behind the answers
that are counted. One request can ask for the whole store 128 times, and its answer is built before it is weighed. And
enough stuck connections take the whole pool, after which only small answers pass.

## Decision

The shared pool. An answer that is dropped may be a write's, so the error cannot be "too many requests", which clients
take for "not executed".

The share was later given to an address and not to a connection, since twelve connections took the whole pool:
[sharing a node fairly](fair-shares.md). [A meter](metering-requests.md) now stops the request that asks for the store 128 times.

Honest clients met the bound too: [H185](bugs/h185-concurrent-lists-were-dropped.md). So a read now waits after all, but without its answer, which
was the objection to the first option. It keeps only the size, and reads again when there is that much room.
