# H4: a member that was away filled its disk, and then the others'

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A member whose disk had room for one log, and not for two, was away until the log was trimmed past it. It never
served again. And a member that had no room asked for the log again and again, until its peers' disks were full too and writes
stopped.

**Cause.** It kept its obsolete log until a new checkpoint had aged, and fetched the new log meanwhile. Each request renewed its
pins, which lapsed only after `--pin-bytes`, whatever room there was.

**Fix.** Both are in [R9](../../docs/internals/protocol-history.md#r9-trimming-and-pins), with the argument.

- A node that is short of room deletes the log before its chain's start without waiting for a checkpoint of its own. That alone was
  not enough. The deletion waits for the resting copy of the metadata, which takes W. A quick fetch filled the disk first, the failed
  write closed it, and each opening began the wait again. So fetches now wait for that deletion, if they might not fit.
- A pin keeps no more log than the disk has free.

[The runbook](../../docs/operating/deploying.md#disk-space) states the space within which a member is repaired.

**Cost.** On a tight disk a repair begins about 3 s later. A member on a tight disk no longer keeps trimmed entries that would help
if every newer checkpoint were lost. Where peers are short of room, a slow member begins again sooner.

**Tests.** Scripts [`a_disk_with_room_for_one_log`](../../crates/sim/scripts/catching_up/a_disk_with_room_for_one_log) and
[`a_full_member_fills_no_other_disk`](../../crates/sim/scripts/catching_up/a_full_member_fills_no_other_disk), and on real processes
[`h04_one_full_member_fills_the_disks_of_the_others.py`](../../bug-tests/fixed/h04_one_full_member_fills_the_disks_of_the_others.py).
