# H33: a healthy cluster refuses to remove a member

**Status: fixed.**

**How it showed.** A test that promotes a learner and then removes the leader failed now and then, with "only 1 of the voters that would be
left are working". So did removing the leader of three healthy members with `--fsync-window=0`, if one of them paused for 0.2 s.

**Cause.** A leader counts a voter as working once it has answered. A leader that is to be removed first makes way, and its successor
can be elected, and commit, on the old leader's answers alone. It then judged the change at once. A voter that has just been promoted
has not answered yet either.

**Fix.** The leader asks again for half an election timeout before it gives that refusal.

**Cost.** A true refusal comes that much later. A voter that has just been promoted must first prove itself, which takes several round trips. With
`--fsync-window=0` and 70 ms to that voter, a removal that is asked for during the promotion is still refused, and must be asked for again.

**Test.** The script `members/a_new_leader_hears_everyone_before_it_refuses_a_change`.
