# H1106: new keepers know only removed voters

**Status: fixed.** A test of the operator's tools found it. 0.2 has it too.

**How it showed.** One plan drained all the machines of a cluster, each with its own certificate. `apply` removed the old keepers, and the
new ones never counted.

**Cause.** A new keeper was started with the voters from before the plan, and is added only after they have all moved.

**Fix.** Its `--initial-cluster` also has up to two of the arriving members. A test of the fix showed that the last voter to move
needs them too, if its predecessor dies.

**Tests.** [`h1106_new_keepers_know_only_removed_voters.py`](../../bug-tests/fixed/h1106_new_keepers_know_only_removed_voters.py) and
`each_newcomer_is_told_of_two_other_arriving_voters`.
