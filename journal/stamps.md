# Stamps, by which one disk proves that another dropped syncs

**The problem.** When five disks dropped 0.3 to 1.5 s under load, release 0.2 went on without 144 to 460 acknowledged writes, in 8 of 8 runs
([L520](bugs/l520-a-blackout-under-load-loses-writes-in-silence.md)). A commit that only one disk holds proves three liars, not four: three liars and an
honest laggard leave the same logs, and that outage must need no person.

**The options,** each in 100 simulated blackouts of a prototype, at about 1,000 writes a second.

| | 0.2 | Two disks must hold the end | Two must hold the last saved commit | Stamps |
|---|---|---|---|---|
| Silent losses, when all drop 0 to 1.9 s | 100 | 1 | 14 | 2 |
| The same, 0 to 200 ms | 93 | 15 | 62 | 13 |
| Needless reports, when three drop | 0 | 28 | 0 | 0 |
| The same, when power fails over 1 s | 0 | 56 | 20 | 0 |

**The choice** is stamps. Each of a leader's writes says which voters had acknowledged the log, and up to which commit. That fits in the top twelve
bits of the date, so it costs no byte and no sync. An old program would read it as a date far ahead, so it needs version 3. Only commits are stamped,
since other entries may rightly be cut. Only stamps in the best chain are believed, and only of the named directory.

The rule only adds refusals, and is not in the model. `caulk recover` is more cautious than the survey: two caught disks and an unproven majority make it
say that writes may be given up.

**What failed.** The first version passed in the simulator, and lost the write on real processes in two runs of three. A quick start puts off reading
what the metadata calls committed, and so may see no stamp. Such a node now takes a second look after a blackout.

**Measured** with `crates/sim/src/study.rs`, on fresh seeds, before that mend. With keepers, every blackout is reported anyway
([H410](bugs/h410-a-blackout-with-keepers-needs-a-person.md)).

| Blackout | Seeds | Silent losses | Reported losses | Needless reports |
|---|---|---|---|---|
| all drop 0-1.9 s | 600 | 10 | 588 | 2 |
| honest | 60 | 0 | 0 | 0 |
| honest, over 1 s | 60 | 0 | 0 | 0 |
| honest, three damaged | 60 | 0 | 0 | 0 |
| honest, three damaged, over 1 s | 60 | 0 | 0 | 3 |
| honest, three damaged, one was dead | 60 | 0 | 0 | 0 |
| rack drops and is damaged | 60 | 0 | 0 | 0 |
| three drop | 60 | 0 | 0 | 0 |
| three drop, 10 writes/s | 60 | 0 | 0 | 0 |
| three drop, over 1 s | 60 | 0 | 0 | 0 |
| three drop, three damaged | 60 | 5 | 1 | 2 |
| three drop, one was dead | 60 | 0 | 0 | 60 |
| three drop, two were dead | 60 | 0 | 0 | 0 |
| four drop | 60 | 0 | 0 | 59 |
| all drop 1-1.9 s | 60 | 2 | 58 | 0 |
| all drop 0-200 ms | 60 | 7 | 51 | 1 |
| all drop 0-20 ms | 60 | 32 | 4 | 7 |
| all drop just 1 s | 60 | 60 | 0 | 0 |
| all drop scattered blocks | 60 | 0 | 5 | 38 |
| all drop, over 1 s | 60 | 0 | 29 | 21 |
| all drop, one was dead | 60 | 1 | 59 | 0 |
| all drop, 10 writes/s | 60 | 20 | 32 | 5 |
| all drop, 1 write/s | 60 | 19 | 0 | 1 |
| all of three voters drop | 60 | 0 | 60 | 0 |
| K13 | 60 | 1 | 59 | 0 |
| keepers, all drop | 40 | 0 | 39 | 1 |
| keepers, L170 | 40 | 0 | 40 | 0 |
| keepers, L170, 1 write/s | 40 | 0 | 40 | 0 |
| keepers, cut 0-5 s before, all drop | 40 | 0 | 40 | 0 |
| keepers, honest | 40 | 0 | 0 | 40 |
| keepers, honest, over 0.4 s | 40 | 0 | 0 | 40 |
| keepers, honest, over 1 s | 40 | 0 | 0 | 40 |
| keepers, honest, over 3 s | 40 | 0 | 0 | 40 |
| keepers, honest, over 10 s | 40 | 0 | 0 | 40 |

## Remembering the disks that were caught

Stamps cannot see equal or very short drops, or a quiet cluster. But a disk that has dropped syncs once will again, and a rack outage under load shows which do.

| Option | Verdict |
|---|---|
| Report every blackout | It closes K1, and breaks promise 5 on honest disks. An operator can choose it by putting every disk on record |
| A list in the metadata, or in the log | Damage can take the first, and each needs a new command to clear it |
| Count those caught now together with those caught before | It would see more. But after one rack outage, a blackout in which three others drop would need a person, and `status` could not say so beforehand. Not measured |
| Count a disk that holds entries past its gap | One misplaced block would put an honest disk on record |
| **An empty file on the caught disk. Report if those from earlier outages could commit at once** | Chosen. A blackout hears every voter anyway, and the record leaves with the disk |

The first draft would have stopped three such voters after every clean reboot, since three leave no mark. A node that is on record now leaves one.

**Measured again,** with the keepers' gates, [L851](bugs/l851-a-running-node-knew-no-new-stamp.md) and [L852](bugs/l852-damaged-ends-corroborated-each-other.md), before a part of L851 was
undone. When all drop 0 to 1.9 s, 40 of 2,000 fresh seeds lose a write in silence, 1,952 report a loss, and 8 report needlessly.

Each cell below is of 40 fresh seeds: silent losses / reported losses / needless reports. For three voters, each count of two, three or four in a row's name is one less.
So two of three that drop syncs in a blackout usually need a person.

| Blackout | Five voters | Three voters |
|---|---|---|
| all drop 0-1.9 s | 1 / 39 / 0 | 0 / 40 / 0 |
| all drop 1-1.9 s | 2 / 38 / 0 | 0 / 40 / 0 |
| all drop 0-200 ms | 7 / 32 / 1 | 3 / 37 / 0 |
| all drop 0-20 ms | 20 / 4 / 3 | 18 / 15 / 5 |
| all drop just 1 s | 40 / 0 / 0 | 40 / 0 / 0 |
| all drop scattered blocks | 0 / 8 / 23 | 0 / 21 / 14 |
| all drop, over 1 s | 0 / 24 / 13 | 0 / 24 / 14 |
| all drop, one was dead | 2 / 37 / 1 | 0 / 0 / 0 |
| all drop, 10 writes/s | 15 / 17 / 6 | 10 / 27 / 1 |
| all drop, 1 write/s | 8 / 0 / 1 | 18 / 2 / 2 |
| K13 | 3 / 37 / 0 | 0 / 37 / 3 |
| K13, the leader is spared | 2 / 38 / 0 | 0 / 0 / 0 |
| a follower is cut off and spared | 2 / 38 / 0 | 0 / 0 / 0 |
| honest | 0 / 0 / 0 | 0 / 0 / 0 |
| honest, over 1 s | 0 / 0 / 0 | 0 / 0 / 0 |
| honest, three damaged | 0 / 0 / 0 | 0 / 0 / 1 |
| honest, three damaged, over 1 s | 0 / 0 / 3 | 0 / 0 / 6 |
| honest, three damaged, one was dead | 0 / 0 / 0 | 0 / 1 / 3 |
| rack drops and is damaged | 0 / 0 / 0 | 0 / 0 / 0 |
| three drop | 0 / 0 / 0 | 0 / 0 / 40 |
| three drop, 10 writes/s | 0 / 0 / 0 | 0 / 0 / 33 |
| three drop, over 1 s | 0 / 0 / 0 | 0 / 0 / 31 |
| three drop, three damaged | 0 / 4 / 5 | 3 / 15 / 19 |
| three drop, one was dead | 0 / 0 / 38 | 0 / 0 / 0 |
| three drop, two were dead | 0 / 0 / 0 | 0 / 0 / 0 |
| four drop | 0 / 0 / 40 | 0 / 40 / 0 |
| keepers, all drop | 0 / 40 / 0 | 1 / 39 / 0 |
| keepers, L170 | 1 / 39 / 0 | 2 / 38 / 0 |
| keepers, L170, 1 write/s | 24 / 1 / 0 | 20 / 1 / 3 |
| keepers, cut 0-5 s before, all drop | 0 / 5 / 13 | 0 / 4 / 19 |
| keepers, honest | 0 / 0 / 0 | 0 / 0 / 0 |
| keepers, honest, over 0.4 s | 0 / 0 / 0 | 0 / 0 / 0 |
| keepers, honest, over 1 s | 0 / 0 / 0 | 0 / 0 / 0 |
| keepers, honest, over 3 s | 0 / 0 / 0 | 0 / 0 / 0 |
| keepers, honest, over 10 s | 0 / 0 / 3 | 0 / 0 / 2 |
| four caught, all drop 0-1.9 s | 0 / 40 / 0 | 0 / 40 / 0 |
| four caught, all drop 0-20 ms | 0 / 27 / 13 | 0 / 32 / 8 |
| four caught, all drop just 1 s | 0 / 40 / 0 | 0 / 40 / 0 |
| four caught, all drop, 1 write/s | 0 / 8 / 32 | 0 / 16 / 24 |
| four caught, K13 | 0 / 40 / 0 | 0 / 32 / 8 |
| four caught, none drops | 0 / 0 / 40 | 0 / 0 / 40 |
| all caught, rack drops and is damaged | 0 / 0 / 0 | 0 / 0 / 0 |
| three caught, three drop | 0 / 0 / 0 | 0 / 0 / 40 |

**What remains** is a loss on disks of which fewer than four are on record, if the two best end within a few batches of each other. A new cluster's first outage is always such a case.

## When a mark clears a caught disk

A disk that is on record was cleared by the mark of a clean stop. But dropped syncs can bring a mark back ([L857](bugs/l857-a-stop-mark-excuses-a-caught-disk.md)), and a node that
had long been idle for want of a majority had none ([H859](bugs/h859-a-later-reset-of-a-caught-disk-needs-a-person.md)). The first three options were weighed, and not built.

| Option | Verdict |
|---|---|
| Believe marks only on all but one of a quorum, as row 2 does | A rack's outage would need a person if the survivors were then shut down cleanly. And three voters can all bring their marks back |
| Believe a survivor that has held its log for W | That record comes back just as a mark does |
| Tell the leader who is on record, and let only such quorums wait | It spares a cluster with few such disks the wait, for a new field in every acknowledgement and a new kind of quorum |
| **The node promises nothing while its mark could come back, and leaves one when it is long cut off** | Chosen. To its peers that is a slower start, and the survey does not change |

A first draft withdrew the mark only on hearing a leader or a majority. Two nodes that could each hear only a third would then never have voted.

## Measured after L857 and L1000

When all drop 0 to 1.9 s, 37 of 2,000 fresh seeds lose a write in silence, 1,953 report a loss, and 10 report needlessly. The rows on honest disks, on three or four that drop, and on caught disks
were run for 8 seeds each with five voters, and agree with the table above. Of the keepers' rows, "L170" had 1 silent loss in 16, "L170, 1 write/s" had 4, and "honest, over 3 s" needed no person. The rest were not run again.

| Fresh `ragged` seeds | Seeds | Failures | Silent losses of K1 | Reported losses | Power failed while commits rested on keepers |
|---|---|---|---|---|---|
| With keepers, from 91,000,000 | 1,500 | 1, which is [K1001](bugs/k1001-a-doubt-about-keepers-ends-beside-a-loss.md) | 59 | 175 | 171 |
| Without, from 92,000,000 | 3,800 | 0 | 205 | 194 | |

## Every row at c6b479e7

Each cell is of 100 fresh seeds, from 6,200,000 for five voters and 6,300,000 for three: silent losses / reported losses / needless reports.
The rows' names read as above. No commit that rested on keepers was lost in silence.

| Blackout | Five voters | Three voters |
|---|---|---|
| all drop 0-1.9 s | 0 / 98 / 2 | 0 / 100 / 0 |
| all drop 1-1.9 s | 2 / 98 / 0 | 0 / 100 / 0 |
| all drop 0-200 ms | 9 / 85 / 6 | 4 / 92 / 4 |
| all drop 0-20 ms | 55 / 14 / 8 | 35 / 42 / 15 |
| all drop just 1 s | 100 / 0 / 0 | 100 / 0 / 0 |
| all drop scattered blocks | 0 / 12 / 68 | 0 / 61 / 29 |
| all drop, over 1 s | 3 / 48 / 32 | 2 / 61 / 30 |
| all drop, one was dead | 2 / 96 / 2 | 0 / 0 / 0 |
| all drop, 10 writes/s | 34 / 53 / 10 | 22 / 61 / 13 |
| all drop, 1 write/s | 35 / 1 / 4 | 28 / 2 / 10 |
| K13 | 3 / 97 / 0 | 2 / 89 / 8 |
| K13, the leader is spared | 10 / 90 / 0 | 0 / 0 / 0 |
| a follower is cut off and spared | 3 / 96 / 1 | 0 / 0 / 0 |
| honest | 0 / 0 / 0 | 0 / 0 / 0 |
| honest, over 1 s | 0 / 0 / 0 | 0 / 0 / 0 |
| honest, three damaged | 0 / 0 / 0 | 0 / 0 / 5 |
| honest, three damaged, over 1 s | 0 / 0 / 8 | 0 / 0 / 16 |
| honest, three damaged, one was dead | 0 / 0 / 1 | 0 / 5 / 6 |
| rack drops and is damaged | 0 / 0 / 0 | 0 / 0 / 0 |
| three drop | 0 / 0 / 0 | 0 / 0 / 99 |
| three drop, 10 writes/s | 0 / 0 / 0 | 0 / 0 / 74 |
| three drop, over 1 s | 0 / 0 / 0 | 0 / 0 / 78 |
| three drop, three damaged | 0 / 6 / 15 | 3 / 25 / 55 |
| three drop, one was dead | 0 / 0 / 98 | 0 / 0 / 0 |
| three drop, two were dead | 0 / 0 / 0 | 0 / 0 / 0 |
| four drop | 0 / 0 / 100 | 0 / 100 / 0 |
| keepers, all drop | 2 / 98 / 0 | 2 / 96 / 2 |
| keepers, L170 | 5 / 95 / 0 | 1 / 99 / 0 |
| keepers, L170, 1 write/s | 50 / 2 / 2 | 38 / 12 / 3 |
| keepers, cut 0-5 s before, all drop | 0 / 8 / 30 | 0 / 17 / 31 |
| keepers, honest | 0 / 0 / 0 | 0 / 0 / 0 |
| keepers, honest, over 0.4 s | 0 / 0 / 0 | 0 / 0 / 0 |
| keepers, honest, over 1 s | 0 / 0 / 0 | 0 / 0 / 0 |
| keepers, honest, over 3 s | 0 / 0 / 0 | 0 / 0 / 0 |
| keepers, honest, over 10 s | 0 / 0 / 2 | 0 / 0 / 1 |
| four caught, all drop 0-1.9 s | 0 / 98 / 2 | 0 / 99 / 1 |
| four caught, all drop 0-20 ms | 0 / 71 / 29 | 0 / 71 / 29 |
| four caught, all drop just 1 s | 0 / 100 / 0 | 0 / 100 / 0 |
| four caught, all drop, 1 write/s | 0 / 24 / 76 | 0 / 34 / 66 |
| four caught, K13 | 0 / 100 / 0 | 0 / 81 / 19 |
| four caught, none drops | 0 / 0 / 100 | 0 / 0 / 100 |
| all caught, rack drops and is damaged | 0 / 0 / 0 | 0 / 0 / 1 |
| three caught, three drop | 0 / 0 / 0 | 0 / 0 / 99 |

## Which stamps can be read

A stamp names voters by their place, in the configuration before its entry. Read by any other, it could catch an honest disk. A survey knows the newest committed
configuration and all later ones. So it can read just the stamps *after* the committed one, also those in entries that state a later one. Before that entry the voters or their
directories may have been others, and the entry does not say. The options for [L1600](bugs/l1600-a-trim-hid-the-stamps-that-followed-it.md):

| Option | Result |
|---|---|
| Only read a stamp by the configuration before its entry | It mends the seed. But a stamp from before a committed trim still hides later ones that say less, as a script shows |
| Read the committed entry's stamp by that entry | The model catches an honest disk |
| Tell only of stamps after the last statement | In the model, a trim that is not committed then hides stamps that were read before |
| The same, but carry an earlier stamp forward where the disk shows that nothing changed (chosen) | It passes the model, and needs no new format |
| Say in the configuration since when the voters are the same | Not built. It needs a new format, and would let every stamp before a trim be read |

**What is left.** If the best disk ends just at a committed trim, no stamp can be read. The manual says so. With logs of 4 kB, 4 of 150 staged blackouts still lost
a write in silence, by all signs in that way. And by the model, a disk that has lost the trim itself, and does not know of it, may still tell of an earlier stamp. The oracle does not excuse that.

**Measured** on 300 seeds of each climate, before and after. `rack` ended in 42 refusals both times, none of them for dropped syncs, `blackout` in none, and `aftermath` did not change.
`ragged` has one more, in seed 8100000141, where four disks had dropped syncs and are now caught.
