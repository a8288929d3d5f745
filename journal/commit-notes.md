# A note of each commit for the keepers

**The problem.** A keeper heard of a commit up to 100 ms late ([L1000](bugs/l1000-an-honest-keeper-showed-no-loss.md)). So one that kept its power through a blackout of the voters could not show that the last writes were gone.

| Option | Verdict |
|---|---|
| Ask it to save every commit at once | Not chosen as a default. It is a sync for each batch on every keeper's disk |
| Send the usual request for every commit, and sync as before | Not built. Each request has a reply, and waits behind the leader's next write |
| **A note, which has no reply and waits for no write** | Chosen. Followers already get such notes. Keepers of 0.3 ignore them, so no format changes |

The note moves only the keeper's *end*, and not its *commit*. A survey takes a commit to mean that the keeper's disk has been heard, and the model shows that memory must not stand for that.
A higher commit would also leave more voters out of those that can show where a log ended, and so cause needless reports. The end can only show a loss.

**Cost,** at about 7,000 writes a second, in two runs each on a very busy machine. Each keeper went from 4 to 6 ms of CPU a second to 10 to 11, beside 1,000 to 1,300 for the five voters. That adds
1% to the cluster. The leader's two more messages for each batch were lost in the noise. `caulk-lab failover --scenarios keeper-cost` gave the keepers' share under load as 1.8 and 1.9% before, and 2.3 and 3.5% after,
where it aims at 3%. On a quiet machine, which makes 1,000 batches a second, two keepers took 2.3 to 2.6% of the CPU. There is no such figure from before the notes.

**What it does not do.** A keeper that loses power too has forgotten the note, and shows what it did before. So the rows of [the study](stamps.md) in which every machine goes dark gain nothing.

**A wrong guess.** The first script dropped two writes, and passed without the notes, since the keeper had been asked to save the first.
