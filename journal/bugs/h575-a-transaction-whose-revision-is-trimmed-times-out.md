# H575: a transaction whose revision is trimmed times out

**Status: open.** Found by a check of clients' records against the promises.

**How it shows.** A transaction that writes, and reads at an old revision, times out after 13 s if the log is
trimmed past that revision while it waits.

**Cause.** `BatchBuilder::execute` seeks the view before it runs the command again, so a parked write never comes
back to `check_readable`.

**Lead.** Check that the revision is readable before seeking its view again.

**Test,** expected to fail: [`h575_a_transaction_whose_revision_is_trimmed_times_out.py`](../../bug-tests/open/h575_a_transaction_whose_revision_is_trimmed_times_out.py).
