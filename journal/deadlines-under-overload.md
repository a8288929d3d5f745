# Calls that would miss their deadlines are refused

## Problem

A source lost room in the node only once its requests took two thirds of the server's 7 s. So with deadlines of 1 s nothing was refused. At three times the peak, 1 or 2% of the peak was answered in time,
and the cluster then worked through dead calls for 5 s. We wanted 70%, and all to be normal within a second afterwards.

## Method

Five members had their files in memory and shared one core. The peak is that of 1,000 clients that wait. Then 40 addresses sent puts at a multiple of it for 15 s, each with a `grpc-timeout` of 1 s.
Other work gave the machine a load of 300, so the client had real-time priority, except where a row says otherwise. Each figure is one run. `caulk-lab cliffs deadlines` is the same trial from one address.

| Answered in time, of the peak (and a put's median just afterwards) | Before | The forecast alone | With the lag of connections |
|---|---|---|---|
| 1.5 times the peak | 7% (4.3 s) | | **89%** (3 ms) |
| Twice | 4% (5.5 s) | | **93%** (4 ms) |
| Three times | 1% (5.7 s) | 3% (0.6 s) | **3%, 7%** (6 ms) |
| Three times, on 0.4 of a core | | 0% (2.6 s) | 0% (0.3 s) |
| The same, with an ordinary client, which sends in bursts and may fall behind | 4% (33 ms) | 23%, 35% (21 ms) | 43% (30 ms) |

etcd 3.4.16 had 5% (3.3 s) in the last row. The members got a sixth more of their core under overload than at the peak, so for equal CPU the first two rows are 77%.

## The design

- **A forecast of the wait inside the node.** Calls that took over a quarter of their time show what each place in the line costs. A call that would take over half is refused before its body is read.
  Only answers count, so an outage refuses nothing. A source with less than an equal share of the line is not refused.
- **The lag of a connection.** A node that is short of CPU reads only as fast as it executes, so the line also forms in the sockets. Once a client has given up a call, its calls are refused while they may have waited
  there for a quarter of their time.

Calls without a deadline keep the old rule. **The cost:** calls that take over half of their deadline with no overload at all are refused too, once a member has 128 of them, [until that has proved useless](bugs/h3082-slow-calls-were-refused-without-any-overload.md).
At first [a quarter was enough](bugs/h2161-bursts-over-a-long-link-were-refused.md), if they came in bursts.

## Why three times the peak still fails

**The target was missed.** A refusal costs about 16 µs, and a write 55 µs on all five members together. So at three times the peak, refusing alone takes nine tenths of the core, and even the refusals are late.
70% needs a refusal in about 5 µs. The profile is flat: `h2`, its headers, and 16% in copying and allocating. Refusing before a call's future is made [later saved a fifth](what-is-still-slower-than-etcd.md#three-times-the-peak).
The rest needs [a lane past `h2`](a-lane-past-h2.md). Members with a core each have five times as much for refusals, which we did not measure.

## Wrong guesses

- **A first version seemed to give 90% at three times the peak.** In one run its client had been too short of CPU to send more than 1.6 times. Another, with an ordinary client, was never matched.
- **We took the line to be inside the node.** With a client that keeps its rate, the forecast refused 186 calls of 273,000.
- **Time divided by the places ahead is too high when a burst meets a long link.** A model with 450 ms of distance refused 7,854 calls for nothing. The rate of slow answers now bounds it.
- **One forecast for all calls** would have refused small puts because of slow lists. We saw that by reading. Each method and size of deadline now has its own.
