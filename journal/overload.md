# Permits and elections on an overloaded machine

**Problem.** With 600 clusters on one machine, 13 took no write after the outage, and the drill had kept no evidence. Once it did,
300 clusters on 16 shared cores showed the same: `rack-outage --clusters 300 --log-size 4MB --rate 10 --patience 45s`. Four refused
needlessly, all in one way. Two followers had lagged for a second, as any might on that machine, and the leader asked for a trio that
happened to be the rack's. After the outage its returning nodes held that permit, so the two survivors could not vouch for them, and the
third never returned. One leader asked for two different trios in the last three seconds before the cut.

The drill had also been too kind: it counted such a refusal as right, if it saw the permit before the cut.

**Options.** Only the last was built.

- Longer fixed timeouts. Every real failure would pay for them, and a worse overload would outrun them.
- Compare the followers: ask for no trio while all are slow alike. That helps only a leader, and under overload they are not slow
  alike but slow in turn.
- Let each node watch *itself*: how late it wakes and how long its syncs take (`strain.rs`). It allows its peers 16 times its worst
  delay of the last five to ten timeouts, and at most five timeouts. A prompt node has no reason to doubt its clock, so a healthy trio
  still leaves two sick machines behind after one second, and a broken link still counts at once. The factor was not tuned.

The same run had a second fault. A candidate holds back for a better rival for one timeout, but that ran from the start of its poll, and
survivors have been polling all through the dark. Now it runs from when the poll carries.

One run each, on a machine that others were loading too, so the times mean little:

| | Before | After |
|---|---|---|
| Requests for permits, before the cut | 352 | 0 |
| Requests for permits, after it | 3,365 | 64 |
| Candidacies after the cut, in 300 clusters | 5,077 | 437 |
| Needless refusals | 4 | 0 |

**Five timeouts was too much for a long timeout.** Five processes were paused together three times, and then the leader and one more for good,
while the other three went on being paused now and then. Seconds until the next write, in single runs:

| `--election-timeout` | Pauses | Before strain | At most five timeouts | And at most 5 s |
|---|---|---|---|---|
| 1 s | 1.5 s | not taken | 8.0, 8.0 | the same rule |
| 2.5 s | 1.5 s | 4.4 | 32.1 | 11.2, 11.7 |
| 5 s | 3.5 s | 8.5 | 57.1 | 12.3, 12.4 |

The simulator's timeouts are a second at most, so it could not see promise 5 break.
