# H2602: the scrubber read one long hole again and again, past its budget

**Status: fixed.** A test of heavy damage found it.

**How it showed.** With 500 MB of old log zeroed and `--recovery-budget 100MB`, a member read 9.3 GB in under 30 s.

**Cause.** A check follows a hole to both its ends. The scrubber then moved on by one unit, met the same hole, and followed it again. It paid only for the unit.

**Fix.** It goes on from beyond the hole, and pays for all of it. The same story now reads 2.2 GB in 24 s, the fetched log included.

**Cost.** None. The node's own thread still reads the hole once more to confirm it, outside the budget. That step is as long as the disk needs for the hole.

**Test.** `h2602_a_zeroed_stretch_is_not_read_again_for_each_unit_of_it`.
