# L1000: an honest keeper showed no loss

**Status: fixed.** Found by sorting the silent losses of the simulator's `ragged` seeds with keepers.

**How it showed.** Every voter dropped a write in a blackout. A keeper's disk dropped nothing, and yet the cluster went on in silence. These are the 17 losses in seeds 0 to 199 at 91402f91:

| What the voters' disks showed | Seeds | With an honest keeper |
|---|---|---|
| All that had run ended within one write of each other | 10 | 7 |
| Uneven ends, but no stamp that catches any | 2 | 1 |
| Uneven ends before version 3, which has the stamps | 3 | 0 |
| One of three was caught, and the other two agreed | 2 | 0 |

The first three rows are byte for byte an honest blackout, and the last is one with a single bad disk. Those must need no person, so nothing on the disks allowed a report.
None of these commits had rested on keepers.

**Cause.** A keeper heard of the commit each half second, and saved it 2 s later. So its disk was always further behind than a voter's can fall.

**Fix.** From version 3 a leader tells of a new commit within 100 ms, and the keeper syncs it at once. That goes into a file of its own, since a disk that drops syncs could otherwise tear both
copies of the state. The survey needed no change. The same 200 seeds then had 2 silent losses in one build, and 10 in the next, of which 8 count against the ceiling of 16.
In 1,500 fresh seeds there were 59, or 3.9%, where there had been about 4.8%. So that sample was unusually rich in honest keepers. What is left is [K1](k01-every-disk-drops-a-write.md).

**Cost.** Under load a keeper gets ten messages a second, and not two, and syncs a block for each. An idle one does no more than before.

**Tests.** Script `drops/an_honest_keeper_shows_what_every_voter_dropped`. Planted bugs `a-keeper-hears-of-commits-late` and `a-keeper-ignores-its-saved-commit`.
