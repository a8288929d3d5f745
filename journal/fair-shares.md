# Sharing a node fairly between its clients

## Problem

Every port had limits, so a node protected itself. But each limit went to whoever came first, and an attacker comes first.
And the limit on connections took no notice of the limit on open files.

## How we knew

At 0785927, 109 request bodies that never ended, or twelve connections that never read, had other clients refused while
`caulk status` said "healthy". 10,000 idle connections to the metrics port locked out clients and `/livez`. 300 to the peer
port kept a restarted member out. More connections than the process had files stopped all five nodes.

`caulk-lab hostile` now has a row for each. These are single runs of 4 s, on 32 cores that others kept at a load of 25 to
50, so the gaps are rough. The gap is the longest between two writes of a client at another address.

| Row | Before (fails because) | Memory, before → after | Gap with shares of memory | And of time |
|---|---|---|---|---|
| `endless-bodies` | memory | 536 → 291 MB | 113 to 179 ms | 26 ms |
| `unread-answers` | 65 reads refused | 1,166 → 273 MB | 225 to 279 ms | 128 ms |
| `unread-answers-of-many` | not run | 435 MB | 299 to 547 ms | 183 ms |
| `full-windows` | memory | 1,025 → 209 MB | 246 to 301 ms | 24 ms |
| `write-flood` | it passed, with a gap of 626 ms | 219 → 270 MB | 329 to 549 ms | 103 ms |
| `idle-on-metrics-port` | `/livez` is reset | 143 → 12 MB | 64 ms | not run again |
| `strangers-on-peer-port` | the member does not rejoin | 8 → 4 MB | 53 ms | not run again |
| `more-connections-than-files` | an election; no writes for 9 s | not taken → 21 MB | 94 ms | not run again |

## Options

**Between whom?** A connection is free to make, so a share for each is no limit. A certificate or a user is known only
after the handshake, and the handshake is what is attacked. That leaves the address.

**How much?** Only the last was built.

| | |
|---|---|
| Deadlines alone | An attacker reconnects. They are needed too, but only against clients that have gone wrong by accident |
| A fixed share for each address | Either a Kubernetes API server meets it in honest work, or a few addresses take everything |
| An equal share of the pool for each address that is there | What the first took cannot be taken back, so twelve in turn hold 2.2 times the pool |
| **Memory: as much as is still free, and always a quarter of an equal share. Connections: the largest holder loses one** | One that is alone gets half of a pool and all of the connections. Twelve overdraw a pool by a fifth |

## What failed

- **Shares of memory alone.** Nobody was refused, but the gaps stayed over 250 ms. The attacker's tasks still stood in one
  queue with everybody's. Each address now has its own slices of the thread's time: the table's last column.
- **An address as the only unit.** An older test has a stuck connection and a good one at one address, as behind a proxy,
  and the good one was refused. So a connection that reads may go somewhat beyond its address's share.
- **384 MiB for unread answers.** Twelve addresses took a node up by 575 MB. It is 256 MiB.
- **512 MiB for unread lists.** A flood of 43 MB lists took a node up by 430 to 460 MB, which we took for enough of a margin. The
  release's tests then saw 527. Only 300 MB of that is counted. With 384 MiB, six runs grew by 339 to 375 MB.
- **Counting only what we had read.** HTTP/2 buffers a window for each stream whose call is not reading: `full-windows`.
  Streams are now read ahead, and charged.
- **Giving a request's room back when it is cancelled.** The node still holds the request, so a cancelled call now runs on,
  [unless it is waiting for a leader](first-write-after-an-outage.md).
  This one was found by reading, and has no row.

## Decision

Shares by address, of connections, memory and time, with separate allowances for members, strangers, probes and clients.
[The threat model](../docs/operating/threat-model.md) has the numbers, and what remains: many addresses, and floods of packets.
We have not measured what the accounting costs an ordinary write.
