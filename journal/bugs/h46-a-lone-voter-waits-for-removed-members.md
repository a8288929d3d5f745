# H46: a lone voter that had lost its metadata waited for removed members

**Status: fixed.**

**How it showed.** In about one harsh seed in a thousand, with changes of members forced on. A cluster shrank to one voter, which then lost every copy of its
metadata. It waited for ever for members that had been removed, and that were switched off or had never heard of it.

**Cause.** A lone voter waits for all whom its `--initial-cluster` lists, but for those whose removal it knows to be committed. Only the metadata says what is committed.

**Fix.** It also leaves out those whom the best chain has removed. It is about to commit that chain by itself.

**Cost.** None.

**Test.** Script `members/a_lone_voter_asks_nobody_whom_its_log_has_removed`.
