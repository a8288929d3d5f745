# H82: a repair without room opened the disk over and over

**Status: fixed.** It had been suspected from reading the code.

**How it showed.** A node with a full disk had lost segments. It opened its disk, took a target, found no room, and closed the disk, 14 times in 20 s in the simulator. Each opening reads the newest part of the log,
and begins a recovery that its peers must heed. In between it answered nobody, though it may have the last copy of an entry.

**Cause.** Consensus cannot refuse a write that it has asked for, so a failed one closes the disk. The next opening knew nothing of that, and did the same.

**Fix.** After such a failure, a node that is not serving stays open and pauses its repair. It answers surveys and hands out entries, heeds no other message, and says that its disk is full. It goes on
when a segment's worth has been freed, or after 5 s, since a quota may not show.

**Cost.** If less than that is freed, or it does not show, the repair goes on up to 5 s later.

**Test.** Script `regressions/a_repair_without_room_pauses`.
