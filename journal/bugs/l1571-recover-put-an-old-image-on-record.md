# L1571: `recover` put an old image on record

**Status: fixed.** Found by a second reader, and staged on real processes. No release has it.

**How it showed.** One voter was dead after a blackout, and another ran on an image that was 16 s old, put back in place. `caulk recover` put that disk on record for dropping syncs, and so every node on it. No write was lost.

**Cause.** A survey first sets aside the disks that lack what had aged on them. The command, which [now catches disks too](l1407-recover-without-a-dead-voter-forgot-caught-disks.md), was not told what had aged.

**Fix.** The members' reports say so, and the command applies the survey's test.

**Cost.** A member that runs 0.3 does not say. If all do, none goes on record anyway.

**Tests.** Script `drops/recover_puts_no_old_image_on_record`. Planted bug `recover-catches-an-image`.
