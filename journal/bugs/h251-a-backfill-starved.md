# H251: a wiped member's backfill starved

**Status: fixed.** Found by rack seeds 10247 and 911001306.

**How it showed.** A wiped member served as soon as it had the state, and 30 s later still lacked some of the older log. Writes went on, but that log had one copy fewer.

**Cause.** Each of its fetches waited for the budget among the machine's checkpoints. Both seeds make that wait up to eight election timeouts.

**Fix.** After 10 s, and once its state is loaded, a backfill goes ahead of checkpoints. They keep their 12% of the budget.

**Not chosen.** At a repair's priority it would go ahead of the other nodes' loading, and cut into the clients' burst after an outage. Ending the simulator's delay with its other faults would have made the test looser.

**Tried, and not kept.** The segments of one fetch shared a sync of the directory. That saves a third of the syncs with segments of 2 kB, and nothing with real ones, which are larger than a fetch.

**What is left.** A segment costs three syncs. So with segments of 2 kB and syncs of up to 31 ms, as in the second seed, a log of over about 1 MB cannot be fetched in the simulator's 30 s. That seed passes now, and the first
had come to take another course before the fix.

**Test.** Script `catching_up/a_backfill_gets_past_late_checkpoints`. Planted bug `a-backfill-always-yields`.
