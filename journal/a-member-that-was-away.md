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
