# Numbering the writes, so that a node can go on while its disk works

This was first a patch of three commits. It makes nothing faster by itself.

## Problem

On a machine with 45 busy nodes, syncs [wait behind background work](full-machine-trace.md). A node is silent while it syncs, so a slow
disk looks like a dead node. Part of the cure is to move all I/O off the node's thread. But the code has an unstated rule: *nothing
happens while the disk works*. `handle_synced` means "all that you now have in memory is on disk", which is true only under that rule.

**How we knew.** The first seven rows of the table below came from reading the code, and the rest from making the change.

## The design

A *write* is all that one sync carries, and has a `WriteNumber`. The node drains `poll_write`, calls `begin_sync`, which returns the
number, and later calls `handle_synced` with it. Any input may come in between.

1. **One write is in flight for each node.** `poll_write` gives nothing meanwhile, so all later changes gather in the next write.
2. **What a write carries is noted when it begins,** and only that takes effect when it ends.
3. **A message or a task waits for the write that carries the last change before it.** It gets its number when it is first polled,
   or when a write begins. So no sender has to say what it depends on, and none can get that wrong.
4. **A heartbeat waits only for its term.** If it passes entries that are held, it names the entry before them.
5. **An ageing timer has three states:** unwritten, in flight with a number, and done at a time. A change resets it to the first.
6. **A leader still syncs before it sends,** for [the reason that we measured](sending-before-the-sync.md).

### Every place that relied on the rule

Paths are under `crates/consensus/src`, unless they begin with a crate's name.

| Where | With a sync in flight | In the patch |
|---|---|---|
| `context/disk.rs` holds every message while any write is pending | Heartbeats starve under load | Rules 3 and 4, in `context/held.rs` and `outbox.rs` |
| `context/outbox.rs` asserts that nothing is queued when a sync ends | A panic | It asserts that when the sync begins |
| `raft/leader/quorums.rs` takes the log's end for synced | **The leader counts an unsynced copy** | It takes the end that the write carried |
| The timers in `records`, `hard_state.rs` and `incarnations.rs` start at any sync | **An unsaved roster, epoch or incarnation ages** | Rule 5, in `write_number.rs` |
| `accept_append` builds its acknowledgement at once | Only the global hold made it true | Rule 3 |
| Entries count as held once they are queued | A reader takes them for damage, or serves them unsynced | Readers get `synced_part` |
| `storage/writes.rs`: a leader begins a write only once the one before is synced | **An honest tear looks like a loss** | Rule 1. A batch's date changes when a write begins |
| A leader changes its own records, and counts itself under them at once | A commit is seen before those are saved | It counts nothing until its hard state is synced |
| The log's end and `synced_to` begin to age at any sync | Unsynced entries age, or ones that replaced those in flight | `Carried`, which a new chain clears |
| A lowered `synced_to` begins to age at any sync | Entries are cut too early | Rule 5 |
| `quiet_until` is counted from any sync | A recovery ends too early | It waits for its own write |
| `context/schedule.rs` lets copies of the metadata rest from when a save is queued | Two copies are written within W | No refresh until that save has ended |
| A sync's time is counted from the last input | A slow disk looks quick | It is counted from `begin_sync` |
| A keeper sends all its replies after each flush | A reply leaves with an earlier write | Replies and entries are numbered |
| A keeper's gate ages from any save of every copy | A gate that was shut and opened meanwhile ages too early | Rule 5 |
| The service and `status` take a new era or state of health at its word | A node says that it serves before its repair is written | Such a change is synced in its own step: `Standing` in `node/log/writes.rs` |
| A second look opens the disk afresh | It drops the write in flight | It flushes first |

### The simulator

With `Config::defers_writes`, the node begins a write and starts a job named `write`, which does nothing. When that job's result
comes back, the node carries the write out and ends it. So messages, crashes, power losses and failures of the disk come in
between, and scripts can hold a write with `hold-jobs`. Only the simulator sets it: `--deferred-writes`, or `deferred-writes` in a
script's first line. The node's thread still does the I/O.

`sim/oracle/completed.rs` judges by the memos that the machine was given, and knows no numbers. No vote, append or acknowledgement
may leave before a memo backs it. A leader may not commit beyond its memo, and must mark just the first entry of each write.

Four older checks change in that mode, and **need a second reader.** A vote need not be synced in its own step, and a crash may take
one whose write may not have ended. While a write is pending, the oracle takes a proven node's log to end where its memo does.
`check_marks` gives way to the check above. The final audit waits until no node has a write pending. No excuse was added or changed.

## Options

Only the chosen ones were built, so the others have no numbers.

| Question | Chosen | Other | Why |
|---|---|---|---|
| What has a number | All that one sync carries | Each `Write` | The memo and the metadata are made only when they are polled, so they have no number when a promise is made. With one sync in flight, finer numbers release nothing sooner |
| What a message waits for | The last change before it | What its sender names | A wrong name loses data. The price is that a message may wait for one write too many |
| What a heartbeat names | It is changed as it passes entries | Always the synced end | A node that syncs inline then sends the same heartbeats as before |
| Events | They are not held | Held like messages | The oracle, like an operator, reads the counters beside the state. So the log may tell of a vote that a crash then takes |
| What the simulator defers | The whole write | Only the last sync | A `Memo` or a `Save` syncs the log itself, so nothing would have been left in flight |

## What is done and checked

| Commit | Has |
|---|---|
| 1 | `model/src/numbered_writes.rs`: an exhaustive search of one node, with 3 entries, 2 changes of its records and 4 writes. It has 102,856 states. Each of five weakened rules fails it: the three in bold, promises that leave together, and a cut entry that still counts |
| 2 | Consensus and the keeper, with the node still syncing inline |
| 3 | Deferred writes, the oracle's checks, three scripts in `in_flight`, eight tests of consensus, and five planted bugs |

With the whole patch, the 203 tests of consensus pass, and 858 of the simulator's, which include every script. So did those of the node and of
storage, and clippy, a few commits earlier. The second commit alone passed the tests of consensus, the node and storage, and the 773 scripts of its day,
before it was rebased.

These seeds ran while the patch was being made, on several bases. Only the last row ran on exactly this patch. None had a needless refusal.

| Climate | Seeds | Writes | Crashes | Violations | Lost writes that an older rule excuses |
|---|---|---|---|---|---|
| `usual` | 0–299 | inline | 16,514 | 0 | 0 |
| `usual` | 0–299 | deferred | 17,083 | 0 | 1 |
| `usual`, always with keepers | 1000–1199 | deferred | 15,642 | 0 | 1 |
| `ragged` | 0–199 | inline, and deferred | 1,547 and 1,644 | 0 | 8 and 7 |
| `aftermath` | 0–199 | inline, and deferred | 1,573 and 1,487 | 0 | 13 and 14 |
| `blackout`, `rack`, `drill`, `unruly` | 100, 100, 40, 20 | deferred | 9,281 | 0 | 0 |
| `harsh` | 0–299 | deferred | 4,979 | 0 | 0 |
| `harsh` | 1000–1499 | deferred | 8,656 | **3**, of the final audit: see below | 1 |
| `harsh`, with that audit changed | 1000–1999 | deferred | 17,560 | 0 | 1 |
| `harsh` | 3000–3149 | deferred | 2,756 | 0 | 0 |

The switch redraws a seed, so the counts of lost writes are too small to compare. In seed 98 of `usual`, disks that drop syncs lost the write.

Each planted bug was put in and seen to fail its test.

| Planted bug | Caught by |
|---|---|
| `leader-counts-an-unsynced-copy` | A test of consensus. 20 seeds miss it: followers get only synced entries, so it needs a lone voter |
| `unsaved-records-age` | A test of consensus. 20 seeds miss it: the oracle has no check of when records age |
| `writes-overlap` | A test of consensus |
| `dated-by-the-write-in-flight` | The oracle, in seed 2 |
| `promise-leaves-with-an-earlier-write` | The oracle, in seed 0, and a test of consensus |

**Not run:** the fixed seeds and their ceilings, the older planted bugs, the lab's tests, and any real cluster. The patch can move
the time of a commit or a refresh even with inline syncs, so the ceilings may have to be drawn again.

### The older scripts, with writes deferred

We ran all 773 once with the switch forced on, and 759 gave their usual results. The other 14 are written for inline syncs, and pass so.

| Scripts | What differs |
|---|---|
| `a_slow_member_of_a_trio_is_not_given_up_for_one_that_keeps_restarting` | **A needless refusal:** no write in 30 s, with two of a trio on disks that take 400 ms. Not traced. Start here |
| `a_used_reserve_is_made_again`, `one_tight_disk_keeps_the_usual_units` | Three full disks take no writes after their repair, and a tight disk fills up. Not traced |
| `row4a_recover_ends_a_wait_for_a_disk_that_its_plan_counts` | Four disks drop a commit. The cluster reports a loss where it used to wait, and `recover` gives that commit up. Not traced |
| `a_member_that_skipped_an_entry_is_no_witness_for_it`, `only_a_learner_has_heard_of_a_trim`, `a_removal_that_was_undone_is_not_made_again`, and two of `a_backfill_…` | The story takes another course, probably since its faults strike at other moments. Not traced |
| Two in `pace`, two in `away` and one in `keepers` | Only times, or who is first. The simulated job adds up to a millisecond to each commit |

## What failed, and wrong guesses

- **We expected a leader to cut entries that are still in flight.** We found no way to stage that. A new leader sends entries only to a
  follower that has answered it, and that answer waits for the write. So the script loses power while the *cut* is in flight, and a
  test of consensus has the other case.
- **Two scripts first passed without holding anything.** A job that ends with a flush had carried out the held write. They now hold
  those jobs too. The same flushes shorten the time in flight in random seeds.
- **The first check of the marks missed its planted bug.** A batch that is dated by the write in flight lacks a mark, and we had looked
  only for marks too many.
- **A follower now applies commits that its own disk lacks.** Seeds 1005, 1051 and 1140 of `harsh` failed, because the audit stopped a
  follower once it had applied everything, and then read its disk. A quorum has those entries, so we changed the audit and not the node.
  Any tool that takes `applied_index` to mean "on this disk" has the same fault. We have not looked for one.
- **Heartbeats that do not wait hide a hung disk.** A leader whose write never ends was replaced after 6 to 9 s, by the rule for one that
  commits nothing. A leader that syncs inline falls silent, and is suspected like a dead one. Mend this before the switch is turned on.

## What is left, in order

1. **Land the patch.** Have it read, run all of CI and a long run in both modes, and describe the numbers in `protocol.md`.
2. **Trace the scripts above.** Then give a share of CI's seeds deferred writes, and have the oracle check when records age.
3. **Close the gaps that we know of.**
   - `Held` has no bound. On a disk that hangs, replies pile up, and `pop_heartbeat` searches them all.
   - A candidate counts its own vote under records that may be unsaved. Its entries and commits wait for them, but its heartbeats do not.
   - Room and unreadable blocks are judged by the disk as it is, and not as the write in flight will leave it. After a cut, the next
     write could fail where it should have been refused.
   - A keeper still ends each write in the step that begins it. Only tests of consensus have one in flight. A leader's heartbeats to
     keepers are held like entries.
4. **Judge a disk by the age of its oldest unsynced write.** Let heartbeats and their replies carry that age, and depose a leader by it.
   A follower needs a reply that promises nothing, since its acknowledgements wait for its disk. That is a new format.
5. **Split `Storage`.** This has not been begun. Its methods fall into three groups.

   | Group | Methods | Becomes |
   |---|---|---|
   | Answered from memory | `cluster`, `directory`, `version`, `guard`, `draft`, `reader`, `checkpoints`, `indexes`, `room`, `unwritten`, `has_room_for`, `bytes_without_segment`, `is_deleting_old_log`, `memo_error` and the like | A view, which each write's result replaces |
   | Changes the disk | `write`, `sync`, `install`, `make_room`, `renew_reserve`, `release_space`, `raise_version`, `set_guard`, `repair_fill`, `repair_metadata`, `give_up`, `take_back` | Parts of a write, in the one queue |
   | Reads the disk, and must not race a write | `examine`, `search`, `read_ends`, `unreadable_at`, `absent_parts`, `has_checkpoint_file` | Parts of a write too, with a result |

6. **Give the writer and the memo to the `write` job,** and take them back with its result. Delete `defers_writes`. The job must never
   wait for a thread behind other jobs. Measure what the two changes of thread add to a commit. Do the same for a keeper's store.
7. **Remove the flushes.** `node/log` calls `flush` in 22 places besides the step. Those of the scrubber, a prepared segment and a
   finished checkpoint come in normal running, so they go first. Each becomes a part of a write, and what follows it waits for that
   number. `Standing` and the second loop in `read_only.rs` go with the last.
8. **No bulk I/O on the node's thread.** Repairs are then written by the job already. What remains is a segment that is made on the spot,
   setting entries aside, installing a checkpoint and the second look. Have the simulator fail any step that calls the disk.
