# Upgrades: one version in the log, and a stamp on every message

## Problem

Peers had to run the identical program, so a fleet of 6,000 nodes could be upgraded only by stopping each cluster, and
never be rolled back. caulk also has a danger that etcd lacks. etcd stops at bytes that it cannot read. caulk repairs them,
and a node with an empty disk joins by itself. So an old program on a newer cluster could do harm where etcd's only crashes.

## How we knew

There were four unrelated numbers: 14 in the handshake, 6 in the packets' checksum, 2 in the envelopes, and "v1" in a
backup. Each demanded equality. A packet of another version failed its checksum, and was dropped like noise. The check
on a disk rested on envelopes alone, so a directory that had lost its metadata and had no checkpoint passed it.

## Options

None of these was measured. They differ in what they make safe.

| | For | Against |
|---|---|---|
| The leader raises the version by itself once all members support it, as etcd does | No command | The last restart of an upgrade is the point of no return, which is when an operator knows least |
| An entry in the key-value state | It is in checkpoints and backups for free | A node learns it only by applying the log, after it has stored and acknowledged newer entries |
| A field of the configuration, and nothing else | It outlasts trims, and is committed or not as a whole | A node that is behind gets newer entries before it knows of the commit. A wiped one knows nothing |
| No entry: each node keeps a number that only rises, and passes it on like a term | The simplest, and safe | It is not atomic. A leader that raised it and died could return to a cluster that had been rolled back, and stop all of it |
| Two steps, as CockroachDB has: first every member records the version, and then it is used | No stamp is needed while all disks last | Here a member's record can vanish, and members are added without being asked |
| **The configuration decides, and a stamp on each message spreads it** | Atomic, and no node depends on its own memory | Four more bytes on each message |

## What failed

- **Safety cannot rest on "every member can read it".** A member can be rolled back a millisecond after it has said so.
  That check only protects availability. Safety comes from the receiver, which looks at the stamp first. So the check
  needs no rounds, nonces or ageing.
- **The metadata alone is not enough of a record,** since losing all four copies is a fault that caulk promises to repair.
  So the version is also in a file's name, which no flipped bit can change.
- **Numbering the formats from 1 again made an old directory look current.** The first format had also called itself 1. Its
  metadata would have passed the hash, failed to decode, and been repaired. Intact metadata that cannot be decoded is now
  refused.
- **Samples cannot pin a format that has no tags.** Over a hundred types go through postcard, and a variant that is inserted
  in any of them renumbers the rest. So a test also reads their definitions from the source. It fails for a mere rename too.
- **The simulator at first missed the planted bug `stamp-is-ignored`.** It looked at a node's version after each step, but the
  append that brings a newer entry also brings the commit. And chance hardly ever left a member unmarked. It now reads the
  old program's disk, and cuts one member off as the administrator finalizes. Seed 9 then caught the bug.
- **Building the second program with less optimisation** took 3.5 minutes of processor time instead of 4.6, on a busy
  machine. That was not worth a third way to build.

## Decision

The last option, with CockroachDB's explicit last step, `caulk finalize`. [R15](../docs/internals/versions.md) has the rule.

A node that is too old exits, and does not stay up to explain itself. That is what it already did for another member's
directory, and a node that stayed up would be one more state for `init`, `recover` and clients to meet.

etcd's own version fields go on saying 3.6, because Kubernetes chooses features by them. Its Downgrade call stays
unimplemented: before finalizing it is not needed, and afterwards it would need a converter for every format.

The test on real processes restarts members 18 times under 1,000 writes a second: up, back, up again, and past the point of
no return. In four runs on a busy machine no call failed, and the longest gap in writes was 22 to 123 ms.

## What is weak

- No release has dropped a version yet. The refusal of a directory that is too old has only a unit test.
- The fixtures pin bytes, not meaning. A release that sent the same messages at other moments would pass them. From the
  second release on, the test should also run against the last one.
- An old program believes one peer, or one intact block of metadata, that names a later version. So a block from an upgraded
  cluster that a disk misplaces can make it refuse needlessly. The new program cures that.

## Finer points at release 0.2

These complete [R15](../docs/internals/versions.md).

A disk that drops syncs can forget both the file `version-<n>` and the metadata of that version. The node has then lost power, so it promises nothing until it has heard
from its peers (R1). Even if they have all forgotten too, the newer entries pass their checksums and are not taken for damage.
The entry that raised the version lies before them, so the old program stops before it could apply any.

At version 1, void records count as every permit. A node that recovers with no leader asks for its trio's permits at once, so that they age during its repair. Votes do not age there, so a recovery that rests on logs or marks goes on to the next epoch. In a conversion, an away record becomes the roster that denies the same, and one that has just changed becomes both rosters.
