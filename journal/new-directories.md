# A new directory votes once it has the state

## Problem

A wiped or new member fetched the whole log before it voted. With 2 GB, under 8,000 writes a second and at its share of the disk, that took about 200 s. The limit is 40 s.

## How we knew

Five real nodes had the usual state and 1.8 to 2.0 GB of log, under `caulk-lab bench --rate 8000`. One was wiped, and started with `--recovery-budget 20MB`. The machine was very busy.
The state is 46 MB on disk, so the roofline is 2 s for the admission, and 5 s to write a checkpoint and read it back.

## Options

| | Seconds until it serves | |
|---|---|---|
| Fetch everything | About 200, measured earlier | |
| Skip the log before the peers' newest checkpoint | 44, in one run | 650 MB had been written since that checkpoint. At best it is the next row |
| **Also ask the leader for a checkpoint, and change to it at once** | 10.6, 9.2, 10.9 | `/readyz` passed after 23, 18 and 13 s |

A member that had been away could skip already. A wiped one could not, because it cannot say what its member has acknowledged. But that is a question about the member. Whether a hole
is damage is a question about the directory, and an empty one that a leader calls a learner has held nothing.

**The older log must keep its copies.** An operator replaces disks one after another, each as soon as `/readyz` passes. Were every new member ready after 10 s, five such steps would
leave no copy of the older log. So one without it is ready, or is promoted, only while the voters that have it all would be a majority among one more. A leader knows which members are new
only if it admitted them itself. After a change of leader, one that is still fetching passes for a member that had been away, and is ready. That lost logs, and was
[L420](bugs/l420-a-refilling-member-was-ready.md): a member that lacks log is now never ready.

## What failed

- **A learner fetched the whole log all the same.** Its later lessons made its one hole longer than what it had skipped, and a hole of both kinds was fetched from its beginning. Requests are now cut by offset.
- **The leader's new checkpoint was not taken,** which is the run of 44 s. With a leader, a node finished one checkpoint before it took on another, lest it chase them for ever. A new directory
  skips only once, so it cannot.
- **The model's first 5,000 schedules had one election with such a node.** With a story for it, 119,756 had 12,332. One of those schedules failed, seed 69,756, in which nothing is skipped: a lone voter
  loses its metadata with a commit, and makes the same leap twice. That is not fixed.
- **Rack seed 10247 failed, on the main branch of that hour, and became [H251](bugs/h251-a-backfill-starved.md).** A wiped member served at once, and then did not fetch 5 MB of older log within 30 s. In that seed the simulator delays each
  such fetch by up to eight election timeouts, also while it waits for every disk to be whole. Before, those fetches were repair, which it does not delay. Writes went on, and nothing was lost.

## Decision

[The rule](../docs/internals/protocol-history.md#a-new-directory). A copy of a directory, or one that has lost only its metadata, still skips nothing.
