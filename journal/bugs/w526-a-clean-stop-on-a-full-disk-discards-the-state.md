# W526: a clean stop on a full disk discards the last copy of the state

**Status: open.** A test of outages on real processes found it.

**How it shows.** An old entry is ruined on all three disks, so only memory has its effect. The disks are full. The members get SIGTERM, and room is
made 5 s later. They exit at once, and `caulk recover` must give up every later write.

**Cause.** `wait_until_saved` (`server/src/serve.rs`) stops waiting as soon as the disk is full. The shipped units also kill a member 10 s after
SIGTERM, although it means to wait for a minute.

**Lead.** Wait on a full disk too, and give the units as long as the stop takes.

**Test,** expected to fail: [`w526_a_clean_stop_on_a_full_disk_discards_the_state`](../../bug-tests/open/w526_a_clean_stop_on_a_full_disk_discards_the_state.py).
