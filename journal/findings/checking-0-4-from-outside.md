# Checking 0.4 from outside

A tester who wrote none of caulk recorded what clients sent and got back while real processes failed under load, and judged that record against
[the promises](../../audit/PROMISES.md). **At 7339badd no scenario of the audit lost a write unreported, or got a wrong answer.** Five scenarios break promises
at the stated limits, as in earlier releases. Two bugs are new: [a false report of a loss](#a-slow-keeper-causes-a-false-report), during which `caulk recover` can give up
writes, and [slow catching up under a tight budget](#laggards-are-slow-under-a-tight-budget).

## What ran

| Build | Scenarios | Answers | Acknowledged writes recorded | Held | Not as worded | Broken | Not staged |
|---|---|---|---|---|---|---|---|
| 5d6fa5e9, the audit of 0.3 | 94 | 4,305,768 | 1,928,520 | 83 | 5 | 6 | 0 |
| [7339badd](../../audit/at-7339badd.txt), with 32 new scenarios | 126 | 5,287,002 | 2,483,004 | 113 | 4 | 8 | 1 |

The release differs from 7339badd by a later change to L2261's wait, which the audit has not seen. The verdicts are those of first tries. A 33rd new scenario, `backstops-on-slow-disks`, ran apart, and broke.

**The machine was overloaded,** with a load of 100 to 250 on 32 cores. So the first storms at 7339badd recorded only about 50 writes a second, beside 400 unrecorded ones, where
a quiet machine gives thousands. Every disk was tmpfs, so syncs took no time unless a scenario slowed them.

| Scenario that did not hold at 7339badd | Why |
|---|---|
| `unread-damage-restarted`, `unread-damage-running` | [K4](../bugs/k04-damage-that-nobody-has-read.md) |
| `blackout-returns-three`, `blackout-returns-four` | [K2](../bugs/k02-the-absent-node-may-have-the-only-copy.md) |
| `rack-returns-on-copies` | [K3](../bugs/k03-a-loss-that-may-be-none.md) |
| `backstops-on-slow-disks`, `storm-laggards-busy` | The two new bugs |
| `failover`, `keepers-stand-in` | Pauses of 1.32 s against 1, and 4.72 s against 4, at a load of about 200. With less load they were 0.24 and 3.08 s, and at 5d6fa5e9 they were 0.39 and 3.45 s |
| `forgotten-election` | It could not stage an election within 2 s at that load. It held with less |
| `silent-*`, `failover-on-three-*` | Not as worded, by design: a bare majority waits for the window |

The sixth that broke at 5d6fa5e9 was `storm-sick-disks`, by [a fault of the audit](changes-to-the-tests.md#the-audits-orders-for-a-faulty-disk).

## The verdict on each promise

| Promise | Verdict at 7339badd |
|---|---|
| P1, P3: nothing acknowledged is lost, and answers are linearizable | Held in every scenario |
| P2, P4: a loss stops writes, and a damaged node does not vote | **Broken** until the damage is read (K4). Held otherwise |
| P5: service resumes within 30 s | **Broken** while a machine stays away after a blackout (K2), or three return on copies (K3). Held otherwise |
| P6: it repairs itself | **Broken** by K3 and by the two new bugs. Held otherwise |
| P36: the pause after a failure | Not as worded if two fail, and broken twice on the starved machine |
| P7, P8, P10 to P20, P22 to P35, P37 to P42, P44 | Held |
| P101: power-safe keepers stand in | Held: 0.07 s, and 0.30 s with the leader |
| P102: a staggered blackout | Held in 8 blackouts |
| P103: a backstop keeps every write | Held in 11 blackouts under load, one in mid-catch-up and three quiet ones. Some needed `caulk recover`, which kept every write. See the false report below |
| P104: backstops fail and return | Held: 0.06 s for the first, and 3.25 s for the last, against a worded 2.5 |
| P105: a false declaration, and three machines forget | Held |
| P106: a long absence | Held: writes were quick after 2.3 s, or 0.4 s past the retained log, while the two still lacked 92 and 26 MiB |
| P107: a second fault in mid-catch-up | Held in 19 rounds. Both members were acknowledging before their repair in each |
| P108: H2060 and L2061 | Held |
| P109: one record for a disk | Held |
| P110: milestones and compression | Held |
| P111: a refused call has no effect | Held for 2,138 calls |
| P112: quiet watches | Held |
| P113, P114: healing and restoring | Held, for one cluster |
| P9, P21, P43, P45 to P100 | The audit counts no check under these. The list says what covers each |

## Do the new scenarios notice anything?

| Scenario | Control | Outcome |
|---|---|---|
| `backstops-fetched-slowly` | 5d6fa5e9, which has [L2261](../bugs/l2261-a-keeper-released-what-every-voter-had-skipped.md) | Loses the writes, and reports that. Two earlier drafts did not get that far |
| `quiet-blackout-with-backstops`, one round | Ordinary keepers | Loses the three writes, and reports that |
| `outage-beside-a-slow-voter` | 0.3, which has [H2060](../bugs/h2060-a-slow-fourth-kept-an-absent-voter-off-the-record.md) | Four wait for the fifth |
| `quiet-watches` | 0.3 | "Compacted" |
| `neighbours-record` | 0.3 | The record reaches nobody |
| `long-absence-dark` | 0.3 | Writes are slow for 6.25 s. It allowed 10 s then, and now allows 5 |

The others had no control, so `flip-beyond-a-lost-segment-*` is not shown to catch [L2061](../bugs/l2061-a-flip-hid-a-lost-segment.md).
For [H2062](../bugs/h2062-a-node-spun-while-it-waited-for-a-segment.md), five nodes at 5d6fa5e9 took values of 3 kB with segments of 256 KiB, on disks that took 100 ms for a call.
No thread ran or waited to run for over 20% of the time, against 25% on quick disks. That does not show that a write ever waited for a segment.

## A slow keeper causes a false report

**How it shows.** In a blackout every voter drops 14 MB of commits, which only the two backstops have. Each call to their disks then takes 400 ms. After about 13 s all five voters say
that some entries "are lost: no intact copy is left", as a certain loss. That happened in all five tries, at both commits. Left alone, the report ended after 7 s, with nothing lost.

**What it can cost.** `caulk status` advises `caulk recover`. We ran that with `--accept-loss` while the report stood, once in each way:

| `--endpoints` | Outcome |
|---|---|
| Voters and keepers | Every write was kept |
| Voters only | **Three acknowledged writes were given up.** The command named the entries, and warned that the keepers did not answer the voters |

**Cause, by reading.** A keeper that waits for its disk answers no survey. `Table::read` in `health/survey.rs` reports a known commit as gone without waiting for a keeper, on purpose, since that may never return.

**Lead.** Call the loss uncertain while a backstop is silent, and let `caulk status` name that keeper before it advises a recovery. The runbook now says to give the keepers' endpoints.

## Laggards are slow under a tight budget

`storm-laggards` restarts members again and again under a `--recovery-budget` of 4 MB a second, and demands that all be ready within 60 s of each round. It held unchanged in all three runs, but
those reached only 530 to 630 writes a second. The target was 2,400 too, so we added more unrecorded writes. Rates are averages over the whole run.

| Build | Writes a second | Outcome |
|---|---|---|
| 5d6fa5e9 | 1,580 | Held |
| 5d6fa5e9 | 2,690 | Two were still loading. One had read 188 of 322 MB, while another's load was 6 MB |
| 5d6fa5e9 | 3,310 | One was still fetching, at about 0.6 MB a second, and one was loading |
| 7339badd, as `storm-laggards-busy` | 3,620 | One was still fetching a checkpoint and loading |

**So the target is not shown to be met:** no run fell between 1,580 and 2,690. No write was lost, and none of these runs waited over 12 s for a write. Clients' bytes count against the budget, so
background work is left with little more than its floor. The replay of 322 MB shows that a member can still have a long one, although its peers have newer checkpoints.

The first drafts of `storm-catch-up-behind` and `ruined-while-away-on-two` had the same budget, and failed in the same way at 5d6fa5e9. They test safety, so they now have 16 MB a second.
A member that is only loading its values fails `/readyz`, while the `detail` in its `/status` says just "in service".

## Earlier reproductions

At 5d6fa5e9, five reproductions of lost writes pass, and so does that of founding a cluster over its backups. The one of a disk with sectors of 8 KiB was itself wrong, since it waited for the node to answer.
The node exits at once, gives the reason, and leaves the directory empty.

## What was not staged

- Real disks and real power cuts, a rate of 8,000 writes a second, or a log of 2 GB.
- A cluster with members of 0.3, or one that is not finalized.
- A keeper's disk that is damaged in a blackout, or a check that a falsely declared keeper is caught.
- A neighbour that catches its disk dropping syncs. A person made the record.
- That the calls which an overloaded member accepts are answered in time.
- Healing a keeper or several clusters, shipping backups, restoring to a chosen moment, or restoring on the same machines.
