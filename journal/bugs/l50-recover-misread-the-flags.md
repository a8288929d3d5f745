# L50: `caulk recover` misread a list that had newcomers under old names or addresses

**Status: fixed.** Found by a test of the fix of L46.

**How it showed.** As [L41](l41-recover-went-on-with-two-of-five.md): both sides acknowledged writes, although a flag named the present voters. Once, two new machines
had taken the names of two that had missed their own removal. Once, two members had been removed and added again, and the disk that answered knew only of the removal.

**Cause.** In counting an `--initial-cluster`, any node of the right name stood for a listed member, and an address that was on record as removed was left out.

**Fix.** A namesake stands in only for a member's address, and every listed address counts. A process that has kept up with a leader offers no list that names a removed member and
nobody unknown, since it knows better.

Tests broke three earlier forms of this fix. The first had an operator restart the only node whose memory had the writes, and took a namesake for a successor at an address that was
once removed. The second withheld the list of any process that had heard a leader, although a flag can be given ahead of a change. The third still withheld one that was given ahead of a shrink.

**Cost.** Where the voters' own disks are too few, a node that was started in the outage with a flag that still lists removed members can make it refuse. Correct the flag.
So can a running one that has outlived over 16 removals, or a growth. That need not be restarted, for a blank node at a listed address counts too. If that node is no member, the
command may wait on after the cluster has recovered; `caulk status` shows that it has.

**Tests.** `voters_that_may_have_joined_unseen_count_as_absent` and `voters_that_may_have_been_removed_unseen_are_no_majority`, in `tests/forced.rs`, and script
`forced_recovery/a_running_nodes_old_flags_count_for_nothing`, and
[`l50_a_flag_is_given_ahead_of_the_change`](../../bug-tests/fixed/l50_a_flag_is_given_ahead_of_the_change.py) with
[its shorter form](../../bug-tests/fixed/l50_a_shorter_flag_is_given_ahead_of_the_change.py).
