# Checking release 0.2 from outside

Someone who wrote none of caulk compared the rewritten manual with [the promises of 0.1](../../audit/PROMISES.md), recorded clients' calls while real processes failed, and judged the record.
The released code is that of 7942c920. The full audit ran on 3f8d5e5c, before the fixes of H290, H300 and H301. The disks were in memory, and 32 cores had a load of 35 to 320, so times are only indications.

**No write was lost and no answer was wrong, outside the stated limits.** One new wait was found.

## The manual

None of P1 to P46 is gone. These are weaker than the list:

| | The list | The manual |
|---|---|---|
| P12 | A true answer, unless no leader commits in 7 s | 13 s, which 0.1 allowed too |
| P26 | One bad client costs at most 512 MB, and the leader stays | S49 is an exception, as in 0.1. A flooded leader may hand over |
| P36 | A silent leader or rack is replaced in about 200 ms | A rack takes seconds without keepers, as in 0.1. **New:** a leader takes 1 to 1.5 s just after a large batch ([H340](../bugs/h340-a-flood-of-writes-deposed-each-leader.md)) |
| P46 | At most 148,000 writes a second | 109,000, measured anew |

It newly promises quick writes with keepers, restores to a point in time and from etcd's snapshots, fleets, service before a large state is loaded, and no reuse of revisions after a blackout.
Keepers narrow P2, P5 and P6 by [their stated costs](../../docs/operating/limits.md#what-keepers-cost).

## The audit

| Build | Run | Answers | Held | Not as worded (P36) | Broken |
|---|---|---|---|---|---|
| 3f8d5e5c | `self-test full`, seed 3874570986 | 3.1 million | 82 of 95 | 4 | 7 |
| fe53f1ca | `quick`, and the rest of `keepers.py` | 2.7 million | 24 of 26 | 0 | 2 |
| 7942c920 | The same, and `storm-network`, `silent-rack` and `failover-on-three-calm` | 2.5 million | 25 of 29 | 2 | 2 |

P1 and P3 held in all. `unread-damage-*` (K4), `blackout-returns-*` (K2) and `rack-returns-on-copies` (K3) broke as in 0.1. The other two are below.
Both `long-log-*` ran out of time in the full run, having spent it on filling their logs. Both held on fe53f1ca, in under 340 s.

## What broke

- **`storm-keepers-outages`, P5 and P6, in one run of three.** A rack of three lost power. The one that returned had no readable metadata, and waited until the others did. With keepers, a stall of two voters for
  0.3 s makes the rest rewrite all four copies, so a power cut in the next 2 s can tear them all. Staged by hand, that gave the same wait, and a second voter ended it. Without keepers two copies were left, and writes resumed.
  The storm's logs do not show whether it had such a stall. This is older than L170's fix, and is open, under [K2](../bugs/k02-the-absent-node-may-have-the-only-copy.md).
- **`keepers-stand-in`, P36, in one run of three.** A failover took 1.06 s against 1 s, at a load of over 200. The election took 0.1 s of that. The other runs took 0.19 and 0.15 s.
- **The manual gave 6 s** for a leader and a follower that go silent, without keepers. The audit took 6.5 to 8.4 s, and up to 9.9 s just after all had stood still.
- A peer logged "two processes run as that member" when a member returned within seconds of a silent power cut. There was only one.

## L170

A majority committed with its keepers, and they all lost power and dropped under 2 s. There were three voters or five, idle or busy, and some had `--strict-recovery`. The others had been killed, frozen or stopped. They were then
rebooted early, late, cleanly or twice, or were wiped, or lost their metadata. Some cases followed a blackout or a clean stop on keepers. The same script lost writes on 8e91f8fe, before the fix.

| | 3f8d5e5c | 7942c920 |
|---|---|---|
| A loss was reported | 206 | 27 |
| The cluster waited for a wiped disk, or kept every write | 10 | 0 |
| **Writes vanished in silence** | **6** | Those cases were left out |
| Reported, with real partitions and the audit's recorder | 8 of 8 | 6 of 6 |

In those six, every other voter was dead or frozen until its reboot, or lost power within a second of running again. That is [what remains](../bugs/l170-a-survivors-reboot-hid-a-loss-on-keepers.md), and it is wider than a simultaneous blackout.

| With keepers, no person was needed after | 3f8d5e5c | 7942c920 |
|---|---|---|
| A simultaneous blackout | 108 of 108 | 3 of 3 |
| A slow clean shutdown and reboot of everything | 25 of 25 | 5 of 5 |
| A power loss of a majority, and at most one keeper | 26 of 26 | 5 of 5 |
| Other clean stops, crashes and repeated outages | 60 of 60 | |
| A blackout spread over 0.1 s | 8 of 8 | |
| One spread over 0.3 s | 4 of 5 | |
| One spread over 1 or 3 s | **1 of 8** | |

No disk dropped anything in these, and `caulk recover` kept every write.

## The other changes

| | What was done | Result |
|---|---|---|
| An upgrade from 778d5a8a | The manual's steps under load, with a rollback, an outage half way, and keepers afterwards. Five voters with users, and three with TLS, on 3f8d5e5c and 7942c920 | Held. No call to another member failed. In a first trial three had, since the script left the client no time to reconnect |
| H310 | 58 clean restarts under load, on 3f8d5e5c | No write to another member failed. Calls to the one that stopped were not judged |
| W220 | 16 folders whose last changes were deleted, cut or zeroed, on 3f8d5e5c | `verify`, `list` and `latest` failed on all, where 14 passed `verify` before the fix. `follow` fetched the rest again. 14 kills of it raised no false alarm |
| H340 | Puts of 1 MiB, and leaders cut off, on 3f8d5e5c | No election under the flood. A silent leader cost 1.1 s during it, and under 0.2 s after it |
| H300 | A wiped member was frozen four times as it refilled, on 7942c920 | It had the oldest write after 45 s |
| H301 | Six partial partitions, on 7942c920 | 1.3 s where the leader's last follower can win, and at most 5.1 s. With keepers, 0.2 s |
| Points in time | 120 restores under faults, on fe53f1ca | Each equalled the store as it was |
| Earlier test programs | 19 that showed wrong answers or stops, on 3f8d5e5c and 7942c920 | All pass |

[The changed tests](changes-to-the-tests.md#with-the-fix-of-l170) were read too.

## What was not checked

P9, P21, P43, P45 and P46, and most of P26 and P27. Fleets, Kubernetes, etcd's snapshots, states of over 600 MB, wrong clocks, real disks, and any speed, H290's among them. Two thirds of the audit did not run on 7942c920.
