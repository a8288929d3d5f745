# Migrating a cluster of version 1 or 2 in place

## Problem

The rules of versions 1 and 2 were deleted, so a member of this release cannot run beside one of 0.1 or 0.2. But whatever any release
stored must still open. The first attempt raised a directory to version 3 whenever it was opened. A member that was upgraded alone, as
every earlier manual told people to, was then cut off from its peers, and its old release refused its directory.

## Options

| Option | What it keeps | Why not |
|---|---|---|
| Restore a backup | Keys, leases and users | It loses history and receipts |
| An offline command that converts one directory | Everything | It cannot know whether the other directories will follow, so the member that goes first still has no way back |
| A gate inside the node | Everything | The node stamps its messages with version 3 before it has opened a disk. Members of 0.3 at version 2 would take that for a finalized upgrade |
| Two phases, with a durable "prepared" file | Everything | The file is a changed byte, and no promise needs it |
| **A gate in the server, before any node exists** | Everything | Chosen |

## Decision

**The migration is one empty file, `version-3`.** Every old format can still be read, and the marker is already what keeps an older program out. So
there is no half-migrated directory. Storage refuses a directory whose metadata or memo says 1 or 2 and that has no such marker.

**Until then the process has links and a status, and no node.** It writes no hints, memo or keepsake. Five times a second it asks each voter,
on a lane of its own, and makes the marker once all have the flag in one round. Then it starts afresh. An answer from an earlier round does
not count, since that member may have gone back to its old release since.

**One member that has migrated opens every gate.** Otherwise a crash after the first marker would leave the rest waiting for flags that an
operator may have removed. If disks drop their markers, those members are at the gate again, with the same rule. Release 0.3 hangs up on the
new lane, but it calls its peers, and the stamp of any message says whether it has been finalized. That serves a member which was left behind.

**The gate guards the way back, and no promise.** Members that migrate early share no message with those that have not, which is a
partition. So `--migrate-without` needs no proof that the voter is gone, and the recovery afterwards is the usual one. For the same reason the rule
is not in the model. A voter that is named and does answer is still waited for.

**The voters are those of the newest configuration that anybody has shown.** A union of all lists would wait for removed members, and a member's own
list alone could be too short. The question is answered for callers that are not on record, if they pass the checks of certificate, token and cluster.

### Telling the version

| The directory has | It is |
|---|---|
| The marker of 3 or later | New |
| An intact copy of the metadata, or of a keeper's state | At the highest version that those say |
| None, but the machine has a memo | At the memo's. So a wiped member is refused too: its node would name the cluster at version 3 |
| Neither, and its log states version 3 or later | New |
| Neither, and any other log, or checkpoints beside a reserve or a marker | In doubt |
| Only checkpoints, or nothing | New, since whatever took the empty files took the marker too |

Version 1 has no marker, so a directory in doubt may be a damaged new one, and damage must not end a process. It waits at the gate, even without the
flag, and any peer at version 3 releases it. The last row is a choice: a directory of 0.1 that has lost all but its checkpoints is
opened without the flag. The other choice would make a new cluster in that state ask for `--migrate` before `caulk recover`.

### What the old versions lack

| Lacking | Effect |
|---|---|
| Version 1's permits and marks, which are read as void | Void records deny nothing by records, logs or marks, so a recovery needs witnesses or every voter. A trio of version 1 could forget a vote. But a recovery without witnesses then ends the epoch, and a node that kept its power saves its vote together with its first rosters |
| Stamps | No disk is caught for what it dropped before the migration. That is what version 2 promised |
| Incarnations | They begin at the first unproven start, as after `finalize` |
| Gates and past runs | No gate shows as shut, so a majority that lost power is reported and never cleared |

The last row has a price. A migration restarts the keepers, and a keeper of version 2 vouches only while it runs. So if three voters lose power between their
start and the first commit at version 3, the cluster reports a possible loss. `caulk recover` then kept every key, lease, user and receipt in the tests, and compacted the old revisions, as it always does. Nothing on an old
keeper's disk says that it stopped cleanly, so we see no way to do better.

## What went wrong

- The lowest bit of an entry's date marks the start of a write from version 2, and the boot believed it by the directory's marker. After a migration
  the marker says 3 while the log still ends in entries of version 1, so an honest tear would have been reported as a loss. It now goes by the version that the log states.
- A blank node of 0.3 stamps its messages with version 1, and they were dropped as unsupported. A wiped member could not have rejoined during a rolling upgrade.
- We expected an outage of three to heal by itself on the directories of 0.2 too. Five tests showed the report above.
- Unpacked fixtures are copies, and R12 rightly gives a copy a new id. So the tests rewrite the two fields of the metadata that name its file and its machine.
- The fixtures were made with so little `--retain-bytes` that the history which the tests ask for was trimmed a few seconds after the start. The tests now retain more.

## Tests

`crates/fixtures/clusters/make.py` has a released program write a cluster, and packs it in three scenes: stopped cleanly, killed with three disks that dropped
their last writes, and killed while three voters ran alone. The three archives take 0.9 MB with xz, and took 4.8 MB with gzip. `crates/lab/tests/migrate` runs them.

We also ran it against live clusters of the real 0.1 and 0.2, with and without their memos. One member was started alone, was unchanged byte for byte, and went back to its
release. Then all migrated, ran on 0.3, and were finalized to version 4. The first write came 2.3 to 2.9 s after the last voter's start, on a busy machine. Only 0.1 without its memos skipped revisions.
