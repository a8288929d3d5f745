# L2441: a keeper was deaf to voters that had dropped an era

**Status: fixed.** A test of keepers and blackouts on real processes found it, at 5d6fa5e9.

**How it showed.** The power failed within 2 s of a plan of `caulk recover` being applied, and the voters dropped that. The backstop answered nobody, and the next run gave up 21 to 43 writes that it held.

**Cause.** A keeper saves a new era as soon as one voter names it. It ignored every message of an earlier era, and never told of its own.

**Fix.** Until a commit of the new era has aged, the keeper answers such a message with its forced recovery. A voter takes that only if it has no leader, and no entry from after the plan was made. `crates/model/src/kept_eras.rs` searches the rule.

The first fix also asked that the voter be fenced. It passed its script, and failed on real processes, where the voters had dropped their fences too.

**Cost.** None. The second blackout may need a second recovery, which keeps every write.

**What is left.** If the voters drop the era and go on without the keeper, it stays deaf until the next recovery, or until it is given an empty directory. The leader gives it up, and `caulk status` calls it silent.
That takes `--after-blackout resume`, since otherwise the second blackout ends in another recovery. Every voter must have been present, or their fences would have aged. And the keeper must be out of reach and in no roster, or the survey would wait for it, and hear of the era.
An attempt to stage it ended in that wait. The keeper could leave an era in which no leader has reached it, and pass for blank. That was not built, because an old leader that still runs could then make it release entries that the recovery has yet to fetch.

**Test.** The script `l2441_voters_that_drop_an_era_hear_of_it_from_their_backstop`, and the planted bug `a-keeper-hides-its-era`.
