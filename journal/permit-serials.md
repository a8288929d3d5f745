# Permit serials: peers remembered that a permit had been dropped

*Serials have since been [deleted](deleting-loans-and-serials.md). Commit 4ff403e has them. This is why they were added.*

## Problem

Three nodes of five may commit alone only under a [permit](four-node-quorums-and-permits.md), which each records on its
disk. While a node holds one, the other two cannot vouch for it after a power loss, because they may have missed
commits. So it drops the permit once four nodes hold everything again.

But a disk may forget its last W (2 s by default), and that includes the drop. A node that lost power within W of
dropping a permit found it again, and the cluster waited for all five nodes, although two survivors had every write.

## How we knew

In chaos seed 4036 a rack outage came 1.4 s after a permit for that very trio had been asked for. The disk forgot its
last 2 s, and the node waited. That the permit had come back was inferred from the logs, not seen. The simulator found
another bug at the same time that would look the same: a late append made a node record a dropped permit again.

## Options

| | |
|---|---|
| Accept the wait as a limit | Our first answer: see below |
| List a permit in `/status` for W after its drop | It would pass the test and help no cluster |
| Let the survivors infer the drop | Unsafe. They may have seen the four-node commit while the node never heard of it, and went on to use its permit |
| **The node tells its peers which permit it has dropped** | Each permit needs a name: a random *serial*. Peers remember the dropped ones |

The last was safe for three reasons, assuming W and nothing more.

1. No promise was made under a serial after its drop. After a crash, the machine's memory still had the drop. After a
   power loss, the permits that the disk showed did not age until they had a new serial.
2. A later permit that had been used had aged, so every copy of the metadata showed its serial and not the old one.
3. So a node that found a dropped serial on its disk had promised nothing under a permit since a lawful drop. Dropping
   it again gave the state that an honest disk would have shown.

## What failed

- **We first called the wait a limit of any system.** We made the chaos run wait W, and wrote that into the README. But
  only the survivors' *own* knowledge is too little. The node's word is enough, if it names the permit. The change to
  the test was undone.
- **The outage can come before the news has arrived** (simulator seed 5058581). So the news was repeated until it was
  confirmed, and `/status` listed the permit until then.
- **All members' serials shared one list of 32.** We think that old ones, heard again, pushed out a new one (seed
  67972). Each member then got its own list.

## Decision

Serials were built. Two cases still waited for all five nodes.

One was when both survivors had been restarted too, and had not heard of the drop since.

The other cannot be helped. A node that was wiped, or put back from a copy, less than W ago can forget its whole
recovery, and then shows no metadata of its own. That is byte for byte the disk of a node that gave a permit, wrote with
its trio, and was wiped *then*. The survivors saw the same in both histories, if they were cut off just before. The
simulator met this once in 22,000 seeds (seed 24454) when we tried it without its wait of W after the faults, so it kept
that wait. The chaos runs had none, and could meet it.
