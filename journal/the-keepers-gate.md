# A keeper's gate

**The problem.** Once keepers [lost nothing in silence](cleared-awaited-or-reported.md), every blackout that took them needed a person
([H410](bugs/h410-a-blackout-with-keepers-needs-a-person.md)). Some disk must be able to say that no commit rested on them. It can say so only if it
stops saying so W before one does. So a failover in 0.2 s and a blackout without a person exclude each other.

**The options.** A prototype gave these numbers, of 100 seeds.

| | 0.2 | A gate that opens at once | One that opens 3 s late |
|---|---|---|---|
| An honest blackout over 0.4 s needs a person | 16 | 2 | 0 |
| Over 3 s | 89 | 33 | 0 |
| Over 10 s | 94 | 23 | 3 |
| Pause when two followers fail | 0.2 s | 2.3 s | 3.2 s |

Rosters that name keepers only when they are needed would be a gate on the voters' disks, with no new format. That was only reasoned about. Elections
would lose the keepers too, each opening would raise the floors, and keepers that outlast the voters could not shut it.

**The choice** is the late gate, at the price of [H830](bugs/h830-keepers-stand-in-only-after-five-seconds.md). It differs from the prototype in these ways.

- The leader waits out the 3 s, and not the keeper. So the voters' flag "on keepers" changes only when the gates open, which ends
  [H536](bugs/h536-a-stall-and-a-power-cut-tear-all-metadata.md).
- A request says for how long the gate is to stay open, and none cuts another short. That carries it across a hand-over, with nothing handed over.
- The keeper marks each reply that must not count. So safety rests on the keeper alone, also during `finalize`.
- **The prototype would have believed an old image of a keeper's disk.** Until now any earlier state of a keeper was safe. So a gate is believed only if
  no other disk shows that the gates were opened, or if it shut after the newest known commit. Images of all the named keepers can still pass, if the
  voters did not save that they were on keepers: within W of a stop or a hold taking effect, or under `--survive-power-loss-of rack`. That is K5.
- Strict recovery believes no gate, so it has them left open, and keeps its quick failover.

**A wrong guess.** The gates were first opened only where commits would have to age. The model then stuck under `--survive-power-loss-of rack`, where
three voters need no ageing, but still need a trio or keepers. A stop now opens them in both cases.

**Measured.** [The cost](findings/what-the-fixes-cost.md#the-keepers-gate) has the pauses.

| Check | Result |
|---|---|
| Honest blackouts over 0, 0.4, 1, 3 and 10 s that need a person, of 100 seeds each | 0, 0, 0, 0 and 4 |
| 2,000 fresh `ragged` seeds with keepers | In 216 the power failed while commits rested on keepers. No write was lost in silence that rested on them, or had a copy. One seed broke another rule, and is [untraced](bugs/suspected.md) |
| The same seeds | 95 lost a write to K1, and in 220 no keeper could vouch. None of 613 clean shutdowns needed a person |
| The model's `Gates`, about 60,000 schedules | Three failures that have [nothing to do with keepers](bugs/suspected.md) |

**K1 shows again.** To report every blackout had also caught those in which a whole quorum of voters dropped a write. 17 of the 200 fixed `ragged`
seeds with keepers then ended in such a loss, one more than their ceiling, which was not raised. Nine had a keeper whose disk dropped nothing. So a
keeper that saves each commit as soon as it hears of it was tried. It left 65 losses in 1,323 seeds, against 70 in 1,492, since a keeper that is not
needed hears only twice a second.
