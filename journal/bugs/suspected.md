# Suspected, and not reproduced

These come from reading the code, or from an earlier run that nobody has repeated. None has a test. One that proves real gets an id
and a file of its own.

**Hangs**

- While no writes are taken, a recovering member that has no room for the log skips about 1,000 terms at each attempt, every 5 s. That was seen in the simulator. After some eight months
  of it the terms would run out. By reading, they then stay at their highest value and no election begins, so none is used twice. That was not tried.
- Harsh seed 3076, with changes of members forced on, ends in a needless refusal at bbff0a6. It still replays there. One voter is wiped and one is
  an older copy. A third disk forgets the cut of a torn tail, and keeps later metadata, so that its node cannot tell where its log ended either.
  On that evidence the report is K3's, and names no commit. The oracle did not count the third node. Whether that node could have known
  better was not settled. With changes forced on, 1,500 harsh seeds of the present code show no such case.
- With `--fsync-window 5s` and no labels, writes once stopped for 54 s at bbff0a6 while two members misbehaved. That run was not kept. In 600 seeds of
  `--climate unruly` with those settings, the longest wait was 24 s before [H10](h10-a-slow-node-outside-a-rack.md) was fixed, and 23 s after.
- The gaps of up to 3 s [on a busy machine](../findings/results-of-0-1-failover.md#a-busy-machine) were never traced. They are far within promise 5.
- A follower that replays for minutes deletes no log meanwhile.
- In the story of [H65](h65-the-brake-filled-the-room.md), at 3 of 19 other timings, a write in the long queue did not go ahead at once. The cause is unknown. No write failed.
- If the only member that has the state is itself far behind, it must fetch the log from peers that vote without it. On a budget of 500 kB/s, writes once stopped for over 70 s. On budgets of 700 kB/s or less, a
  member that was behind twice took over 30 s to vote. Each was seen by a tester of the fix of [H60](h60-a-vote-waits-for-a-large-checkpoint.md), and was not repeated.
- With 3,000 [gaps](l44-recover-drops-earlier-records.md) in the log, `caulk recover` once took 110 s, and the refill of a wiped member 35 s.
- With an entry lost and a lagging member's disk full, `caulk recover` said for over a minute that nothing need be given up. `caulk status` did ask for room.
- Three full disks that had each lost some padding and a copy of the metadata did not [answer their peers](h106-one-full-disk-keeps-four-waiting.md) within 2.5 s of a start. That was seen once.
- By reading: a second look can make a short segment's file sparse, after which a full disk cannot [split](h99-a-full-disk-cannot-mend-a-short-segment.md) it. And damage that is found just before padding fails to be restored is not
  [remembered](w75-found-damage-was-forgotten.md) for the next opening.

## A needless gap in the revisions

Rack seed 911004804 replays at c49639e3. Three lose power, and both survivors lack a checkpoint, so they survey too. Each takes a target, and is unproven until it has that. One of the three
decides 0.3 ms after the second of them, finds no proven voter, and leaps the term. Nothing is lost or used twice, and no person is needed.

The cause is that an answer says whether a node is proven, and not whether it has kept its power. To mend that takes a new field, and a rule that could suppress a leap which is needed. So it was left.

## `recover`, run again every few seconds, never ends

A harsh seed on a draft of [L170](l170-a-survivors-reboot-hid-a-loss-on-keepers.md)'s fix showed it, with no window. Every voter was wiped, a learner had the only checkpoint, and a keeper was down. After the recovery the
voters survey for that checkpoint, and give the keeper its 10 s. The simulated operator ran `recover` again every 3 s, which began that wait afresh.

Staged by hand, the cluster resumed 10 s after the last run. The command waits 60 s by default. So neither it nor the simulator was changed.

## Two more leads, not traced

- **`recover` may refuse again and again with "most members could not store the checkpoint".** In a usual seed on a draft, three of five were present, and each of two checkpoints had a zeroed chunk on the only member that held it. The copying never ended, and the words blame the disks' room. Nothing is given up, and the message names `--accept-few-copies`, which was not tried.
  It did not come back in 576 staged variants of that story, nor in 600 seeds. A fence has each member read all its checkpoints, so older damage is known before the copying. By reading, a chunk that is ruined after that costs one such refusal, and the next run knows of it. It may have been [H203](h203-recover-gives-up-before-it-copies.md), which had the same words.
- **The model lets a lone voter use a leap twice** (`caulk-model trace SkipsHistory 69756 strict` at b8465197). It leaps, commits, and loses power together with its metadata. The real node reports a loss when a lone voter has no metadata, so the model is probably too lenient.
