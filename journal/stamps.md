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

**What remains** is a loss in which the two best disks end within a few batches of each other, as in a quiet cluster. Damage that hides where a log ends
makes that disk count as innocent. Remembering which disks were caught in earlier outages has not been tried.
