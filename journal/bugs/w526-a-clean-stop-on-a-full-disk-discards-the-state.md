# W526: a clean stop on a full disk discards the last copy of the state

**Status: fixed.** A test of outages on real processes found it.

**How it shows.** An old entry is ruined on all three disks, so only memory has its effect. The disks are full. The members get SIGTERM, and room is
made 5 s later. They exit at once, and `caulk recover` must give up every later write.

**Cause.** `wait_until_saved` (`server/src/serve.rs`) stops waiting as soon as the disk is full. The shipped units also kill a member 10 s after
SIGTERM, although it means to wait for a minute.

**Fix.** The stop waits on a full disk too. While a loss is reported it has no limit: only a second signal ends it, and systemd is asked for more
time. The shipped units and pods allow 90 s.

**Cost.** Such a stop hangs until a person makes room. Kubernetes still kills the member after 90 s.

**Test.** [`w526_a_clean_stop_on_a_full_disk_discards_the_state`](../../bug-tests/fixed/w526_a_clean_stop_on_a_full_disk_discards_the_state.py).
