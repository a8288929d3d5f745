# Four copies of the metadata, one of them at rest

## Problem

A node's metadata holds its term, its vote, its [permits](four-node-quorums-and-permits.md), and `synced_to`, the newest
entry that it knows to be synced. A node that cannot read any of it must assume that it holds every permit. Two
survivors then cannot vouch for it, and the cluster may have to wait for all five nodes. So the metadata must survive a
power loss on a disk that can tear anything that was written in the last W (2 s by default).

## How we knew

In the first chaos runs, 2 of about 250 plain rack outages waited for all five. A disk had torn every copy of the
metadata.

## Options

| | |
|---|---|
| Three copies, written in turn | The first design. It failed as above |
| Rotating slots inside each file | Rejected on paper. A slot that is old enough to be safe is too old to have a permit that has just aged |
| **A fourth copy takes the frequent writes, and one of the others always rests** | One more file. Its speed was not measured apart |

## What failed

- **We took three copies for three chances.** But `synced_to` went to one of them every 100 ms, so all three were always
  within W, and could be torn together.
- While changing this we found a second bug. The metadata could name a commit that the memo (the node's record in the
  machine's memory) did not reach yet. A crash between those two writes would have halted the cluster.
- **We asked only whether the resting copy had every permit.** It can also have an old term, and [that once rewrote
  history](findings/reading-the-tail.md#the-third-ten-million).

## Decision

Four copies. One takes every update of `synced_to`. Of the other three, one always rests, unless it lacks a new permit.
[Away records and standing permits](records-in-several-copies.md) later added to that rule.
