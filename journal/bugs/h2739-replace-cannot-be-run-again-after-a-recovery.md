# H2739: `caulk replace` cannot be run again after a recovery

**Status: fixed.** A test of the operator's tools found it, at 9b13aa6d.

**How it shows.** With five voters, a blackout comes between the old member's removal and the newcomer's promotion. `caulk recover` drops the learner. The same `replace` then ends with "there is no member n3; nothing was changed",
and four voters are left. `caulk status` does say to add a fifth.

**Cause.** `add` in `admin/src/replace/run.rs` takes a name that it does not find for a slip.

**Fix.** If the name is unknown and the voters are an even number, the command says to give `--adopt`, and then adds the newcomer.

The first form then skipped the checks for a keeper's name and a shared machine, and advised `--adopt` for a mistyped name of a dead voter. A test of the fix found those. The checks now run, and it goes on only if the leader hears every member.

**Why it asks.** The cluster remembers a removed member's address only as a hash, and not its name. So a slip looks the same, and would leave a dead member in place that the person meant to remove.

**Tests.** [`h2739_replace_cannot_be_run_again_after_a_recovery`](../../bug-tests/fixed/h2739_replace_cannot_be_run_again_after_a_recovery.py).
