# Testing failures that are silent

## Problem

When a process is killed, its kernel closes its connections, and its peers know within a millisecond. When a machine
loses power, they are told nothing. caulk reacts very differently to the two, so a test that only kills processes
measures the easy case. The lab needs silence on loopback, without privileges, for 3,000 nodes.

## How we knew

At 0785927, a killed leader cost 21 ms without writes, and a silent one 1.1 s. The rack drill only killed. It also began
with all five members running and cut the network and the power together, so it never met a cluster that waits for ever,
or one that loses writes.

## Options

| To make a node silent | |
|---|---|
| Pause it | Its kernel still acknowledges data and accepts connections. It would also hold the drill's file locks |
| A proxy that stops reading | The proxy's kernel does the same, so the node's TCP timeouts are never tested. This is kept as `Link::Stalled` |
| Network namespaces and a firewall | They need privileges, and a namespace for each node. Not measured |
| **A proxy whose sockets get a filter that drops every packet** | Any process may attach one. Nothing is acknowledged or reset, and an attempt to connect hangs |

| Where the rack's proxies run | |
|---|---|
| In each node, as before | They die with it, and their connections close |
| In the drill | 600 clusters on one machine need over 40,000 descriptors, and our limit is 20,000 |
| **In one process for each 45 nodes** | Each node's proxies still have a thread of their own |

## What failed

- **A killed process is not quite dead.** The first run of `caulk-lab failover` had a write acknowledged 9 ms after a
  rack's power came back, from a build that needs over 2 s. What the leader had written just before it was killed was
  still in the proxy or the kernel, and arrived when the link opened. So a link that is silent for lack of power now
  ends its connections. The same scenario then took 2.2 s at 0785927.
- **We guessed that there are 52 shapes of partition.** The program found 54, and a second count, written apart, agreed.

## Decision

One proxy, with the packet filter, serves every test on real processes. Only peers' links are silent. Clients see their
connections to a dead node close, because we measure the cluster, and not a client's keepalive.

The rack drill's [judge](../crates/lab/src/rack/verdict.rs) now counts survivors and members with readable metadata. With
two survivors it decides as [it did before](rack-drill.md). To see that it can fail, we ran it on a build without rules
for racks or absent members (7057565), once each, with `--log-size 8MB --rate 100 --patience 35s` on a busy machine:

| Flags | What it found |
|---|---|
| `--clusters 4 --doomed 1 --outages 2` | Nothing wrong. The slowest first write took 0.64 s |
| `--clusters 8 --already-down 20` | Two needless refusals. In each, the only other member outside the rack was down already, and the cluster waited for it |
| `--clusters 6 --switch-first 8s --all-drop-fsyncs` | 165 keys that lacked an acknowledged write. Three clusters had gone on inside the rack, whose switch died 5.3 to 7.1 s early |
