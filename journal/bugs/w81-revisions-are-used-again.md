# W81: the revisions of writes that every disk had dropped were used again

**Status: fixed.** The fix needs version 2. A review of 778d5a8a found it.

**How it showed.** Five disks dropped their last ten writes in a blackout ([K1](k01-every-disk-drops-a-write.md)). The next ten got the same revisions. A guard
on a lost revision then held against another value, and a resumed watch missed ten events.

**Cause.** We had taken all of K1 for a limit. The loss cannot be seen, but the recovery knows when it cannot rule one out.

**Fix.** The revision then [leaves a gap](../revision-gaps.md).

**Cost.** A new kind of entry, and a longer first chunk of a checkpoint. Revisions are not consecutive across a blackout, or across a lone voter's reboot.

The rest is open, as [W795](w795-revisions-repeat-until-an-upgrade-is-finalized.md).

**Test.** Scripts `revisions/*`, `revisions_that_all_five_disks_dropped_are_not_used_again`, and `crates/kv/tests/store/gaps.rs`. The simulator goes on after a lost write
that it excuses, and fails on a revision that is used again.
