# The promises, checked from outside

A system's authors test what they thought of. So someone who wrote none of caulk [listed 46 things that it promises](../../audit/PROMISES.md),
recorded what clients sent and got back while nodes failed, and checked the record against each. P1 to P5 are [the README's
five](../../README.md#the-promises). **At ffe4582b all five are broken, as they were at bbff0a6.** The audit shows that for P2, P4 and P5. It does not
stage [a write that every disk drops](../bugs/k01-every-disk-drops-a-write.md) under the default settings, nor
[an old image that hides three who ran alone](../bugs/k05-an-image-looks-like-a-power-loss.md). Staged by hand, those break P1 and P3 too.

    JOBS=3 cargo xtask audit quick
    STORM_SECONDS=45 JOBS=3 cargo xtask audit NAME...     # all the rest but long-log-*

That is [the audit](../../audit/README.md) at f870d5fd, with storms of about half their usual length: 83 scenarios, its self-test, and 5.1 million answers, on programs built with
`--release`. Other work kept the machine's 32 cores more than full. Of the 23 storms of random faults 22 held, and in all of them writes resumed within 21 s.

**From e4d8010d to ffe4582b, the audit's orders to slow, stall, fill or fail a disk did nothing,** since the node could not decode them. So seven scenarios ran on good disks in every result below from f870d5fd to
ffe4582b: `storm-sick-disks`, `storm-torments`, `-in-racks`, `storm-tormented-returns`, `restart-loop-after-outage` and `last-sectors-*`. With that mended, all seven held in ten runs. The longest wait was 18.8 s.

## The newest check, at 0872f7b2

    JOBS=4 audit/run self-test quick

The self-test passed, and **16 of 18 scenarios held.** `unread-damage-restarted` (K4) and `blackout-returns-three` (K2) broke as ever.

## The full audit at ffe4582b

    SEED=835180194 JOBS=3 audit/run self-test full       # long-log-* apart, for lack of disk

That was one run of all 86 scenarios, with 2.2 million answers. The machine was over three times overloaded, and its host took 38% of the CPU. **73 held, 9 were reported broken, and 4 were [not as
worded](#what-a-fix-cost).** P1 and P3 held in it. P9, P21, P43, P45 and P46 were not exercised.

| Scenario | Promises | Cause |
|---|---|---|
| `unread-damage-restarted`, `-running` | P2, P4 | [K4](../bugs/k04-damage-that-nobody-has-read.md) |
| `blackout-returns-three`, `-four` | P5 | [K2](../bugs/k02-the-absent-node-may-have-the-only-copy.md) |
| `rack-returns-on-copies`, `storm-racks-311` | P5, P6 | [K3](../bugs/k03-a-loss-that-may-be-none.md). In the storm, a blackout tore the leader's disk |
| `long-log-flips` | P5, P6 | [H101](../bugs/h101-thousands-of-flips-on-a-busy-disk.md): the node that returned voted after 45 s |
| `failover` | P36 | A silent leader cost 1.04 s, against a limit of 1 s, while nodes waited up to 1 s for the disk. With the data in memory it cost 0.25 s |
| `power-cut-after-recover` | P1, P32 | Nothing was lost. [The checker was wrong](changes-to-the-tests.md), and is mended |

Separate test programs found more at that commit, and each has [its file](../bugs). The worst were [L55](../bugs/l55-metadata-that-is-taken-back-denied-a-write.md),
[L56](../bugs/l56-a-change-of-settings-loses-a-write.md) and [W73](../bugs/w73-recover-went-by-flags-that-showed-nothing.md), which broke P1 and P3, and are fixed.

## At 33ce3834

    JOBS=4 audit/run quick lagging-member-trimmed storm-laggards long-log-flips

Of 21 scenarios, on a machine that was about twice overloaded, **17 held and four broke.** P1 and P3 held. `unread-damage-restarted` (K4) and `blackout-returns-three` (K2) broke as ever. So did
`storm-laggards` ([H100](../bugs/h100-a-follower-loads-slowly.md)), and `long-log-flips`, where the node now voted after 35 s ([H101](../bugs/h101-thousands-of-flips-on-a-busy-disk.md)). There another member was
still being repaired after 60 s, which breaks P6 too.

## The full audit at 663746cd

    JOBS=2 audit/run self-test full

That was one run of all 86 scenarios, `long-log-*` included, with storms of their full length and 6.4 million answers, on a machine that was two or three times overloaded. **75 held, 7 broke, and 4 were [not as
worded](#what-a-fix-cost).** P1 and P3 held in it. P9, P21, P43, P45 and P46 were not exercised.

| Scenario | Promises | Bug |
|---|---|---|
| `unread-damage-restarted`, `-running` | P2, P4 | [K4](../bugs/k04-damage-that-nobody-has-read.md) |
| `blackout-returns-three`, `-four` | P5 | [K2](../bugs/k02-the-absent-node-may-have-the-only-copy.md) |
| `rack-returns-on-copies` | P5, P6 | [K3](../bugs/k03-a-loss-that-may-be-none.md) |
| `long-log-flips` | P5 | [H93](../bugs/h93-each-flipped-bit-cost-its-own-syncs.md): with 3,000 flipped bits, the node that returned voted after 58 s |
| `storm-laggards` | P6 | [H100](../bugs/h100-a-follower-loads-slowly.md). Two more runs held |

Staged by hand, K1 and K5 still break P1 to P3. Separate test programs found more at that commit, and each has [its file](../bugs). The worst was [L51](../bugs/l51-two-misplaced-writes.md), which broke P1 to P3.

## At cf1e0644

    JOBS=4 cargo xtask audit quick lagging-member-trimmed storm-laggards forgotten-election-wiped

That was one run, of 21 scenarios and 2.1 million answers. **19 held, and two broke as they had before.** It found nothing new, and P1 and P3 held in it.

| Scenario | Result |
|---|---|
| `unread-damage-restarted` | **Breaks P2 and P4** ([K4](../bugs/k04-damage-that-nobody-has-read.md)) |
| `blackout-returns-three` | **Breaks P5** ([K2](../bugs/k02-the-absent-node-may-have-the-only-copy.md)) |
| `lagging-member-trimmed` | Now holds. Writes resumed after 16.5 s |
| `storm-laggards` | Held, as it did in two of three runs before the fix. So did the other three storms. Writes resumed within 20.7 s |
| `forgotten-election`, `-wiped` | Hold. The first is [staged anew](changes-to-the-tests.md#with-the-fixes-since-f870d5fd), and still breaks P1 and P32 on bbff0a6 |

At d02e03ce the self-test passed, and so did eight of nine scenarios that may need `caulk recover`. `rack-returns-on-copies` broke P5 and P6 as before.
Nothing else below was run again, and the bugs that are still open are in [the README](../../README.md#known-issues).

## What is broken

At f870d5fd, in the audit. H48 and H71 have been fixed since:

| Scenario | Promises | What happens | Bug |
|---|---|---|---|
| `unread-damage-restarted`, `-running` | P2, P4 | A record is ruined on all five, and they vote and take writes until it is read | [K4](../bugs/k04-damage-that-nobody-has-read.md) |
| `blackout-returns-three`, `-four` | P5 | All five lose power, and those that return whole wait for the rest | [K2](../bugs/k02-the-absent-node-may-have-the-only-copy.md) |
| `rack-returns-on-copies` | P5, P6 | Three return on copies of their files, and a loss is reported that is none | [K3](../bugs/k03-a-loss-that-may-be-none.md) |
| `lagging-member-trimmed` | P5 | A member that is far behind is needed, and can vote only after 30 s | [H48](../bugs/h48-a-long-log-after-the-checkpoint.md) |
| `storm-laggards` | P6 | Three restarted members lack nothing, and are not ready after 60 s. Two more runs, with far fewer writes, held. A replay that is paid from a small `--recovery-budget` can fall behind the clients, which is the likely cause | [H71](../bugs/h71-a-replay-never-caught-up.md) |

`forgotten-election` could not be staged then, since a cut had begun to wait for 2 s.

Known bugs that the audit does not stage, one run each. The first three used its clients and its checker:

| Fault | Promises | What happens | Bug |
|---|---|---|---|
| All five lose power, and drop their last writes | P2, P3 | 310 revisions are used twice, and no loss is reported | [K1](../bugs/k01-every-disk-drops-a-write.md) |
| All five get images that are 4 s old | P2, P3 | The same, with 2,713 | [K5](../bugs/k05-an-image-looks-like-a-power-loss.md) |
| Three run alone and lose power. One returns first, on an older image | P1, P3 | 72 revisions are used twice, though the other two hold those writes | K5 |
| `bug-tests/open/k04_*` | P4 | Votes are cast with an entry ruined on all five | K4 |
| `bug-tests/open/k05_*` | P3 | An old image of a founder serves a stale read | K5 |
| `bug-tests/open/s49_*` | P26 | A node grows by 743 MB | [S49](../bugs/s49-one-address-fills-several-pools.md) |

New bugs, found by reading the code, and each shown more than once by a small program on real processes at f870d5fd. All have been fixed since. Each one's page says what its fix left open:

| Promises | What happens | Bug |
|---|---|---|
| P3, P31 | `caulk recover` goes on with two of five, by an old list of members, and so do the other three | [L41](../bugs/l41-recover-went-on-with-two-of-five.md) |
| P1, P31 | `recover --accept-loss` gives up far more than its dry run printed | [L42](../bugs/l42-recover-gave-up-more-than-the-dry-run.md) |
| P2, P33 | `caulk init` founds an empty cluster over intact checkpoints | [L43](../bugs/l43-init-deleted-checkpoints.md) |
| P22, P27 | A member that had no room to record that authentication is on obeys a stranger's `recover` | [S52](../bugs/s52-a-member-promised-to-know-of-users.md) |
| P12, P37 | A late copy of a `MemberRemove` undoes a later `MemberAdd` | [W42](../bugs/w42-a-change-of-members-took-effect-twice.md) |
| P5, P37 | A removal or a promotion counts a member whose disk is full as working, and writes stop | [H62](../bugs/h62-a-full-disk-counted-as-working.md) |
| P5, P6 | After a blackout, the wait for a dead learner never ends if one voter takes 400 ms to answer | [H63](../bugs/h63-the-wait-for-a-learner-began-again.md) |
| P5, P8 | The brake for one slow member makes writes fail | [H65](../bugs/h65-the-brake-filled-the-room.md) |
| P2, P29 | On a very small budget, a certain loss is not reported | [H67](../bugs/h67-refusals-forgotten-on-a-small-budget.md) |
| P6 | On a small budget, a restarted member never loads its keys while writes go on | [H71](../bugs/h71-a-replay-never-caught-up.md) |
| P11 | A write takes effect, and its answer is an error | [W41](../bugs/w41-a-write-took-effect-and-was-refused.md) |
| P13 | A JSON guard with an unknown name for its result or target runs as another guard | [W44](../bugs/w44-a-misspelt-guard-became-another.md) |
| P15 | A member that has caught up refuses serializable reads for as long as there is no leader | [H66](../bugs/h66-one-answer-stopped-all-serializable-reads.md) |
| P17 | A leader that was paused renews a lease that has ended | [W43](../bugs/w43-a-paused-leader-promises-time-that-is-gone.md) |
| P19 | A tail that has missed nothing ends as trimmed. A receipt that `recover` gave up is accepted after a trim | [W47](../bugs/w47-a-tail-that-missed-nothing-was-trimmed.md), [W45](../bugs/w45-an-append-followed-a-record-that-was-given-up.md) |
| P19, P32 | `recover` drops the intact records before a lost entry | [L44](../bugs/l44-recover-drops-earlier-records.md) |
| P24 | A token ends early after a restart | [W48](../bugs/w48-a-token-ended-early-after-a-restart.md) |
| P34, P37 | After a restore, a member that is added on an empty directory never joins | [H75](../bugs/h75-a-memo-outlived-its-cluster.md) |
| P18, P43 | `caulk export` changes the order of those who wait for an election | [W46](../bugs/w46-export-reordered-a-queue.md) |
| P16 | A watch that reads a large revision from the log gives a previous value to a put that created its key | [W40](../bugs/w40-a-created-key-had-a-previous-value.md) |
| P26 | Plain reads of old revisions grow a node by over 500 MB | [S60](../bugs/s60-idle-small-views.md) |
| P37 | Two runs of `caulk replace` with one new address remove two members, and add one | [W55](../bugs/w55-one-newcomer-replaced-two-members.md) |

Other storms, which are not kept, found nothing new in 41 runs and 7 million answers. They added, promoted and removed members and moved the leader while faults
overlapped. Some had two to four voters, swapped addresses, settings that changed at each start, values of 1.4 MB, or round trips of 120 to 320 ms. Two ended, after a blackout, in
[the report of a loss that may be none](../../docs/operating/limits.md#when-caulk-reports-a-loss-that-may-be-none). In one there were two voters, one of them damaged, and a learner. In the other the
leader's disk tore entries that its metadata named, and that nobody else had. Four more runs ruined most of every disk, and left each entry and chunk one copy. Writes resumed within 8.6 s, and nothing was lost.

## What a fix cost

Three disks now [commit only what has aged](../bugs/l01-three-disks-drop-a-write.md), so that they cannot drop it. P36 therefore no longer holds as it is
worded, and a call may wait longer for its true answer than P12's 7 s. The audit fails if the pause reaches 11 s, or a later write takes 3 s. No call
failed. Seconds, one run each:

| Until the next write, after | As worded | At bbff0a6 | At 3d8dc8a | Each write after that, at 3d8dc8a |
|---|---|---|---|---|
| A labelled rack of two falls silent | About 0.2 | 0.23 | **3.6** | 2.1 |
| The same, with the leader in it | About 0.2 | 0.43 | **7.4** | 2.1 |
| Two followers with no labels fall silent | About 3 | 3.1 | 3.4 | 2.1 |
| A labelled rack of three is left alone | At most 17 | | 12.1 | |
| The leader is killed; falls silent (medians of three) | About 0.2 | | 0.07; 0.27 | |

At f870d5fd the first four rows were 3.1, 7.2, 3.4 and 12.1 s, and the last 0.04 and 0.39 s. With the leader and one more frozen, writes stopped for up to 9.3 s.

With all five up, the fixes cost little. These are three runs each of `caulk-lab compare --only caulk`, in turn, on a quiet machine of 32 cores.

| | At bbff0a6 | At cf9bffe |
|---|---|---|
| p99 at 8,000 writes a second, ms (`--scenarios steady --seconds 12`) | 4.4, 4.1, 4.5 | 4.3, 4.5, 5.1 |
| Peak memory of a node there, MB | 136, 136, 135 | 153, 157, 154 |
| Thousands of writes a second (`--scenarios saturation --seconds 8`) | 132, 139, 140 | 129, 134, 132 |

The same with all the fixes up to L54, three runs each in turn (`--scenarios steady,saturation --seconds 8 --log-size 100MB`). The p99 is about a sixth higher, and the CPU for a write a tenth. Which fix costs that was not traced.

| | At bbff0a6 | With the fixes |
|---|---|---|
| p99 at 8,000 writes a second, ms | 4.6, 5.0, 4.2 | 5.1, 5.4, 5.4 |
| CPU for each of those writes, µs | 352, 350, 336 | 382, 383, 371 |
| Thousands of writes a second at saturation | 108, 114, 114 | 113, 110, 110 |

## Each promise

*Held* means that no scenario broke it, in the part that [the list](../../audit/PROMISES.md) says is checked. The column for bbff0a6 is the audit as
it was then. Scenarios that were added later also break P6, P18, P20, P22, P26, P28, P29, P30, P34, P41 and P42 on that commit: with
a retried call for a lock, a late mount, a copied directory, read errors at a start, a full disk, a restore, and attacks on TLS.
The last column is for the other programs [above](#what-is-broken), and two small ones for P21 and P45.

| | Promise | At bbff0a6 | At 3d8dc8a | At f870d5fd, in the audit | At f870d5fd, elsewhere |
|---|---|---|---|---|---|
| P1 | No acknowledged write is lost or altered | **Broken** | Held | Held in 5,341,266 checks | **Broken** |
| P2 | A loss stops writes, and is reported | **Broken** | **Broken** | **Broken** in `unread-damage-restarted`, `unread-damage-running` | **Broken** |
| P3 | Reads and writes are linearizable | **Broken** | Held | Held in 9,435,009 checks | **Broken** |
| P4 | A damaged node neither votes nor leads | **Broken** | **Broken** | **Broken** in `unread-damage-restarted`, `unread-damage-running` | **Broken** |
| P5 | Service resumes within 30 s | **Broken** | **Broken** | **Broken** in `blackout-returns-three`, `blackout-returns-four`, `rack-returns-on-copies`, `lagging-member-trimmed` | **Broken** |
| P6 | It repairs itself | Held | **Broken** | **Broken** in `rack-returns-on-copies`, `storm-laggards` | **Broken** |
| P7 | A torn tail is told from corruption | Held | Held | Held in 20 checks | |
| P8 | Repair finishes under load | **Broken** | **Broken** | Held in 15 checks | **Broken** |
| P9 | A fleet restarts together | Not checked | Not checked | Not checked | |
| P10 | It refuses rather than guesses | Held | Held | Held in 1,163 checks | |
| P11 | An error means no effect | Held | Held | Held in 325,259 checks | **Broken** |
| P12 | A write happens once, and gets its true answer | Held | **Not as worded** | **[Not as worded](#what-a-fix-cost)** | **Broken** |
| P13 | Writes behave as etcd's | Held | Held | Held in 16,900,675 checks | **Broken** |
| P14 | Old revisions and compaction | Held | Held | Held in 27,018 checks | |
| P15 | Serializable reads | Held | Held | Held in 186,728 checks | **Broken** |
| P16 | Watches | Held | Held | Held in 3,950,851 checks | |
| P17 | Leases | Held | Held | Held in 218,039 checks | **Broken** |
| P18 | Locks and elections | Held | Held | Held in 46,433 checks | **Broken** |
| P19 | Receipts and the log | Held | Held | Held in 11,423,932 checks | **Broken** |
| P20 | Members agree | Held | Held | Held in 805 checks | |
| P21 | Costly requests, and the quota | Not checked | Not checked | Not checked | Held in 24 checks |
| P22 | Permissions | Held | Held | Held in 2,343 checks | **Broken** |
| P23 | Revocation | Held | Held | Held in 10,367 checks | |
| P24 | Tokens | Held | Held | Held in 402,359 checks | **Broken** |
| P25 | Strangers and removed members | Not checked | Held | Held in 260 checks | |
| P26 | Hostile bytes and clients | Not checked | Held | Held in 14,188 checks | **Broken** |
| P27 | Only an administrator runs `init` or `recover` | Not checked | Held | Held in 2 checks | **Broken** |
| P28 | No fault ends or hangs a node | Held | Held | Held in 1,428 checks | |
| P29 | How a loss is reported | Held | Held | Held in 84 checks | **Broken** |
| P30 | A report of loss ends by itself | Held | Held | Held in 3 checks | |
| P31 | `recover` does what it says | Held | Held | Held in 69 checks | **Broken** |
| P32 | `recover` keeps all that has a copy | **Broken** | Held | Held in 4 checks | **Broken** |
| P33 | An empty directory founds nothing | Held | Held | Held in 23 checks | **Broken** |
| P34 | Empty and earlier disks | Held | Held | Held in 25,419 checks | **Broken** |
| P35 | A labelled rack's outage loses nothing | Held | Held | Held in 21 checks | |
| P36 | Pauses after a failure | Held | **Not as worded** | **[Not as worded](#what-a-fix-cost)** | |
| P37 | Changes of members | **Broken** | Held | Held in 7,950 checks | **Broken** |
| P38 | Verifying and scrubbing | Held | Held | Held in 571 checks | |
| P39 | `inspect` | Held | Held | Held in 75 checks | |
| P40 | `/readyz` | Held | Held | Held in 2 checks | |
| P41 | A full disk | Held | **Broken** | Held in 81,636 checks | |
| P42 | Backups | Held | Held | Held in 27 checks | |
| P43 | `import` and `export` | Not checked | Not checked | Not checked | **Broken** |
| P44 | Rolling restarts | Held | Held | Held in 27,478 checks | |
| P45 | etcd's flags | Not checked | Not checked | Not checked | Held: each flag and variable of etcd 3.4.23 that is not honoured, and asks for something, is named in a warning or a refusal |
| P46 | Speed | Not checked | Not checked | Not checked | |

A change to or from one voter is now refused, which is how `image-before-change-lone-voter` and `-removed-member` hold. With
`--allow-lone-voter-changes` they held too, on a healthy network, where the other members soon call the old image.

### Can the checker fail?

`cargo xtask audit self-test` plants 29 errors in a real record, one at a time, and each is caught by its own rule. Among them are a lost, an altered
and a doubled write, a stale read, a missing event, a damaged leader, and a read after a revocation. [An earlier
audit](earlier-results.md#the-first-audit) kept within the documented limits, and so found nothing.

## Random faults on real processes

    caulk-lab chaos --seconds 1500 --clusters 8       # a seed fixes the faults, but not their timing
    cargo xtask test --test faults [NAME]             # the stories: one scripted outage each
    caulk-lab record --endpoints URL,... --seconds N  # a cluster on any machines, whose faults you deal

These are the repository's own checks, over gRPC. Their faulty disk also tears writes, stalls and fills up. The journal has [how they
work](../checking-real-clusters.md) and [what they found](what-real-processes-found.md),
and [release.md](results-of-0-1-release.md) has the stories' results.

| Run of `chaos` | Crashes | Result |
|---|---|---|
| The command above, built with `--release` at 251eee7 with the test of a2027cc, from seed 2612651092 | 14,198 | No violation and no needless refusal, in 167 clusters and 1,742,475 calls. Two refusals were correct. Writes resumed within 16.5 s |
| An earlier one at bdfd46f, whose command and record were not kept | 14,680 | No violation, and **one needless refusal** by the test's count. The test was wrong: it had emptied the disk of one of two voters. [That step was replaced](changes-to-the-tests.md#in-chaos-for-two-voters) |

## Not checked here

- Real disks that drop fsyncs. All forgetting was staged.
- Separate machines, or a fleet. [The rack drill](results-of-0-1-fleet.md) has long logs and the full rate.
- Most rare coincidences of faults. [The simulator](results-of-0-1-simulation.md) makes a thousand times as many crashes, and has found bugs in
  commits that passed checks like these.
- Speed, upgrades, most hostile clients and wrong clocks. Only their authors' tests cover them. Moving from etcd, quotas and settings are checked only in part.
- At f870d5fd, the audit's `long-log-*`, for lack of disk. Nor were H32, H47, K6 and K7 staged on real processes.
