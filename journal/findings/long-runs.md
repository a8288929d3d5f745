# Every long run of the simulator

[The results](results-of-0-1-simulation.md) give only the newest run. This is the whole record, so
that a clean run can be seen among those that were not. All were on fresh seeds, except where it says "again". A *harsh*
run has shorter seeds in which disks fail far more often. The *oracle* is the simulator's checker.

| Commit | First seed | Crashes | Seeds that failed |
|---|---|---|---|
| before 5c4f142 | | 10.2 million | 32 |
| 5c4f142 | 2000000 | 10.5 million | 29 |
| 64ab23f | 3000000 | 10.5 million | 13 |
| d623e1e | 4000000 | 10.5 million | 10 |
| 67afea0 | 5000000 | 10.6 million | 8, with slow links and late jobs from here on |
| 9e29ee2 | 6000000 | 5.3 million | 4 |
| 7fe376b | 7000000 | 3.9 million | 3 |
| 02f2e74 | 8000000 | 10.6 million | 9 |
| ecca87b | 9000000 | 10.2 million | 3 |
| 8f0e1f4 | 10000000 | 3.5 million | none |
| 18d4de5 | 11000000 | 3.5 million | none |
| 18d4de5 | 12000000 | 10.5 million | 4, of which one rewrote history |
| 9c8b7c6 | from 14100000, in eight ranges | 10.6 million | 2 |
| 572c639 | from 15000000, in eight ranges | 7.9 million | 2 |
| daa678f | from 16300000, in three ranges | 3.8 million | 1, which rewrote history |
| daa678f, with the chances of damage raised by hand | | 7.0 million | 6 |
| 8cdecc6, the same | | 1.3 million | 1, a gap in the oracle: it never saw entries that a failed sync spoiled as they were written. Mended in 3668ec2 |
| fb6c77e | 17000000 | 10.2 million | **none** |
| 3668ec2 | 18000000 | 10.2 million | 1, which rewrote history |
| 2b73d64 | 18000000 again | 10.2 million | 1: a forced recovery kept a deposed leader's entry |
| eb51940 | 18000000 again | 10.2 million | **none** |
| eb51940 | 30000000 | 10.3 million | 1 needless refusal |
| aa10e4a, harsh | 40000000 | 2.3 million | 1 needless refusal |
| 40e96ee, harsh | 41000000 | 6.0 million | 3: two rewrote history, and a forced recovery kept a dead branch |
| 592f208 | 31000000 | 4.2 million | 1, a gap in the oracle |
| 592f208, harsh | 42000000 | 1.6 million | 3: a repair that never ended, a forced recovery that did not voice its doubt, and that gap |
| d9135c5, harsh | 43000000 | 0.4 million | 1, on a trim that was never committed (below). The oracle now allows it |
| 9ed88a2, and 362def8 | 32000000, and 33000000 | 2.1 and 4.0 million | none; stopped for later fixes |
| 241efba | 34000000 | 10.2 million | **none** |

The failures were mended, some in the system and some in the oracle. See [the bugs](simulator-bugs.md) and [each change
to a check](changes-to-the-tests.md). A fix can change a seed's course, so most fixes were shown on a script and not on
their own seed.

Seed 18026734, at 3668ec2, shows how narrow they became. It needed `--fsync-window 0`, and a spare segment that had been
prepared too late. A block of that spare was misplaced onto the very same offset of the segment in use, where it passed
for [unwritten space](../torn-or-corrupt.md). Such a spare is now emptied at once, and so is one that an earlier start
left.

Seeds do not find everything. Readers found [ways to rewrite history](../stale-memos.md) that tens of millions of
crashes had not. They also found that [a halt could be forgotten](../forced-recovery.md), and that a deposed leader's
entries could count as a repair's progress, so that a true loss was refused but never reported. Both were shown by
scripts, and mended.

One failure was accepted. Recovery can act on a trim that was never committed (the script
`a_trim_that_a_wiped_node_may_have_committed`). It takes a wiped member, and an entry below that trim with no copy left.
The disks would look the same if the wiped member had committed it. No key, lease or revision changes, because a
checkpoint stands for those entries, or else the loss is reported. History that was already past `--retain-bytes` in the
leader's log ends one trim early.

## The run at 241efba

    caulk-lab sim --seeds 174400 --first-seed 34000000     # six core-hours

At 241efba these fresh seeds made **10,199,785 crashes, with no violation and no needless refusal. 10.5% of the seeds
were excused.** 16,228 seeds ended in a correct refusal. The slowest recovery took 27.3 simulated seconds of the 30
allowed (seed 34065260, not traced).

Going by the runs before, expect ten million more crashes to find about one bug,
and ten million harsh ones several. The harsh seeds 771203771 and 771200629 failed at 0785927, both by [mistakes in the
checker](two-harsh-seeds.md).

The faults are not limited to what can be survived, and are far denser than any fleet's. A seed is *excused* if it ends
in one of the cases that [the limits](../../docs/operating/limits.md) state. [The journal](../excuses.md) says which
of them no system could avoid.

| The cluster | Because | Seeds |
|---|---|---:|
| went on without a write | its whole quorum silently dropped it, and nothing shows that it ever was | 2,867 |
| | some dropped it, and the rest, no majority, lost it along with every record of it | 866 |
| refused, though nothing acknowledged was gone | an entry that some node had finished has no copy, and may have been acknowledged | 4,174 |
| | a majority lost both their memos and the ends of their logs | 8,744 |
| | the same, with memos that may have been stale | 1,697 |
| | the same, with a node that has only an old copy of its metadata left | 3 |
| | the same, with a node that tore a batch before its end and lost all its metadata | 5 |
| | a disk kept a cut, and forgot that `synced_to` had been lowered | 3 |

### Its planted bugs

    cargo xtask planted-bugs

Each bug is put into a copy of the tree, and the simulator must find it. At 241efba it caught 36 of the 37, after this
many crashes. With no bug planted, the first 4,000 seeds pass, and they cover every catch. The names are those of that
commit.

| Bug | Crashes | Bug | Crashes |
|---|---:|---|---:|
| truncate-at-damage | 848 | votes-again | 229,067 |
| damaged-node-votes | 15 | memo-outlives-failed-sync\* | 266 |
| trust-the-disk | 89 | old-term-commits | 2,182 |
| plain-majorities | 5 | stale-read | 684 |
| no-trios | 56 | acknowledge-before-sync | 165 |
| no-permit-ageing | 10,171 | no-directory-sync | 14 |
| permits-dropped-early\* | 2,658 | checksum-blind-to-position | 1,646 |
| permits-kept | 78 | no-mend-journal | 36,671 |
| drops-not-remembered | 12,197 | no-pin | 2,589 |
| serial-used-again | 736 | trim-below-unverified-checkpoint | 11,527 |
| lost-permits-are-none | 2,531 | lease-ends-early | 1,295 |
| no-nonces | 1,119 | count-both-machines | 3,683 |
| one-witness | 255 | moves-only-in-appends | 5,883 |
| three-witnesses | 71 | revision-falls-after-a-ruling | 41 |
| permits-ignored | 719 | ruling-keeps-a-dead-branch | 119,635 |
| four-answers | 110 | stale-memo-believed | 2,346 |
| no-floor | 43,893 | return-not-heard | **not caught** |
| no-heads | 12,848 | loans-judged-alone | 185,710 |
| wiped-node-denies | 1,356 |  |  |

**`return-not-heard` was not caught,** and we stopped its hunt after 5.7 core-hours. At eb51940 it had taken 1.7 million
crashes. It was a bug in [loans](../stale-memos.md), and a stricter rule for them had since refused in the
one case known to reach it.

The two with a star have never been seen to lose a write. They are caught by direct checks of the rules that they break.

## After loans and permit serials were deleted

At 7c926c1, with 300,000 crashes in each climate, no seed failed. The excused were 9.6% in the usual climate (1.7% for a lost
write), 8.2% in the harsh (0.8%) and 1.4% in the rack's (none).

## After the members went into the log

Ten million crashes at 643cc39 had 26 failing seeds, and a million in the rack climate at a0d5c1f had one. The first seeds were
70200000 and on for the usual climate, 83000000 for the harsh and 90200000 for the rack's, in ranges 100000 apart.

| Seeds | Cause | Mended in |
|---|---|---|
| 84506878 | **A fork.** A member that had been the lone voter got an old image of its disk back, while a removed member still ran | Not mended. It is a stated limit, and the simulator no longer does that to such a member (73a34ba) |
| 84012110 | `caulk recover` gave up commits without warning that a replaced directory might have held them | 8d92284 |
| 84405646 | Hearsay of a removal kept a voter out of the address book, while a survey waited for it | bee7725 |
| 84202923, 83011200 | A rack that had its permits waited 10 s again at each election | 594f957 |
| 83305314, 84808034, 85210494, 85508214 | `caulk recover` waited for ever for a former voter that had moved | 91066cb |
| 70605154 | Checkpoints that nobody could complete crowded out one that a peer had whole | b37e07f |
| 84102853, 84212301 | A report of a loss was withdrawn, and came back from old answers | 84e3a65 |
| 83012436, 83207891 | Passing read errors made a start give up four intact copies of the metadata | ba8e1b6, 1dba63e |
| 84900642, 83309746, 84009046, 92801932 | The simulator dealt faults beyond what the seed claimed to allow | 66980e0, bea45cf |
| Eight more | The oracle misjudged [a report of a loss](twelve-false-losses.md) | 553d6a2, 88b9bda |

In a quarter of those ten million, the oracle was [too lenient about changes of members](reviewing-the-changed-tests.md). It was
made strict again in 8ca5123.

## Before the release

### With the odds raised

First we [raised the odds](simulating-members.md#raising-the-odds) of few voters, many changes and much damage. That led to five
fixes (57c34a8 to 045d298), which are listed there. A second such run found two more things.

| Cause | Mended in |
|---|---|
| `caulk recover` refused for ever, since it took a wiped non-member's endless recovery for the cluster's | `forced_recovery/a_stranger_that_is_recovering_gives_no_hope` |
| **Two forks.** A copy of a directory ran in its place, the voters changed, and the original was mounted again | Not mended. The original is then an old copy, which the limits forbid. The simulator leaves it out (596e682) |

### The run that we stopped

At 596e682 one bug failed a seed in every 1.3 million crashes. So we stopped that run, and began again after the fixes. It had
made 15,174,723 usual, 7,610,870 harsh and 817,428 rack crashes, from seeds 1000000000, 1100000000 and 1200000000, with 20
violations and 5 needless refusals. Seeds that begin with 10 are usual, and those with 11 harsh.

| Seeds | Cause | Mended in |
|---|---|---|
| 1109400573 and 16 more | **Our own fix of an hour before** (57c34a8). It wrote back the missing end of a file, by the file's length from before the repair journal was replayed. That overwrote the repair, and the node served with a damaged entry or padding | b64785a |
| 1001300421, 1119201725 | `caulk recover` gave up commits for [a replaced branch that a majority held](../which-branch-to-keep.md), with no warning | 09847de |
| 1103100099 | A process crashed between writing the fill and syncing it. The next one could read that fill, and so never synced it. A power loss then hid where the log ended | 43e94d0 |
| 1005300627 | Only the far end of a lone voter's torn write landed, beyond where a start stops searching. Once the log had grown up to it, it passed for a damaged entry. No disk was damaged, and none had lied | 1d9bb63 |
| 1119001008, 1107101598 | Gaps in [the oracle](changes-to-the-tests.md) | 8d0b612, 52771b4 |
| 1016000754 | With a quarter of all messages lost, a node reported a possible loss 10 ms after a peer's repair had made that untrue | **Not mended.** Any report rests on answers that are a moment old |
| 1001600934 | A wiped node had refilled 1.2 of 1.7 MB after 30 s, in segments of 2 KiB with a sync of 31 ms. The other two took writes | **Not mended.** It was still making progress |

### Thirty million

[The run at 52771b4](results-of-0-1-simulation.md) had 16 failing seeds. Those that begin with 20 are usual, and those with 21
harsh.

| Seeds | Cause | Mended in |
|---|---|---|
| 2122402774 | **A stale read.** Only a learner still had the last commits. A survey waited for it before it reported a loss, but not before it went on. So the verdict flapped with the order of the answers, and in the end the voters went on without those commits | 8861061 |
| 2018800821 | `caulk recover` knew of a lost commit that could have followed either of two branches. It kept the wrong one, and did not say that it might | 7d87095, which only warns |
| 2108101584, 2117901073, 2119501318 | A rack waited its 10 s for two members that were in reach, and could not recover without a leader. In two seeds it waited twice, because a repair came in between | 771827c |
| 2121803986 | Peers kept 8 KiB of trimmed log for a slow member, and the load wrote that in under a second. It began again for 30 s, while the other four took writes | **Not mended.** A real node is allowed 1 GiB. The limits now say so |
| 2115501361, 2116100973, 2118900722 | **Writes were lost.** A disk had silently dropped them, and the rest was lost to damage. The oracle did not see that this was the stated limit. For the first and the last we made the limits' wording more explicit | The oracle: ec3073e, 7ce1eeb |
| 2015500248, 2018200474 | The oracle stopped the lease clock before a new leader had started its own | The oracle: ff2dd1a |
| [Five more](changes-to-the-tests.md) | The oracle missed why a node could not tell where its log ended, or who the members were | The oracle: ec3073e, 6cce5f3, 7ce1eeb |

We had expected fewer than that, since the run before had been mended. But apart from its one common bug, that run failed once in
3 million crashes, and this one once in 2 million. Hardly any two seeds had the same cause. Each run samples a long tail, and does
not use it up.

Someone who had not written them then took out each of five fixes (b64785a, 09847de, 7d87095, 771827c and 8861061), and saw its test
fail. That reader found none unsafe, and two gaps:

- 8861061 narrows its case, and does not close it. The script's learner saves the write over a link of 100 ms, and not over one of
  500 ms. To wait for it without a bound would let a dead learner stop every such recovery. The limits now say so.
- The warnings of 09847de and 7d87095 are tested in the plan. No test reads the line that `caulk recover` prints for them.

Seed 2121803986 stays as it is. Each fetch there costs several jobs of up to 250 ms, and the load outruns the pin meanwhile. To mend
that, a leader would have to slow its clients for a member that it can do without, or its peers keep log without a bound.

## The test suite on two cores

`cargo xtask test` under `taskset -c 0,1` passed at 592f208, and at 241efba in 27 minutes. It has failed there twice.
Once [a follower was starved of entries](../log-before-forwarded-traffic.md), which is mended. At 362def8, calls got "no
leader" in `a_zeroed_block_on_the_leader`, while a drill of 3,000 processes was using the same disk. A node gives that
answer once a step has waited 3 s for its disk. We found no other way to it in those logs, but a node does not log such
a wait, so that cause is inferred.

## After L60 to L63

The aim was 20,000 fresh seeds of each climate. These are far fewer.

| Build | First seed | Seeds | Failures |
|---|---|---|---|
| 2b89cf13 | 910800000 | 3,000 of each climate, and 4,000 of `rack` | One image that was [staged wrongly](changes-to-the-tests.md) |
| 299f0fdb | 910900000 | 1,000 each of `usual`, `harsh` and `rack` | Another such image |
| 54e14104 | 911000000 | 1,000 of each climate, and 2,000 of `rack` | [A slow refill](../bugs/suspected.md) |
| 54e14104 | 960000000 | 4,803 of `harsh`, all of those that may stage a faint trace | None in 294 images, 560 late mounts and 611 blackouts that dropped blocks |

## After L170

The aim was 20,000 fresh seeds of each climate and 5 million crashes, 3 million of them with keepers. The run had only the idle time of a busy machine, and fell far short. These are its seeds from 4300000000 on,
at four commits from 8a5b9422 to fe53f1ca. It went on from seed 4400000000 at 7942c920, which is not counted here.

| Climate | Seeds without keepers | Crashes | Seeds with keepers | Crashes | Failures |
|---|---:|---:|---:|---:|---:|
| `usual` | 350 | 19,920 | 520 | 33,596 | 1 |
| `harsh` | 400 | 6,167 | 600 | 12,435 | 1 |
| `rack` | 320 | 5,743 | 480 | 9,421 | 0 |
| `blackout` | 400 | 24,000 | 480 | 35,235 | 0 |
| `unruly` | 400 | 34,362 | 400 | 62,454 | 0 |
| `drill` | 750 | 2,936 | 750 | 4,259 | 0 |
| All | 2,620 | 93,128 | 3,230 | 157,400 | 2 |

They asked 467 times to add a keeper and 427 times to remove one, and finalized 148 upgrades. 722 seeds were excused, three of them for a write that its whole quorum had dropped
([K1](../bugs/k01-every-disk-drops-a-write.md)).

None of the 1,500 drills needed a person, nor did any of 4,800 torn blackouts without keepers. With keepers, 16 of 5,677 did. In those the power took so long to fail everywhere that the last voters had run on keepers.

Neither failure lost a write or gave a wrong answer. No check was changed for them, so both still fail.

| Seed, with `--keepers always` | What it said | Cause |
|---|---|---|
| Usual 4300000032, at 8a5b9422 | No write took under 1.5 s on two of three | Nothing was ageing, for the whole log was committed. The leader seems to have waited for a job. This seed delays 3% of those by up to 2 s, and the check allows for four of 0.2 s |
| Harsh 4300026077, at fe53f1ca | A needless report of a loss on keepers | Three of five disks had moved to other machines, so none of that majority could show its rosters. The report follows R16, and needs `caulk recover`. The oracle does not count a move as voiding a voter's records |

One more, on a draft, is [among the suspected](../bugs/h875-a-repeated-recover-never-ends.md).

## At the code of release 0.2

The same run went on at 7942c920 for 55 minutes, from seed 4400000000, beside other work. It reached under half of the aim.

| Climate | Seeds without keepers | Crashes | Seeds with keepers | Crashes | Failures |
|---|---:|---:|---:|---:|---:|
| `usual` | 2,730 | 153,616 | 4,940 | 313,690 | 1 |
| `harsh` | 3,120 | 47,917 | 4,680 | 100,705 | 4 |
| `rack` | 3,040 | 56,066 | 4,560 | 90,927 | 1 |
| `blackout` | 3,120 | 187,200 | 4,560 | 333,840 | 0 |
| `unruly` | 3,800 | 374,009 | 3,800 | 528,050 | 3 |
| `drill` | 5,850 | 22,887 | 5,850 | 33,418 | 0 |
| All | 21,660 | 841,695 | 28,390 | 1,400,630 | 9 |

6,461 seeds were excused. In 56 of those a write was lost: its whole quorum had dropped it, or some had and damage had erased it on the rest. No drill needed a person.
Of about 59,600 blackouts with keepers in both parts of the run, 150 did, and of about 41,300 without keepers, none.

Five of the nine failures [were traced](../bugs/suspected.md), and showed no lost write or wrong answer. One of them is the product's: unruly 4400035091 took no write in 30 s. The other four are refusals, and **were not traced:**

| Seed | `--keepers` | What it said |
|---|---|---|
| Unruly 4400299000 | `never` | Three healthy members took no write in 30 s |
| Unruly 4400406090 | `always` | The same |
| Harsh 4400350059 | `always` | A loss is reported that the oracle does not see |
| Usual 4400396014 | `always` | The same |

## After the fixes since 0.2

Two runs beside other work: at c6b479e7 from seed 6101000000, and at de39de99 from 6201000000. Together they reached half of the aim of two million crashes,
and 7,000 of the 20,000 ragged seeds of each kind. In 784 of those with keepers, power failed while commits rested on them. Outside `ragged`, a third of the seeds have keepers.

| Climate | Seeds at c6b479e7 | Crashes | Excused for a lost write | Failures | Seeds at de39de99 | Crashes | Excused for a lost write | Failures |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| `blackout` | 300 | 19,296 | 0 | 0 | 400 | 25,740 | 0 | 0 |
| `drill` | 300 | 1,343 | 0 | 0 | 400 | 1,797 | 0 | 0 |
| `harsh` | 900 | 15,604 | 4 | 1 | 1,200 | 20,008 | 5 | 0 |
| `rack` | 600 | 11,900 | 0 | 0 | 800 | 15,828 | 0 | 2 |
| `ragged`, with keepers | 3,000 | 28,713 | 87 | 2 | 4,000 | 38,466 | 125 | 4 |
| `ragged`, without | 3,000 | 21,487 | 152 | 0 | 4,000 | 28,575 | 197 | 0 |
| `unruly` | 3,000 | 319,767 | 0 | 2 | 4,000 | 413,175 | 0 | 3 |
| `usual` | 600 | 39,681 | 2 | 0 | 800 | 43,568 | 5 | 1 |
| All | 11,700 | 457,791 | 245 | 5 | 15,600 | 587,157 | 332 | 10 |

[Each was traced later](../failing-seeds.md), and has become a script. 6101003503 and 6201004122 are from batches that were cut short, and are not counted above.

| Seeds | What they show |
|---|---|
| Ragged 6101001513, 6101002428, 6101003503, 6201001563, 6201002209, 6201003464, 6201003611, 6201004122 | The shape of [K1001](../bugs/k1001-a-doubt-about-keepers-ends-beside-a-loss.md): a majority of disks drop writes, and one is mounted late |
| Unruly 6103000003, 6103000420, 6203002308, 6203003902 | Three healthy members took no write in 30 s. They may be [H647](../bugs/h647-very-slow-disks-outlast-promise-5.md) or [H1125](../bugs/h1125-a-restarting-voter-is-preferred-to-a-slow-one.md) |
| Unruly 6203001544 | A lease of 2 s ended 4.7 s after its renewal. But the oracle does not count a stall in that time, and so finds it 0.34 s early. It fails at both commits |
| Rack 6206000499, 6206000760 | Two proven voters and three that lost power wait for a disk that is gone, which the oracle calls needless. Both fail at both commits |
| Harsh 6105000304 | Of three voters, one has lost power and one is an old copy, and they wait for that one's disk |
| Usual 6204000587 | Writes on three voters and two keepers did not become quick |

## After the removal of versions 1 and 2

The aim was 5,000 fresh seeds of each climate, and no climate reached it. These ran from seed 8000010000 on, beside other work, at ten builds up to 0751f3d6. So most of them predate some of the fixes. One `unruly` seed met H647.

| Climate | Seeds | Crashes | Excused for a lost write | Failures |
|---|---:|---:|---:|---:|
| `blackout` | 2,440 | 157,829 | 0 | 1 |
| `drill` | 4,600 | 20,634 | 0 | 0 |
| `harsh` | 3,400 | 59,615 | 3 | 3 |
| `rack` | 2,800 | 54,134 | 0 | 0 |
| `ragged` | 4,400 | 35,885 | 174 | 2 |
| `unruly` | 4,000 | 412,032 | 0 | 0 |
| `usual` | 2,700 | 154,961 | 8 | 0 |

| Seed | Commit | What it was |
|---|---|---|
| Blackout 8000390023 | 922b23c7 | [H1503](../bugs/h1503-a-new-segment-marked-a-second-write.md), fixed |
| Ragged 8000420312 | 922b23c7 | [L1504](../bugs/l1504-a-report-ended-with-part-of-what-it-named.md), fixed |
| Harsh 8000550376 | 091f80bd | Disks were blamed for an earlier outage because of this one. 63f8d587 fixed that, and the seed passes there |
| Harsh 8000620182 | 0751f3d6 | The simulator kept a node's peers in a set of at most 16, which `caulk recover` at new addresses exceeded. It now keeps a list, and the seed passes |
| Ragged 8000610382, harsh 8000620191 | 0751f3d6 | [L1600](../bugs/l1600-a-trim-hid-the-stamps-that-followed-it.md), and [a fault of the oracle](changes-to-the-tests.md#with-the-fix-of-l1600) |

## Before release 0.4

At 5d6fa5e9, 11,600 fresh seeds from 9100000000 on made 399,374 crashes, in all eight climates, beside other work. 1,627 were excused, 201 of them for a lost write. Three failed, and none of those lost a write.

| Seed | What it was |
|---|---|
| Aftermath 9100209038, with `--keepers power-safe` | [H2260](../bugs/h2260-voters-asked-each-other-for-what-only-a-keeper-had.md), fixed. **A draft of its script found [L2261](../bugs/l2261-a-keeper-released-what-every-voter-had-skipped.md),** a loss that no seed had met |
| Ragged 9100401054 | [A fault of the oracle](changes-to-the-tests.md#a-directory-that-is-mounted-again) |
| Harsh 9100703098 | A possible loss is reported that is none. It is a case of [K3](../bugs/k03-a-loss-that-may-be-none.md) that the oracle does not recognise |

## Release 0.4

6,100 seeds from 9200000000 on ran at 7339badd, and 9,320 from 9300000000 and 9400000000 on at e3709ef8, which lengthens one wait. The release differs from that only in what the server puts into headers, which the seeds do not use.
The aims were a million crashes, and 5,000 seeds of each climate. **Only `unruly` reached the second.** We gave it most of the later time because its crashes are the cheapest, so the million says less than it seems to.

| Climate | Seeds | Of those, with declared keepers | Crashes | Excused | Of those, for a lost write | Failures |
|---|---:|---:|---:|---:|---:|---:|
| `aftermath` | 1,100 | 600 | 8,365 | 92 | 46 | 0 |
| `blackout` | 1,500 | | 97,080 | 0 | 0 | 0 |
| `drill` | 500 | | 2,228 | 0 | 0 | 0 |
| `harsh` | 920 | 150 | 18,983 | 323 | 1 | 1 |
| `rack` | 1,200 | 200, falsely | 23,673 | 120 | 0 | 0 |
| `ragged` | 1,450 | 700 | 12,291 | 249 | 22 | 1 |
| `unruly` | 8,250 | | 849,149 | 0 | 0 | 1 |
| `usual` | 500 | | 29,591 | 183 | 2 | 0 |
| All | 15,420 | 1,650 | 1,041,360 | 967 | 71 | 3 |

Six of the lost writes had keepers that were declared power-safe. The four that we read ran at format version 3, which has no backstops.

Harsh 9200411001 is [H2262](../bugs/h2262-a-forgotten-term-makes-an-old-tail-count.md). The other two [were not traced to a cause](../bugs/suspected.md#two-refusals-in-the-long-runs-of-04). None of the three lost a write.
