# H1292: a fetch fills the disk before old log is deleted

**Status: fixed.** A test of [H1041](h1041-new-log-crowds-out-a-fetched-checkpoint.md)'s fix found it, on five real nodes with the stated disks, in two runs of four.

**How it showed.** A member restarted under load, filled its disk, and stayed out of service after the load had ended. Nothing was lost.

**Cause.** Most of its log was below both the trim point and its own checkpoint, or from before a jump. That is deleted only some W after a target is taken.
But it fetched what it had missed at once. Fetched entries cannot be refused, so they took the reserve, and then closed the disk. Each later opening
needed a segment for the end of its target, and found no room. Fetches waited for a deletion only if a jump had left a gap between the segments.

**Fix.** They wait for any deletion that time alone will bring, if the repair needs new segments and may not fit. A peer can pin that log,
so the wait ends after five W and an election timeout. With 20 sizes of disk and two lengths of absence, the script's member was stuck in 10 cases, and now in none.

**Cost.** On a nearly full disk, a repair that would have fitted can begin up to 11 s later by default. In the second script it takes 11 s, and took 2.7.
Why that one waits to the end was not traced.

Restarts during the wait could still use up the room, which was part of [H1161](h1161-an-old-checkpoint-keeps-a-full-disk-full.md).

**Tests.** `catching_up/h1292_a_fetch_waits_for_trimmed_log_to_be_deleted` and `catching_up/h1292_a_fetch_does_not_wait_for_a_deletion_for_ever`.
