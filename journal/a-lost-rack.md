# The pause when a rack is lost, and where the leader is

## Problem

Five voters in racks of two, two and one lose two with a rack. Writes paused for 3.1 s if both followed, and for 4.5 s or more if one led. Three voters must age
a write, so without [trusted disks](the-keepers-gate.md) the floor is a suspicion and one window: 2.15 s.

## How we knew

`caulk-lab failover`, at a1487ebf. R14 said that a rack's evident failure skips the election timeout, but only candidates did that. A leader waited the whole second, which is 0.85 s of
the pause. The second window was an election among three. Leaders already avoided a rack of three for that reason, but not a rack of two.

## Options

[The model](../crates/model/src/racks.rs) tries each rule in all 52 layouts of five voters. Safety depends on none of them, since the main model asks for any trio at any time.

| When a leader hurries to a trio | |
|---|---|
| The two that stall share a rack, and the rest do not. That is the candidates' rule, and our first draft | In racks of three, one and one, the third of that rack joins the trio, and overwrites every copy of its metadata just as its power may fail. That is [H536](bugs/h536-a-stall-and-a-power-cut-tear-all-metadata.md) again |
| Also whenever the window is 0 | A draft measured 0.2 s in place of 1.0 s. But without labels, a rack of three whose switch fails would name itself in 150 ms. With labels the next rule gives the same gain |
| **The two are a whole rack, and the rest are not in one** | No rack's outage can then take more than two of the trio. Racks of three, one and one never meet this rule |

A rack that stalls for 150 ms now costs the other three two saves of their metadata. If those very three, in two racks, lose power within a window of it, the two cannot vouch for them ([K2](bugs/k02-the-absent-node-may-have-the-only-copy.md)).
That took a stall of a second before.

| Where the leader is | |
|---|---|
| Outside a rack with a majority, as before | Four of five leaders in racks of two, two and one were in a pair |
| In a rack whose loss leaves four | It needs the old rule beside it, for racks of three and two |
| **In a smallest rack** | One rule gives both |

| Against moving in vain | |
|---|---|
| Each node tries once in five minutes, as before | A preferred member that keeps failing gets the lead four times in that period, once from each of the others |
| **A move that a node sees counts as its own try** | Once |
| **Never to a voter whose quickest round trip is over twice that of every other** | A rack of one is often a third site that only breaks ties. Commits do not wait for it unless it leads. Such a site can still be elected, and usually is at the founding |
| **Never to a voter that is held** | It is about to be stopped |

## Fleets

With three racks a cluster has no choice of leader, so leaders are as even as the lone members are. A plan now chooses each member that may lead a second time, once the racks are known: of the machines with the fewest members it takes the one with the smallest
share of leaders, and the other members take those with the largest. For 1,200 clusters that gives 9 or 10 leaders on each of 132 machines in three racks, and 8 or 9 on 134 in four, as before.

The members of an older lock do not move, so its leaders are less even. A rack that has the lone member of every cluster has every leader.

## What failed

- **Counting only leaders that have no choice** left one machine of twenty with two leaders, and so another with none, in four racks.
- **Keeping a replacement out of its leader's rack.** A replacement leaves about ten of 45 clusters in three racks, and for 16 of 39 machines that we retired, a few other clusters then changed their leader to make room.
  The cure halved that, but left the members uneven in 18 of the 39. A leader is cheap to move and a member is not, so we dropped it.

## What each gains

In the simulator, with W of 2 s. Each figure is a bound that a script holds.

| Pause in writes | Before | With the change |
|---|---|---|
| The early trio: a rack of two followers goes silent | Under 3.3 s | Under 2.4 s |
| The leader's place: a pair goes silent in a cluster that was left alone | Under 4.4 s if it had the leader | Under 2.4 s, since it never has |

Neither added a refusal that 250 seeds could show. 150 of `rack` had no needless one, 16 excused and 8 correct, against 18 and 7 before. 100 of `drill` had none of any kind, before or after.

## Decision

The bold options, which are in [R13](../docs/internals/protocol-members.md#the-leader-is-in-a-smallest-rack) and [R14](../docs/internals/protocol-members.md#a-silent-leader-is-suspected-early).
