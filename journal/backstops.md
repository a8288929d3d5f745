# Backstops, which close K1 beside one power-safe disk

**The problem.** Disks that all go back to one instant look like an honest blackout, so a write can vanish in silence ([K1](bugs/k01-every-disk-drops-a-write.md)). In [the study](stamps.md)
equal drops did that in 100 of 100 seeds, and a quiet cluster in 35. Only `--survive-power-loss-of all` ruled it out, for 2 s on every write. One disk that keeps its syncs should be enough.

## Told or fed

| | Told | Fed (chosen) |
|---|---|---|
| The keeper syncs | Each commit, after the voters | Each batch, beside the followers |
| A write that every voter drops | Is reported | Is kept |
| Simulated mean for one client, against 3.60 ms | 5.38 ms | 3.80 ms |
| At 1,000 writes a second, against 4.95 ms | 6.97 ms | 5.22 ms |
| On the beat, against 11.7 ms | 13.6 ms | 12.2 ms |
| Real median at 8,000 writes a second, against 3.52 to 3.90 ms | 4.67 to 5.02 ms | 3.66 to 3.90 ms |
| The 99th percentile, against 5.5 to 6.4 ms | 7.0 to 7.6 ms | 5.7 to 6.0 ms |
| CPU of all seven, against 3.17 to 3.40 cores | 2.87 to 2.94, in fewer batches | 3.39 to 3.46 |
| Of that, the backstop, against 0.04 | 0.10 | 0.12 to 0.13 |
| Written by it | 1.5 MB/s in 730 writes | 6.7 MB/s in 1,000 writes |

The simulated messages and syncs take up to 1 ms each. The real figures are of three runs of 6 s, with five voters and two keepers on one quiet machine of 32 cores and one disk, under
`caulk-lab bench --rate 8000 --keys 2000`. Its CPUs waited at most 0.07 s for the host. They are from before entries were compressed. The comparison is with ordinary keepers.

Told costs a second round trip and sync, which is over the quarter that was allowed. [Its patch](backstops-told.patch) is as it was measured, and is not safe to ship: the commit's one file is
overwritten in place, so a power cut can tear it. The model also shows that it is not enough for replies to wait, since a follower's read or watch reveals a commit too. So in both the commit itself waits.

**For 100 clusters** at that rate each, a backstop's disk must take about 100,000 syncs and 670 MB a second, and hold 2 GB. On busy machines a cluster makes a batch only every 16 ms, which leaves about 6,000 syncs
and less padding. At 100 writes a second each, it is at most 10,000 syncs of one block. These are products, and were not run.

## Beginning and ending the duty

The decision is in the configuration. A roster in the metadata would have needed rules for void records, and a new leader has the log anyway. `crates/model/src/backstops.rs` searches every schedule of three entries and two
leaders, and was run once with four (10.6 million states). Each of these shortcuts loses a write in silence there.

| Shortcut | Why it fails |
|---|---|
| Go on as soon as the backstop is given up | The voters drop that entry too, and believe a keeper that was cut off |
| A new leader takes the decision to have aged | The same |
| Count a new backstop at once | The voters drop its appointment, and do not wait for it |
| Take any one keeper's word while none is settled | The same |
| Wait only for settled backstops | The voters drop the entry that settled it |

I expected that a survey would have to wait for the backstops of every known branch. The model shows that the end of the best chain is enough.

**Costs.** When the last backstop fails, writes pause for half an election timeout and W. So one that fails twice in a minute is left out for 30 s. A blackout waits for every backstop, even three voters after a clean shutdown,
since dropped syncs can bring their marks back.

**Its copy ends no doubt.** The rule for stamps counts a keeper that holds the newest commit as a second disk. A backstop always does, so a false declaration would have ended the reports that ordinary keepers give.
It is now left out of that rule. So when the voters are caught, an honest backstop keeps every write and a person is still needed.

**What is left.** A write can vanish if the backstop's disk lies, is an image, or is damaged just at its end, or after it has been given up.

## The study

`CAULK_STUDY_SAFE=1` gives each row of [the study](stamps.md) two keepers, of which one is power-safe. The aim was 2,000 seeds a row. The machine allowed 4 for every row, before the moving gate, and these after it.
**No write was lost beside a backstop, in silence or otherwise.** Each report below is one after which `caulk recover` has every write.

| Blackout, 40 seeds each | Silent losses in 100 seeds without | Silent losses | Needless reports |
|---|---|---|---|
| all drop just 1 s | 100 | 0 | 0 |
| all drop 0-20 ms | 55 | 0 | 7 |
| all drop, 10 writes/s | 34 | 0 | 36 |
| all drop, 1 write/s | 35 | 0 | 5 |
| keepers, L170 | 5 | 0 | 40 |
| keepers, L170, 1 write/s | 50 | 0 | 1 |
| backstop cut 0-2.4 s before | | 0 | 10 |

With the backstop cut off 2.4 to 6 s before, it has been given up, and 7 of 40 lost a write in silence and 31 with a report. With two backstops, the first six rows lost nothing in 12 seeds each.
So did 23 rows in 24 seeds each, with one backstop or two.
When three honest machines of seven are damaged, 7 of 24 seeds ended in a refusal that the oracle excuses because no keeper vouches. The flag is not their cause: of 24 seeds, 9 end so with two ordinary keepers, 3 to 6 with two power-safe ones, and none without keepers.
We later traced 10 such seeds. The 6 that stopped were exactly those in which the study's flipped bits had hit both copies of a keeper's state, which is most of what an idle keeper stores. That keeper then looks wiped, so
the voters [wait for its disk](bugs/k1001-a-doubt-about-keepers-ends-beside-a-loss.md), which may have had the only copy of a write. A voter has four copies, among far more files. No write was lost, and nothing was changed.

Without the flag, "keepers, L170" lost a write in silence in 3 of 40 seeds, the same at 1 write/s in 15, and "keepers, all drop" in 1. That agrees with the 5, 50 and 2 in 100 before. Rows without keepers run no new code.

At 5d6fa5e9 the two rows that lose most without a backstop ran the whole 2,000 seeds, and each of the 60 rows ran at least 24. No write was lost while the backstop answered.
Equal drops resumed whole in all 2,000. A quiet cluster did in 1,755, and reported a loss that was none in 245. A seed takes about 2 s of a core, so 2,000 of every row would take 70 core-hours, which we did not have.
An honest blackout over 10 s needed a person in 3 of 24 seeds with one power-safe keeper beside an ordinary one, and in none of 48 with two power-safe ones.

The oracle fails a commit that no keeper was sent, and a silent loss that no harm to the keeper explains, while a leader says that it has a backstop and for most of W afterwards. 288 seeds of eight
climates with `--keepers power-safe`, and 130 of three with `falsely-safe`, had no violation and no needless refusal.
