# Trim units that grow with the state

## Problem

A trim unit was a sixteenth of `--retain-bytes`: 125 MB. [A change carries a copy of the version that it replaced](history.md) if that is more than two units old,
and a checkpoint came after as much log as the state is large. A large state paid twice: most overwrites carried a copy, and checkpoints then cost as much again as that swollen log.

## How we knew

Single runs of 778d5a8a, at 8,000 puts a second with Zipf's distribution. A node of the reference machine has 22 MB/s.

| State | 100,000 of 430 B | 1M of 430 B | 1M of 2 kB | 10M of 100 B |
|---|---|---|---|---|
| Bytes written for a byte | 1.7 | 3.1 | 3.4 | 4.3 |
| Disk traffic, MB/s | 12 | 20 | 97 | 9 |
| Least history, minutes | 6.1 | 5.3 | 1.3 | 12.8 |

## Options

A model counted the bytes written for 1M of 2 kB. It leaves out padding.

| | Skewed; uniform | Why not |
|---|---|---|
| Fixed units | 2.7; 3.9 | |
| Tiered sorted runs, with no copies | 2.3; 4.2 | New rules for repair and pins, for little |
| Values left in the log, and moved before a trim | 1.4; 1.8 | A garbage collector inside the repair protocol |
| **A unit as long as the keys and values, and a checkpoint at every third. Chosen** | 1.6; 1.6 | |

With units of that length, a key is on average rewritten about once in each, so about an eighth of uniform writes carry a copy. Checkpoints add a third.

`caulk-lab full-log --keys N` measures one whole interval between checkpoints. Its load sends a tenth of the writes to eight keys, and the rest to any, which is near the worst for
copies. These are single runs, with files in memory, on a machine with a load of 70 to 300. That makes batches longer and padding less, so count on up to a fifth more when it is quiet.

| 1M of 430 B, three nodes | Written | Read | MB/s | Most disk |
|---|---|---|---|---|
| Every third unit, and a segment is read before it is recycled | 2.18 | 2.26 | 14.7 | 4.6 GB |

Of those 2.18, the log is 1.61 and checkpoints are 0.57. Every byte of both was read again. Without the read before recycling that would be 9.4 MB/s, and with a quiet machine's padding
nearly 12, which is the limit. So a checkpoint now comes at every *fourth* unit where the log is that long anyway, which holds up to a state of about 1 GB.

### An upgrade must not fill a disk

The log becomes up to three states longer. In steady use that fits the runbook's old rule, which had six states for checkpoints, of which two or three are used. But the rule promises a repair too,
and one that is overtaken uses all six.

| | |
|---|---|
| Scale always, and change the runbook | Breaks that promise for every disk that exists |
| Scale after `caulk finalize` | That is part of every upgrade, so it only moves the day |
| A flag | Nobody with a large state would have it by default |
| Back off when a disk is full | Too late: the history rule keeps two long units |
| **Ask the members how much their disks hold, and use what is beyond the old rule. Chosen** | Two messages, at version 2. A cluster with a small state sends neither |

A member that is away cannot answer a new leader. So each unit's entry says what units were scaled to, and a leader that lacks an answer goes no higher than that.

### History by time

`--retain-time` needs to know when each unit began. The lease clock is in every entry already, but it stands still in an idle cluster, so after a burst of writes `caulk status` would have warned for ever.
The leader's wall clock goes into the unit's anchor instead, which is opaque to the store, so checkpoints keep their format. A wrong clock can only move the log between `--retain-bytes` and the cap.

## Loading in bulk

A checkpoint's keys are in order, so its leaves are filled directly (`kv/tree/bulk.rs`). Each chunk is decoded and hashed by itself, on up to four threads, and one thread moves the slots into leaves.
The simulator runs the same code on one. Keys that are out of order or repeated are now malformed; they used to be put like any others.

## What failed

- **We first told a scaled unit by its length,** to spare the entry a field. A unit ends with a batch, so each is a little longer than was meant. A leader that went "no higher than the last" then crept up by a batch
  a unit, even at version 1, and a script's tight disk filled.
- **Nine bytes more in each anchor filled the disks in `a_full_member_fills_no_other_disk`.** It has some 25 units in each of some 20 checkpoints, and little slack. Seconds in place of microseconds take six.
- We meant to make the unit as long as `Store::bytes`. That counts 48 bytes for each key which are not on the disk, so with short values the log would have outgrown what the runbook can state.
