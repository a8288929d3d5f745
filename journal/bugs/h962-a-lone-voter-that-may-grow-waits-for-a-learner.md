# H962: a lone voter that may grow waits for a dead learner

**Status: open.** The fix of [H34](h34-a-lone-voter-waited-for-a-learner.md) leaves it, as its author noted.

**How it shows.** Under `--allow-lone-voter-changes`, a lone voter that lost power waits for a learner that once ran, until that returns or a person runs `caulk recover`.

**For an operator.** Under `--allow-lone-voter-changes`, a lone voter that lost power waits for a dead learner.
What helps: Bring it back, or run `caulk recover`.

**Cause.** Its disk could be an image from before the learner's promotion, and the learner could have later writes.

**Why no fix is known.** Both histories leave the same disk, and only the learner knows which it is. To go on is [L6](l06-an-old-copy-forks-the-history.md).

**What was tried.** Without that wait the test passes. But in the script `a_lone_voter_asks_all_whom_its_flags_list`, an image of the founder then leads alone, without a
commit that two others hold.

**Test,** expected to fail: [`h962_a_lone_voter_that_may_grow_waits_for_a_learner`](../../crates/sim/open-bugs/h962_a_lone_voter_that_may_grow_waits_for_a_learner).
