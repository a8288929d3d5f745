# L50: `caulk recover` misread a list that had newcomers under old names or addresses

**Status: fixed.** Found by a tester of the fix of L46.

**How it showed.** As [L41](l41-recover-went-on-with-two-of-five.md): both sides acknowledged writes, although a flag named the present voters. Once, two new machines
had taken the names of two that had missed their own removal. Once, two members had been removed and added again, and the disk that answered knew only of the removal.

**Cause.** In counting an `--initial-cluster`, any node of the right name stood for a listed member, and an address that was on record as removed was left out.

**Fix.** A namesake stands in only for an address that the disks have heard of, and every listed address counts.

**Cost.** Where the voters' own disks are too few, a flag that still lists removed members can make it refuse. Correct the flag.

**Tests.** `voters_that_may_have_joined_unseen_count_as_absent` and `voters_that_may_have_been_removed_unseen_are_no_majority`, in `tests/forced.rs`.
