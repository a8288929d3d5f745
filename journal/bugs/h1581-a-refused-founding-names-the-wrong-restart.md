# H1581: the advice of a refused founding did not bring one about

**Status: fixed.** A trial of [founding only once](../founding-only-once.md) on real processes found it.

**How it showed.** Three members with `--init-if-blank` were emptied, to begin anew. The log of n1 named a file on n2, and said to delete it
and "restart this node". With every note deleted and n2 and n3 restarted, nothing was founded, and nothing more was logged.

**Cause.** Only the first member asks, and it stops at the first refusal. The advice was written for the member that refuses.

**Fix.** It logs the refusal of each member that it has asked, and says that it must be restarted itself. To keep asking would be unsafe:
a member that began without its disk would stop refusing once that was mounted, with the empty directory still open.

**What is left.** It asks itself last, so its own note is named only once the others agree.

**Test.** `a_refused_founding_names_each_member_that_refuses_and_the_one_to_restart`.
