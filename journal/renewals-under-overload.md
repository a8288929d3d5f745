# Renewals that come faster than the cluster can answer

## Problem

Most renewals [need no entry](renewals-without-entries.md). But an answer that is over 250 ms old must be renewed again with [a margin](bugs/w59-a-far-member-promises-too-long.md), and each lease's first margin takes an entry.
So a leader that fell behind got writes in place of cheap renewals, and fell further behind. The first renewal that was then refused ended its stream, with all its leases.

## Method

Three members with their data in memory, and 100 streams from 40 addresses. Each lease has a key, and is renewed three times in its time to live. Puts run beside that at 50 a second.
The machine was busy with other work, and each row is one run.

| 150,000 leases of 6 s, all three members on one core | Streams ended | Renewed leases that ended | Renewals a second, of 75,000 sent |
|---|---|---|---|
| Release 0.3 | 100 | All | 0 |
| 1. Renewals take turns, a refused one is tried again, and the leader is told how long they wait | 68 | Those of the ended streams | 17,000 |
| 2. And a waiting renewal takes 60 bytes in place of 256, and an address has at most 16,384 under way | 79 | The same | 16,000 |
| 3. In place of that bound, a stream has only 16 under way while turns are short | 55 | The same, and 57,000 answers said so | 24,000 |
| 4. And a stream sends its answers before it begins more, 64 at a time | 0 | 0 | 30,000 |
| The same, 256 at a time | 19 | Those, and 383 others | 29,000 |
| 5. Step 4, and renewals under way leave half of the pool alone | 0 | 1,175 | 21,000 |
| 6. And the leader is also told of waits for the process's own thread | **0** | **0** | 26,000 |

With 300,000 leases of 8 s and no limit on the cores, 0.3 ended all 100 streams. Step 1 answered all 113,000 renewals a second with a p99 of 46 ms, and logged none. That run may not have been overloaded.
Step 5 answered 88,000 of 142,000 a second for 950,000 leases of 20 s. No stream or lease ended, renewals waited up to 17 s, and puts took 100 ms on a machine with a load of 100.

## The design

- **The line is kept where it is harmless.** A renewal ages only from when it enters the node. So each node admits only so many at once: 4,096 at first, fewer while answers are 125 ms older than they are without a crowd, and more while they are not.
  A fixed number would not do. While commits age, a lease's first renewal after an election takes 2 s, and thousands must be under way, so a crowd then gets [all the room at once](bugs/h1803-renewals-take-two-turns-after-an-election.md).
- **Leases outlast that line.** A member tells the leader how long renewals wait there, and the leader ends leases that much later. [A limit of 30 s](bugs/w2020-a-short-wait-hides-a-long-one.md#the-limit-of-30-s) was later raised to two minutes. It goes by [the longest wait that any has lately told of](bugs/w2020-a-short-wait-hides-a-long-one.md). The notice is a renewal of lease 0, whose margin is the wait.
  A leader of 0.3 answers that there is no such lease, so no format changes. Only renewals that succeeded can cause a notice, and only on a member that is full or answers 1,000 a second.
  Nor does the time count in which a stream [waits for its client to read](bugs/h1800-a-slow-reader-puts-off-every-lease.md).
- **No stream ends for lack of room.** It waits, and its repeats join each other.

## Wrong guesses

- **We took the node for the place where answers go stale.** Most did so in the stream. Its combinators began all the renewals that they could before they passed on one answer, so each stream kept 4,096 answers waiting.
  That also filled the pool of request bytes, which is what ended the streams. Steps 2 and 3 went after that memory in vain, until we printed who held it.
- **Step 4 looked like the cure,** but one constant brought the fault back. The pool needed a real bound too.
- **We counted only waits for a turn.** With answers sent first, the line formed in front of the thread, the leader heard nothing, and leases ended.
- **We expected a bound for each address to protect the pool.** Forty addresses filled it all the same.

## Not built

| Option | Why not |
|---|---|
| Log one margin for all leases | It needs a new action and a new field in checkpoints, and lengthens every dead holder's lease after an election for one far client's sake. On one core the run above still logged about one entry for each lease, nearly all while 2,000 grants at a time kept every answer late. That no longer feeds on itself |
| Stop the lease clock while renewals wait | A flood could then keep a dead holder's lock for ever |
