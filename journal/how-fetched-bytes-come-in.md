# How fetched bytes and a cold state come in

## The problem

[The harder drills](harder-drills.md) showed three costs on the node's side of a return.

- A cold leader read its checkpoint and log on one thread, which left the disk idle while it hashed and copied.
- A fetched checkpoint was written, read back, and read again to be loaded: 130 MB for 43.
- Fetched log went through the log's own writes, 2 MiB at a time, each with a save and the repair journal's syncs. The node acknowledged
  nothing meanwhile. If it was the fourth voter, every client waited.

All times here are from single runs on a machine with a load of 50 to 80 on its 32 cores. Trust the bytes and the large ratios.

## A cold leader reads by pieces

A leader's sweep is cut into pieces of 16 MiB. Four threads each read, verify and copy one, an I/O unit at a time. A piece is paid for before
it is read. A follower keeps its one reader, and a leader that is deposed cuts no more pieces. After a failed read the sweep goes on with one
reader, so that it does not read far ahead at each try.

| One member with 2 GB of state | Before | After |
|---|---|---|
| `full-log --keys 1000000 --value-bytes 2000 --nodes 1 --hurry`, first write, s | 14.5 | 7.9 |
| The same files started three times, with 6.5 GB of log and no checkpoint, s | 8.9, 8.3, 8.0 | 4.4, 5.0, 4.4 |
| Read in those starts, MB | 6,470 | 6,572 |

| Not chosen | Why |
|---|---|
| Threads that only read and verify, and one that copies the values | The first prototype. Its parts had to be small to bound the memory, and each part's start costs a search |
| Pieces on followers too | A piece is paid for at once, and then read in a burst that holds up the log |
| Reading only the live values | A third of the bytes in the second case. But a write could then rest on a log from which no member can rebuild the state (K4) |
| Each member verifies a fifth, and vouches for it | It is a new rule, and needs the model. It is the only way that we know to read fewer bytes, apart from more frequent checkpoints |

A mistake on the way: the first version overflowed as it priced a piece of a checkpoint, and would have stopped the leader. Neither 600 seeds nor
the second case above reached it. A script did. A sweep now goes by pieces from its first job, so that the simulator's small states can reach them.
Counting also showed that each job of the one reader read up to 1 MiB of chunks ahead, unpaid, and threw it away.

## A fetched checkpoint is loaded from its read-back

A node with no state keeps the chunks that it reads back, up to 64 MiB, and loads from those. That makes 86 MB for 43, and the drill's trace no longer
has a `load read`. It brings the state sooner by one reading. It does not bring the vote sooner, since the loading never came before that.

| Not chosen | Why |
|---|---|
| Reading each reply's chunks back as they are stored | The same bytes on the same share of the disk, and damage between then and the end would be missed |
| Voting before the read-back | It would make 43 MB for 43, and save about 4 s. But it needs a stage between written and whole, in R8 and in the model |
| Keeping all of a large checkpoint | The old state may still be in memory beside it |

## Skipped log is written as whole segments

[R9](../docs/internals/protocol-history.md#a-member-that-is-far-behind) has the rule. Consensus only knows which entries are gathered, and when they
may wait. `Write::Install` carries the entries as well as the file, so storage can still put them in the ordinary way if a segment has appeared in that place. The
segment's name and bytes are the usual ones, so no format changes.

| Not chosen | Why |
|---|---|
| Fetching 256 KiB at a time | It multiplies syncs and round trips, and fetches large entries again |
| Writing each reply to the temporary file as it comes | Less memory, but replies end in the middle of blocks, and a segment that is given up would have to be read back |
| Dropping what is gathered when it can wait no longer | Simpler, but by then it may be the last copy |
| One job for each segment, in turn | Tried. Where jobs start late, that was slower than the clients, and H253's script failed |
| Gathering while unproven | A segment beyond `acked_at_most` must be followed by the fill |

At most three partial segments are in memory, and fetching waits while two whole ones are. We expected fewer bytes, and were wrong: a hole was
never filled before its repair, so the simulator counts the same either way. The gain is in what the log's own writes wait for.

A second reader set `--segment-bytes 256MiB`. A wiped member with 1.6 GB to fetch then took 743 MB of memory, and the flag allows four times that size.
So a segment of over 64 I/O units is not gathered. It then took 163 MB, with 1.3 GB to fetch.

These runs had an early draft of the change by which a member acknowledges first. Without that, most of the log is still chased through the leader, and a wiped
member with 800 MB of log was ready in 128 s against 138.

| With `--clusters 1 --private-shares` | Without gathering | With it | Aim |
|---|---|---|---|
| Two away for 60 s, with 800 MB of log: the median of each second's p99 during the backfill, ms | 750 | 382 | |
| The same: the p99 of the whole catching up, and the usual, ms | 1,008; 81 | 1,671; 100 | Twice the usual: **missed** |
| Wiped, with 2 GB of log: ready, s | | 181 | 160: **missed** |
| The same: the p99 meanwhile, and the usual, ms | | 179; 99 | |
| One away for 140 s: votes, s | | 24.7 | 15: **missed** |

## What is left

- **Most of the worst seconds have `own-fill write` in their trace.** A returning member has nothing to recycle, its next segment is late, and it makes that on the spot.
  The run with gathering had three such stalls during the backfill, and the other had none. The job may be the cause: its bytes are paid for when they are asked
  for, and then it only makes way. It should pay as it writes, with the fetches credited. That is untried.
- **The segments at a hole's ends, the one with the checkpoint and those that were in stock still go the old way.** That is about five for each absence. They could be released in small slices.
- **The vote waited for 43 MB stored, 43 read back, and about 90 MB of log** after a checkpoint that was not fresh, all at about 8 MB/s. The replay then read that log again.
- No script shows that a segment with a checkpoint in it, or with an entry that a surveying peer seeks, is not gathered.
