# Keepers: quick writes on a bare majority

## Problem

While only three of five voters answer, or two of three, each write takes W, after a pause of 3 to 7 s. Three machines cannot both acknowledge at once and survive losing power together.

## How we knew

Under a Kubernetes of 5,000 nodes with two of five members down, 46% of lease renewals failed. A client with a deadline of 2 s gets no write through.

## Options

| | |
|---|---|
| Let three commit at once | That is `--survive-power-loss-of rack`, or `--fsync-window 0`. Both assume less harm, and both stay |
| Let a named trio commit at once, and report a loss if it loses power (`ReportingTrios` in [the model](../crates/model/RULES.md#keepers)) | One outage of three takes acknowledged writes |
| Seven voters | Two more full copies of the log and the state |
| **Two keepers, which hold only what has not aged** | Two light processes, and [two prices](../docs/operating/limits.md#what-keepers-cost) |

[R16](../docs/internals/protocol-keepers.md) has the rules. [Rosters](rosters.md) were built for them.

These are simulated times, at the default settings and under a light load, from the scripts in `keepers/`. A healthy put takes under 5 ms there.

| | Until a put is acknowledged |
|---|---|
| Two followers fall silent | 15 ms, and under 5 ms for later ones |
| The leader and a follower do | 175 ms, of which 150 are suspicion |
| Each of three voters loses power in turn | 170 ms at most |
| One of a rack's three returns | 30 ms |
| The same, if the rack had the leader | 540 ms. An election needs its vote, which waits up to half a second for [its start to verify old log](lazy-verification.md) |
| The same, if its switch died first | 2.2 s. It must wait W before it cuts its uncommitted entries |
| One of two keepers fails while they are needed | 2.3 s, and then quick again |

## When to report a loss

If a majority and its keepers all lose power, they may all have dropped a commit that would have aged first without keepers.

| Report it | |
|---|---|
| Never, and only let the term leap | Loses writes in silence that are kept without keepers |
| If a roster has two voters away. This was the first design | That is on disk for good only 5 s after they fell silent, and never with three voters |
| If a disk shows a flag, saved 150 ms after they fell silent | Still silent for W. That is just when a power cut follows its switch (`ReportsOnlyShown`) |
| Always | Every blackout would need a person |
| Always, unless so many voters lost power that it is a blackout anyway. Then by the flag | Silent if a survivor is rebooted, however late: [L170](bugs/l170-a-survivors-reboot-hid-a-loss-on-keepers.md) |
| **Always, unless every voter lost power together, while at work** | A healthy cluster that loses three voters and both keepers needs a person, and so may a staggered blackout. A simultaneous one does not |

The last looks odd, and follows from refusing to guess: a blackout could always take a write, and this outage could not. We first stopped one row short of it, to spare staggered blackouts a person.
That was wrong: it bought availability with a silent loss.

Each sign of a survivor closes a case by itself, and the model loses a write without any one of them.

| Sign | The survivor that only it shows |
|---|---|
| It is still proven | It never lost power, but its process was down |
| The mark of a clean stop | It was stopped at once |
| The flag, saved after an election timeout with no leader | It lost power later |
| No metadata | It lost that flag to damage |

- **The flag does not depend on hearing the keepers.** One that is heard may be in a new run. And if it is not, it vouches, and the flag does no harm.
- **It is the flag that there was,** so no format changed.
- **Marks alone would have brought back [H202](bugs/h202-a-clean-stop-on-keepers.md).** C is dead, and A and B stop. The same disks are left if B and C then start, commit with the keepers, and drop all of that.
  We could have reported both, or kept every voter that has just restarted from acting with keepers. That would stall a quick rolling restart. So only one that stopped *on keepers* is kept from it.
  Its stop had taken the majority away already.

## Other departures from the first design

- **One voter is called away, not both,** as with a trio. The other counts as soon as it is back.
- **A silent keeper is struck off after about 1.2 s, not 3 s.** Until that has aged, a rack's outage may wait for it. If it was only slow, little is lost: a list that has it and then lacks it still commits with both.
  It is not struck off sooner, because the voters that fell silent with it must be known first. Otherwise a leader that is cut off with its rack would raise the floors beyond the survivors' logs.
- **A keeper that keeps commits waiting stays out for 10 s, and only if the other is enough.** If each late answer had it named again, every write would wait for it. And with three voters, a hiccup
  of 150 ms would cost W.
- **Three or four voters leave the mark of a clean stop, if they have keepers.** Without that, a check from outside found a cleanly stopped cluster waiting for ever for a keeper that did not return.
- **A proven voter is as good as a witness in rows 3 and 4,** even if it is damaged. So crashes never wait for a keeper.
- **Each voter's own runs must make four machines.** The model lets the quorum's runs add up, which nothing needs.
- **A keeper's answer is weighed as a learner's.** So the best chain, row 4 and repair needed no code of their own.

## What failed

- **A plain blackout needed a person,** in one simulated blackout of six: [H200](bugs/h200-the-last-to-recover-report-a-loss.md).
- **The fix for that could hide a loss.** The model found it at seed 23,679: [L125](bugs/l125-a-kept-commit-just-after-a-leap.md).
- **`caulk recover` planned twice, with and without the keepers' entries:** [H201](bugs/h201-recover-forgets-the-keepers.md).
- **A leader of three voters undid its own clean stop:** [H202](bugs/h202-a-clean-stop-on-keepers.md).

## Not built

- **`--survive-power-loss-of all` at full speed,** with keepers at another site (`KeepAll`). The model passes. But `all` now means that any number of machines may lose power, and it would come to mean all but
  the keepers. That needs a setting of its own.
- **A keeper that speaks for its earlier runs,** if they stopped cleanly. It would spare the report when both are restarted during a rack's outage.
