# H854: a stamp in a batch of version 1 blamed honest disks

**Status: fixed.** Usual seed 8500284 found it, once the simulator checked that no honest disk is caught. No release has it.

**How it showed.** A blackout just after an upgrade from 0.1 was finalized made a disk seem to have dropped entries that it never had. Two such can cause a needless report.

**Cause.** A batch that was begun at version 1 and finished at version 3 got a stamp. Version 1 marks every entry as the first of its write, so each counted the stamp's
distance from its own start.

**Fix.** Only a batch that is begun at version 3 has a stamp. That costs nothing.

**Test.** `a_batch_that_was_begun_before_version_3_has_no_stamp` in `crates/storage`.
