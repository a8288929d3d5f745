# Scrub to a deadline, and read each entry once

## Problem

Damage that nobody has found cannot be repaired, and the longer it lies, the likelier it is that the other copies go
too. So an operator needs to know how long it can lie. But a scrubber that reads much [harms the log's
syncs](recovery-short-of-syncs.md), so it should read no faster than that promise needs.

## How we knew

The pause between two reads grew with the time since the last damage, until a pass over 2 GB took four hours, and a
larger log longer. Nothing said when a pass was late. And a check of 0785927 found that a node with one entry of 60 MB
read 4.8 GB to verify 126 MB.

## Options

**When to read.** Only the last was built.

| | |
|---|---|
| A pass at full speed, once in each interval | Nodes that start together, as a rack's do, would scrub together for ever |
| A constant rate | It finds a second fault no sooner after a first, and damage comes in bouts |
| **The old pauses, but never longer than what is left of the interval, divided by the reads that are left** | A small log is read as often as before. For 2,400 reads of 1 MiB in an hour, that is one about every second |

**Large entries.** The log was checked in units of 1 MiB, newest first. A unit in the middle of an entry has to search
backwards for its header and then hash all of it, and so did the next unit. The figures are for one node with an entry
of 60 MB and twelve of 1 MB: all that it read, from its start to the end of its first pass, in which it verified 92 MB.

| | Read |
|---|---|
| Fixed units | 5,342 MB |
| **Each unit begins where the last entry that was verified did** | 238 MB, which includes the boot and loading the state |

Going backwards still reads a large entry twice, once to find its header. Going forwards reads it once.

## What failed

The rule that the scrubber waits while the node's syncs are slow had no end but a pause of 20 s for each read. On a disk
that stays busy, a pass over 2 GB would have taken 13 hours. It now waits only while the pass has slack.

## Decision

A pass is planned to end after 45% of `--scrub-interval`, since [two must fit in it](bugs/h86-the-scrubber-missed-its-interval.md). The rest is for a state that grows meanwhile, and
for a busy budget. When reads would follow each other within half a second, each job reads more. Only the machine's
budget can make a pass late, and then `caulk_scrub_overdue` says so.

The first pass goes backwards, since a power loss harms the newest entries. Later ones go forwards.
