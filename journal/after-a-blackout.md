# What a cluster may conclude after a blackout

## Problem

When every voter has lost power, nobody can vouch for anybody, and each disk may have dropped its last W. A review of 778d5a8a found that
the cluster then concluded too much. For one thing, it gave out the revisions of writes that had vanished a second time.

## Which recoveries are in doubt

A commit can vanish only if it had not aged, and all who held it have lost power. So a survey sees a *blackout* if the voters that are
not proven could have committed something at once (R13): four of five by default, or all of fewer.

| Option | Why not |
|---|---|
| Every survey of everyone, or every new epoch | The rack outage gets there too, if the three had run alone. So does one election in 1,024 |
| Nobody kept their power | Four are a quorum, and the fifth may have lagged |

## How the next leader learns of it

| Option | Why not |
|---|---|
| A flag in the metadata, in answers and in votes | Three new formats, so a cluster would get it only after `caulk finalize`. It must also be cleared, and not too soon |
| Terms in fixed ranges, of which a blackout begins the next | Other recoveries use a range up, so every twentieth rack outage of a trio could make a gap |
| **The term *leaps* by 16 epochs** | Chosen. Terms already spread through crashes, votes and recoveries from witnesses, and the log shows the leap for ever |

A leap uses 16,384 terms, so there is room for 262,144. A lone voter now waits for W after a power loss, or its next leap could land
on the same term.

## Telling a dropped block from a tear ([L60](bugs/l60-intact-writes-past-a-dropped-block.md))

| Option | Why not |
|---|---|
| Any intact entry past a gap is a loss | The leader's last write can land its later blocks and not its first. An honest blackout would need a person |
| Only an entry that two disks hold | It misses one follower's copy, and every lone voter |
| A number for each write, in the entry's header | The header is the same in every version |
| **Any copy but the leader's own of its last write, which the dates tell** | Chosen. It needs no new message: an answer lists such an entry twice |

## An empty mount point ([L61](bugs/l61-a-late-mount-gave-up-the-only-copy.md))

Nothing tells a wiped disk from one that is not mounted yet, and a timeout would be a guess. Waiting in every survey of everyone would make
a rack outage with one wiped disk need a person. So only a blackout waits.

## Old images ([L62](bugs/l62-an-image-that-peers-could-recognise.md))

| Option | Why not |
|---|---|
| Compare the date of the disk's last save with the survivors' | A member that was cut off looks the same, and clocks differ |
| Put how far each log has aged into every append | It would add to each write what is needed once a second |
| Put it into the log | Each such entry ages in its turn, and an idle cluster would write to its disks |
| A note, which is kept in the metadata too | Built first. The metadata grew by about 100 bytes at a start, and two scripts with full disks and blocks of 512 bytes no longer had room for it. It helps only where the peers have rebooted too |
| Believe an image once all five have answered | Three images would need no person, as in 0.1. But a write that those three took alone would vanish unreported |
| **A note, when it has changed** | Chosen. It goes only into the memo, so it costs no sync |

## What it costs

These are the simulator's fixed seeds. The usual climate wipes disks far more often than any fleet does. None of 600 seeds of the blackout climate refuses.
Of 700 rack seeds, which add any damage to the outage, none refuses needlessly or waits for a disk. Of the first 200, 21 have an excused refusal, as at 778d5a8a.

| Rule | Cost |
|---|---|
| Entries past a gap | Each node opens its disk twice after a blackout. A disk that drops half of a cut can cause a report: 1 of 1,500 usual seeds |
| Waiting for disks | 113 of 1,500 usual seeds end in that wait, and no seed of the rack climate. After a blackout, a copy that ends a report of loss needs `caulk recover` too |
| Old images | 4 of 1,500 usual seeds refuse. A busy leader sends each voter two more small messages a second, and each rewrites its memo for them. That was not timed |

### In the outage that caulk is built for

    caulk-lab sim --climate drill --seeds 3600

Each seed is one cluster of `rack-outage`, with the default settings. Half have labels. Two thirds get the standard damage, and the rest that of `--all-drop-fsyncs`.
**None of 3,600 needed a person, lost a write or skipped a revision.** Members that the damage keeps down return once the others have been judged.

In 900 of them a second outage follows, with one or two members down already. The wait for a disk cannot arise there, since it needs every voter's answer.
Of those, 773 had to resume, and did. In 53, three members with no labels lost their switch and went on alone, and only one other was up.
Those may wait for the absent one ([K2](bugs/k02-the-absent-node-may-have-the-only-copy.md)), by a rule that 778d5a8a had too. The real drill's judge does not know that case, and would call the wait needless.

`caulk-lab rack-outage --clusters 4` ran three times each, in turn, on a quiet machine of 32 cores. The figures are the slowest cluster's, in seconds.

| Build | First write | Full rate | All verified |
|---|---|---|---|
| 778d5a8a | 0.66, 0.78, 0.66 | 43.6, 39.6, 43.1 | 283, 273, 285 |
| With L60 to L62, just before they were merged as 57f5020d | 0.69, 0.89, 0.72 | 46.1, 47.1, 51.6 | 282, 283, 289 |

Nothing was lost or needlessly refused. But the full rate came 4 s later, and we do not know which change since 778d5a8a did that.

## Finer points at release 0.2

These complete [R5 to R7](../docs/internals/protocol.md#after-a-blackout).

**Leaps.** Even a lone voter writes nothing until its leap has aged, so the next leap goes further. A vacant voter has no directory on record, so only `caulk recover` ends the wait of row 4a for it.

**Images.** From version 2, the leader tells the voters of the newest commit that has aged in each one's log, and in its metadata, at most twice in an election timeout.
They keep that in the memo and the metadata, and put it in their answers. A node whose `acked_at_most`, or the `synced_to` of whose last save, is below what any answer knows to have aged there
counts as open-ended, and its records deny nothing. When it hears that of itself, it voids them.

A node can also tell by itself that old metadata was put into its files. Once a save that makes its records forbid less has aged, it puts the save's number in
the name of a file. Metadata that is all older than that counts as a copy (R6).

**Disks that cannot be written.** A node whose file system is read-only still answers, and hands out entries. It saves nothing, promises nothing, and takes no target
(`crates/node/src/log/read_only.rs`). It is silent if its start would have to be saved first, as when the disk has moved (R6).
The same goes for a disk that is too full for a start to save. It is read afresh after each attempt, since some of the writes may have landed.

**Memos.**

- A memo of another directory proves nothing. But the machine *remembers* where that log ended, and the highest commit
  that it has passed on to a client, whatever state its disk was in. Either may be all that is left of a commit, so a survey is told (R5, row 4).
  The commit also goes into the next save of the metadata, so a reboot does not end a loss that it has shown.
- A memo of another run can raise the node's bounds, and never lowers them.
- Metadata that could not be read is kept until the node has a target, and may be taken back until then. For W after
  its removal the node is likewise quiet, since the old records could come back and deny a promise.
- A start that meets a read error in its metadata, or finds only one copy, may have missed a mark. So it counts as having withdrawn one.

**Other settings.** A node that starts with other settings recovers as with `--strict-recovery` if it had that, or if its disk was not trusted then and is now. When it is proven it saves the new settings together with void records, whose floor then covers all that it promised under the old ones (R3).
