# H76: `recover` waited for a learner that had answered

**Status: fixed.** The simulator found it, in harsh seed 7420294. The fix of [L41](l41-recover-went-on-with-two-of-five.md) brought it.

**How it showed.** A lone voter was on an older copy of its disk, whose configuration had a learner that had not started yet. Both machines got new
addresses. Both answered `caulk recover`, which refused for ever, for too few answers.

**Cause.** L41 needs a majority of voters and learners. A node is matched to a member by its name or its address, and this learner had neither.

**Fix.** If no node's `--initial-cluster` lists such a learner's address, a node that matches no member stands for it in that count.

**Cost.** A learner that has become a voter elsewhere is overlooked if no flag lists it, and some other newcomer answers. That is a case of
[K8](k08-voters-that-nothing-names.md).

**Test.** `a_learner_with_no_name_may_answer_from_a_new_address`.
