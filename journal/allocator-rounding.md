# Values that the allocator rounds up

## Problem

A key and its value were one allocation. The allocator has four sizes of block in each doubling, so a value of exactly
2 kB and its header take 2,560 bytes. A million equal values then miss [our limit on memory](large-state-memory.md),
with no checkpoint or restart at all.

## How we knew

Our trial's values have mixed sizes, which hid this. A small program that only allocates records took 1.33 times the
data when loaded, and 1.41 times after overwriting from other threads.

## Options

One real node, with a million values written and half of them overwritten:

| Peak | Values of 2,000 B (limit 2,879 MB) | Of 2,049 B (limit 2,943 MB) |
|---|---|---|
| One block for a record (3286df3) | 3,053 MB | |
| Most of the value in a block that it fills exactly (171f85e) | 2,423 MB | 2,415 MB |
| **The whole value in a block of its own, where that saves 128 B (abb5d2e). Chosen** | 2,420 MB | 2,888 MB |

The second is best for memory. But a value in two parts must be copied into every answer, before [the bound on unread
answers](unread-answers.md) applies. A few small requests for the whole store would then cost more than all that was
saved.

## What failed

Letting the allocator reclaim pages across threads changed neither of the small program's figures. And values that are
all just over a block size still leave only 55 MB of margin, which a checkpoint under load can use up.

## Decision

The third. Writes of small values took 49 to 51 µs of user time after these changes, and 50 to 58 before (three runs
each, on a busy machine).
