# H671: a learner that is removed holds a write

**Status: fixed.** Found while fixing [H120](h120-a-departing-member-held-a-write.md).

**How it shows.** The last write through a learner that is being removed waits for seconds, and then fails.

**Cause.** A learner is removed by one entry, with which the leader stops talking to it. So it sees only silence, and holds its calls for a
new leader.

**Fix.** From format version 3, the leader tells a member as it appends its removal. The member then refuses what needs a leader, as a departing voter does.
Calls that are on their way are answered, since it stays a peer until an election timeout after that commit. It serves again if a leader goes on talking to it.

An entry that announces the removal was the other lead. It would change R11, for the sake of a notice on which nothing but this member's own calls depends.

**Cost.** One message. A learner that loses it is one that is cut off, and its calls wait as any such member's do.

**Tests.** Scripts `members/a_departing_learner_holds_no_write` and `members/a_departing_learner_gets_the_answer_to_a_write_that_ages`.
