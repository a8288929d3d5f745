# H7: after a clean shutdown, four wait for the fifth

**Status: open.**

**How it shows.** Five idle nodes are stopped with SIGTERM, and their machines are rebooted some time later. One does not
return, and the other four wait for ever.

**Cause.** Nothing on a disk tells a clean stop from a power loss.

**Lead.** Once its last promise has aged, a stopping node saves a mark. A start that finds the mark, and a whole log, is proven,
and promises nothing until the mark's removal has aged. That needs checking in the model. That has not been tried.

**Test,** expected to fail:
[`h07_one_machine_is_missing_after_a_clean_shutdown.py`](../../bug-tests/open/h07_one_machine_is_missing_after_a_clean_shutdown.py).
