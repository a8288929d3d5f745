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

## What it costs in a failover under load

`caulk-lab failover` then [missed whenever the leader went silent](findings/measuring-the-lost-rack.md), since 12 to 211 calls failed, and none had with 0.3.

To trace them, the drill's client followed each with a read and a watch of its key. These are single runs at 8,000 writes a second, on a busy machine.

| Scenario | Pause, ms | Failed calls | Guarded writes whose key another write changed first |
|---|---|---|---|
| `leader-killed` | 82 | 9 | 9 |
| `leader-silent` | 279 | 29 | 29 |
| `leaders-rack-silent` | 5,477 | 392 | 392 |

So no put and no read fails, and none of these calls took effect. The numbers fit the load: one write in a hundred is a guarded write of one of eight busy keys, and members
go on sending to a silent leader until they miss it. When all those writes are sent again together, nearly every such guard loses to a put.

**They cannot be answered.** Take two worlds. In one, the leader died before the write reached it. In the other it was only cut off, found the comparison true, and synced the entry.
The other members see the same in both. In the second, `caulk recover` keeps that entry if that disk is the only one left. So any answer of "failed" is W528 again.

| Further option | Why not |
|---|---|
| The member sends it once more by itself | It would get the same failed comparison, with the first entry still on that disk. A client's second call is a new call, and its first stays unknown |
| Judge a comparison by the old leader's last committed revision, and not by the member's revision when it first sent the write | It looks sound, since an overruled entry lies after that. It spares only guards that were overtaken in the last few milliseconds before the failure, and it changes R14. Not built |
| Send guarded writes again before the others | One guard on each key would hold, and the rest would still lose. Members would have to agree on the order. Not built |
| A leader makes entries only while a majority has just answered it | That narrows the time, but the others cannot tell which writes came inside it. Not built |

So the product stays as it is, and [the drill counts these calls apart](findings/changes-to-the-tests.md#overtaken-guards-in-the-failover-drill).

## A comparison that fails at once could be a read

All those options decide after the write has been sent. But a transaction that will write nothing need not be sent at all. In [this patch](overruled-writes-read-first.patch), the follower that takes a call
evaluates its comparisons of single keys on its own state. If one fails, and the other branch only reads, it runs the transaction as a linearizable read without its writes. A failed comparison is then the answer.
Otherwise the transaction is sent as before.

It answers a claim of a lock that was held, and a guard that was stale, whatever becomes of the leader. It does nothing for a guard that is overtaken during the failover, as the drill's are.
With it, K2706's test passed on real processes, as did the scripts of W528 and H1590, and 150 new seeds each of `usual`, `rack` and `harsh`.

**It is not in the product, because two fault tests fail with it.** Both are [H1125](bugs/h1125-a-restarting-voter-is-preferred-to-a-slow-one.md)'s scripts, in their story at `seed=3`, where three voters with very slow disks take no write in 30 s.
That is the symptom of [H647](bugs/h647-very-slow-disks-outlast-promise-5.md). Of the seeds 1 to 40, that story failed at one without the patch, and at three with a first form of it, which also read on the leader.
So the patch probably only changes which seeds fail, but those numbers do not prove that. Two more scripts of `away` only print other details. It can go in once H647 is fixed.

A leader could instead make no entry whose comparison holds only by uncommitted writes. That would answer the same calls, but needs a new version, and delays each hand-over of a lock by a commit. It was not built.
