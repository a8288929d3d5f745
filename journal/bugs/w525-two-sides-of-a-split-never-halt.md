# W525: two sides of a split never halt if they do not list each other

**Status: fixed.** A test of outages on real processes found it.

**How it showed.** n1 and n2 are frozen. n3's disk and two empty ones are recovered at new addresses. Against the runbook, n1 and n2 then run again.
Both sides take writes under one cluster id, on a network that joins them.

**Cause.** Each side calls only its own members. The recovered side never tells the addresses that it replaced of its era.

**Tried, and undone.** Each member that saw the recovery called the replaced voters' addresses once a second, on a lane of its own, and kept them in
`peer-hints`. It showed the new era's first card. A node that still had a leader in an earlier era halted on that. The test below passed, but:

- One machine left over from a trial on copies halted every live member ([H820](h820-a-leftover-of-a-trial-halts-the-live-cluster.md)). Calling only
  while the new cluster had a leader cured that, but not the case of a whole trial cluster within reach of the live one.
- Even then it reopened S33: a stranger's recovery of an old image halted a real member. That needs no mistake of the operator's, so it is worse than
  this bug.
- Only members that kept a disk knew the replaced addresses. Once that disk was replaced, both sides took writes again.

**Fix.** The first attempt took the caller's word. But the old side has evidence of its own: a real recovery takes disks *out* of the old history, and one on copies leaves
the originals in it. So the recovery records its *donors*, the voters whose data it used, with how far each one's log reached. That and the replaced addresses are
in the configuration, where every later member finds them. Each member that has a leader shows them at those addresses once a second. A node there halts only if all this holds:

- It has a leader, in an era that is both lower and earlier.
- It still has each donor's directory on record, is not in touch with any, and knows of no commit that aged on one beyond what the recovery saw.
- The caller could have passed for a member, or has the old history's newest secret.
- An administrator made the recovery, if authentication has ever been on.

The halt is R7's, so it outlasts a restart, keeps every write, and ends with `caulk recover`.

**Cost.** A field in the configuration and a lane, at version 3. Each replaced address is called for good, unless it becomes a member again. A recovery on a copy still halts the live
cluster if it runs within reach, the original is down, and nothing has aged on that since the copy: the evidence is then that of a real one. Under `--fsync-window 0` nobody
tracks what has aged, so any copy will do. What is left is [W790](w790-a-replaced-majority-serves-until-it-is-called.md).

**Tests.** [`w525_two_sides_of_a_split_never_halt`](../../bug-tests/fixed/w525_two_sides_of_a_split_never_halt.py),
[`h820_a_running_trial_halts_the_live_cluster`](../../bug-tests/fixed/h820_a_running_trial_halts_the_live_cluster.py) and `a_history_gives_way_only_to_an_era_that_has_taken_its_voters`.
