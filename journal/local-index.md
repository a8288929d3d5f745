# Serving from a local index, before the values are read

**Problem.** A node read its checkpoint and replayed the log after it before it executed anything. With 778d5a8a, a cold start just before a checkpoint took 13 s with a million
keys of 2 kB, 47 s with ten million of 100 B, and 34 s with four million of 2 kB. The last two break promise 5. [Scaled units](scaled-units.md) make that log three times as long.

**The roofline.** The work that cannot be put off is one allocation and one slot in the tree for each key, and about 25 bytes of reading. Values are 80 to 99% of the bytes, and few
of them are needed soon: a guard on a revision needs none, nor does a put whose old version is near enough to be pointed at.

## Options

A prototype without leases, deletions or warming took these seconds (and read these MB), after one state's worth of log.

| | As before | Checkpoint loaded in bulk | From an index |
|---|---|---|---|
| 1,000,000 of 2 kB | 6.1 (4,258) | 4.5 | 0.37 (99) |
| 10,000,000 of 100 B | 24 (3,101) | 9.5 | 2.3 (481) |
| 4,000,000 of 2 kB | 28 (17,134) | 12.5 | 0.88 (308) |

RocksDB, fjall and redb as a local store reopen as quickly, but wrote 1.9 to 4.0 bytes more for each byte, and took 17 to 40 µs for a put.

## Decisions

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Where an absent value goes | A slot in the record, filled once | Replacing the record in the tree | Two stores, snapshots, views and recent changes share records, some of them on other threads. A slot serves all with no lock. The price is two more allocations for a record, until it is overwritten |
| What a delta is made from | A trail that the applier appends to | A walk of the tree; a difference of two snapshots | A walk costs 0.2 s for each delta with ten million keys, and misses deletions. An old snapshot keeps every replaced value alive |
| Files | One, with deltas appended | One for each delta | A large state has hundreds of deltas, and the directory is listed often |
| Which checkpoint has the values | Whichever the node has when it looks | The one that the index names, pinned | Repair may replace it. Every version of the present state is in any later checkpoint or the log after that, so consensus needs no new rule |
| Finding a key's chunk | Bisection, which remembers | First keys in the index | Those would tie the index to one checkpoint. The first value costs up to 17 reads, and later ones one or two |
| A checkpoint that the crash cut short | Every file begins at a checkpoint point, so the start has that state too, and writes it once it is warm | A checkpoint of the state as it is then | Members would have different checkpoints, and could not repair each other's chunks |
| A watcher that wants an absent previous value | It reads that revision from the log | Waiting for the value | The log has it, or points to it, and that way existed. A replaced version may be in no checkpoint any more |
| A cold follower's read of an absent value | It goes to the leader | Reading it | Its share of the disk is better spent on warming. A serializable read, or one too large to forward, waits for the value |
| Preferring a warm leader | A cold node says that it lacks history | A new field | That ranks it between warm and loading, and 0.1 understands it |
| Sections beyond the known commit | Ignored, and replayed | Kept until the commit is known | The metadata is under a second behind, and an entry that is only on the chain might be cut |

## What it gained

Single runs, with the files in memory, on a machine with a load of 150 to 250. The starts are from `caulk-lab full-log --nodes 1 --hurry`, whose log has fewer and larger entries than ordinary
writes leave. Units were at most 500 MB then. The drills are `rack-outage --clusters 1`, and include the other changes of that time.

| | 778d5a8a | With the index |
|---|---|---|
| 1,000,000 of 2 kB: the first write; all values | 13 s | 0.51 s; 4.3 s |
| 10,000,000 of 100 B | 47 s | 2.2 s; 5.8 s |
| Rack outage, 1,000,000 of 430 B: the full rate; watches on the returning nodes | Not in 150 s | 4.5 s; 6.2 s |
| The same with the usual state | 40 s | 4.0 s; 3.6 s |

With the usual state a whole section is 1.8 MB, and the files came to 5.5 MB. The functions that make them had under 0.5% of a lone node's samples at 8,000 writes a second.

In the drill with a million keys, a member that had been away for 100 s still lacked 190 MB after 70 s, so the drill's last check failed. Its fetch shares the budget with its own loading and warming.

## What keeps it right

- `Record::value` is an `Option`. The few places that hand a value out panic if it is absent, so no mistake can read as an empty value.
- Quotas, meters and entries go by lengths. A test runs the same random commands on a cold store and a warm one, and compares their logs byte for byte.
- A state is warm only after a job has looked at every key. If a version is not where the index says, the node drops the state and loads it the old way.
- The simulator compares each state from an index with one made from the whole log, when it is loaded and when it is warm. It damages and deletes index files, puts back old ones and other
  members', and holds up warming so that power cuts find nodes cold. The oracle is not told of those faults, so they excuse nothing.

## Wrong guesses

- That an offset tells whether a version is in the checkpoint. A restored key keeps the offset of another cluster's log. Revisions tell.
- That a cold node must keep its checkpoint, or drop its state. See the fourth row above.

## What it costs

[K4](bugs/k04-damage-that-nobody-has-read.md) is wider for a large state: a leader takes writes before it has read its checkpoint. At first that held at any size. An audit then ruined one live value on
all five disks, and 346 writes were acknowledged on top of it, where a start without the index took none. So up to 600 MB, which is about two seconds, a leader first reads every chunk and entry that the index passed over.

At first nothing checked an index file while the node ran ([H960](bugs/h960-a-damaged-index-is-found-only-at-a-start.md)). Every section repeats all leases and users, so with very many the deltas are further apart: 512 MB of log with a million leases.
