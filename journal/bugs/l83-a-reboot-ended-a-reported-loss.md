# L83: a reboot ended a loss that had been reported

**Status: fixed.** Usual seed 1397 of the simulator found it. The fix works in either version.

**How it showed.** Every disk dropped some commits ([K1](k01-every-disk-drops-a-write.md)). One member had passed them on to a client, so the cluster reported a loss. Seconds later that member lost power, and the cluster went on by itself, without those writes.

**Cause.** Only the machine's memory had the commit that was passed on.

**Fix.** Each save of the metadata has it too, in its padding. A member that tells a survey of a commit which its log lacks saves soon.
One whose disk takes no writes at all still forgets at a reboot. So does one that was restarted between passing the commit on and its next save.

**Test.** Script `memos/a_reboot_does_not_end_a_reported_loss`. Planted bug `a-reboot-ends-a-loss`.
