# L153: with strict recovery, a write that rested on keepers was lost in silence

**Status: fixed.** A check from outside found it, on real processes. No release has it.

**How it showed.** Two voters were cut off, and kept their power. The other three committed with both keepers for a second. Those five lost power, and dropped that second.
By default the cluster reported a possible loss. With `--strict-recovery` it resumed, without some 350 acknowledged revisions.

**Cause.** After a blackout, such a loss is reported only if a disk shows that keepers were in use. Strict recovery believes no disk, so to it the outage of any majority is a blackout.

**Fix.** At first, a blackout was judged for this report as without that flag. Since [L170](l170-a-survivors-reboot-hid-a-loss-on-keepers.md), any voter that has kept its power is
reason enough, under every setting.

**Test.** The script `keepers/strict_recovery_reports_no_less`, and the planted bug `strict-hides-what-was-kept`. Model `StrictHidesKept`.

**Since [L400](l400-a-staggered-blackout-lost-kept-writes.md)** a blackout is reported whenever no keeper vouches. The planted bugs and the model's variants that only widened the exception went with it.
