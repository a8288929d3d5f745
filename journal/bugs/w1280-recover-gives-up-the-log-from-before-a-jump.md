# W1280: `recover` gave up the log from before a jump

**Status: fixed.** A test of earlier fixes found it on three real nodes. Release 0.2 has it too.

**How it showed.** A member returned after the others had trimmed its log, jumped, and was fetching a checkpoint when the other disks were lost. `caulk recover` went
back to its last checkpoint, or kept nothing if it had none. The acknowledged writes after that were intact in its older segments. They were not listed or set
aside, and were deleted. If one of them had deleted a user, that user signed in again, and `--accept-old-access` was not asked for.

**Cause.** `Log::adopt` forgets the entries before the new chain's start, and a boot searches only from the trim point on. Their files are kept for just this case,
but neither the plan nor the preview heard of them.

**Fix.** A member that cannot rebuild the state searches from its newest checkpoint to the trim point when `caulk recover` asks what it holds, or when it hears of a
recovery that it missed. What it finds is kept, or listed and set aside, like any other entry. Surveys do not hear of it, and no format changes.

**Cost.** That search holds up the member. If a leader changed before the jump, nothing may show that the old entries were committed, so the command
asks for `--keep` ([K6](k06-which-branch-was-committed.md)). A disk that is short of room, or cannot tell, still deletes the old log soon after a jump
([H1041](h1041-new-log-crowds-out-a-fetched-checkpoint.md)).

**Tried.** To list first the branch of which most is left. But the disks look the same if those entries were overruled, and the order would then lead with a dead branch, even where a ruined header
shows which is likelier. `a_branch_that_may_be_dead_is_not_kept_wherever_it_ends` and `the_header_of_a_ruined_entry_shows_which_branch_is_likelier` failed, so the order stays.

**Tests.** [`w1280_recover_gives_up_the_log_from_before_a_jump`](../../bug-tests/fixed/w1280_recover_gives_up_the_log_from_before_a_jump.py), which fails without the fix,
and the scripts `forced_recovery/w1280_*`.
