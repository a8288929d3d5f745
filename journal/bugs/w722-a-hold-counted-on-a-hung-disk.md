# W722: a hold counted on a voter whose disk hung

**Status: fixed.** Found by a test of the fleet's tools.

**How it showed.** In a quiet cluster of three, one disk hung. `caulk fleet hold` called another voter's machine safe to stop, and stopping
it stopped the cluster.

**Cause.** A voter says that it counts until it has lagged for a while, and the hold's own lease was the first write.

**Fix.** The proof of [W562](w562-a-hold-counts-on-voters-that-are-cut-apart.md).

Reading that code also showed that a long move revoked, at its end, every id that it had ever held. An operator may since have taken one
that had run out. A move now ends each hold as it takes the next. That part has no test, since it takes two minutes to stage.

**Test.** [`w722_a_hold_counts_on_a_voter_whose_disk_hangs.py`](../../bug-tests/fixed/w722_a_hold_counts_on_a_voter_whose_disk_hangs.py).

**It came back once,** when writes moved to their own thread: for a quarter of a second, `last_index` counted an entry whose write hung. The status now shows only what has been written.
