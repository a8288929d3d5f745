# A member that was away votes once it has stored the state

## The problem

A member that had lost power for a minute, while its cluster took 8,000 writes a second, voted after 11 to 18 s and served watches later still. All that it needs for either is 46 MB of state, which is 2.7 s of what its share of a disk has to spare.
We read each returning node's bytes and calls by purpose twice a second.

    caulk-lab rack-outage --clusters 1 --down 2 --damage none --dark 60s --log-size 500MB --keys 100000

| Seconds | What its 22 MB/s went to | MB | Needed for the vote? |
|---|---|---|---|
| 0 to 2.3 | Filling two segments, while it waited for the others to commit the end of its target | 34 | No |
| 2.3 to 4 | The clients' backlog, and its own newest log | 16, 8 | Yes |
| 4 to 6.5 | The log after the leader's newest checkpoint | 35 | No. The leader wrote a fresh one only to spare twice the state, and its own were never that old |
| 6.5 to 10.5 | The checkpoint, at 11 to 16 MB/s | 46 | Yes |
| 10.5 to 14.7 | Reading that back, and then it voted | 46 | No |
| 4 to 14.7 | Its own scrubber, which did not give way to the backlog as the fetches did | 28 | No |
| 14.7 to 18.2 | Replaying the log after the checkpoint, and then it served watches | 33 | No |

Past the retained log it also read back a checkpoint of its own, of 46 MB, from which no log led on. New entries and their fill took 13 MB/s, and the vote came after 32 s.

## Decisions

We did not run the drill with each change alone turned off. The last column is what the traces before and after show for the stretch that the change removes, on one share of a disk.

| Change | Why it is safe | Gain |
|---|---|---|
| A fetched checkpoint is a base once it is synced. The state is loaded from its chunks in memory | Each chunk was checked against the manifest, and fetched log has never been read back either. A power loss could take a checkpoint that has not aged, so nothing rested on one. It ages only after it is read back, and the member is not ready on the strength of it | 4.2 s of the vote |
| The leader writes a fresh checkpoint if that spares a quarter of the state. It offers it unasked, before reading it back | The same | 2.5 s of the vote, and 3 s more of the watches. A leader with a quick disk offers it 0.5 to 1 s after the return |
| A peer is asked for more chunks while two of its replies are stored | A reply that cannot be stored still counts as a refusal of its own request | The one source of a fresh checkpoint gives 15 to 25 MB/s, which is the disk's limit. It gave 2 to 3 on a busy disk |
| One checkpoint is fetched at a time. A newer one is taken only if less is then left to fetch, and one late reply makes none hopeless | Older ones are fetched again as soon as the newer is hopeless | A draft without this fetched two at once, and loaded the one that it had not kept |
| The end of a target is fetched at once | The wait only saved a fill, and [a jump now needs none](the-first-seconds.md) | Proven after 1.2 s, from 2.2 |
| The first scrub waits for skipped log, and the reading back of a replaced checkpoint pauses. Each waits for 30 s at most | Neither waits without a leader. The scrubber does not once it has met damage, nor the reading on a disk that is short of room | 28 and 46 MB before the vote |
| A jump deletes the old log before the node's own newest aged checkpoint | That is the usual rule of R9. What `caulk recover` could go back to stays | With the recycling of that log, the fill falls from 6 MB/s to under 1 |
| On a crowded disk the newest log is read 2 to 3 s after the proof, where it was 3 to 8 | | Every vote waits for that. It is 0.4 s of a rack's disk |
| A backfill, and the reading of a cold state's values, rank above checkpoints from the start | Checkpoints keep their floor, and are raised when overdue | Not separated |
| Slices grow to 512 KiB where writes are slow | | [Measured earlier](what-a-vote-waits-for.md#on-a-busy-disk-a-repair-is-bound-by-its-calls) |

## Results

One run each on a quiet machine of 32 cores, in seconds. *After* has all of that day's work on returning members, and not only this page's. It lacks the changes of the first three points under [Wrong guesses](#wrong-guesses).

| Case | Figure | Before | After | Target | Limit |
|---|---|---|---|---|---|
| Nine clusters, `--down 3,2,1`, on the real disk | Full rate | 5.5 | 2.0 | 2.5 | 1 |
| | Seconds of later falls | 28 | 0 | 0 | |
| | Votes | 12.7 | **5.6** | 5 | 2 |
| | Watches are served | 15.4 | **7.2** | 6 | 2 |
| | Ready | Over 45 | **33** | 24 | 12 |
| Two return past the retained log, in two or three seeds | Seconds of later falls, of 45 | 3 to 6 | 0 | 0 | |
| | Votes | 34 to 37 | 12 to 13 | | |
| | Ready | Over 45 | 26 to 27 | | |

## Wrong guesses

- **We fetched the log after an old checkpoint while the leader wrote a fresh one,** since that log is needed later anyway. But it goes in slices, and nothing more is asked for while those wait. So no chunk was stored before the
  second second, or on a private share the fifth. The member now waits for the fresh checkpoint for up to 2 s, which its disk spends on the clients' backlog.
- **We raised the backfill above checkpoints, and so above the reading of a cold state's values.** Members that had missed nothing were then the last to be ready, after 30 to 33 s. Both now have the same rank.
- **We gave the leader's fresh checkpoint the rank of a repair, which only the drill's uncapped survivors could afford.** On five machines with logs of 2 GB and one disk each, the votes still took 15 to 18 s. All the checkpoints together were written at
  25 MB/s for the first 10 s, while 170 MB/s of log went to members that had given up waiting. Its steps of 256 KiB stood in one queue with their reads of 1 MiB. It now ranks above repair, and below all that writes wait for.
  In one cluster with `--log-size 2GB --disk 100MB`, it is offered after 2.3 s where it took 4.9, and the votes take 6.2 s where they took 8.4. Those are single runs, and we have not gone back to five machines.
- A low priority was not enough for the reading back of an old checkpoint. On a disk that only two nodes use, the budget believed in 200 to 400 MB/s, and that reading took half the disk from the backlog. It has to pause.
- The quicker start filled a tight disk in `a_member_that_is_full_after_short_runs_gets_out_by_itself`. A member that caught up wrote seven checkpoints in 40 ms, and a failed sync then left so many holes that its metadata had no room to grow.
  A follower that is behind now begins no checkpoint while its last is ageing. A disk that is filled to the last block by other means could still keep a node from saving much larger metadata, which was [H3035](bugs/h3035-the-metadata-could-not-grow-on-a-full-disk.md).

| Not chosen | Why |
|---|---|
| Replacing blank segments in a skipped stretch by gathered ones | Written, and dropped untested. From version 5 a jump takes those segments along, so none is left there |
| One save that ends the skip for many slices | The holes would be damage after a crash. Only the two ends of an absence still go in slices, and no vote waits for them |
| The replay rests while an optional checkpoint is fetched | No trace showed that contest any more, since the state now comes before 96 MiB of new log have. Behind a slow link the replay is the quicker way |
| The leader serves a fresh checkpoint from memory | It would help only where the leader's own disk is at its budget, and would be a third way to hold a checkpoint |

## What stands in the way

- **The rack's disk is 96% busy until the votes.** Nine members store 410 MB. Beside that go 80 MB/s of new entries, 170 MB of newest log and the replays of the other seven, on 360 MB/s. The first 2 s belong to the clients' backlog.
- **Watches follow the vote by 0.2 to 1.6 s.** The end of the target is replayed from the disk, behind the neighbours' fetches.
- **Ready needs 260 MB of old log for each member.** In that run the real disk was 95% busy, much of it with the checkpoints of all 45 nodes, and it stalled for 5 s.
- **A fresh checkpoint has one source.** A leader that has only its own 20 MB/s needs 4 s to write it, after any that it has begun, and 7 s to read it for two members. That is why the votes past the retained log take 12 s.
- **On a disk that answers late, one job has one call in flight.** With `--down 1 --rate 4000 --disk 200MB --disk-latency 4ms` a draft stored chunks at 13 MB/s, segments at 20 and slices at 7. It voted after 6.7 s and was ready after 19.5,
  where the old code took 12.9 and 26.5. Those are single runs on a machine with a load of over 140. Larger calls, or several segments at once, are untried.
