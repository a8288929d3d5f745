# Open faults of 0.5 that have no test

Tests of the fixes showed these on real processes. Each takes minutes to stage, and time ran out before a program was written for it.

## Thousands of holes on every disk

If all five disks have thousands of damaged entries, each at other places, a repair fetches one hole in each round trip. No write is taken until it has come far enough, and nothing is lost.
With 19,000 holes on each, no write was taken within 150 s. [Each round trip has since become cheaper](../sets-of-ranges.md#what-is-left), but there are as many, and no later time is recorded. A request that names many holes would cure it.

## A member that has jumped fetches an older checkpoint, and waits

Two members jump under `--recovery-budget 10KB`, all five are killed, and those two return just before a third that has the state. In 3 of 12 rounds one of the two said that it waited for the absent, and no write was taken in the 12 to 25 s that were watched. Nothing was lost.

The likely cause is in its log. Alone with its fellow, it found no source for the checkpoint that it was fetching, and took on the fellow's older one. `Log::is_only_behind` counts an unfinished checkpoint from before the jump as damage,
so it was no longer excused. The lead is to remember, also across a start, that the disk has never had that one. 25 variants of a script did not stage it, and it was not tried without the small budget.

## A missing checkpoint is repaired without a word

If a stopped member's newest checkpoint is deleted, it fetches or writes another, but logs no warning, and `caulk_damage_found_total` stays 0. A flipped byte in the same file is reported. Release 0.4 does the same.

## Disks that fill during a preface

Three disks had about 25 MB of room when a deletion of 60 MB of names began its [preface](../prefaces.md). In 2 of 28 runs, small deletions then hung and a dead holder's lock stayed, until room was made. Disks that are full beforehand get no preface, and pass.
Probably parts are in the leader's log before it hears that its followers are full, and all later entries queue behind them. The lead is to begin a preface only if a majority have room for all of it.
