# H575: a transaction whose revision was trimmed timed out

**Status: fixed.** Found by a check of clients' records against the promises.

**How it showed.** A transaction that writes, and reads at an old revision, timed out after 13 s if the log was trimmed past that revision
while it waited.

**Cause.** `BatchBuilder::execute` sought the view before it ran the command again, so a parked write never came back to `check_readable`.

**Fix.** It seeks a view only of a revision that can still be read.

**Cost.** None.

**Tests.** Script `trimming/a_waiting_transaction_is_told_of_a_trim`.
