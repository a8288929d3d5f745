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

## Finer points at release 0.2

These complete [the format](../docs/internals/format.md#the-metadata).

A segment is deleted only once no copy names it. Each file is half a block longer than it need be, so that it can still be
saved when the disk is full. If no copy can be read, the whole log is searched, and every intact entry is used. The tail
then begins after the last of those, at that start and at each later one, until the node has a target.

The *memo* is a record of the same kind in `--run-dir`, which is memory. If that folder is on a disk after all, the memo lies in
`/dev/shm`, and counts only while a random tag in the folder matches it. A start removes those whose tags are gone, and reserves 8 KiB for its own.
A memo that does not fit gives way to a revoked one, which only says where the log ended.
Every memo names the voters as of when the node was last proven, for a node that has lost its disk and whose flags name nobody else.

A read error may pass. So a start fails, and is tried again, if it would otherwise overwrite or save something on the strength of one:
if errors leave fewer than two copies of the metadata, or hide a repair journal that is not empty, or lie in a log that has no metadata or whose end
they hide. It then writes a new block and reads that back, or on a full disk reads the first block of any file. While that fails too, the node waits. Once it has worked for 10 s, the
other blocks count as damaged. If those are all of the metadata, they are renamed to `unread-meta-*`, and new files take their names. A node that waits takes them back
if they can be read, also after a restart. It removes them before it saves a target, and is not proven until that has aged. A start removes them
if the metadata shows a target, or the memo shows that these are not the files of the last run. The memo names those that a run without a target has kept.
