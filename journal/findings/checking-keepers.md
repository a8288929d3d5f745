# Checking keepers, restores to a point in time, and the client path

Someone who wrote none of caulk listed what the manual promises of these parts, recorded clients' calls while real processes failed, and judged the record.
The builds were 3de9ec87, f4e87a68, c7670fba, cdbf0b5f and 7e03bff3. The machine was overloaded and the disks were in memory, so times are only indications.

## How

Most runs used [the audit's](../../audit/README.md) recorder and checker, with fewer callers and new faults. A power loss is SIGKILL and an emptied run directory, and a disk drops
its last writes by being put back, in place, by under 2 s. 28 such runs recorded 3.6 million answers and 1.2 million acknowledged writes. 23 held, and one found S1 below.
Two stopped because the script ran `recover` without the administrator's secret. Two flagged leased keys in 5 of 240 restores, probably because leases of 3 s ended
while the script read them. With its reads reordered, a third run flagged none of 120. Smaller scripts checked the rest.

| Promise | What was done | Result |
|---|---|---|
| With keepers, no write is lost in silence, answers are linearizable, and no revision is used twice | 72 rounds of overlapping faults, some with TLS, users, or keepers being added and removed. 81 in which a majority was left with the keepers and lost power, and the keepers were cut off, rolled back, wiped or zeroed. Three, four and five voters | **Broken: S1, S2.** Otherwise kept or reported |
| A rack of three needs no person | One keeper dies with it; both are in it; both died 5 or 15 s before | Held, with the first write after at most 2.3 s |
| | Both die with it, or 1 s before, or fall silent 5 s before in an idle cluster | It waits, and needs `recover` once they return, as [the limits](../../docs/operating/limits.md#what-keepers-cost) say |
| Old images of all five are reported | A lone write 0.3 to 13 s before the cut | Held, 4 of 4 |
| Writes stay quick | About 500 writes a second | The slowest call took 0.05 s as three voters rebooted in turn, 0.04 s with two followers frozen, and 0.16 s with the leader and one. None failed |
| Keepers work with the other commands | `dev`, `replace`, `recover`, `restore`, and an upgrade from 0.1 | Held |
| A restore equals the store as it was | Three times 100 revisions and 20 times, under faults, with `follow` killed at random | Held, but for the leased keys above |
| `follow` lags by at most 10 s | 8,000 writes a second | At most 0.6 s, but once 5.6 s with two members frozen |
| Repair ends under load | One voter wiped and one damaged at that rate, on keepers | Both served within 10 s, and no call failed |
| Watches are complete and in order | 964 watches, up to 100 on a stream, with slow readers, progress notices, reused ids and kills: 684,000 events | Held |
| Calls get their own answers | Cancellations, deadlines, gzip, 40 MB answers, tiny windows, etcdctl 3.4 and python-etcd3 | Held |
| A lease lasts its time | 2,998 leases, renewed late through 56 faults | None ended early. The latest ended 14 s late |

## What was found

| | | On 7e03bff3 |
|---|---|---|
| S1 | Under `--strict-recovery`, a majority acknowledges a write with the keepers just after the other voters fail. Those machines lose power and drop it. The cluster goes on with a gap in its revisions, and no report. The default reports it | Still so. Fixed since: [L153](../bugs/l153-strict-recovery-reported-less.md) |
| S2 | The same by default, if one of the other voters is rebooted, even cleanly, before that majority returns | Still so. Fixed since: [L170](../bugs/l170-a-survivors-reboot-hid-a-loss-on-keepers.md) |
| K1 | The manual said that a report takes a restart of each keeper. One that had stopped counting need not have restarted | Not checked again |
| K2 | Three voters that had stopped cleanly waited for absent keepers | Fixed: they resume within 13 s |
| K3 | After a blackout, voters that are all back wait for dead keepers. That is a stated limit. The advice was that only a keeper's old directory helps, but an empty one ended the wait | Not checked again |
| M1 | A keeper with other settings than the voters' advised `caulk keeper add`, and named no setting | Gone. With another `--fsync-window`, it names that and both values |
| T1 | `--at latest` passed over a full backup that was newer than the changes | Fixed |
| T2 | `backup verify` passed with a file of changes missing from the middle | Fixed. A lost or cut end can still pass |
| T3 | A time up to 10 s into a gap was restored | Fixed |
| T4 | `follow --user` with one endpoint exited when authentication was turned on | Fixed |
| T5 | `--keep` deleted the only copy of writes that a blackout had lost | Fixed |

## What was not checked

Gaps, latency and CPU at 8,000 writes a second on a quiet machine; the pacing of batches, but for the answers being right; fleets and Kubernetes; etcd's snapshots; wrong clocks;
an upgrade in the middle of faults; and each restored permission. On 7e03bff3 only small runs were repeated: the storms of five voters and the 120 restores last ran on c7670fba.
