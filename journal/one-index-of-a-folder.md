# One index of a folder of backups

**The problem.** `restore`, `list`, `verify` and pruning each joined backups to changes in a way of their own, by index or revision. Bugs W463 to W469 are where
they disagreed. Now a backup joins a file of changes, and one file the next, only where that has its cluster and receipt. A filter by revision was weighed,
but fails after a blackout, which leaves no gap. A seeded test damages folders, and holds each moment against what happened and against `list`.

## Telling a loss from pruning

| Option, argued and not measured | |
|---|---|
| The files' numbers | Pruning skips numbers too, and a file that is cut at a page looks whole |
| An empty file that closes each run | It says nothing of a run's beginning |
| A list of what is kept, in a file of its own | One more file to lose, and it goes stale after a rollback |
| **Each head is followed by where the runs began and ended** | Every later file repeats it, and 0.2 passes over it |

**Cost.** `list` reads the whole folder, since it offers only what is whole.

**What is left.** A deleted backup looks like a rotated one. In what only 0.2 wrote, so do the first files of a run, and a cut exactly at a page before a gap is not seen.
There `verify` also fails for an unfinished page before a gap, and for a whole run that was pruned between two others.
