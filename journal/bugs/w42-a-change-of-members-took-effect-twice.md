# W42: a change of members took effect twice

**Status: fixed.** A test of the core found it.

**How it showed.** A follower took the removal of n5, and its link to the leader was held up for 8 s. The removal was answered, and n5 was
added again. Then the link caught up, and n5 was removed a second time. An addition could bring a removed member back in the same way.

**Cause.** The node that takes a change asks again and again, and the leader began whatever its configuration did not show. Only requests
to an earlier leadership were dropped. So a late request, or a new one after a lost answer, repeated a change that had been undone.

**Fix.** A leadership makes one call of all the attempts, and remembers its answer. A request also says whether another leadership may
have begun the change. If so, it is not begun for a member that has lately been removed, since whatever undoes a change removes its member.
And a leader answers nothing until it has committed an entry, for until then its committed configuration may be old.

**Cost.** If the leader fails during a change to a member whose address is among the last 16 removed, the next does not begin it afresh. The
call times out, and must be repeated. There is one more kind of forwarded request.

**Tests.** [`a_removal_that_was_undone_is_not_made_again`](../../crates/sim/scripts/members/a_removal_that_was_undone_is_not_made_again),
[`a_new_leader_does_not_repeat_an_addition_that_was_undone`](../../crates/sim/scripts/members/a_new_leader_does_not_repeat_an_addition_that_was_undone),
[`a_new_leader_answers_no_change_from_an_old_configuration`](../../crates/sim/scripts/members/a_new_leader_answers_no_change_from_an_old_configuration) and
[`a_leader_that_was_once_removed_can_be_removed_again`](../../crates/sim/scripts/members/a_leader_that_was_once_removed_can_be_removed_again).
