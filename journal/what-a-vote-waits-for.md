# What a returning member's vote waits for

**The late vote on a full machine is explained, and only its lesser cause is cured.** A patch for the greater one halved the time, but came too late for release 0.4. [A later page](a-member-that-was-away.md) takes it up.
The last section lists each target for returning members, and what stands in its way.

## The problem

On five machines, a member that had been away for a minute [voted after 38 s](where-the-time-goes.md#after-milestones-and-repair-in-slices), where it had taken 24. Scrubbing had five times as much of the disks as the fetches,
which rank higher. A member that is 600 MB behind, and a wiped one, [missed their targets too](catching-up-beside-clients.md#results). We hoped for one cause, and found three.

## Method

We read each returning node's metrics once a second: its bytes by purpose, its syncs, and what it lacked. The data was in memory, behind the drill's cap. **The machine had a load of 70 to 185 on 32 cores,** and often could not
keep up 8,000 writes a second. Each figure is one run, and the two runs of a pair ran side by side. Trust the bytes, the counts and the large ratios. No run lost a write or gave a wrong answer.

Three busy clusters on a disk of 333 MB/s did not show the fault: their members voted after 7 to 9 s. The drill's disk answers a small call at once, and a real one that is 97% busy does not.
With 4 ms added to each read, write and sync, a member that was away for 40 s voted after 38 and 48 s. [The experiments' patch](what-a-vote-waits-for.patch) adds that with `X_LAT=4000`, and has a variable for most of the other trials.
We have not gone back to five machines, so that the same happens there is an inference.

    X_LAT=4000 caulk-lab rack-outage --clusters 1 --down 1 --disk 200MB --dark 100s --damage none --rate 2500 \
        --log-size 1GB --keys 100000 --patience 60s --lasting 1s --warm-up 11s

## On a busy disk, a repair is bound by its calls

| Cause | The trace |
|---|---|
| **Each slice of fetched log costs a save of the metadata,** since a skip must end before its entries are written | 20 to 38 saves a second, and 2 to 3.7 MB/s: 100 kB for each. The scrubber had 10 to 30 MB/s meanwhile, and the budget reported 300 to 700 to spare |
| Log goes in slices wherever its segment already exists | The segments that were in stock at the outage do, and since [milestones](milestones.md) that can be ten. About 60 MB came that way, in 17 of the 28 s before the vote |
| A peer is asked again only once its last reply is stored, and each chunk of 64 kB had a write of its own | 2 to 3 MB/s while only the leader had the checkpoint, and 7 to 15 from four peers |
| A member takes on a newer checkpoint when the first is nearly whole | In three runs of three at 8,000 writes a second. One had about 35 MB of 46. We think that one late reply from the only source makes a base *hopeless* for a moment, but did not confirm it |

Slices and the larger stock both came between the run of 24 s and that of 38 s.

| Trial | Votes, s: without; with | Also | Decision |
|---|---|---|---|
| Adjoining chunks are stored with one call, up to 1 MiB | Not measured alone | A reply of 2 MiB takes about 9 calls to the disk, from 32. At best a checkpoint was stored at 18 MB/s against 15, and 15 against 14 | **Kept.** The file's bytes are the same. Its gain from a single source, where we expect most, was not measured |
| More slices with each write, by the log's growth | 38; 43 | 1.7 MB/s in both | Dropped. **The wrong guess:** we took the cost to be for each write, and it is for each slice |
| The same, by the time since the last write, with the scrubber's wait below | 22.6; 18.1, with 43 MB to fetch | 2.0 and 2.7 MB/s | Dropped. It makes each write longer |
| **Larger slices where writes are slow,** from 128 up to 512 KiB, with the chunks' change | **27.6; 13.9** | 3.7 and 7 MB/s. Ready after 36 and 18.5 s. The p99 while catching up was 266 and 127 ms | **A patch.** It has run in this drill only: not in the scripts, the seeds or its own unit test |

Some of that last gain is the order of the fetches: the patched member voted with 29 MB of older log to go, and the other with none.

Two better cures are untried. `Repair::on_released` could end the skip for all the batches that it is given with one save. And a blank segment that lies wholly in a skipped stretch could be replaced by a gathered one.

## On a private share, it is bound by bytes

With `--private-shares` a member has 22 MB/s of disk and 20 of budget, and both are nearly used up.

| Case | Where the bytes went | Trial | Without; with | Decision |
|---|---|---|---|---|
| 600 MB behind | Before the vote: 50 MB of fill in the first 3 s, a checkpoint of 46, its read-back, about 50 of log, and **33 for the member's own scrubber,** which gets the budget whenever all replies are being stored | The first scrub waits up to 30 s while the vote waits for skipped log | Votes after 16.8; 13.1 s. The second had a fresher checkpoint and fewer clients' writes, so we put the gain at about 2 s | Not kept. Damage is found later, and it changes which members wait in `a_member_that_skipped_an_entry_is_no_witness_for_it`. We did not judge whether that is only timing |
| Wiped | In MB/s: 4.3 of new entries, 4.3 of their fill, 9 of old log, and 1.7 for its own checkpoints. Trimming takes 4.3 more off what it lacks, in steps of 30 s | Its own checkpoints wait for the backfill, unless they are overdue | Ready after 179; 176 s | Not kept. The first checkpoint began during the replay, so it did not wait. The clients' rate also fell, and with it the trimming |
| Two past the retained log | In MB/s: 6.4 of new entries, 6.4 of fill, and 12 of replay. The vote came after 27 s, with 145 MB to replay | The replay rests while an optional checkpoint is fetched | No result: both runs were starved to 3,000 writes a second, and their replays were too short to show anything | Not kept |

An earlier guess was wrong. A wiped member does fetch for 7 s before the leader's fresh checkpoint is on offer. But that is the newest log, which it needs anyway to be ready.

One thing was not traced. At 200 writes a second and a log of 300 MB, a wiped member fetched the log after its checkpoint last, and voted only once it had all of it, after 23 to 25 s.

## H1161

We traced [its first script](bugs/h1161-an-old-checkpoint-keeps-a-full-disk-full.md) with 14 sizes of disk. The member has about 960 kB of log to replay, and a checkpoint takes 54 kB. With 900 kB or less it stays full, and with 1,000 kB or more it is ready.
The script never releases the checkpoint's job, but that is not the cause: once released, six attempts find no room and write nothing. No checkpoint is fetched, since the member has a base.

So its log alone is larger than its disk, and neither a claim nor an order of work can help. It would have to give up its only base before it has another. That changes R9, needs the model, and was not tried.

## The targets

Times are in seconds, at 8,000 writes a second on one node's share. The figures are the worst of three [earlier runs](catching-up-beside-clients.md#results) on quieter machines, unless a row says otherwise.

| Case | Figure | Target | What was tried | What stands in the way |
|---|---|---|---|---|
| Three return without some segments: first write | **1.0,** and 0.32 to 0.38 when run again | 0.5 | [A late segment is filled once](catching-up-beside-clients.md), and lost segments are gathered. It was 2.3 to 2.9 | The slow runs did not recur under a trace. They fit one fill on the node's thread, which takes 0.75 s |
| The same: full rate | **4.5** | 2.5 | The same, and slices. It was 13 to 15 | The clients' backlog is written by 2.0 s. The fill of two segments then takes the disk for 1.5 s |
| Two were away for a minute | 4.0 | 4 | [One planner](catching-up.md). It was 48 | Met, with nothing to spare |
| The same, past the retained log | 5.0, **and then up to 41 falls** | 6 | The same, and the replay's rest above | Entries, their fill and their replay take 19 MB/s of 22 before the member gains anything. The fill must go: only 48 MB of the log that a jump leaves behind is kept for recycling. Keeping more is untried |
| 600 MB behind: acknowledges | **2.7,** and 1.3 to 1.4 in the other two | 2 | A write waits for its segment's job | A jump fills one segment on the node's thread, and the first entries then wait for a second. Each takes 0.75 s. On the busy machine it was 2.5 and 2.9 |
| The same: votes | **18** | 15 | The scrubber's wait above | 140 MB at 15 MB/s, after 3 s of fill. That leaves 2 s for all else |
| Wiped: ready | **174** | 160 | The checkpoints' wait above, and [the scrubber's](scrubbing-after-the-backfill.patch) | 2.1 GB at 15.7 MB/s, trimming included, take 135 s with no checkpoint and no pause. The fill is a fifth of the budget, and an empty disk has nothing to recycle |
| All restart with 2 GB of state | 7.9, **in one run** on a busy machine | 8 | [A cold leader reads by pieces](how-fetched-bytes-come-in.md), and still verifies its state before it takes a write. It was 14.5 | Three runs were not made |
| The p99 while the fourth voter catches up | 49 ms without some segments, **134** after a minute, **2,970** past the retained log | Twice the usual: 50 to 60 ms | Slices, and giving way to the clients' backlog. It was 844, 426 and 4,230 | The disk is full, mostly with the fill, as above |
| A member with twice the usual disk and link always catches up | **Not shown in general** | | Scripts stage it at a node's share. The audit's `storm-laggards` held on drafts, once at 2,400 writes a second. [H896](bugs/h896-a-follower-deletes-no-log-while-it-replays.md) is fixed | H1161 is open. So is the change of checkpoints above, which costs time |
| 5,000 fresh seeds of each climate | **Not run for this page** | No violation, and no new refusal | 40 seeds each of `rack`, `usual` and `unruly` found neither | |
