# One record of dropped syncs for a disk, and what each sign of a loss costs

**The problem.** [Stamps](stamps.md) put a node on record only if its own cluster was busy when the power failed. A machine of a fleet has some 45 nodes on one disk, and most
are quiet. After three rack outages, a cluster with one write a second still lost a write in silence in 5 of 20 blackouts, on disks that its neighbours had caught. A wipe or a restore forgot a catch too.

## Where the record lies

| Option | Verdict |
|---|---|
| A file above the data directories | It needs no name for the disk. But a unit may write only its own directory, and a container sees no more |
| Each node reads its siblings' files | The same, and a wipe of the caught node erases it |
| Beside the keepsake alone | It outlasts a wipe. But each container has its own, and may lose it at a reboot |
| The run directory alone | All nodes of a machine share it, until the power loss that it is for |
| **A dated verdict in the run directory, the cache and each data directory. The latest counts** | Chosen. Each place makes up for another. A missing copy decides nothing, so a clearing is a verdict too |

A disk is named by its file system's id on ext4 and ZFS, and elsewhere by the inode and birth of its top directory. XFS derives its id from the device number, which a replacement inherits.
The ioctl for the UUID would need `unsafe`. The run directory's path is part of the name, since that stands for the machine. So tests whose nodes share one real file system are not confused.

## How it is cleared

A command would have to be told the run directory, the cache and the user, and would retire the documented way. So that way stays: delete the file, and restart. A power loss, a wipe
and an old image all take the file too. So it counts as deleted only if the run directory remembers it, the metadata's files are the same ones, and the directory has changed since. The cost is that
a reboot between the two steps brings the file back.

## What it must not cost

- **Syncs during a rack's return.** A warned node saves its metadata only once it counts in quorums. A start ignores a verdict of this same boot.
- **The idle mark.** A node on record leaves a mark after 10 s without a majority, and then sits out W. With every node warned, no write was taken 1 s after a rack's return, when without
  the mark all five were ready. So only a node that was itself caught leaves one. A warned survivor that is then reset needs a person, as in [H859](bugs/h859-a-later-reset-of-a-caught-disk-needs-a-person.md).
  My first script for this passed with the bug planted, because the leader had survived.

## How many more blackouts need a person

From `crates/sim/src/study.rs`, with five voters and 20 seeds from 7,100,000 in each cell: silent losses / reported losses / needless reports. So few seeds show only large changes.

| Blackout | Before [L1401](bugs/l1401-a-voter-that-went-dark-first-vouched-for-the-end.md)'s fix | After |
|---|---|---|
| honest, over 1 s | 0 / 0 / 0 | 0 / 0 / 0 |
| three drop, at one instant, 10 writes/s | 0 / 0 / 0 | 0 / 0 / 0 |
| three drop, power fails over 1 s | 0 / 0 / 0 | 0 / 0 / **6** |
| all drop, power fails over 1 s | 0 / 9 / 8 | 0 / 9 / 10 |

In the next table each rack has had an outage in which its disks dropped up to 1.9 s. *Alone*, only the cluster's own members catch them. *Warned*, busier neighbours have caught all five. Both have that fix.

| Blackout after three rack outages | Alone | Warned |
|---|---|---|
| all drop, 250 writes/s | 0 / 20 / 0 | 0 / 20 / 0 |
| none drops this time, 250 writes/s | 0 / 0 / 19 | 0 / 0 / 20 |
| all drop, 1 write/s | 5 / 0 / 3 | 0 / 4 / 16 |
| none drops this time, 1 write/s | 0 / 0 / 1 | 0 / 0 / 20 |

So in a fleet whose disks drop syncs, once each rack has had an outage, **every cluster needs a person after every blackout**, and none loses a write in silence. Before, that held only for the busy ones.

Nothing was added where it must not be. With all five warned, a rack outage resumed whole in 20 of 20 with damage, and in 20 of 20 when its power failed over 1 s. So did one with none on record.
So did 20 of 20 blackouts after three outages on honest disks.

## The oracle

It had excused every commit that all disks dropped. Now it reads the stamps, the records and the keepers' commits off the disks, and asks only about commits that are really gone. So it needs none of the survey's
rules for sparing a harmless outage. Before the fixes, 83 of the first 400 `aftermath` seeds failed: 8 by L1401, 44 by L1402, 19 by L1403, 5 by L1404 and 7 by L1405. One of 600 `ragged` seeds did, and none of 600 `harsh` ones.

Ten still failed after the fixes, and there the manual was wrong. It said that four disks on record are enough. In the three that were traced, one of the four had been away, or all four were in one rack, so the commit
had needed the fifth, which was never caught. To report that would stop blackouts of three caught disks beside a dead one. The manual and the oracle now ask for the disks that acknowledged the write, and all ten pass.

It does not check that a keeper hears of a commit within 100 ms, which one script does. Nor does it look for signs during a change of members, or beside a voter on another directory.
