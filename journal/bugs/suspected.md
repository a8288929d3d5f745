# Suspected, and not reproduced

These come from reading the code, or from an earlier run that nobody has repeated. None has a test. One that proves real gets an id
and a file of its own.

**Hangs**

- The script `a_slow_leader_does_not_make_way_for_one_that_keeps_failing` took no write in 30 s with `seed=5`, at 5d6fa5e9. It has three slow disks and two misbehaving members, as [H647](h647-very-slow-disks-outlast-promise-5.md) has. It was not traced.
- Harsh seed 3076, with changes of members forced on, ends in a needless refusal at bbff0a6. It still replays there. One voter is wiped and one is
  an older copy. A third disk forgets the cut of a torn tail, and keeps later metadata, so that its node cannot tell where its log ended either.
  On that evidence the report is K3's, and names no commit. The oracle did not count the third node. Whether that node could have known
  better was not settled. With changes forced on, 1,500 harsh seeds of the present code show no such case.
- With `--fsync-window 5s` and no labels, writes once stopped for 54 s at bbff0a6 while two members misbehaved. That run was not kept. In 600 seeds of
  `--climate unruly` with those settings, the longest wait was 24 s before [H10](h10-a-slow-node-outside-a-rack.md) was fixed, and 23 s after.
- The gaps of up to 3 s [on a busy machine](../findings/results-of-0-1-failover.md#a-busy-machine) were never traced. They are far within promise 5.
- In the story of [H65](h65-the-brake-filled-the-room.md), at 3 of 19 other timings, a write in the long queue did not go ahead at once. The cause is unknown. No write failed.
- If the only member that has the state is itself far behind, it must fetch the log from peers that vote without it. On a budget of 500 kB/s, writes once stopped for over 70 s. On budgets of 700 kB/s or less, a
  member that was behind twice took over 30 s to vote. Each was seen by a test of the fix of [H60](h60-a-vote-waits-for-a-large-checkpoint.md), and was not repeated.
- With 3,000 [gaps](l44-recover-drops-earlier-records.md) in the log, `caulk recover` once took 110 s, and the refill of a wiped member 35 s.
- With an entry lost and a lagging member's disk full, `caulk recover` said for over a minute that nothing need be given up. `caulk status` did ask for room.
- Three full disks that had each lost some padding and a copy of the metadata did not [answer their peers](h106-one-full-disk-keeps-four-waiting.md) within 2.5 s of a start. That was seen once.
- By reading: a second look can make a short segment's file sparse, after which a full disk cannot [split](h99-a-full-disk-cannot-mend-a-short-segment.md) it. And damage that is found just before padding fails to be restored is not
  [remembered](w75-found-damage-was-forgotten.md) for the next opening.

## Three assumptions about disks

A review of the code questioned these, and they were left as they are.

- **Only logical sectors are checked.** A disk with larger physical ones passes. But the kernel defines that size as one that the disk writes atomically, so a refusal could turn away the safest disks. One that
  rewrites such a sector in place and tears it could ruin an acknowledged neighbour. Its peers then repair that, unless a blackout tears the same place everywhere. No such disk was at hand.
- **A failed sync of a spare, a fetched segment or a map leaves the node proven.** If that flush also lost a write of the log whose own sync succeeds, the entry is damaged on that node. Its memo still names the entry, so
  it cannot vote as if its log were shorter. That is [K4](k04-damage-that-nobody-has-read.md)'s case. To revoke the memo would make a member recover for every such error.
- **Stock is renamed and emptied with no sync of the directory between.** A power cut can then leave a segment's name on a short file beyond the log's end. `trimming/a_power_cut_brings_back_stock_that_was_given_up`
  does that to all five voters, and they go on.

## Transactions of unknown outcome under a small I/O unit

With `--io-unit-bytes 16KiB` and members that restart, a quarter of the transactions that committed in a failover were answered with a timeout. With the default it was about 1%, as in 0.4. The search's limit of 256 units may be the cause. It was not traced.

## A needless gap in the revisions

Rack seed 911004804 replays at c49639e3. Three lose power, and both survivors lack a checkpoint, so they survey too. Each takes a target, and is unproven until it has that. One of the three
decides 0.3 ms after the second of them, finds no proven voter, and leaps the term. Nothing is lost or used twice, and no person is needed.

The cause is that an answer says whether a node is proven, and not whether it has kept its power. To mend that takes a new field, and a rule that could suppress a leap which is needed. So it was left.

## Two more leads, not traced

- **`recover` may refuse again and again with "most members could not store the checkpoint".** In a usual seed on a draft, three of five were present, and each of two checkpoints had a zeroed chunk on the only member that held it. The copying never ended, and the words blame the disks' room. Nothing is given up, and the message names `--accept-few-copies`, which was not tried.
  It did not come back in 576 staged variants of that story, nor in 600 seeds. A fence has each member read all its checkpoints, so older damage is known before the copying. By reading, a chunk that is ruined after that costs one such refusal, and the next run knows of it. It may have been [H203](h203-recover-gives-up-before-it-copies.md), which had the same words.
- **The model lets a lone voter use a leap twice** (`caulk-model trace SkipsHistory 69756 strict` at b8465197). It leaps, commits, and loses power together with its metadata. The real node reports a loss when a lone voter has no metadata, so the model is probably too lenient.

## Failing seeds of the long run at 7942c920

Each replays at that commit with `caulk-lab sim --climate C --keepers K --first-seed N --seeds 1 --trace all`. None shows a lost write or a wrong answer up to the point where its run stops.
The causes come from the traces and from reading. No change was tried that would confirm one.

**Harsh 4400182032, `--keepers always`: "n1 serves, and has not repaired" entry 89.** This is probably the oracle's fault. n1 wrote entries 89 and 90, crashed before it acknowledged them, and lost that segment.
It later skipped to entry 96, and served once it had fetched and verified checkpoint 96, which stands for them. The trace shows that it never acknowledged more than entry 88.
The oracle allows for such entries with `cut_short`. But it empties that list as a proven node's log grows past them, which a skip does too. That is the likely cause. The oracle's state was not inspected.

**Harsh 4400086022 and 4400206002** were [H3002](h3002-a-keeper-asked-only-once-who-the-members-are.md).

**Rack 4400104094, `--keepers always`: "the keepers never settle".** This is the oracle's fault, and writes go on throughout. n3 got a new address, and was down when a forced recovery was applied. So it stays a voter at its old address, and does not rejoin.
Both keepers share a rack with n2, n3 and n6, who are a majority, and the leader rightly uses neither. The simulator does not recognise the old address, and counts four voters.
By reading, `useful_keepers` then finds only two in that rack, and demands that the keepers count.

**Unruly 4400035091, `--keepers never`: three healthy members "took no write in 30s".** This is the product's fault, and misses promise 5 as the simulator measures it. It ran with `--fsync-window 5s` and `--survive-power-loss-of all`.
n5's disk is slow, and n4 restarts every few seconds, so its log never ages. No probe that was sent after 15.0 s had been acknowledged at 45.3 s, when the run stopped. The last commit was at 20.4 s.

The leader asked for the trio at 24.7 s, gave it up 50 ms later when n4 came back, and asked again at 27.7 s. A trio must age for W. Just as it came into force, at 34.1 s, the followers replaced the leader,
by all signs under [H9](h09-a-leader-that-cannot-commit.md)'s rule. n4 won, and crashed. The next leader asked for the trio only at 41.5 s, and it had to age again.
The likely cause is that what [H40](h40-a-fourth-that-never-stays.md)'s fix learns of an unsteady member is lost with the leader, and each step costs W. Writes would probably have resumed at about 48 s.
It resembles the stop of 54 s under **Hangs** above. [H642](h642-two-failing-members-kept-the-leadership.md) has since dealt with that cause.

## Since the first fixes after release 0.2

- **Usual seed 197749053309747,** without keepers, ended in a needless report of a possible loss at 045002d2. It is untraced, and may come from L405. It passes at 63ba9146, with other dice, as does harsh seed 9000154, which failed once.
- **Ragged seed 8300483,** with keepers, just after the fix of H410: n1 has dropped entries that it was counted for, takes a checkpoint in their place, and votes before it has fetched that. The oracle objects that it serves without them. No commit rested on keepers. It is untraced, and passes at 91402f91 and 0bb91fb3, with other dice.
- **Unruly seed 51125308** fails at 91402f91, and may be W1060. A lease of 3 s ends 4.3 s after its renewal, under one leader, so no promise is broken. But only 2.76 s of that follow the stall. Or a renewal without an entry may raise the clock's limit, through `tick_after`. That is unconfirmed.
- **Four leases of 5 s ended 3.7 s after the Go client had seen their last answers,** once, in a half-upgraded cluster on an overloaded machine. The three on record lasted over 7.6 s from their requests, and the client may have stalled. By the kernel's times of arrival, none of 7,600 leases ended early.
- **`to_the_next_release::a_backup_keeps_its_version_and_one_from_before_is_the_way_back`** failed once, after 4 s, in `cargo xtask dist-test` at 91402f91. Its output was lost. The machine's disk was found full about a minute later, which may be the cause. It passed 24 further runs of the same programs.
- **Harsh seed 51200232** fails at 91402f91. A lone voter whose syncs fail reports a possible loss of entries that were never committed, and the oracle calls that needless. It is untraced.

**Tests beside a stalled disk.** Six tests on real processes failed in one minute, on a machine whose disk stalled for up to 5 s under other
work. Five lost their leader or their disk while they were being set up. In `members_that_were_down_already_leave_no_cluster_waiting`, the
stall delayed an election, so the outage struck 1 s after three members had recorded another as away. They then waited for the absent two.
That is probably [K2](k02-the-absent-node-may-have-the-only-copy.md), since the record had not aged, but it was not confirmed.

**Seen once** at c6b479e7: the elections of npm's etcd3 stalled. That did not come back in 123 kills of the leader, and it happened twice on etcd.

**From reading the fixes of L969 and W1190.** A voter that only holds older members back saves no report, so that may end with its evidence. The answers to its survey reach
`consider_offer`, which might make a healthy leader resign. The fear that `caulk recover` would run while one voter is wiped and another is only rebooting was staged, in
`forced_recovery/a_wiped_voter_does_not_make_recover_pass_over_one_that_reboots`. Where too few disks are left to know the voters, it refuses until the absent one is seen to have stopped or is named in `--gone`. Otherwise it treats that one like any absent voter, and its plan names it.

[The latest long runs](../findings/long-runs.md#after-the-fixes-since-02) list more failing seeds.

## A catch of an honest disk

After five moves of honest disks, a survey at 8f7b314b caught one for a moment, without putting it on record. That was not traced.

## Harsh seeds 9100000286 and 9100003159 at 46c33973

Neither loses a write, and both end with a person rightly being needed.

- **9100000286: a member reports a loss where it should wait.** In a blackout one of four voters, n1, is wiped, and the other three wait for its disk. A long-removed member, n5, still has a log from when n1 was one of two voters.
  By that configuration n5 reports that n1 is on another directory and that the rest are no majority, and 17 ms later n1 says the same. Both name entry 461, which is long committed and trimmed. The advice, to mount n1's disk, is right.
  How n1 comes to go by that old configuration was not traced, and there is no script.
- **9100003159 was the oracle's fault.** Two of three voters ran on keepers, and lost power together with those. One keeper was wiped, so the voters [wait for its disk](k1001-a-doubt-about-keepers-ends-beside-a-loss.md). The oracle allowed that wait only
  if it had no other reason for a refusal, and here an entry that was never acknowledged was gone too. It now allows the wait in both cases.

## A status that was not healthy just after `init`

`only_an_administrator_founds_and_then_any_client_is_served` failed once at 6977580d, on a machine with a load of 100. `caulk status` exited 0 just after `init`, but did not say `healthy`.
The test does not print what it said. It did not come back in 24 runs. It later failed once more. No document promises that at once, so the test now waits for it, and prints what it saw.

## Two failures on the packaged program

Both came once, in [`dist-test` at 7339badd](../findings/the-packages-of-0-4.md). Nothing points to the optimised build, so CI may meet the first too.

- **`chaos_with_racks_silence_and_absences_breaks_no_promise`** counted a needless refusal, in seed 1815373130. Of three members one was wiped, and the other two had damaged logs and checkpoints.
  The lab made a dry run of `caulk recover`, and accepted the loss 3 s later. In between and just afterwards a member found more damage, and the cluster then reported that no checkpoint could be pieced together.
  So `recover` refused a plan that kept less than the one it had shown, as it should, and the lab does not ask twice. No violation was found, but that cluster's writes could not be read back.
  We did not check that the damage really left no whole checkpoint.
- **`a_cluster_is_restored_to_a_moment_beside_its_old_directories_and_only_with_consent`** was [the test's fault](../findings/changes-to-the-tests.md#a-restore-without-a-lock-guessed-by-other-names).

## Two refusals in the long runs of 0.4

Both fail at e3709ef8 and at 5d6fa5e9. Neither has a script.

- **Unruly 9300200041** took no write for 30 s. Its fsync window is 5 s, and it must survive a power loss of all, so each write needs 5 s of its 7. One voter wakes for 30 ms in every 4 s, and another crashes every 1.7 s.
  The leader kept recording trios with those two, and none with the three healthy voters.
- **Ragged 9300404004,** with `--keepers power-safe`, rightly stopped after a blackout of three voters. Half a minute later its report named an earlier entry, which no disk held and which had never been committed. The oracle calls that needless.

## A recovering learner outgrew the stated disk

While 0.5 was being written, `--climate rack --first-seed 69000126 --seeds 1` ended with "n6's files take up 1090048 bytes, where 478198 are stated". That node was a learner that was still recovering.
The seed has no blackout. Nobody has traced it, so the fault may be the product's or the stated size's. It has no script, and seeds are drawn anew as the code changes. It did not come back in 310 later seeds of `rack`.

## Four new seeds after the work on speed

At 1a98dae7, under `--after-blackout report`, 1,566 seeds of `usual`, 2,263 of `rack` and 2,537 of `harsh` had four failures. One was [W3030](w3030-a-member-served-one-step-before-its-repair-was-synced.md), and two were
[the simulator's fault](../findings/changes-to-the-tests.md#an-ordinary-keeper-beside-a-misplaced-backstop). The last is no lost write or wrong answer, and has no script. Seeds go another way
with each change, so we do not know which are new. At 5fc2b447, 841 seeds of `harsh` had one needless refusal (932000446), of another kind.

| Seed | What it shows |
|---|---|
| Harsh 932000938 | Two voters run on other directories, and the cluster reports that. That was [the oracle's fault](../findings/changes-to-the-tests.md#the-excuses-under-the-default) |
