# W480: `recover --accept-loss` forgot its dry run in a blackout

**Status: fixed.** It was the known rest of [L42](l42-recover-gave-up-more-than-the-dry-run.md), and a test of the suspected bugs staged it.

**How it showed.** The dry run kept 20 writes that only n4 had. The power failed again, and n4 was the slowest to boot. `--accept-loss`
made another plan and applied it. n4 came back intact, and set the writes aside.

**Cause.** The members held the last printed plan only in memory, and no memory of a plan counted as consent to any.

**Fix.** Each member that has a directory of the cluster also saves it, in the name of an empty file. That needs no free block, and
release 0.2 ignores it.

A member deletes the file once it has applied a plan. The first fix kept it, and `all_five_lose_their_metadata_and_an_early_entry_between_two_recoveries`
then failed: with the era forgotten, the old plan held up the next recovery.

**Not chosen.** Demanding `--plan`, or a dry run, would break every script that accepts at once. Stopping whenever a member is absent would
too, and would miss a state that the dry run found only in memory. A file on the operator's machine would not follow a second operator.

**Cost.** A dry run leaves an empty file in each data directory. Nothing is saved by a member of release 0.2, a blank one, or one whose disk takes no
new name. `--plan` needs none of this.

**Test.** [`w480_recover_forgets_its_dry_run_in_a_blackout`](../../bug-tests/fixed/w480_recover_forgets_its_dry_run_in_a_blackout.py).
