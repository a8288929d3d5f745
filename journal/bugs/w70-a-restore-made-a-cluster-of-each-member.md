# W70: a restore made a cluster of each member

**Status: fixed.** A test of the operator's tools found it. It is what was left of [W2](w02-restore-forgets-its-members.md).

**How it showed.** Three members ran without `--initial-cluster`, as restored ones may. At the next restore, `caulk restore` was not given the flag either.
Each member began a cluster of one, and three acknowledged puts of one key read back as three values. And when a cluster that had grown from three
to five was restored, the founders, whose flags still named three, began alone. The other two waited for ever.

**Cause.** The members came from the flags of `caulk serve`, whose default is "this one alone". And a restored member heeded only calls from a
running cluster, not those from another restored member that its list lacked.

**Fix.** The first start is refused unless `restore` or `serve` was given the list. A restored member calls all those on its list from its
start. One that is called so by a member that it does not list begins nothing, and says so.

**Cost.** A cluster of one must be named too. A restored member that is to be left out must be stopped. One that is first started after the
others have begun is too late: it says that it must be emptied and added. The runbook's command now names the members, which rules that out.

**Test.** `no_restored_member_takes_itself_for_the_only_one_unless_it_is_told_so` and `no_member_begins_without_another_that_was_restored_with_it`.
