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
| **A unit as long as the keys and values, and a checkpoint at every third. Chosen, and then made every fourth** | 1.6; 1.6 | |

With units of that length, a key is on average rewritten about once in each, so a sixth or so of uniform writes carry a copy. Checkpoints add a third, or a quarter.

`caulk-lab full-log --keys N` measures one whole interval between checkpoints. Its load sends a tenth of the writes to eight keys, and the rest to any, which is near the worst for
copies. These are single runs, with files in memory, on a machine with a load of 70 to 300. That makes batches longer and padding less, so count on up to a fifth more when it is quiet.

| | Written | Read | MB/s | Most disk |
|---|---|---|---|---|
| 1M of 430 B. Every third unit, and a segment is read before it is recycled | 2.18 | 2.26 | 14.7 | 4.6 GB |
| 1M of 2 kB. The same | 2.40 | 2.28 | 71.8 | 12.0 GB |
| 249,000 of 2 kB with 500 MB of log, which has the same proportions. Every fourth unit, fewer copies, and no such read | 1.79 | 0.34 | 32.9 | 3.4 GB |

The last row is of 112 s that held one checkpoint, and a cycle is about 103 s, so it is a little low. Its three changes were not measured apart. By the figures below, the fewer copies are worth about 0.35, and the fourth unit 0.1.

Of those 2.18, the log is 1.61 and checkpoints are 0.57. Every byte of both was read again. Without the read before recycling that would be 9.4 MB/s, and with a quiet machine's padding
nearly 12, which is the limit. So a checkpoint now comes at every *fourth* unit.

Of the 2.40, the log was 1.47, checkpoints 0.51, and the fill of recycled blocks without a header 0.42. The model had 1.2 for the log. The code pointed only at versions *within the history*, which with long
units begins less than two of them back, so a third of the writes carried a copy. No trim passes the unit two back, so that condition was needless, and it is gone. The fill is what keeps 2 kB values from the model's 1.6.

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
That was still too much, so since [W569](bugs/w569-a-leader-whose-clock-is-ahead-trims-history.md) only the status uses it.

## Loading in bulk

A checkpoint's keys are in order, so its leaves are filled directly (`kv/tree/bulk.rs`). Each chunk is decoded and hashed by itself, on up to four threads, and one thread moves the slots into leaves.
The simulator runs the same code on one. Keys that are out of order or repeated are now malformed; they used to be put like any others.

## One node with 16 GB

`caulk-lab full-log --trials backup`, one run each, on a disk, at a load of about 200. The limit is 1.4 times the keys and values.

| Peak memory, MB (seconds) | 1M of 2 kB, at first | The same, now | 8M of 2 kB |
|---|---|---|---|
| Loading | 2,427 (37) | 2,429 (19) | 18,943 (132) |
| Until a checkpoint is written | 3,346 at full speed | 2,533 at 8,000 a second | 19,830 at 8,000 a second |
| A cold start, without an index | 2,449 (5) | 2,430 (4) | 19,185 (42) |
| `caulk backup take` | 2,305 (13) | 2,303 (12) | Not run: the machine was short of memory |
| `caulk restore` | 2,305 (6) | 2,297 (7) | |
| The first start after that | **4,627** (13) | 2,329 (13) | |

The restored node held two states. It unlinked the backup, which lets the node load, and dropped the first state only once that file's blocks had been freed, a megabyte at a time.

The second row did not improve: the trial changed. Uniform writes at full speed, on a starved machine, took a node to 1.7 and 1.8 times its state. We did not find out how much of that is the checkpoint's snapshot.

At 7942c920, one run of 8M on an idle machine passed every step. In the order of the table, they took 19,174 MB (84 s), 19,867 (81), 19,409 (29), 18,516 (116), 18,511 (45) and 18,582 (69).

With 10M keys of 100 B, `caulk restore` took 7.1 s, at a load of 200. It had taken 44 to 64 s, on another loaded machine. The first start after it took 11.4 s.

## Pauses in a large checkpoint

With 10M keys, p99 was ten times the usual while a checkpoint was written. A job pauses for the log's sake, but for 4 s in all, which covers 100 MB. The other 2.6 GB were written and read back without a break.
Each byte now earns 20 ns more, and a checkpoint hurries only once the log has grown by a sixteenth of the state, if that is more than 64 MB, or something waits for it. The usual state never used up its 4 s.

**That gain has not been measured.** At a load of 200, p99 between checkpoints was higher than during them. The price is known: with light traffic a checkpoint takes about 45 s for each gigabyte.

## What failed

- **We first told a scaled unit by its length,** to spare the entry a field. A unit ends with a batch, so each is a little longer than was meant. A leader that went "no higher than the last" then crept up by a batch
  a unit, even at version 1, and a script's tight disk filled.
- **Nine bytes more in each anchor filled the disks in `a_full_member_fills_no_other_disk`.** It has some 25 units in each of some 20 checkpoints, and little slack. Seconds in place of microseconds take six.
- The lab took the bytes of the checkpoints' priority for a sign that one had begun. Segments that are prepared ahead then came to count there too. A node now says so itself.
- We meant to make the unit as long as `Store::bytes`. That counts 48 bytes for each key which are not on the disk, so with short values the log would have outgrown what the runbook can state.
