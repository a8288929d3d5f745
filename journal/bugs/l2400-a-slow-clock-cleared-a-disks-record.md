# L2400: a clock that had gone back cleared a disk's record

**Status: fixed.** A reading of release 0.4 suspected it, and a test on real processes showed it on 6 of 6 machines.

**How it showed.** A disk had once been on record for dropping syncs, and was cleared. Its machine lost power, dropped a write, and booted with its clock an hour back. A member in a new
container caught the disk. Then a neighbour started with the old clearing in its cache, and `drops-syncs` was deleted. With that on all three voters, a blackout lost a write unreported.

**Cause.** Verdicts were ordered by the wall clock. A catch is dated after any verdict that its node knows of, but the new container knew of none.

**Fix.** Each verdict names the last eight catches that were known when it was reached, and a clearing undoes only those. A node that sees any other catch beside a later clearing
makes a new catch, dated after both.

| Option | Verdict |
|---|---|
| Let a catch beat any clearing that does not name it | With two catches and one clearing, the order has a cycle, and neighbours would overwrite each other for ever |
| Let a catch of this boot beat older clearings | It fails if the machine reboots before the neighbour starts |
| **Make the catch again** | Chosen. The latest verdict still wins, which is also what a neighbour that runs 0.4 goes by |

**Cost.** A directory that was away with a catch of which nobody else had heard puts its disk on record again, and a person must clear that once more. A clearing by release 0.4 names no catches, and [has its own rule](h3003-a-clearing-through-0-4-was-undone.md).

**Test.** `an_old_clearing_undoes_no_catch_that_was_dated_by_a_slow_clock`.
