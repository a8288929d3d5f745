# K891: a wrong clock that is later than the backup looks right

**Status: open.** It is what the fix of [W793](w793-a-restore-by-a-slow-clock-lowers-the-revision.md) leaves, as its author noted.

**How it shows.** One backup is restored twice, first by a clock that is a day ahead. The second time, the revision falls.

**For an operator.** The revision can fall or repeat after a restore or recovery by clocks that are wrong, but later than the backup.
What helps: Set the clocks first.

**Cause.** A restored cluster takes its revision from the clocks, and checks them only against the backup's revision and time. Backups of 0.1 and
of etcd have no time. `caulk recover` relies on the clocks too, if every disk in reach has forgotten an earlier jump.

**Why no fix can close it.** The second restore has the same file, clocks and empty disks whether or not the first took place, and that can have
been ahead by any amount. Only the operator can know, and says so with `--bump-revision`.

**Test,** expected to fail: [`k891_a_wrong_clock_is_later_than_the_backup`](../../bug-tests/open/k891_a_wrong_clock_is_later_than_the_backup.py).
