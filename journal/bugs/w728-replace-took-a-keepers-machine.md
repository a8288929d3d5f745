# W728: replace took a keeper's machine

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** `caulk replace` put a voter beside a keeper without a word, although a commit counts them as two machines.

**Cause.** The check went by etcd's list of members, which has no keepers.

**Fix.** It takes the keepers from the status.

**Test.** [`w728_replace_takes_a_keepers_machine.py`](../../bug-tests/fixed/w728_replace_takes_a_keepers_machine.py).
