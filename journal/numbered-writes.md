# Numbering the writes, so that a node can go on while its disk works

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
4. **A heartbeat waits only for its term and its records.** If it passes entries that are held, it names the entry before them. It passes none whose statement of attendance is older ([H2040](bugs/h2040-a-heartbeat-made-entries-look-late.md)).
5. **An ageing timer has three states:** unwritten, in flight with a number, and done at a time. A change resets it to the first.
6. **A leader still syncs before it sends,** for [the reason that we measured](sending-before-the-sync.md).
7. **The write borrows the whole `Storage`,** and the node goes on with a `View`. Other changes to the files go along as *errands*.
   The node can take the storage back at any moment: it waits for the job, or does its work if that has not begun.
8. **The service sees no commit beyond the node's synced log,** and a forwarded answer waits until the memo names its commit.
9. **After a quarter of an election timeout, the node waits for its write.** That bounds what is held, and a disk that hangs looks as it always did.
10. **While writes take under 0.5 ms on average, the server carries them out on the node's thread.** The node does not know of that.

### Every place that relied on the rule

Paths are under `crates/consensus/src`, unless they begin with a crate's name.

| Where | With a sync in flight | Now |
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
| A second look opens the disk afresh | It drops the write in flight | Every opening ends that write first |
| A proven node's memo names the end of its log, so it passes answers on at once | **A crash forgets a commit that a client was told of** | Rule 8 |
| A failed sync revokes the memo when the node hears of it | A crash in between leaves a memo that vouches for that disk | The job revokes it |
| A lazy save is queued whenever its timer fires | On a slow disk several pile up in one write, each with its syncs | None is queued beside a write |
| A slow sync also made the next wake-up late, and so counted twice towards patience | Nodes on slow disks suspect their leader | `note_sync` counts it twice |
| The leader keeps the acknowledgement that reaches furthest | One for passed entries takes back a read's confirmation | It keeps the highest `read_seq` |

### The simulator

Each write is a job named `write`, so messages, crashes, power losses and failures of the disk come between its beginning and its end.
Scripts can hold it with `hold-jobs`, and `waited-for-disk` tells whose own thread has written, synced or waited.

`sim/oracle/completed.rs` judges by the memos that the machine was given, and knows no numbers. No vote, append or acknowledgement
may leave before a memo backs it. A leader may not commit beyond its memo, and must mark just the first entry of each write. A crash may
take a vote only until a memo has it. While a write is pending, the oracle takes a proven node's log to end where its memo does.

## Options

Only those with numbers were built.

| Question | Chosen | Other | Why |
|---|---|---|---|
| What has a number | All that one sync carries | Each `Write` | The memo and the metadata are made only when they are polled, so they have no number when a promise is made. With one sync in flight, finer numbers release nothing sooner |
| What a message waits for | The last change before it | What its sender names | A wrong name loses data. The price is that a message may wait for one write too many |
| What a heartbeat names | It is changed as it passes entries | Always the synced end | A node that syncs inline then sends the same heartbeats as before |
| Events | They are not held | Held like messages | The oracle, like an operator, reads the counters beside the state. So the log may tell of a vote that a crash then takes |
| What the simulator defers | The whole write | Only the last sync | A `Memo` or a `Save` syncs the log itself, so nothing would have been left in flight |
| How `Storage` is shared | It is lent whole, beside a view | A queue and a reader that share locks | Nothing inside storage had to change, and rare paths can still use it directly |
| How a hung disk shows | The node waits, and so is silent | Heartbeats carry the age of the oldest write | It needs no new format and no new rule. With heartbeats that never stop, a hung leader was replaced after 6 to 9 s, and now within 2.4 s |
| What a follower applies | Only what it has synced | Every commit | Checkpoints, indexes, history and `status` all take "applied" to mean "on this disk" |
| Where a very quick write runs | On the node's thread | Always on its own | See below |

## What it gains and costs

Five real nodes had their files in memory, and each sync was delayed by 5 ms or not at all. The machine was very busy, with a load of 60 to 115
on 32 cores, so trust only large ratios. "Before" also lacks the other changes of the same day. Each cell has two runs, and rows are in ms.

| | Before | Always on its own thread | Before, again | With rule 10 and the highest `read_seq` |
|---|---|---|---|---|
| 5 ms, beside 500 puts a second: a follower's serializable read, p50 | 1.5, 1.6 | 0.55, 0.44 | 1.8, 2.3 | 0.8, 1.1 |
| The same, p99 | 15, 14 | 7.8, 7.7 | 17, 16 | 9, 16 |
| Its linearizable read, p50 | 32, 33 | **60, 62** | 39, 36 | 36, 36 |
| Those puts, p50 | 27, 28 | 26, 26 | 32, 30 | 30, 30 |
| 5 ms: a lone put, p50 | 12.4, 12.4 | 13.8, 14.6 | 12.8, 14.7 | 14.7, 19.6 |
| No delay: a lone put, p50 | 0.75, 0.66 | 1.08, 1.08 | 0.88, 0.91 | 1.11, 1.28 |
| Its CPU on all nodes, in µs | 896, 915 | 1,553, 1,535 | 967, 1,096 | 1,207, 1,545 |
| No delay: CPU at 5,000 puts a second, in µs | 142, 135 | 155, 159 | 118, 110 | 157, 116 |

A lone put still costs more than it did. On so busy a machine a thread is often late, which counts as a slow write, so rule 10 may have applied only in part. Measure it again on a quiet one.

`model/src/numbered_writes.rs` searches one node exhaustively, with 3 entries, 2 changes of its records and 4 writes. It has 102,856 states, and each of
five weakened rules fails it. In the study of blackouts, "three drop, over 1 s" had 7 needless reports in 40 seeds before, and 4 afterwards.

## What failed, and wrong guesses

- **We expected a leader to cut entries that are still in flight.** We found no way to stage that. A new leader sends entries only to a
  follower that has answered it, and that answer waits for the write. So the script loses power while the *cut* is in flight, and a
  test of consensus has the other case.
- **Two scripts first passed without holding anything.** A job that ends with a flush had carried out the held write. They now hold
  those jobs too. The same flushes shorten the time in flight in random seeds.
- **The first check of the marks missed its planted bug.** A batch that is dated by the write in flight lacks a mark, and we had looked
  only for marks too many.
- **At first a follower applied commits that its own disk lacked,** and we changed the final audit to allow that. It also weakened R6, so rule 8 took its place, and the audit is as it was.
- **We took a needless refusal on disks of 400 ms for the work of numbered writes.** With other seeds, that script failed once in ten before, and never in ten afterwards.
  Two more scripts that differed failed for 2 and 3 seeds in ten before. Try other seeds on both sides before tracing a script.
- **Two scripts did show faults.** A lease ended late, since lazy saves piled up and cost the leader its place. And a tight disk said that it was full after a jump, in 3 seeds
  of ten, and in 1 of 34 before. We first blamed a stale view. But it had kept the old log without leaving room for a checkpoint.
- **Linearizable reads took twice as long,** and no test noticed. Only the measurement on real processes showed it.

## What is left

- The node's thread still waits in the cases that [the code map](../docs/internals/code-map.md#a-write-from-end-to-end) lists. Confirming damage is the one that matters after an outage.
  A script guards normal running, but random seeds do not check that list.
- A keeper still syncs on its own thread. It serves no clients, so little would be gained.
- The oracle does not check when records age. A test of consensus does.
- A write makes a missing segment itself if the disk shows plenty of room. Under a quota that can close the disk, where the entries used to be refused.
