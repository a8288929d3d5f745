# H1125: a voter that keeps restarting was preferred to a slow one

**Status: fixed.** The simulator found it, in `unruly` seed 51125156 of commit 91402f91. What is left of it is [H647](h647-very-slow-disks-outlast-promise-5.md).

**How it showed.** Two of three healthy voters had syncs of 200 ms or more, and a fourth was restarted several times a second. No write was taken for 30 s.

**Cause.** Whenever a slow voter fell behind, the leader asked for a trio with the restarting one, whose roster never ages. A slow voter is silent for
seconds while it saves the very roster that names it, so each trio caused its own end.

**Fix.** While a live voter has only just started, the leader keeps a trio of others unless one of them is disconnected, full, or silent for twice as long as it would
wait for a majority. If it needs a new trio, it makes that of the others too. Of eight such stories with syncs of 400 ms, seven failed before, and one does now.
[The journal](../failing-seeds.md#slow-disks-beside-a-member-that-keeps-restarting) has what each half gains.

**Cost.** A voter that has really returned may wait a window before it replaces one that has just fallen silent.

**Tests:** [`a_slow_member_of_a_trio_is_not_given_up_for_one_that_keeps_restarting`](../../crates/sim/scripts/away/a_slow_member_of_a_trio_is_not_given_up_for_one_that_keeps_restarting) and
[`a_trio_is_not_asked_for_with_one_that_keeps_restarting`](../../crates/sim/scripts/away/a_trio_is_not_asked_for_with_one_that_keeps_restarting).
