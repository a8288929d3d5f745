# W1262: `recover` does not hear keepers that have moved too

**Status: open.** Its advice is fixed. A test of the operator's tools found it. It is what [W539](w539-recover-at-new-addresses-passes-over-keepers.md) left.

**How it shows.** After a blackout, voters and keepers all return at new addresses, and only the keepers have the last write. `recover` refuses, and says that they may have the only copy. With `--gone`, it gives that write up.

**Cause.** Voters know a keeper only by its address on record. Nothing shows that a keeper at another address is that one, and no copy of it.

**What was done.** The refusal advised what had been done already. It and the runbook now say that a keeper must keep its peer URL. With that, the write is kept.
It was also kept, in one run, by keepers that listened at their new addresses and only advertised the old.

**Lead.** A keeper could go by the address in its own directory. That was not built, since a copy of its disk would do the same. A like attempt for the voters was undone in W539.

**Test,** expected to fail: [`w1262_keepers_that_moved_too_are_not_heard`](../../bug-tests/open/w1262_keepers_that_moved_too_are_not_heard.py).
