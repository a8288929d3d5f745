# K6: `recover` cannot know which of two branches was committed

**Status: open.** Found by the review of bbff0a6.

**How it shows.** One leader writes an entry that nobody gets. A later leader commits an older entry at that index, by an entry
of its own. Then every disk that has the later leader's entry is wiped. Two branches are left, and the committed one has the
lower term.

**For an operator.** It cannot always tell which of two branches of the log was committed, so you must choose.
What helps: Ask the owners of the keys that it lists.

**Cause.** The disks would be the same if the other branch had been committed instead.

**Why no fix can exist.** The evidence is gone. `caulk recover` can only ask a person, who may choose wrongly.

**Test,** expected to fail:
[`k06_recover_cannot_know_which_branch_was_committed`](../../crates/sim/open-bugs/k06_recover_cannot_know_which_branch_was_committed).
