# Every majority is cleared, awaited or reported

**The problem.** Release 0.2 asked in several places whether a majority had acted with keepers. The wait assumed that at most three
machines had failed, and the report excused a blackout. Writes fell between the two ([L400](bugs/l400-a-staggered-blackout-lost-kept-writes.md) to L404).

**How we knew.** Real processes showed it. The oracle and the model did not, because they argued as the protocol does. So the checks were
mended first: no excuse covers a commit whose bytes are on a disk that returns, or one that was reported lost. Of 2,000 `ragged` seeds with keepers,
15 then lost a write that had a copy, 2 ended a report, and 4 needed a person after a clean shutdown.

| Option | Result |
|---|---|
| Wait for every named keeper, and keep the exception | Leaves the loss in which all drop. A dead keeper hides a certain loss behind `waiting` |
| Save "on keepers" sooner | The disks drop the flag with the writes |
| During a change of voters, pass over the new set if the old is cleared | Loses a write. Script `the_new_voters_may_have_used_keepers_though_the_old_cannot_have` |
| Let strict recovery wait only if a majority is left uncleared | Loses a write. Script `strict_recovery_lets_no_roster_stand_in_for_a_keeper` |
| A gate on the keeper's disk | Needs a new format version, so it would not protect a cluster that has not finalized |
| **No exception** | No violation in the first 700 of those seeds. Seeds excused for a lost write fell from 7% to 2% |

**The choice** is the last, at the price of [H410](bugs/h410-a-blackout-with-keepers-needs-a-person.md). A keeper says that its disk is blank or unread by
naming no commit, which needs no new field. Such a keeper leads to a report and not to a wait, since a wiped one would be awaited for ever.
That was [later reversed](what-a-refusal-keeps.md).

**Wrong guesses.** Looking again at an unread shelf was not enough for a passing error: a save failed too, and began a run that could not vouch. And the
first wait for every keeper after a blackout also held up three voters that had stopped cleanly.

Voters still save the signs on which 0.2 reports a blackout, so that a half-upgraded cluster is no less safe than that release.
