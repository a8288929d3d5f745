# W443: a dead holder's lease began again whenever the leader gave up a batch

**Status: fixed.** A test of the API found it.

**How it showed.** A lease of 8 s is renewed once. Members are added and removed while the leader builds batches in the background. The lease
was alive after 32 s, in the same term.

**Cause.** A leader that gives up a batch makes its speculative store afresh, and repeats the renewals that have no entry. Each counted from its own
reading or the store's clock, whichever was later, and in a fresh store that is the present.

**Fix.** Such a renewal counts from its own reading alone, so repeating it gives the deadline that was promised. To keep the deadline in place of the
reading would be wrong for an id that is revoked, and granted again for less time.

**Cost.** None.

**Tests.** Script `leases/a_batch_that_is_given_up_renews_no_lease`. After each step of a leader, the simulator checks that no deadline has moved unless
that leader made a renewal (`countdowns.rs`). The planted bug is `fresh-store-renews-leases`.
