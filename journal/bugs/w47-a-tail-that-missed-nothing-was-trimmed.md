# W47: a tail that had missed nothing was told that its records were trimmed

**Status: fixed.** A test of the clients found it.

**How it showed.** `caulk log tail` had printed every record. More than `--retain-bytes` of keys were written, and its node was restarted.
It reconnected, said that records had been trimmed, and ended. Nobody could tell that from a real loss of records.

**Cause.** The node moved the tail's place past entries that are no records, but told the client of it only with the next record.

**Fix.** A page is sent whenever the place has moved, even if it is empty.

**Cost.** While only keys are written, a tail gets an empty page in each third of `--request-timeout`.

**Test.** [`w47_a_tail_resumes_from_a_trimmed_place`](../../bug-tests/fixed/w47_a_tail_resumes_from_a_trimmed_place.py).
