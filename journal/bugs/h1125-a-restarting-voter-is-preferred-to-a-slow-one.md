# H1125: a voter that keeps restarting is preferred to a slow one

**Status: open.** The simulator found it, in `unruly` seed 51125156 of commit 91402f91. It is akin to [H647](h647-very-slow-disks-outlast-promise-5.md).

**How it shows.** Two of three healthy voters have syncs of 200 ms or more, and a fourth is restarted several times a second. No write is taken for 30 s.
Of eight such stories at each speed, none failed at 100 or 200 ms, one at 300 ms, and six at 400 ms.

**Cause.** Whenever a slow voter falls behind, the leader asks for a trio with the restarting one, whose roster never ages. The seed's leader stayed with that for 8 s at a time.

**What was tried.** `choose_trio` passes over failing voters only while it needs a very slow peer. Doing so whenever a commit is overdue left as many of those stories failing.

**Lead.** A candidate leaves out a voter that has only just started, once a term has come to nothing (`may_waste_a_term`). A leader has no such rule.

**Test,** expected to fail: [`h1125_a_restarting_voter_is_preferred_to_a_slow_one`](../../crates/sim/open-bugs/h1125_a_restarting_voter_is_preferred_to_a_slow_one).
