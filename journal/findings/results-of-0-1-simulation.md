# Simulated faults

[The simulator](../../docs/internals/testing.md#the-simulator) runs caulk's real node and storage code through crashes,
partitions and damage, and judges each run by reading the disks.

## The long run

    caulk-lab sim --climate CLIMATE --seeds 9999999 --crashes N --first-seed SEED

`usual` has every kind of fault, and changes the members in a quarter of its seeds. In `harsh` the disks fail far more often.
`rack` has only the outage that caulk is built for, and there a lost write is a violation.

These are fresh seeds at 52771b4, and took 62 core-hours. Each climate had 256 ranges of seeds, 100,000 apart.

| Climate | First seed | Seeds | Crashes | Violations | Needless refusals | Correct refusals | Excused | Of those, for a lost write |
|---|---|---:|---:|---:|---:|---:|---:|---:|
| usual | 2000000000 | 362,112 | 20,160,533 | **3** | 0 | 34,791 | 48,722 (13.5%) | 6,572 (1.8%) |
| harsh | 2100000000 | 690,032 | 10,164,577 | **4** | **9** | 72,330 | 93,614 (13.6%) | 4,654 (0.7%) |
| rack | 2200000000 | 56,560 | 1,087,139 | 0 | 0 | 964 | 2,356 (4.2%) | 0 |

**The aim was no failing seed, and 16 failed.** [Each was traced](long-runs.md#before-the-release).

| Seeds | What it was | Now |
|---:|---|---|
| 1 | A stale read. Two of three voters got old images of their disks and the third was wiped. They went on without writes that a learner still had | Fixed, if the learner answers within three heartbeats |
| 1 | `caulk recover` kept the wrong one of two branches, and did not say that it might | It says so |
| 3 | Writes resumed in time, but the last member took over 30 s to serve, since a rack had waited for nothing | Fixed |
| 1 | A member did not catch up in 30 s, since the log was trimmed faster than it could fetch. Writes went on | **Not fixed.** A stated limit |
| 3 | A write was really lost, after a disk had silently dropped it and damage had taken every other trace | Within [the limits](../../docs/operating/limits.md#when-a-write-can-vanish-unnoticed). The oracle now excuses these |
| 7 | The oracle misjudged five refusals, and the ends of two leases | The oracle is mended |

Two earlier runs had 27 failing seeds in 11 million crashes (643cc39 and a0d5c1f), and 25 in 24 million (596e682). Two of the
latter are not fixed: a slow refill, and a report of a loss that was already out of date.

## After the fixes

The same command at 27f5a7c, on fresh seeds:

| Climate | First seed | Seeds | Crashes | Violations | Needless refusals | Correct refusals | Excused | Of those, for a lost write |
|---|---|---:|---:|---:|---:|---:|---:|---:|
| usual | 2300000000 | 8,970 | 500,084 | 0 | 0 | 894 | 1,235 (13.8%) | 188 (2.1%) |
| harsh | 2400000000 | 34,133 | 500,007 | 0 | 0 | 3,596 | 4,523 (13.3%) | 234 (0.7%) |
| rack | 2500000000 | 10,376 | 200,011 | 0 | 0 | 191 | 412 (4.0%) | 0 |

Two small changes followed, to batching and to a limit on memory. At 92ae161, 500,006 usual and 500,020 harsh crashes (from seeds
2600000000 and 2700000000) had no failing seed either, and 13.7% of the seeds were excused.

That shows that the fixes broke nothing common, and no more. The long run failed once in two million crashes, so expect ten million
more to find something. Of its 16 seeds, only the slow catch-up (harsh 2121803986) still fails. A seed can take another course
on other code, so each fix also has a test that fails without it.

**One more seed has failed since, and is not fixed:** usual 117326117188999, among the fresh seeds of `.ci/run` at 7b5ece0. All five
disks dropped their last syncs just after an election, and one kept the commits that followed it. The cluster rightly stopped. But
`caulk recover` [kept the other branch](../which-branch-to-keep.md#what-failed), with a warning. The test and its oracle are unchanged,
so it can fail again.

## At ffe4582b

The same command, from seed 71000000 in each climate. Three machines now commit only what has aged, and in `rack` any three may fail.

| Climate | Seeds | Crashes | Violations | Needless refusals | Correct refusals | Excused | Of those, for a lost write |
|---|---:|---:|---:|---:|---:|---:|---:|
| usual | 5,000 | 300,369 | 0 | **1** | 460 | 886 (17.7%) | 43 (0.9%) |
| harsh | 5,000 | 78,517 | 0 | **1** | 469 | 976 (19.5%) | 8 (0.2%) |
| rack | 6,000 | 111,094 | 0 | 0 | 345 | 557 (9.3%) | 0 |
| blackout | 4,500 | 270,000 | 0 | 0 | 0 | 0 | 0 |

The two reported a loss that was none, and [neither is fixed](../bugs/suspected.md). One like them can fail `fresh_seeds_keep_the_promises`.

At 0872f7b2, from seed 72000000, none of 15,000 seeds failed, in 902,809 crashes. They were 3,000 usual, 2,000 harsh, 2,000 rack, 3,000 blackout and 5,000 unruly (half of those from seed 72100000).
That is far fewer than the long run, which has not been repeated since the fixes.

## Two members that misbehave without end

    caulk-lab sim --climate unruly --seeds 20000 --first-seed 7100000000

Three members stay healthy and connected, and must take a write in every 30 s. At 8c269aa, the first 14,496 of those seeds were run, with 1,352,290
crashes, and none failed. Before H9, H10 and H39 to H41 were fixed, 7 of 600 did.

## With keepers

    caulk-lab sim --keepers always --climate CLIMATE --seeds N --first-seed SEED

These are fresh seeds at e3194de7, in ranges that begin 1,000 apart, from 9000000 on.

| Climate | Seeds | In a range | Crashes | Failures | Correct refusals | Excused | As no keeper vouched | For a lost write |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| usual | 1,400 | 200 | 100,938 | **2** | 152 | 526 (38%) | 254 | 9 |
| harsh | 2,400 | 300 | 52,168 | 0 | 284 | 844 (35%) | 311 | 6 |
| rack | 2,000 | 200 | 39,709 | **1** | 74 | 234 (12%) | 9 | 0 |
| blackout | 720 | 80 | 52,786 | 0 | 0 | 0 | 0 | 0 |
| unruly | 720 | 80 | 94,114 | 0 | 0 | 0 | 0 | 0 |
| drill | 1,350 | 150 | 7,676 | 0 | 0 | 0 | 0 | 0 |

All three failures were [faults of the simulator](changes-to-the-tests.md), and pass now. **That is 347,391 crashes, where the aim is three million.** Many more seeds end in
a report than without keepers, since the faults are steered to stop a majority and every keeper together.

## What these runs do not show

**One fault is left out because caulk does not survive it.** An old copy of a disk, from before a change of voters, can fork the
history if its member was the only voter or a removed member still runs. Seeds showed that, and
[the limits](../../docs/operating/limits.md#what-caulk-assumes) forbid it.

The faults are not limited to what can be survived, and are far denser than any fleet's. A seed is *excused* if it ends
in one of the cases that the limits state: a write that its whole quorum dropped, or a refusal that the disks leave no way
round. Each run prints how many of each there were, and [the journal](../excuses.md) says which of them no system
could avoid.

## Planted bugs

    cargo xtask planted-bugs

Each bug is put into a copy of the tree, and the suite that `xtask/planted-bugs.toml` names for it must fail. Later bugs were hunted one by one, and the whole list has not been run again. At 251eee7
**all 123 were caught**, 58 by random seeds and 65 by a named test. With no bug planted, the same seeds and tests pass. The hardest to
find, `no-floor`, took 78,760 crashes.

## Fuzzing

    cargo fuzz run --sanitizer none TARGET

No [target](../../docs/internals/testing.md#fuzzing) has a finding open. `state` and `port` have had millions of inputs in four
minutes each, and `link` and `backup` in 40 seconds. `peer` and `disk` simulate a cluster for each input. At 548f025
they had 49,000 and 46,000 inputs, in eleven minutes on four cores each, and their coverage was still growing slowly.
