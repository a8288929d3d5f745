# H89: many leases that ran out together ended late

**Status: fixed.** A test of the clients found it.

**How it showed.** Two of five died, and the election restarted 100,000 leases of 30 s at once. The last ended after 45 s, where 36 s is promised.

**Cause.** A batch ended at most 64 leases. While only three members run, a batch is never committed in time for the next, so they are about 10 ms apart.

**Fix.** Once a lease has waited a quarter of an election timeout for its turn, a batch takes 2,048. The last of those 100,000 then ended after 31.2 s (one run, on a busy machine).

**Cost.** Writes wait behind such batches while the backlog lasts. That was not measured. Ending a lease is still work, so enough of them at once will still be late.

**Test.** The script `leases/many_leases_end_in_time_while_commits_age`.
