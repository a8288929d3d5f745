# Thousands of watchers of one prefix

## Problem

With 10,000 watchers of one prefix and 20 writes a second, events took 0.8 s, and unrelated reads 320 ms. With all of them on one member, the node fell further behind for as long as the writes lasted.

## How we knew

`caulk-lab fan-out` stages that, and checks every event. A message with one event cost 15 µs, and 200,000 were due each second. The profile was flat: a task, a channel, six allocations,
a frame and a system call for each. Every woken task also ran before the next step of any other call.

One thread has 5 µs for each event. To copy 450 bytes into a socket takes well under one, so nearly all the cost was the message's, and not the event's.

## Options

| | |
|---|---|
| More threads for clients | It spends three cores on one cluster, and a machine has dozens. Not built |
| Hold events back for a fixed time, as a batch | Every watcher would pay, even a lone one. Not built |
| Encode each event once, in a cache | Encoding straight from the record needs no allocation either, and nothing to evict |
| Lend a crowd's watchers to a job | The job takes the changes in memory with it, so a late watcher would read the disk. Not built |
| **Wake 100 streams in each round, and join the events that wait for each** | The further behind the streams are, the less an event costs. So lateness is bounded by one sweep |

A crowd of 1,024 to 16,384 watchers that keeps up is also shown a change in one pass. Before, all but 2,048 were taken out of the index and put back for every write.
Such a pass holds up the node's thread for longer. Larger crowds are served in turns, as they were.

## Figures

`caulk-lab fan-out --duration 5s`, on a virtual machine of 32 cores with a busy host. Release builds ran in turn, three times each. No event was wrong.

| | | 778d5a8a | 85524ca3 |
|---|---|---|---|
| 10,000 streams on 100 connections | Events' p99, ms | 7,854, 8,527, 7,215 | 155, 114, 184 |
| | Unrelated reads' p99, ms | 435, 510, 429 | 17, 15, 17 |
| | µs of CPU for an event | 15.8, 16.2, 14.8 | 7.3, 7.2, 7.4 |
| 100 streams of 100 watches | Events' p99, ms | 9,842, 6,024, 5,964 | 56, 49, 66 |
| | Unrelated reads' p99, ms | 291, 274, 253 | 46, 39, 47 |
| | µs of CPU for an event | 18.7, 13.7, 13.7 | 5.0, 4.4, 5.4 |

The old build's lateness grows with the length of the run, so the ratio does too. 85524ca3 also [gathers a connection's writes](one-task-for-a-connection.md).
The waking, the joining and the encoding together took an event from 16.4 µs to 7.5, in single runs on an overloaded machine. No other part was timed by itself.

## What stays slow

The thread is still full with 10,000 streams. A round is counted in streams and not in messages, which is why reads wait longer beside streams of many watches. TLS was not measured.
