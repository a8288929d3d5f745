# L1570: a look that failed passed for a catch

**Status: fixed.** Found by a second reader, and staged on real processes. No release has it.

**How it showed.** One of three members on an honest disk could open no file for 2.5 s. Seconds later all three were on record for dropping syncs, and the next honest blackout needed `caulk recover`. No write was lost.

**Cause.** The server opens `drops-syncs` every second, and took any error but "not found" for a damaged file. A process that is out of descriptors gets its error before the name is looked up.

**Fix.** A file counts only if its name is there, and a look that fails for want of descriptors or memory shows nothing. Nor does the server remove a file that no look has seen yet, which could forget a true catch.

**Tests.** `a_directory_that_cannot_be_read_is_no_catch` and `a_catch_that_no_look_has_seen_is_not_tidied_away`, in `host/disk_record/tests.rs`.
