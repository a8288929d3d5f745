# H106: after a blackout, one full disk kept four whole members waiting

**Status: fixed.** Found by a test of the core.

**How it showed.** All five lost power, and returned. One had lost a copy of its metadata, or had 300 flipped bits, and something else had filled its
disk. The other four waited for it until a person made room. With the same disk mounted read-only, they went on in 2 s.

**Cause.** Its start's first save needed new blocks, so every opening of the disk failed, and the node answered no survey.

**Fix.** If an attempt to open the disk finds no room, the node answers surveys and fetches as one with [a read-only disk](h18-a-read-only-disk.md) does, through a
view of the disk that refuses every change. Some of the attempt's writes may have landed, so the disk is read afresh after each. Its peers thus see nothing that they could not
see before: a node that crashed in its start, and came back read-only. It is silent wherever that one would be, and while it knows of
[damage that a start would not find](w75-found-damage-was-forgotten.md). It still [needs room](k11-no-room-for-a-repair.md) to be repaired.

**Cost.** While it answers, the node tries to write only when more of the disk is free, or every 5 s. So room that does not show, as under a quota, is noticed up to 5 s later.
Each attempt is followed by a search of the disk, and ends the fetches that were being served, which the peers then ask for again.

**Test.** Scripts `read_only/a_blackout_ends_beside_a_full_disk_that_cannot_save` and `read_only/a_full_disk_that_cannot_save_promises_nothing`.
