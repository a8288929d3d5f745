# H2739: `caulk replace` cannot be run again after a recovery

**Status: open.** A test of the operator's tools found it, at 9b13aa6d. No fix has been tried.

**How it shows.** With five voters, a blackout comes between the old member's removal and the newcomer's promotion. `caulk recover` drops the learner. The same `replace` then ends with "there is no member n3; nothing was changed",
and four voters are left. `caulk status` does say to add a fifth.

**What helps.** Add the newcomer as a new member.

**Cause,** by reading. `add` in `admin/src/replace/run.rs` takes a name that it does not find for a slip.

**Lead.** Go on if the name is that of a removed member, or say how to add the newcomer.

**Test,** expected to fail: [`h2739_replace_cannot_be_run_again_after_a_recovery`](../../bug-tests/open/h2739_replace_cannot_be_run_again_after_a_recovery.py).
It makes the removal itself, since the moment is too short to hit.
