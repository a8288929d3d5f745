# W4: two clients held one lock

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A client gave up a Lock call at its deadline, and called again with the same lease. It was told that it held
the lock, and so was the next waiter. That happened to 1 holder in 478, with no fault. Campaign shares the code.

**Cause.** The clean-up after the first call read whether somebody was ahead, and deleted the key in a second step. The holder
could unlock in between. It also deleted the key if that read failed, so a repeated call by a holder could free its lock. And
where it won the race, the retry was told that its session had expired.

**Fix.** The clean-up is one transaction, which deletes the key only if an older one is still in the queue. Nobody ever gets ahead
of a place, so such a key has never been reported as the holder's, on any node. It also demands that the key has not been written
since this call wrote it. A retry writes a waiting key again, and so takes it over; a call that has already been given up takes
nothing over.

**Cost.** A retry that finds its key waiting makes one more read and one more write. A call that is given up just as it reaches
the front keeps the lock until Unlock or the end of its lease, as before. While writes are slow, the clean-up may get in before the retry, which then joins at the back. Of two calls that wait at once with one lease, giving up
the later still fails the earlier, as in etcd.

**Test.** `api/queue_tests.rs` in `caulk-server` tries 256 orders of two nodes' requests, for both services, with reads that fail
and that do not.
