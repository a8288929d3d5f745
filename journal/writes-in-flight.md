# A write outlives its leader

## Problem

A follower forwards a write, and the leader fails before it answers. The write may be committed or not. etcd fails the
call, and leaves the question to a client that can seldom answer it: a put that is sent again may overwrite someone
else's, and a transaction that is sent again may take its other branch. We wanted the client to see only a delay.

Two things make this harder than in a textbook Raft. Entries hold [effects, not requests](history.md), so no follower
ever computes a response. And the target load is 8,000 writes a second on 45 nodes to a machine, so a failure that
happens once a month may not tax every write.

## How we knew

At 5e29cce, with 8,000 writes a second from clients on the four survivors, a killed leader failed 58 to 127 calls, and a
paused one 7,842 to 9,785.

It was worse than lost calls. Until b769924 they failed with `leader changed`, which etcd uses only for calls that had no
effect. In one run 106 of 174 such puts had been applied, and a Kubernetes API server applied 15 patches twice. Our own
checkers had taken that error for "unknown", as the server did, so they agreed with each other and not with etcd.

## Options

| | Cost for each write | |
|---|---|---|
| Fail the call with one of etcd's timeouts | Nothing | Correct, and what etcd does. It remains the last resort |
| Sessions, as in the Raft thesis: the state machine keeps each client's last response, and drops repeats | The response in the entry, in memory and in every checkpoint. Not measured | Followers cannot compute responses, so they would have to be logged, and one may be 32 MB. Sessions must also expire |
| The origin notices its own entries as it applies them, and keeps a snapshot from before each | A copy of a path of the tree whenever an entry overtakes its response. Not measured | It misses entries that a job replays, or that a checkpoint jumps over |
| **The entry carries an id. After a failure the origin searches the log, and executes the write again on the past** | 3.4 bytes on a payload of 502 | One read of the log for each failure |

The id is a random number for the process, and the number of the call: 12 bytes or so. The writes of one forward batch
lie together, so each after the first takes one byte. Three in four did, on a busy machine. A quiet one makes smaller
batches, and so pays more of the 12.

## What failed

- **"The leader has changed" is not enough to start the search.** The old leader's last entries can still be committed
  by the new one. The search must wait until an entry of a later leadership has been *applied*. The planted bug
  `search-before-the-old-leader-ends` shows the write that is applied twice otherwise.
- **A write that is not found may have been trimmed.** So a call remembers what was committed when it was sent, and is
  decided only if all the log since then can be read (`search-skips-what-is-trimmed`).
- **A broken link used to fail the call at once.** That was the usual sign of a killed leader, so now the call waits.
  If the link alone broke and the same leader goes on, the log cannot show that a write is lost, since it might yet
  arrive. Such a call still ends in `request timed out`, after two election timeouts.

## Decision

The last option. The leader keeps nothing about clients, and nothing runs until a leader has failed. A rebuilt response
is believed only if executing the write again gives the very changes that its entry holds. Reads and lease renewals need
none of this: they do no harm twice, and are simply sent again.

Three runs each, at 8,000 writes a second from clients on the survivors. The machine was busy with other work, and a
silent leader still took a whole election timeout to notice, so the gaps say little.

| Failed calls | 5e29cce | 3df298d | Sent again | Rebuilt |
|---|---|---|---|---|
| The leader is killed | 127, 58, 64 | 0, 0, 0 | 122, 44, 85 | 59, 0, 8 |
| The leader is paused | 9,785, 9,137, 7,842 | 0, 0, 0 | 11,192, 8,222, 14,019 | 0, 0, 0 |

In the simulator's seeds 0 to 1,999, writes that a leader's failure left in doubt fell from 74,404 to 36,123. 41,894 were
sent again and 1,994 rebuilt, and none took effect twice. The simulator's outages are long: in a run of 1,000 seeds,
87% of those left had found no leader within the request's timeout, and 8% a leader whose first entry had not yet
arrived. In 2% the origin could not read the entries, and in 2% time ran out while it could.
