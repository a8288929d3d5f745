# Checking the faster starts and rosters from outside

Someone who wrote none of caulk recorded what clients sent and got back while real processes failed under load, and judged that by
[the promises](../../audit/PROMISES.md). No acknowledged write that had a copy left was lost, no answer was wrong, and no process panicked.

| Build | Runs | Rounds of faults | Answers | Writes recorded |
|---|---|---|---|---|
| 6b27b6f0 | 6 | 19 | 862,026 | 459,396 |
| 139139ef, the first that was checked with both the index and rosters | 36 | 236 | 7,188,184 | 3,743,687 |
| Earlier builds and drafts | 80 | 380 | 4,653,609 | 2,244,208 |

The first two rows exercised P1 to P7, P10 to P20, P22 to P25, P28 to P34 and P37 to P40. `caulk-lab chaos` on 139139ef had 830 crashes and no violation.

The audit got an exact model of a large set of idle keys, which made 1.18 million checks of pages at old revisions, compares, previous values and
watches. These faults were added too. Neither is in the repository.

- Starts from index files that were stale, swapped, spliced or flipped, on failing disks, and with over 600 MB of state.
- Three that run alone and then lose power, copies of their metadata, or get an old image.
- A second fault as soon as damaged members acknowledge. An entry that is ruined everywhere, also one that a new directory has yet to fetch.
- Leaders that lose their majority. A corrupt last entry in a log that recycles its segments.
- 0.1 beside the new program, rollbacks, and `caulk finalize` during an outage.

## Findings

1. **The index weakened promise 2. Fixed up to 600 MB.** A value was ruined on all five, and they restarted. 346 revisions were made before the loss was
   reported, and the plan of `recover` gave them up. Now there are none. Above 600 MB it is [K4](../bugs/k04-damage-that-nobody-has-read.md), unless
   `--verify-on-start full` is given.
2. **Misleading advice. Fixed as [W190](../bugs/w190-advice-to-mount-a-mounted-disk.md).** All five lose power, and one's metadata is put back in place. The cluster waits, and says to mount a disk that is mounted.
   `caulk recover` kept every write.
3. **A slow failover outlasts its description. Open.** With the leader and one more frozen, writes stopped for 7.1 to 8.2 s in six of six trials, on two
   earlier builds and an overloaded machine. `limits.md` implies 6 s at most.

Other alarms: `unread-damage-restarted` broke as ever (K4). One run waited after a blackout with two wiped disks (K2), which the audit's `catastrophe` round
failed to notice. One watch made no progress on a slowed disk. Its client gave up every second, and with more patience it did not recur.
Three storms on 139139ef were cut off by a time limit, and are not counted.

## Not checked

Commits after 6b27b6f0, on which upgrades were not run again. Real disks (all were tmpfs), promises of speed, fleets, TLS, wrong clocks, quotas, hostile
clients, `--strict-recovery`, and an entry ruined everywhere in a state of over 600 MB.
