# H2526: a needed voter with long syncs was given too little

**Status: fixed.** A test of [the new bound on the backlog](../a-backlog-in-seconds.md) found it. No release has it.

**How it showed.** Two of five voters were down, and each sync of a third took 1 s, however much it wrote. Of 500 writes of 1 kB a second, 26 to 85 were taken, and the rest were refused with `too many requests`.
Release 0.4 took 280 to 650, after timeouts of its own. It began at syncs of about 400 ms.

**Causes.** There were two, of which we had seen only the first. Each made every batch smaller than the last.

1. The leader lets a majority have 2 s of work, at the rate that they have lately shown. A round trip that takes longer than that, whatever its size, shows a lower rate each time.
2. Once it refuses writes, it keeps half a second's work in its queue. If batches are 2.4 s apart, the next one then has a fifth of what the last had.

**Fix.** The horizon is at least five times what a small batch takes, up to 10 s. A leader that is held back by long round trips finds that time by letting the backlog drain, at most once in 20 s.
And the queue admits at least one batch, or two if the last took all that there was. What a batch leaves behind is still cut to half a second's work.

These are the writes taken in the second half of a minute in the simulator, of 3,000, with one to three seeds. The disk is slow from the start in the first row, and turns slow under load in the others.

| Each sync takes | Before | The queue alone | Both |
|---|---|---|---|
| 400 ms | 1,798 | 2,885 | 2,920 |
| 600 ms | 388 to 551 | 1,475 | 1,514 to 1,721 |
| 1 s | 200 to 224 | 131 | 2,675 |

At 600 ms the first half minute is spent on finding the rate. In a run of two minutes at 700 ms, nothing was refused in the second.

Five real nodes, of which two were down, were offered 1,000 writes a second. These are the writes taken in a second, from 43 to 73 s after the third's disk had turned slow. Each is one run on a busy machine, with the earlier probing that is described below.

| Each write and each sync takes | Release 0.4 | Before | After |
|---|---|---|---|
| 300 ms | 749 | 133 | 800 |
| 500 ms | 710 | 56 | 328 |

**The second row was a slow start, and had two more causes.** The queue took a probe for a batch, and then admitted only 4 kB. And it doubled that only after a batch had left nothing at all, while a few writes always arrive as one is built.
A probe now leaves the queue's size alone, and a batch that leaves under an eighth of its size counts as having taken all.
These are the writes taken in a second, of 1,000, after each sync of the third voter began to take 1 s. Each row is one run on a busy machine.

| Seconds | 0 to 15 | 15 to 30 | 30 to 45 | 45 to 90 |
|---|---|---|---|---|
| Release 0.4, with 2,800 timeouts | 148 | 1,148 | 868 | 1,069 |
| Before | 272 | 130 | 353 | 986 |
| The first of those alone | 273 | 157 | 418 | 945 |
| Both | 273 | 211 | 993 | 1,002 |

What is left of the gap is the time for which the leader drains its backlog and probes.

In four more runs of six, the leader lost its majority just as the disk turned slow, and no write was taken for 22 to 24 s. That depends on the moment, probably on whether a save of the metadata is due. With the moment varied, 1a98dae7 showed it
in one run of six. It is [H647](h647-very-slow-disks-outlast-promise-5.md)'s slow election.

**What failed.**

- A least size of 128 KiB, in place of 32 KiB, left pauses of 11 to 19 s on narrow disks.
- One small batch is no measure. It met the end of a segment, took 1.8 s in place of 0.15, and brought H2521's pause back. The quicker of two now counts.
- Three or four times the small batch's time left refusals at 600 ms, where a batch in a queue takes up to five times as long.
- A whole batch that was left in the queue waited for two more round trips, and some of its calls timed out.
- Probing as soon as a round trip took half of the horizon gave 2,200 at 600 ms, but cost five narrow disks a third of their rate. Waiting for two long round trips in a row left refusals.
- Doubling a batch to see whether the rate rises was ruled out on paper. On a narrow disk that doubles the wait, and calls time out.
- We tried to bring back rounds of 2.4 s for a round trip of 1 s. The backlog was then what the majority had written in 2 s beyond their least round trip, by the best of three samples. In the simulator that
  cut the timeouts of a middling disk from 89 to 2. But real batches take two or three times as long as a probe, whatever their size, so real nodes stayed at 300 writes a second for good. Two such trips in place of the 2 s stopped all writes with syncs of 1.5 s.
- Nothing helped the disk that is both slow and narrow. A batch of 2 kB took it 3 to 6 s there, and must then age and be heard of again. Pauses stayed at 26 to 56 s under all five settings that we tried.
- Letting the queue grow fourfold gained nothing on real nodes, and doubled a middling disk's timeouts in the simulator.

**Cost.** An overloaded cluster's slow voter is idle for one short round trip in 20 s.
A disk that is both very slow and very narrow does worse: with syncs of 600 ms and 9 kB a second, pauses rose from 7 s to 31 s. Shortening the horizon by the last round trip did not cure that, and halved the rate at 1 s.
With syncs of 2.2 s, a write outlasts its call whatever the leader does.

**Tests.** [`a_third_voter_with_long_syncs_is_given_large_batches`](../../crates/sim/scripts/away/a_third_voter_with_long_syncs_is_given_large_batches), and the planted bugs `long-syncs-shrink-the-backlog`, `refusals-shrink-each-batch` and `a-probe-shortens-the-queue`. The unit tests of `overload.rs` have the last cause.
