# Sharing the disk by what it really gives

**Background work is paced by the delay of the logs' syncs, and a machine has only a few of its calls in flight.** No rate is configured.

## The problem

[The budget](machine-budget.md) believed in 900 MB/s. On a slower disk, or in a wave of checkpoints, background work starved the logs of a full machine, and [the fall fed itself](full-machine-trace.md).
That entry had rejected yielding to slow syncs on paper, since the p99 has risen by then. That is true of a rate alone. With a bound on what is in flight, it rises by a millisecond or two.

## The design

A second ledger, `share-1`, lies in the run directory. It has the budget's queues, counted in bytes. The budget's own file keeps its layout and is used only with `--recovery-budget`, so nodes of 0.3 share a cap with ours.
Without the flag, a node of 0.3 no longer counts our bytes. Our background work takes its work for another program's, and gives way.

| Part | Rule |
|---|---|
| The signal | Each node reports the time of its log's writes and syncs, every 40 ms. A write of over 256 KiB counts as less late, in proportion, or a follower that catches up would throttle itself |
| The base | It follows the syncs down within a second. It follows them up within 15 s, and only while background work is at its floor |
| The spare rate | Every 50 ms it is multiplied by 0.5 to 1.25, by how the lateness compares with an allowance. That is 2 ms, or half the base, or the time of one piece on a slow disk |
| Places in flight | As many calls as the spare rate needs, from 1 to 24. While clients write, each goes in pieces of 256 KiB |
| Urgent work | A start's reads and a quorum's repairs ignore the spare rate, and have at least 8 places |
| The floor | One call in flight for an eighth of the time, or 4% of what the logs write, or 2 MB/s. The classes keep their floors within that |
| Turns | Six checkpoints at once, and none begins while syncs are two allowances late. One waits for 15 s at most, and not at all if it is urgent or overdue |

Places and turns are leases, so a node that dies or is paused costs the others one of them, for 2.5 s at most. Work that the log needs soon is raised as before, and then waits for nothing.

A follower for which commits wait has no rule of its own. Its log's syncs slow its background work like any others.

## Options

| | Result |
|---|---|
| A second control loop, which found what the disk gets through by how often calls were refused a place ([the patch](sharing-the-disk-two-loops.patch)) | The two loops fought. On a modelled disk of 1,000 MB/s with a latency of 5 ms, scrubbing got 239 of the spare 750 MB/s |
| **Little's law in its place: the speed of a call, times three quarters of the places** | 476 MB/s there, and 749 once the places followed the whole spare rate |
| At least four places | On a modelled disk of 22 MB/s the p99 was 138 ms. With one it is 61, and scrubbing gets 14 MB/s in place of 13 |
| The least delay ever seen as the base | Not built. Clients' own queueing and other programs would hold background work at its floor for ever |
| Lock files as places | Not built. The kernel frees a dead process's, but not a paused one's |
