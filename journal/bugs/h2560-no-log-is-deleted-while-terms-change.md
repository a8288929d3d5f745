# H2560: no log is deleted while terms or trios keep changing

**Status: fixed.** A test of storage on five real nodes found it.

**How it showed.** One voter was dead, and another stalled for 1.3 s in every 2.8. The three healthy disks had 100 MB where 70 were stated. They filled up, and puts got
"database space exceeded". So did all five when the leader was moved or killed every 2 s. Nothing was lost.

**Cause.** A segment is deleted only once no copy of the metadata names it. The resting copies were refreshed only after 2.7 s without a full save, and each full save
let the oldest copy rest again. So that copy was never written, and kept all the log.

**Fix.** W after a full save, each copy that still names log which that save gave up is rewritten. [The design](../deleting-through-restarts.md) has the alternatives.
The healthy disks now hold at most 45 MB in the same test.

**Cost.** If terms change again within that W, all four copies have been written recently, and a disk that drops syncs could tear them all. That happens once for each trim, and only
while terms keep changing. A new roster has always had the same cost.

**Tests.** `trimming/h2560_deleting_goes_on_while_terms_or_trios_change`, and `a_deletion_waits_until_a_full_save_has_aged_over_however_many_runs`.
