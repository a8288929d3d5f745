# What a client is told when its write was overruled

## Problem

A write whose leader fails is sent to the next one, once the log shows that the first attempt was not committed. But that attempt may still lie on a disk,
and `caulk recover` keeps it if the other disks are lost. If the second attempt had failed, the client was told something untrue ([W528](bugs/w528-a-failed-write-takes-effect-after-recover.md)).

## How we knew

A test on real processes staged it. The simulator had excused it after every forced recovery. With a check that no refused write has an entry in any branch,
5 of 40 seeds of the usual climate failed.

## Options

| Option | Result |
|---|---|
| Let `recover` drop what no disk knows to be committed | Five members took 70 writes a second, all lost power, and four disks were wiped. In six runs of six those entries held acknowledged writes: 2, 2, 3, 4, 6 and 6 |
| Put those entries to a person, like a branch | It would stop every such recovery with a question that nobody can answer in time |
| Send nothing again until every voter has cut the entry | A dead leader never does, so every write in a failover would time out. Not built |
| Hold back only a failure, until every voter has cut the entry | Those would time out after 13 s, where they can be told at once. Not built |
| Answer "unknown" at once if a later attempt fails | Below |
| **The same, unless the comparison cannot have held for the first attempt either** | Below |

These are 300 seeds of the usual climate, from 5280000, with about 17,300 crashes and 5,275 writes that were sent again.

| | Refused, with an entry on some disk | Unknown | Timed out |
|---|---|---|---|
| Before | 41 | 2,889 | 5,474 |
| Unknown whenever a later attempt fails | 0 | 3,867 | 5,474 |
| The last option | 0 | 3,864 | 5,474 |

So 82% of the writes that are sent again are answered as before. The simulator's clients compete for a few keys, so their comparisons often fail. In 50 seeds, 163 of the 181 new
unknowns were failed comparisons, and the rest were errors such as `no leader`. A writer with a key of its own sees no change.

## Wrong guesses

We expected most of the new unknowns to have an entry. About one in 24 has. The other first attempts never reached their leader, or failed there too, but a leader that is silent cannot say so.

The first plan looked only at writes that a node finds missing from the log. A deposed leader that lives on had a second way to the same bug: it said that a replaced entry was never executed.

## Decision

The last option. No key gets an old revision again, so a comparison with one that was out of date when the write was first sent fails on every branch. That is the usual conflict of a client with a stale cache.
It spares only 3 answers here, where clients compare with the newest revision that any of them has seen.

A later test on real processes showed that this also failed calls in a clean stop, so [a leader that stops now names its last write](bugs/h1590-a-clean-stop-made-a-failed-comparison-unknown.md).
With thirty clients on three keys and one follower frozen for 150 ms, 35 stops gave 12 unknowns before that, and 70 stops gave none after.
