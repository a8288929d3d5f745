# L2446: a backstop whose end was damaged denied the writes that it had lost

**Status: fixed.** A record of clients under faults found it, at 5d6fa5e9.

**How it showed.** The voters dropped a write in a blackout, and the backstop's last blocks were zeroed. The write vanished with no report in 4 of 4 runs.

**Cause.** Only the entries themselves showed how far the keeper had synced, so a shelf that had lost its end looked whole.

**Fix.** From version 5, each shelf of a power-safe keeper has a head that names its newest entry, and the state names the newest shelf. A directory that finds no intact head there takes a new id, and so is no backstop until it is appointed again. [The design](../a-whole-backstop.md) has the options.

**Cost.** One more block is written before each sync, and the state is saved twice for each shelf of 4 MiB. If a power cut garbles the whole of that block, a blackout needs a person.

**Test.** The two scripts `l2446_*`, the storage test `whatever_one_file_loses_a_power_safe_disk_shows_its_end_or_says_that_it_cannot`, and the planted bugs `a-head-names-no-entry` and `a-lost-end-keeps-its-directory`.
