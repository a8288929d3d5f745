# How far the revision jumps after a forced recovery

## Problem

etcd's clients rely on revisions that never fall. A watch that resumes from a revision above the store's misses events
without being told. [`caulk recover`](forced-recovery.md) gives up entries, and with them the knowledge of how high the
revision had been. So the new revision must be above any that a client may have seen.

## How we knew

By argument. The simulator then demanded, in every forced recovery, that the revision never fall.

## Options

| | |
|---|---|
| The kept revision plus 1,000,000,000 | It can fall in two ways. If every checkpoint is gone, the kept revision is 1, and at 8,000 writes a second the old one passes a billion in 35 hours. And a second recovery can discard the first one's jump |
| Add up the earlier jumps as well | That cures the second case, but the jump doubles with each recovery |
| **An absolute `first_revision`: the last recovery's, plus the highest log index that any member names, plus a billion** | It rests on each revision taking a log entry |

## What failed

The first option was our plan. The third also had a gap, found at 0785927: it depends on some disk remembering the last
recovery. When none did, the revision fell after a second one.

## Decision

The third, at 0785927. Because each revision must take an entry, the log of a cluster that is restored from a backup
begins at the index of its revision.
