# The simulator judges by reading the disks

## Problem

The simulator runs real nodes over simulated disks, and does not cap its faults at what is survivable. So many runs
rightly end in a refusal, and [a few rightly go on without an acknowledged write](excuses.md). Its checker, the
*oracle*, has to tell those from bugs, without being a second copy of the protocol.

## How we knew

caulk promises both to refuse when a write is gone and to resume when none is. A client cannot tell which is the case.
That the chosen oracle works is shown by [the bugs that it found](findings/simulator-bugs.md), and by bugs that we plant
for it.

## Options

None of the rejected options was built.

| Where the truth comes from | |
|---|---|
| Ask the nodes what they hold | A node that is wrong about its disk is the bug that we look for |
| Judge only what clients see | That cannot tell a needless `lost` from a due one |
| **Read the disks** | The oracle notes each entry as it is first written, and compares bytes after each fault. It must know a little of the format |

Clients are judged from the committed log. Each write carries its request's number, so a naive store can replay the
requests in log order, and no search for a linearization is needed.

The faulty disk could keep unsynced writes in a cache, or write through and keep the old bytes to undo them. For real
processes a power loss is SIGKILL from outside, so it cannot keep anything in the process. It undoes, and the simulator
uses the same layer, so a power loss is one function for both.

A fault that takes the last copy of something is undone in 85% of seeds. Otherwise few runs would reach their later
episodes.

## What failed

**Making the test easier.**

- After the faults comes a fair phase, which demands service. With I/O units of 1 kB, late jobs and slow links moved less
  than the clients wrote, so we made them fast in that phase. That hid [an election that never ends over slow
  links](split-votes.md), which the rack drill then found, and [more](slow-transfers.md). There is now a stage for it.
  It failed 57 times in 372 before the fix, and never in the same seeds after it.
- The first version took 400 steps for each crash. A good part of them were clients asking a cluster that had no leader,
  or waiting out an episode in which nothing could happen. We cut both, which made the test lighter, and have put both
  back. That costs 28% more steps and 11% more time: 5.6 seeds a second on one core of a busy 32-core machine, not 6.1.
  The profile is flat (copying 10%, and the allocator about 20% before mimalloc), so we stopped there.

**Wrong beliefs in the oracle.**

- *Where the damage fell tells whether a node can find its log's end.* A disk that drops fsyncs also hides the end, by
  taking back a segment's creation, or by bringing back the metadata of an earlier recovery. The oracle now looks at the
  bytes between `synced_to` and [the fill](torn-or-corrupt.md).
- *An honest tear is always visible.* One that leaves less than a word of the fill is just like a flipped bit.
- *An entry must be kept until its trim is committed.* It must be kept until some node has heard of that.
- *A write is lost without trace only if its whole quorum drops it.* It is enough that some drop it, and the rest lose
  it together with their `synced_to`. That is counted apart.

**Wrong beliefs about the search.**

- *Random faults reach everything in time.* The planted bug `no-heads`, which takes every damaged last entry for a tear,
  took 67,000 crashes to catch. Once one seed in 16 attacked every copy of the newest commit, it took 3,400. A missing
  repair journal went unseen in 120,000 crashes. Once repairs were torn on purpose, it took 20,000.
- *One replacement of a machine is like any other.* A member that [misses a move](seats.md) and catches up by repair
  alone turned up once in some 500,000 seeds. So a second replacement, which arranged just that, was made to follow the
  first. With the bug planted, 7 of the first 1,500 seeds rewrote history. Two more failed without it, because no seed
  had ever moved two members.
- *Every broken rule is a bug that can be seen.* A memo that outlives a failed sync went unseen in 120,000 crashes: our
  disk loses such writes at once, so the node finds them as holes. Permits that are dropped early went unseen in
  445,000. We did not try sharper schedules. The oracle now checks those two rules themselves, and catches them in 185
  and 2,619 crashes. It follows a node only while its process lives, so a permit that is lost across a restart is still
  seen only by its consequences.
- *A planted bug is caught when some seed fails.* At first several were "caught" by bugs that we had not planted.
  Checking only the failing seed without the bug was not enough either, since the bug changes the run. All seeds up to
  it must now pass.
- *More of the same seeds is the quickest way to the next bug.* Ten million crashes gave two. With the chances of damage
  raised, and short runs, 7 million gave six. Three of those were mistakes in our own fix for a forgotten trim, an hour
  old. That is now `--climate harsh`. Its first 10 million crashes failed eight seeds, where 20 million usual ones
  beside them failed two.

## Decision

The oracle reads the disks, and the faults are aimed as well as random. [The long runs](findings/long-runs.md) are all
recorded.
