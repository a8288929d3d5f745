# Acknowledging before the repair, and a shorter start

## Problem

After a rack outage with full logs, the first write took 0.7 s. The limit is 0.35 s, and the aim 0.15. With 200 small clusters it took 9 s, against 4.

## How we knew

We logged every call to the disk of an undamaged node in [the rack drill](rack-drill.md), at c49639e3:

    caulk-lab rack-outage --clusters 4 --log-size 300MB

| Milliseconds from its first call | The node | Read or written | Syncs |
|---|---|---|---|
| 0 to 498 | reads the newest log, and blank space | 9.6 MB | 3 |
| 498 | saves its metadata | | 3 |
| to 516 | surveys, saves the target, and then a permit | | 7 |
| to 532 | votes | | 3 |
| to 553 | takes the leader's first entry | | 3 |
| to 603 | takes the first batch of writes | 2.0 MB | 1 |

So five sixths were the start's own reading, at 20 MB/s. A node that has lost a segment also fetched 16 MiB or more before it acknowledged anything.
With 200 clusters on a quiet machine, each megabyte that every node reads costs all of them 0.3 s, and each sync in a row 0.04 s.

**The roofline.** A node must read from the commit that its metadata names to the log's end, which is about 0.5 MB at 8,000 writes a second. It must write the
leader's uncommitted entries (0.55 MB), and the first batch (1.9 MB). That is 0.15 s at its share. The search of blank space, which we kept, adds 1 to 2 MiB.

## Options

| | Gains by itself | |
|---|---|---|
| **Leave the newest commits unread at a start** | The same node read 2.1 MB before its survey, in place of 9.6 | Nothing for a vote, which still waits for the rest |
| **Be proven with old holes, on a witness's word** | Nothing with no leader. With one, the fetch of lost segments and dropped writes: 0.8 s for each segment | |
| [A leader that keeps its term](three-windows-to-one.md) | The election, of about 30 ms | Without it the first two gain nothing in this outage, since nobody would lead |
| Survey from the metadata alone, with open bounds | Perhaps 20 ms | Not built. A node with open bounds cannot be recognised as an old image (K5) |
| Search less blank space | Up to 0.1 s | Not built. A corrupt entry past a dropped write would be missed, and the bound that leaves it out is saved |
| Let a survivor read its newest log during the outage, and remember that | The witness's read, of about 10 ms | Not built. It would miss damage that came after that |
| One save for the start, the target and the proof | 6 syncs of 16 | Not built. The first starts the ageing of the records, and the second must come before any entry is cut or fetched |

The first of these is safe for a simple reason. The part that is left is committed and lies below `synced_to`, so every bound in the node's answers is what a
full start would give. Only its holdings may claim too much, as they already may for older log (K4). So the survey's table needed no new row.

The check goes to a witness, and not to the leader as we had planned. A leader that has kept its term does not lead until a majority is back.

## What failed

- **Rows 2a and 5 at first took unread entries on trust.** That is safe, but two scripts then went another way. Those rows now wait until the entries are read.
- **We read one unit in each job,** so as to rank each afresh. With slow jobs, a node then took over 30 s to vote. It now reads all eight in one.
- **We let the node's own reading begin 50 ms after its target,** in case an election waited. On a busy machine it then competed with the fetch that writes did wait for.
  It now waits for the proof, up to a third of an election timeout with no leader. On a crowded disk it waits for up to three more.
- **It also began 50 ms after the start, if there was no target yet.** With the processors overloaded, the survivors took longer than that to answer, and all ten nodes then held the disk for 0.35 s.
  In two such drills each, the median first write was 0.87 and 0.76 s, against 0.85 and 1.04 before any change. The reading now waits for a target, or for a verdict that needs it, for up to an election timeout.
- **Our first script for an entry that is ruined everywhere passed with a witness that read nothing,** but for one incidental line. The node's own fetch had found the damage.
  `a_witness_reads_before_it_vouches` holds that fetch back.

## What it came to

With everything above, two drills had a median first write of 0.62 and 0.61 s, and a slowest of 0.72 and 0.69. One between them, without any of it, had 0.77 and 1.06. The 32 cores had a load of 150 to 190, under which
a survivor's job waited up to 0.27 s for a thread. So these runs do not show whether the limit is met. In the last, one cluster's nodes took 0.3 s from the target to the proof, which is the place to look first.

## Decision

[The rule](../docs/internals/protocol.md#acknowledging-before-the-repair). The price is one more read of up to 128 MiB on a witness, and some moments in which the cluster
takes writes while an old entry has fewer copies. The model has no damage that is yet to be found, so only the simulator covers the witness's check and the unread log.

## Finer points at release 0.2

These complete [the rule](../docs/internals/protocol.md#acknowledging-before-the-repair).

- After a power loss, a start reads its log only from the commit that the metadata names. No bound in its answers depends on the unread part, but every verdict that goes by the best chain waits for it.
- Such a start writes its memo at once. Its first save waits for the target, for up to an election timeout, and its records age only from then.
- One read by a witness serves all who ask within an election timeout. While commits are overdue, it does not wait for the budget.
- The save that proves the node names the commit, and no start takes blank space below that for a dropped write.
