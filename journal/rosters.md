# Rosters in place of permits and away records

## Problem

A write on three of five voters takes W. The cure is a fourth copy on a *keeper*, and a recovery must then know whether three may have acted
with keepers. That would be a third kind of record beside [permits](four-node-quorums-and-permits.md) and [away records](records-in-several-copies.md), each with its
own way to age, to be withdrawn and to be weighed. The survey had two rows for them already. Rosters are one kind of record, to which keepers are one more field.

**Rosters gain no speed by themselves,** and cost a little: see below.

## How we knew

[The model](../crates/model/RULES.md) has the design, with keepers. Joining it to the rules for a blackout took two more rules. An image's rosters must deny nothing
(`ImagesKeepRosters`). And three that may have committed with keepers are a blackout, though two voters kept their power (`KeptNoLeap`). The second survived 150,000
schedules until the scheduler staged it, and then failed at seed 190.

## Options

The first draft moved every field through the list, and raised the floor to the log's end at every drop. The real code showed four places where that would make a cluster
wait that resumes under permits. Each change went into the model too.

| The draft | What it would cost | Instead |
|---|---|---|
| A trio leaves the list only when the next roster has aged | After four are back, an outage of the three needs a second of them for 2 W. With permits it is W | A trio is used only once it has aged since the boot, so it can be struck out at once. That also spares a write to all four copies of the metadata |
| Each drop raises the floor | Naming a trio would raise it too, beyond the logs of the other two | Only a drop that makes the list deny more |
| The floor is the log's end at the drop | That is an entry which the witnesses may not have yet | The end when the next roster was added, W earlier |
| Both absent voters are called away | When both return, four commit only after W. `row2_once_the_drop_of_a_permit_has_aged` then waited for two more nodes | One, as before. The field is a set, for keepers |

| Converting version 1's records | |
|---|---|
| Only when no copy can show a permit. Until then they deny nothing, and `finalize` refuses while there are permits | Permits would have to work at version 2 as well, and an outage just after `finalize` would wait for all five |
| **At once, when proven. Until then they deny what they always did** | If there were permits, the floor rises to the log's end. No promise is made under a permit at version 2, and `finalize` refuses nothing. `Upgrading` is this in the model |

| The bytes | |
|---|---|
| A second variant of each message that holds an attendance or conditions | Five variants, each a copy |
| **Three types tell their own version** | Each began with a `bool` or an `Option`, so a first byte of 2 is free |

The survey has one rule for both kinds of record. It also lets records speak for the best chain, which version 1 did not. So one of a trio that has struck it out is enough for two survivors that lack its commits.

## What failed

- **Votes are exclusive, and permits were not.** Any number of trios could age permits side by side, during pre-votes. A trio now takes a term to find out whether its votes age. With one voter that
  restarted every 700 ms, two such trios took turns for 30 s, and the healthy three never got one. Now a candidate that is waiting counts as a live leader, and after one wasted term no trio is asked for
  with a voter that has only just started. The model has no timers, and could not show this.
- **A copy that may rest for ever.** The draft let a copy rest if *any* of its rosters was the newest. With a voter that came and went every 5 s, one copy always qualified. It named old log, so none was deleted, and four
  disks filled up (`a_full_member_fills_no_other_disk`). Now its own newest must be.
- **Ending void records at the proof** would have let a log deny what three had committed at once under `rack`, after a restart with `three`. So a log denies only from its node's floor on.
- The long search found that two voters who both lose their terms can leap to the same term twice (seed 5,113,145, before these changes). No rule can help that, and rosters play no part. The model's checker now forgives it.

## What it costs

Only where exactly three must **elect**, and there are no keepers.

- Permits aged during a repair, and votes cannot. So if the leader died with the rack, the first write comes later by the time from the target to the end of the repair, at most W. Labels keep the leader out of such a rack.
- A trio with aged permits elected at once. Now each election or transfer among three takes W.
- With `--survive-power-loss-of rack`, three that recover wait W after the repair, and not during it.

In simulated time, with three voters left and the leader lost, the first write comes about 4.4 s after the third starts, as before, if its repair is short. If the rack's switch died first, the third must
wait W before it may cut its log, and the election ends after 4.1 s where permits would have aged meanwhile.

A recovery by logs no longer begins a new epoch, which saves W there.

## Decision

Rosters from version 2, with the four changes. Version 1's rules are in `crates/consensus/src/records/version_1`.

## Finer points at release 0.2

These complete [R3 and R5](../docs/internals/protocol.md#r3-quorums-and-rosters).

**The floor.** When a roster is dropped and the list then denies more, the floor rises to where the log ended when the next was added. A disk may forget a step for W, which can make a recovery wait, but not go wrong.

**Elections by three.** Once a term has come to nothing, no trio is asked for with a voter that started less than W ago, since one that keeps restarting would waste every term.

**Two voters down.** Just one is called away, because any four that lack a member of the trio include both.

**Row 2.** The witnesses' highest log is tried first, by records alone. The best chain is then tried by records, marks and logs, unless anyone knows of a later commit, the voters are being changed, or W is 0.

**Denials by logs** are for three that may have run alone. Two witnesses hold whatever four voters have held. The other three can have committed only what had aged on each of them (R13),
and no disk drops that. So each answer has a third bound, `aged_at_most`. It is `acked_at_most`, unless the log shows blank space below `synced_to`: that write was dropped, so
nothing from there on had aged.

- One such log would do, but a single disk may be an old image (K5), or have misplaced its last write. So one of the three still waits for a second.
- Two may have misplaced the same write. So unless all five answer, one of the two must deny by its `acked_at_most`, and must not have lost its latest copy of the metadata. For that to show such a write, a node
  that names a trio counts an entry as aged only once a `synced_to` that names it has.
- A log denies nothing if its node's records are void, or have a floor beyond the target. Nor does it with a single copy of the metadata, unless all five answer.
