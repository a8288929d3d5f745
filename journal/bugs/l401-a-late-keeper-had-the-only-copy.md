# L401: the voters went on without a late keeper that had the only copy

**Status: fixed.** Found by a test of keepers on real processes. Release 0.2 has it.

**How it showed.** After a blackout, three voters and one keeper had dropped a write. The other keeper booted 20 s late, and the write was given up in silence.

**Cause.** The wait ended once four disks of a quorum had answered, since no outage of three takes those. A blackout does. The oracle and the model excused it by the same argument.

**Fix.** Every keeper that a majority may have used is awaited. After a blackout that holds even if another keeper vouches. A certain loss is reported without that wait.

**Cost.** A keeper that dies for good in a blackout of the voters makes `caulk recover` necessary, as a voter does.

**Tests.** Scripts `keepers/a_blackout_waits_for_*`. Planted bug `one-keeper-answers-for-both`. Model `FourDisksSuffice`.
