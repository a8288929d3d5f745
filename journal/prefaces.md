# A huge deletion gets a preface

## Problem

A revision is one entry, and that named every key which it deleted. It also had a copy of each version that the log would not keep for long enough. So one entry could have 200 MB.
All writes waited behind it ([H961](bugs/h961-writes-wait-behind-a-huge-entry.md)), it deposed leader after leader ([H2730](bugs/h2730-a-large-lease-deposes-leader-after-leader.md)),
and it was copied for each peer ([S2731](bugs/s2731-one-deletion-takes-more-memory-than-is-stated.md)). The end of a lease cannot be refused.

## Options

Only the last was built. The others were judged by reading.

| Option | Against |
|---|---|
| More patience, and messages that share their bytes | Writes still wait for the whole entry, and a slower disk beats any patience |
| Log only the range or the lease, and end the history there | A watcher that is a moment behind would be told "compacted", where 0.4 gives it every event |
| The same, and find the keys by searching the earlier log | Each reader would scan three trim units. Older keys are in no entry, so up to 64 MiB of copies would remain |
| Delete in several revisions | etcd's clients count on all of a lease's keys going at once |
| Delete at once, and write the list afterwards | The unwritten list becomes replicated state, which checkpoints, indexes and every new leader must have |
| **Write the list first** | The deletion takes effect later, and is executed twice |

## The design

- A command whose entry would have over 4 MiB of deletions and copies is undone at once. The leader writes its list in parts of up to 1 MiB, one with each batch. The parts change no state.
- It then executes the command again, with its comparisons and permissions. Each change that a part still tells truly is left out of the entry. So no key is locked, and a renewal can still save the lease.
  If over 4 MiB has changed meanwhile, that gets another round. After four rounds the rest is written out.
- The entry gives the omitted keys by their ranks, so a member applies it from its own state, whichever checkpoint, index or backup that came from. A hash of the keys guards against a mistake in the ranks or the parts.
- History reads the parts through one function. No trim unit begins during a preface, so the parts and what they point at last as long as the entry.
- There is one preface at a time. Other huge commands wait in a line, and small leases end without waiting for them.
- While disks are full there is no preface. A write is then tried whole, as before, and the end of a lease waits for room.
- A write whose preface has begun is not dropped when its call times out. Otherwise no attempt could ever succeed on a slow disk.

## Numbers

Each row is one run, on a machine with a load of about 90 on 32 cores.

| | Before | After |
|---|---|---|
| A lease with 128 MB of names ends, on five disks of 10 MB/s | No write for 30 to 100 s, and up to seven leaders | The longest gap is 2 s, under one leader. The keys go after about 30 s |
| 128 MB of names are deleted, where a node is said to need 832 MiB | The leader takes 1,000 MiB | At most 678 MiB |
| Two million keys of 60 bytes are deleted, on disks in memory | 1.9 s, which is also the longest put | 3.3 s, and the longest put takes 1.4 s |
| The memory of that run's largest member | 1,157 MB | 1,085 MB |

## Wrong guesses

- **We took small entries to be enough.** Parts at full speed outran the job that prepares segments. The leader then made one itself, stalled for over 3 s, and lost its place twice in 69 s. Each successor began anew.
  Now a part waits while the log has less than half a segment of room and the next is being prepared.
- **Parts went on while disks were full.** They would have used up the last room, which trims need, where the whole entry had been refused at no cost. We found that by reading, and a test on real processes.
- **We expected it to cure [S911](bugs/s911-a-huge-revision-beside-a-full-account.md).** It halves what a watch of such a deletion takes, but the events are still held whole.

## What it costs

- A large lease ends later, by the time to store its names. Eight parts may be uncommitted, so a preface is slow while commits must age. With two of five down, a test's deletion of 40 MB took 13.0 s, and 2.8 s before. A lease of 5 s with 100 MB ended after 33 s. No put took over 2.2 s.
- Other writes wait for both executions, which take about a second each at two million keys.
- A leader that fails takes its progress with it, and its parts stay in the log as waste.
- A trim unit grows by the writes that come during a preface.
- A file of changes, or of writes that were set aside, can begin after a preface. `caulk backup list --deleted` and `caulk aside` then give only the number of those keys. A restore needs no part.
- If every copy of a part is lost, the plan of `caulk recover` cannot list that part's keys, as it cannot those of any lost entry. At first it then left out those of all parts, which a test of the fix found.
- Until `caulk finalize`, entries are as they were.
