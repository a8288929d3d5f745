# H1503: a new segment made one write pass for two

**Status: fixed.** The simulator found it, in `blackout` seed 8000390023 of commit 922b23c7. Release 0.3 has it.

**How it showed.** All five lost power on honest disks, and the leader's last write was torn. The cluster reported a possible loss of entries that nobody else had been sent, and needed `caulk recover`.

**Cause.** A leader marks the first entry of each write, so an intact mark shows that all before it was synced. A batch was dated first, and room was made for it afterwards. If no segment was ready, that synced, and
so began a new write. A second batch of the same step was then marked too, though both went into one write. A tear that took the first and left the second looked like a dropped sync.

**Fix.** A batch is dated once its room has been made.

**Cost.** None.

**Test:** [`a_new_segment_begins_no_second_write`](../../crates/sim/scripts/regressions/a_new_segment_begins_no_second_write). The oracle now checks in every step that a leader marks no more entries than it makes writes.
That failed five of the first thirty `blackout` seeds before the fix, where the false report had shown in one of 440.
