# Keeping what a forced recovery gives up

## Problem

[`caulk recover`](forced-recovery.md) gives up a lost entry and all that follows it. Most of those later entries are intact,
and clients were told of them. A person must know which writes they were, both to decide, and to make them again.

## How we knew

At 0785927 a node set such entries aside just as it does those that a new leader replaces. It kept only 8 MiB of them,
later cuts could push the file out, and no command printed it.

## Options

Both were built. Neither was measured.

| | |
|---|---|
| One mechanism for all that is cut, with a bound on its size and on the number of files | It never fills a disk. But Raft replaces entries as a routine, and those push out the only ones that matter |
| **Keep all that a forced recovery gives up, until a person deletes it** | It needs room on the disk, so the plan must say how much |

## What failed

The copy was made after the node had saved its new era. Once the metadata names that era, a restart forgets the old
entries, so a crash in between left no copy.

## Decision

The second, from f18c029. Each member copies every intact entry that it gives up before it saves anything else, and renames
its checkpoints instead of deleting them. Beforehand, `caulk recover` lists the keys that those entries touched, and names
any member that has no room for its copy. Afterwards `caulk aside` prints the writes.

Entries that a leader replaces keep the old bound: the last 8 files, of up to 8 MiB each.
