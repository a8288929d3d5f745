# What a refusal keeps, and when it comes

**The problem.** Five blackouts lost writes in silence where the manual promised a report (L1401 to L1405), and one report ended beside a lost
write (K1001). Four were staged on real processes, and each is now a script. The simulator had excused them all as [K1](bugs/k01-every-disk-drops-a-write.md).
No fix was allowed to stop a rack's return, or a blackout on honest disks that were never caught. None needs a new byte, so all work at version 3.

## Who shows the end ([L1401](bugs/l1401-a-voter-that-went-dark-first-vouched-for-the-end.md))

| Option | Verdict |
|---|---|
| Correct the manual | The loss stays silent under load, with very unequal drops |
| The second disk must have the newest commit that any metadata names | Not built. [The prototype](stamps.md) left 62 of 100 short drops silent, against 13 |
| **It must have every known commit, also those that only stamps name** | Chosen. It deletes the rule about aged commits, and only applies once two disks are caught |

Three bad disks beside an honest laggard leave the same logs as four bad ones, so the price is needless reports.

## When a disk goes on record ([L1402](bugs/l1402-recover-forgot-the-disks-that-were-caught.md)), and when that counts ([L1403](bugs/l1403-a-saved-target-hid-the-record.md))

| Option | Verdict |
|---|---|
| Catch it when `caulk recover` fences it | Built, and caught nobody. The node opens its disk afresh just before, and has no answers |
| Catch it at any verdict | Three caught now and one caught earlier would need a person whenever a voter boots late |
| Catch it at a wait for a missing disk too | Built, and taken out. The node soon opens its disk again, and the record then counted against the same outage. That refused 1 of about 900 `ragged` seeds with keepers needlessly. A process now also carries over that it was not on record |
| **Catch it at a report** | Chosen. We wrongly thought that enough: a dead voter is the usual reason for `caulk recover`, and the survey then only waits |
| **Have `caulk recover` tell it too** | Added for that case ([L1407](bugs/l1407-recover-without-a-dead-voter-forgot-caught-disks.md)). The command has every stamp, from disks that were searched whole |
| Have a node on record sit out W after each recovery | It adds W to every rack outage on such disks |
| Save whether a target has settled the outage | That takes a new bit, or the one which keeps a deleted record in force |
| **Only a target of the running process excuses the record** | Chosen. A restart errs towards a report |

## A keeper that returns late ([L1404](bugs/l1404-a-late-keeper-erased-its-proof.md))

| Option | Verdict |
|---|---|
| Wait for unnamed keepers without limit | A dead one would stop an honest blackout |
| A new field in the keeper's reply | It would protect nobody before `finalize`, and the keeper must still wait to hear that it arrived |
| A note ahead of the first reply | A note can be lost. The model's `ShowsOnlyOnce` fails |
| **The reply's `upto` is the old commit until the leader names the run** | Chosen. That exchange already exists for the keeper's labels, and a leader of 0.3 ignores an entry that it lacks |

The leader halts only if that commit ranks below its own. Otherwise it may be the one that is deposed, so it ignores the keeper and asks again.

## What is saved ([L1405](bugs/l1405-a-report-ended-with-the-last-copy.md))

| Option | Verdict |
|---|---|
| The newest commit that any answer names | Not enough. In the bug only stamps showed the commits, and a stamp has an offset but no index |
| The end of the best chain, always | On honest disks that may be an uncommitted entry on a wrong directory, whose unmounting would then need a person |
| **That end if disks have dropped syncs, and otherwise the newest commit** | Chosen |

That entry may be intact and yet beyond the witnesses' logs. An amendment to the table would have called it lost. Now row 2 passes over such
witnesses, and the best chain decides.

## Waiting before doubting ([K1001](bugs/k1001-a-doubt-about-keepers-ends-beside-a-loss.md))

| Option | Verdict |
|---|---|
| Never take a report back | An honest blackout with a late mount would need a person |
| Treat a blank keeper as a silent one, in `standing_of` | That comes before the gates are weighed, so it would also stop outages that the other keeper's gate clears. |
| **Weigh the doubts after row 4a** | Chosen. It only turns `lost` into `waiting` |

We expected a blank voter to raise a doubt about dropped syncs in the same way, and wrote a script for it. The planted bug passed that script: such a voter
was already waited for.

## Measured

Each cell is of 20 seeds of `crates/sim/src/study.rs`, from 7,000,000: silent losses / reported losses / needless reports.

| Blackout | Before | After |
|---|---|---|
| three drop | 0 / 0 / 0 | 0 / 0 / 0 |
| three drop, 10 writes/s | 0 / 0 / 0 | 0 / 0 / 0 |
| three drop, over 1 s | 0 / 0 / 0 | 0 / 0 / 5 |
| three drop, three damaged | 0 / 1 / 1 | 0 / 1 / 1 |
| three drop, one was dead | 0 / 0 / 20 | 0 / 0 / 20 |
| all drop, over 1 s | 0 / 11 / 8 | 0 / 11 / 8 |

So the cost falls on blackouts that spread over time: a quarter of those with three bad disks now need a person. The gain does not show in so few seeds,
since [the earlier study](stamps.md) had 3 such silent losses in 100.

With every fix, 1,000 `ragged` seeds with keepers from 7,400,700 had no violation and no needless refusal, and 30 were excused for a lost write. K1001 had failed about one such seed in 900, so that run
alone does not show it gone. Its scripts do.
