# H873: a disk filled after `recover` had planned

**Status: fixed.** The fix of [H95](h95-recover-keeps-more-log-than-fits.md) left it, as its author noted.

**How it showed.** A plan kept the log before a lost entry, and most members then turned out to have no room for it. No write was taken until space was freed, and a second run
with `--accept-few-copies` was refused. Nothing was lost.

**Cause.** Members that lack room counted as repairing.

**Fix.** Each member says whether it lacks room. If too few voters are left for a majority, and there is log before a gap to give up, a run with `--accept-few-copies` goes on.
Without that flag it changes nothing and names both ways on, since those members need no second recovery once they are given room.

**Test.** The script `forced_recovery/h873_a_second_run_makes_room`.
