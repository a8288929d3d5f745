# One planner for catching up

## The problem

A member that had been away acknowledged new entries last. A witness would check at most 128 MiB for it, which is 30 s of load, so it stayed unproven
while it fetched the gap. It was then sent the log in order, which costs each byte a write, its fill and a read. If two were away for a minute, the other
three took 2 s for each write for [another 48 s or more](harder-drills.md#the-baseline). A member that was restarted during its replay wrote no checkpoint, so its next replay was longer.

## Decisions

`consensus/src/catch_up.rs` weighs the ways, for the leader and for the member. [R5](../docs/internals/protocol.md#acknowledging-before-the-repair) and
[R9](../docs/internals/protocol-history.md#a-member-that-is-far-behind) have the rules, and `model/src/waivers.rs` has seven weakenings that fail.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When is the witness's check waived? | While voters that serve commit by themselves. The leader says how far, in a field that version 1 left unused | Any rise of the commit: four can go on through two waived members without a pause, so the waiver never lapsed. A review found that |
| What does a lapse do to a proven member? | It stops acknowledging until it has the check or its repair | Nothing: it could then restart writes on top of an entry that is ruined everywhere |
| Must it fetch the end of its target? | Only until it hears that this is committed | Always: a trio's uncommitted end is 9 MB or more, and the member is behind again by then |
| Does a member that still votes skip? | At version 4, once until it serves again, if it has at most 256 MiB to fetch. It then never votes without the state | An ordinary jump: votes without the state would become more common. No limit: a member slower than the load never voted |
| Is a checkpoint in place of a replay damage? | No. The metadata already says beyond which place the disk has had none | A flag in memory: a restart would make it damage |
| In what order does old log come? | The newest first, since trimming takes the oldest | The oldest first fetches what is about to be deleted |

**The brake broke, and not for the reason that we guessed.** A slow member now changes to a newer checkpoint every half second, so the trim point never
passed the *last* one that it took on. An attempt now fails when the trim point passes its *first*.

**An optional checkpoint first made a member unready,** and at first was fetched whenever trimmed log exceeded its size. It now takes three times that, or a disk that is short of room.

## What it gains

Each figure is one run of the drill, in seconds, on a machine with a load of 60 to 140 on 32 cores. Its usual p99 was 60 ms to 6 s, so only large ratios mean anything.
The second and third rows are of unfinished code. We did not measure the changes one by one. No run lost a write or refused needlessly.

| Case | Figure | Before | After | Target |
|---|---|---|---|---|
| Two were away for a minute | Full rate | 51 to over 75 | 6.0 (16 before it learned commits and wrote whole segments) | 4 |
| The same, past the retained log | Full rate | over 75 | Not reached in 45, nor in 300 | 6 |
| One is 600 MB behind | Acknowledges; votes | 92; 21 | 1.6; 20 | 2; 15 |
| Three return without some segments | First write; full rate | 2.2 to 2.9; 15 to 28 | 0.78; 37 (0.59; 18 in an earlier run) | 0.5; 2.5 |
| One is wiped | Acknowledges; votes; ready | 61; 25; over 275 | 3.9; 35; 196 | Ready in 160 |

## What a second reader found

None of these lost a write. The first three have a script and a planted bug each, and the last has a unit test.

| Fault | Cure | Not chosen, and why |
|---|---|---|
| A member whose process restarted forgot its waiver, and kept writes going on top of an entry that was ruined everywhere | One byte at the end of the memo, only while the check is owed | Inferring it from skipped log would also hold back a member that has jumped for a bare majority |
| A frozen member took the appends in its socket for news, and started writes again 6 s after commits had stopped | A new nonce after a silence | Passing over the first append is too little, since the next is as old. A mark on each acknowledgement needs a new message |
| Members that only acknowledged counted as working, so two of the three that had the log could be removed | Only voters that serve count for a change | |
| A candidate panicked: its replay wrote a checkpoint beyond a half-fetched optional one, which thereby became damage | The optional one is deleted first | To resign would hide the assertion that found it |

`a_witness_reads_the_newest_log_first` passed without its rule once the whole check had a client's priority. A test in `checker.rs` now guards the order.

## The shortcut was taken out

A member that had only crashed, or been cut off, was at first sent a *shortcut* too: a jump that merely saves time, after which it did not vote before it had the state. The audit showed that this can
[stop a cluster](bugs/h1860-a-shortcut-costs-a-vote-that-is-soon-needed.md) that 0.3 keeps going. So such a member is sent the log in order again, and is slow to acknowledge. The figures above are of members that lost power,
and were taken with the shortcut in. [The patch](catching-up-shortcut.patch) puts it back.

[Release 0.5](members-that-kept-their-power.md) lets such a member skip again, without losing its vote.

## What is left

[A later entry](catching-up-beside-clients.md) takes up the first two.

- **Past the retained log the member's disk is saturated.** The log grows by 6.4 MB/s there, and each member wrote about 10 MB/s of fill on its own thread, in steps
  of up to 1.2 s. Its fetches must give way while commits wait for it, and the segments that a jump leaves behind should be recycled.
- **A member that catches up still drags the p99.** Its log showed steps that waited 0.5 to 1.1 s for the disk, with thousands of slow calls after each. Calls that it only
  forwards wait for those steps too. Writes off the node's thread should cure that. We did not confirm it.
- A waiver lapses an election timeout after the last unaided commit, so writes go on through the member for that long.
- While a commit is overdue, a witness's whole check is read outside the budget, and no longer only its newest part.
- At version 3 there is no waiver. The chase stays for that, and for a member that has kept its power.
- H1161 is open. One run of `storm-laggards` broke promise 5 ([H1860](bugs/h1860-a-shortcut-costs-a-vote-that-is-soon-needed.md)). It also broke promise 6, since
  a member that served was not ready within 60 s, and took on three checkpoints in turn. That was not traced.
