# Racks, and members that were already down

## Problem

caulk is built for the outage of a rack that holds three members of five. Three such outages still went badly.

1. **The rack's switch dies before its power.** Its three take [permits](four-node-quorums-and-permits.md) and commit
   alone. Then the power goes, their disks all drop the last writes, and nothing shows it.
2. **Only one of the three returns.** It and the two survivors must wait W for their permits to age.
3. **A member outside the rack was down already.** There is one survivor, who cannot vouch for the others alone, so the
   cluster waits for a machine that may be dead.

## How we knew

At 0785927, up to 307 acknowledged writes vanished in a test of the first. [The rack drill](silent-failures.md), on a build
without these rules, lost writes on 165 keys in six clusters, and left two clusters of eight waiting for a member that was
down already.

## Options

[The model](../crates/model/RULES.md) tried each. Its variants are named here with the first seed that fails.

| Against the lost writes | |
|---|---|
| Nothing (`HastyRack`) | 3,455. This remains the case without labels |
| Never let one rack commit alone | It breaks the promise that three healthy nodes serve. Not built |
| **One rack commits only what has aged on all its members** | No commit was lost in 750,000 schedules in which one rack at a time lost power. Such writes take W |

| Against the wait | |
|---|---|
| A returning node promises at once (`InstantReturner`) | 266. It can lose power again, and show the other two an unchanged disk |
| Every trio holds its permits in advance (`AllTriosStand`) | 23. The survivors can then never vouch for the rack |
| **Only the trios that one rack's outage could leave do** | It needs `--rack` labels |

| Against the member that was down | |
|---|---|
| Nothing (`NoAway`) | 3 |
| Record it as away at once (`HastyAway`) | 1,420. A member that was only briefly silent does not count yet when the rack fails |
| **Record it as away after some seconds** | A second failure within W of its return stalls writes for up to W |

Two more choices were not measured.

- **Labels are in the configuration,** and not only in each node's messages. A leader needs most the labels of the voters
  that are silent, and it may never have heard from them.
- **A broken link is either `Closed` or `Lost`.** A rack's trio waits 10 s before it asks for permits, because its switch may
  have died and its power be next, and with permits it would need all three back. But if the other two machines closed or
  refused their connections, the network works, and there is no reason to wait. A timeout proves no such thing.

## What failed

- **Learners are neither silent nor of any use.** With both members outside the rack wiped, they answered the leader as
  learners. The rack's trio waited for them to fall silent, and nothing could admit them without a commit. The simulator
  found that at seed 79 of its rack climate. A learner now counts as gone (9f6d319).
- **We recorded a member as away only while the other four ran.** The drill on real processes then had two members down,
  one inside the rack and one outside, so that a trio ran. The rack lost power, and both of its running members returned
  whole. Nothing ruled out the four without the survivor, and the cluster waited for ever. With 1% of members down, 600
  clusters have 0.36 such. [A trio now records one of the two](two-members-down.md) (65bedc2).
- **A rack's trio waited its 10 s again after a split vote.** The simulator found that at seed 52001076 of its harsh climate
  (bd9f9b7).

## Decision

The bold options, which are [R13](../docs/internals/protocol-members.md#r13-racks-and-commits-that-must-age) and the away records of
[R3](../docs/internals/protocol.md#what-a-leader-asks-for). The price falls on a cluster with a majority in one rack: when
its other members are all silent, writes stop for 12 s, and then take W each. So we advise racks of two, two and one.

## Finer points at release 0.2

These complete [R13](../docs/internals/protocol-members.md#a-rack-that-holds-a-majority).

A trio inside one rack is asked for only once it has waited 10 s for a commit, through however many campaigns and
leaders. It need not wait if the network works: if the other two's machines have closed their connections, or if one of
them has been heard since this commit became overdue (R14). Nor does a trio that is still named wait again, or a leader in its third such stall within 20 s.

Any other trio hurries. If one of the three has only just come back, and there is no leader, it is asked for at once.

A leader in a rack that holds a majority transfers its leadership to a voter outside, once every voter has kept up for five election timeouts. That
voter must be as fit as the leader, and not slow (R14). A node tries at most once in 300 timeouts. At the founding, and when a leader fails, the
voters outside campaign first.

A leader that was handed the leadership stays, since `etcdctl move-leader` must last, and so must making way for slowness. A transfer does not say
why it was made. So it stays only until a voter outside has been away, and not at all if one was unfit at the time.
