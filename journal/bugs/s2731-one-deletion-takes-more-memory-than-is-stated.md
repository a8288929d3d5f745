# S2731: one deletion took more memory than is stated

**Status: fixed.** A test of the system's limits found it, at 5d6fa5e9.

**How it showed.** On links of 1 Gbit/s, one call deleted 128 MB of keys' names, and nobody watched or listed. With a quota of 256 MiB, a node is said to need 832 MiB. The leader of five went from about 270 MiB to about 1,000,
and to 1,279 with keepers and slower links.

**Cause.** Each peer's message was a whole copy of the entry, and all were alive until they were sent.

**Fix.** From version 5 no entry is that large, since the names go into [a preface](../prefaces.md). The members now take at most 678 MiB. That page has the costs.

**Test.** [`s2731_one_deletion_takes_more_memory_than_is_stated`](../../bug-tests/fixed/s2731_one_deletion_takes_more_memory_than_is_stated.py).
