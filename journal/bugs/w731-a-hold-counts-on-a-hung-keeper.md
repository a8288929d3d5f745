# W731: a hold counts on a keeper whose disk hangs

**Status: open.** Found by a test of the fix of W722.

**How it shows.** A keeper's disk hangs in a quiet cluster of three. `caulk fleet hold` says that no write will be slow, and each then takes
2 s.

**Cause.** `holds::proven` asks only the voters to have stored the hold's entry.

**Lead.** Have a keeper's status say what it has stored, and demand that too.

**Test,** expected to fail:
[`w731_a_hold_counts_on_a_keeper_whose_disk_hangs.py`](../../bug-tests/open/w731_a_hold_counts_on_a_keeper_whose_disk_hangs.py).
