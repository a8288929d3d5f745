# The moving gate: keepers on power-safe disks

## The problem

[A gate](the-keepers-gate.md) takes 5 s to open ([H830](bugs/h830-keepers-stand-in-only-after-five-seconds.md)), and a blackout that finds it open needs a person
([H831](bugs/h831-a-blackout-finds-the-gates-open.md)). When one rack of a fleet went dark 10 s before the rest, 8 of 12 clusters needed `caulk recover`, with every disk intact.

Neither can be mended while every disk may lie. Say that D and E lose power at time t. If ABC and the keepers acknowledge a write before t + W, lose power and go
back to t, their disks are those of an honest blackout at t. So the quick failover, the blackout that needs nobody, or freedom from silent loss must go. The way out is
one more assumption, about as few disks as possible.

## The decision

An operator may declare that a keeper's disk keeps every sync. R16 needs one thing of a gate: a disk that shows the record also shows the end of all that the run was counted for.
An ordinary keeper ensures that by erasing the record and waiting W. A power-safe one moves the record to its end, and saves it before it replies.
[The protocol](../docs/internals/protocol-keepers.md#moving-gates) has the rules.

| Part | What it gains by itself | Without it |
|---|---|---|
| The record moves, in both copies of the state | No wait for a gate, and no report after an honest blackout | If it stands still, damaged entries hide a commit: `GateStandsStill`, model seed 1,138 |
| It moves only while commits wait for keepers, and with saves that are due anyway | In normal operation, one more sync in 2 s | Three syncs for each batch that a keeper is fed |
| Voters remember how far each gate has moved | An image is recognised, even in the first moment of a failover, and an honest disk is never taken for one | `ImagesOfKeepersDeny`, seed 549 |
| A recovery that may rest on a declaration leaps, and hears every keeper's disk | A false declaration uses no revision twice, and clients that saw a lost one raise an alert | `DeclarationsNeedNoLeap`, seed 1,072 |
| The leader reminds a keeper's next run of the last one's word | A keeper catches its own disk. That is also how an operator tests one | Nothing would ever catch it |

## What was tried, and wrong guesses

- **The first design reused the rule for shut gates:** believe one only if no voter is on keepers, or it shut after the newest commit. That needs the mark "on keepers" to be saved at the first
  moment of each stall, which rewrites every copy of three voters' metadata (H536). It believes any image in a failover's first W. And by its wording it reports an honest blackout in which the voters
  outlast the keepers by a commit or an election. The voters' memory of the gates replaced it. It travels with the aged logs, so it needed no new field in the metadata.
- **We had not seen that revisions could repeat.** The first model failed S6 in 4 of 14,000 schedules: three voters and two lying keepers drop a write while two voters keep their power.
  That is no blackout, so nothing leapt. An earlier model without elections could not show it.
- **The first rule for that leapt too often:** also when a majority had lost its metadata, and keepers that had run all along cleared it. `rack` seed 2015 with `--keepers power-safe` showed it.
- **Comparing the voters' memory with the keeper's end is not enough.** In seed 7,374 a deposed leader raised an image's end before the survey came. So the survey goes by the record of that very run, where it has one.
- **Saving just one copy of the state** would take two syncs a batch, and not three. But a start cannot tell a copy that was torn from the newest one damaged. So damage to that and to the last entries would hide a commit. It was not built.
- **Catching a disk by every acknowledgement** would be more sensitive than by its record. But the file of the commit has one copy, which an honest power cut can tear, and a wrong catch puts every node on that disk on record.
  So a keeper that is not standing in is caught only if it drops a save that comes every 2 s.
- **An image is blamed as a dropped sync is.** The keeper cannot tell them apart, and both break the declaration.

## What remains

- [K1900](bugs/k1900-a-keeper-breaks-its-declaration.md): a false declaration, or an image that no voter knows to be old. Voters hear of a gate within half an election timeout, and save that with their next commit, or at once while on keepers.
  A quiet keeper tells of its last move only with its next heartbeat, up to 10 s later.
- Writes of a failover's first 5 s no longer age. If three voters drop one and both keepers' entries are damaged, it is lost, with a report.
- A keeper remembers 16 runs. If it restarts more often than that before the voters recover, the blackout is reported. So it is if a majority has lost all its metadata, or under `--strict-recovery`.
- A commit needs every keeper that is named. So one ordinary keeper beside a power-safe one keeps the pause at 3 s.
- No real disk has had its power cut.

## Figures

`MovingGates` passed 20,000 schedules of the model. They had 68,649 elections, 21,340 commits with keepers, 7,222 images of keepers and 648 staggered blackouts.
In them, 21 commits vanished behind a keeper that had gone back unseen, each with a leap.

| Simulator | Seeds | Result |
|---|---|---|
| `--keepers power-safe --climate blackout`, three in four of them staggered | 100 | No refusal at all |
| `--keepers power-safe`, in `usual` and `ragged` | 100 and 150 | No violation or needless refusal |
| `--keepers falsely-safe --climate rack` | 60 | No write was lost to dropped syncs |

In the scripts, a write takes under 30 ms in the moment when two followers fall silent, and under 10 ms from then on. On ordinary keepers the first takes 3 s.
It takes under 300 ms if one of the two was the leader, and under 200 ms when one of a rack's three returns.

Real processes were measured only on a machine that was about ten times overloaded, at 8,000 writes a second, twice each. No answer was wrong, and no write was lost.

| Pause in writes | ms | Aim |
|---|---|---|
| Two followers' rack goes silent | 124, 133 | 200 |
| The leader's rack goes silent | 292, 478 | 300 |
| One of three returns | 427, 578 | 300 |

**The two more syncs cost time, and no rate.** A keeper takes all the messages at hand, and then syncs once for them. This is the mean time of a write in the simulator, while the keepers stand in.

| Added to each write and sync of the keepers | Ordinary, 8,000 a second | Power-safe, 500 a second | Power-safe, 8,000 a second |
|---|---|---|---|
| Nothing | 5.2 ms | 6.0 ms | 6.2 ms |
| 1 ms | 6.1 ms | 11.7 ms | 11.4 ms |
| 5 ms | 12.8 ms | 32.7 ms | 34.0 ms |

So keepers still write on their own thread of control. By arithmetic, the leader's window of 2 MiB allows about 70 MB/s on the slowest of those disks.
