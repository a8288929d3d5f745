# One protocol: the rules of versions 1 and 2 are deleted

**Problem.** Release 0.3 could run a cluster at any of three versions. So it had permits beside rosters, a conversion between them, keepers with and without
gates, and rules by which newer members held older ones back after a blackout. Each change to recovery had to be right for all three.

**How we knew.** Five open bugs lay only in those rules (L969, W795, W1025, W1113 and H1115), and each fix of one had caused the next: L521, L734, H1115.
A third of the simulator's usual seeds began at an old version, 57 scripts and 13 programs ran one, and CI built two old releases.

## Options

| Option | What was seen |
|---|---|
| Keep all three | L969 and W795 have no fix while a member of 0.1 may run |
| Drop them, and have old clusters restore a backup | Keys and leases are kept, but history and receipts are lost |
| Drop them, and have old clusters upgrade through 0.3 | It works, and needs no code. But data would open only with a program that is no longer kept up |
| **Drop their rules, keep their readers, and migrate in place** | A prototype added 190 lines and removed 1,031. Ten of eleven clusters that the real 0.1 and 0.2 had written took writes within 3 s. The eleventh had lost its voters and keepers together, and reported that (H831) |

**Decision.** The last, and the third stays open too. A directory is raised to version 3, records of version 1 are read as void, and a leader's first entry
raises the configuration. [R15](../docs/internals/versions.md) has what is still read. New formats go into version 4.

## What we guessed wrong

- **That version 3 never has the forms of version 1.** Release 0.3 converts a node's records only once it is proven or they are void, so it can send the old form at
  version 3. The prototype could no longer read that as JSON, which is how `caulk recover` gets it.
- **That a restore could simply raise the version.** A member of 0.3 would have begun beside it with another state
  ([W1481](bugs/w1481-two-releases-restore-an-old-backup-together.md)).
- **That W1265 would go.** It is about any `finalize`, and shows again from version 3 to 4.
- **That the scripts only happened to use an old version.** Most passed unchanged, or had a twin at version 3. But eight keeper scripts showed that no write is slow when voters fail, which
  was true only without gates. Five show the same now that holds open the gates first. The other three are a rack's outage, in which the gates are shut: the first write took
  2.1 to 5.1 s, where it had taken under 0.2 to 3 s. That is the price of [the gate](the-keepers-gate.md), and is not new.
- **That the unit tests covered version 3.** Those of storage and consensus ran at version 1, the default. So no directory, memo or message was pinned at version 3, and the test that a second start
  concludes the same never saw stamps or a torn end. It then found one difference, which is harmless: a lone member's first start cuts a torn end.

## The model

Its first four protocols had permits, and 81 of its counterexamples weakened those. All now have rosters. The variants from `Roster` on have the same schedules as before.

- 27 variants went: those of permits and away records, whose like `Roster` already had, the alternative `OneLiar`, and `Next`, which is now the base.
- The rest were searched for again, and all but one were found. The rarest took 293,482 schedules. `ObeyStale` survived 112,000. It had failed only under base rules that had no epochs.
- The base had passed 20 million schedules with permits, and `Next` 600,000. With rosters it has passed 40,000 so far, beside the long runs of `Roster`, which has all its rules.
- `HonestDisks` failed a liveness check at seed 5,150. A disk that is trusted at its boot kept a flag that only a recovery cleared, and the checker waited for that. Such a boot now clears it.

## What was kept

- The readers of everything that was stored, and the places of variants in messages.
- Two small rules that were written so that a voter of 0.2 would report a loss: a voter without a leader notes that it may be *on keepers*, and the first commit after a leap does without them. They only
  add reports or waits. Whether strict recovery needs them was not settled, so they stay.
- The checksum by which a restored directory bars release 0.1.
