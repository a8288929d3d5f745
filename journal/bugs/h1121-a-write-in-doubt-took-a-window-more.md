# H1121: a write that was in doubt took a window more than any other

**Status: fixed.** The second reader of the gate's bounds found it, as part of [H830](h830-keepers-stand-in-only-after-five-seconds.md).

**How it showed.** With keepers, writes paused for 5.3 s when the leader and a follower failed, but for 3.2 s when two followers did.

**Cause.** We first blamed the new leader, but that takes writes at once. The slow ones were those that had gone to the old leader. They
were sent again only when the new one's first entry had committed, which took W, and then had to age themselves.

**Fix.** If that entry is slow to commit, a node that holds it searches what the new leader has inherited. A write that is not there is
*sent ahead*. The two attempts are on different branches of the log, so at most one commits. The new leader may yet come to nothing, so its
refusal is kept from the client until it has committed an entry. No message changes. The model's `resending.rs` searches every order of this.

| A put that goes to a leader as it falls silent, in the simulator | Before | After |
|---|---|---|
| Five voters and two keepers. A follower fails too | 5.3 s | 3.2 s |
| The same without keepers | 7.2 s | 5.1 s |
| The same, and the two share a rack | 6.5 s | 4.4 s |
| Three voters | 4.3 s | 2.3 s |

Asking for the trio at once, which was the first lead, could have saved only 1 s of the 5.3.

**Cost.** One more search, in memory, after an election whose first entry takes over 50 ms.

**Tests.** Scripts `keepers/three_elect_at_once_and_are_quick_after_five_seconds`, `calls/a_write_that_the_new_leader_inherited_is_not_sent_ahead`
and `calls/a_refusal_of_a_write_that_was_sent_ahead_waits_for_a_commit`. Planted bugs `sent-ahead-without-looking` and `an-early-refusal-counts`.
