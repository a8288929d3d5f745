# The first seconds of a returning node

## The problem

On a full machine, the slowest returning node served watches after 9 to 12 s, where release 0.3 had taken 4. A member that had been away filled new segments before it could acknowledge, and went on filling while it caught up.
[The trace of five machines](where-the-time-goes.md) said that most of the disk's bytes were not needed yet.

## Method

We logged every call to the disk and every job of each node, with its time and purpose. The drills had one or two clusters at 8,000 writes a second, with their files in memory behind the rack's share of 22 MB/s for each node.
**The machine had a load of 40 to 110 on 32 cores,** and each figure is one run. Trust the bytes and the large ratios.

    caulk-lab rack-outage --clusters 2 --busy 2 --dark 12s --log-size 1GB
    caulk-lab rack-outage --clusters 1 --down 2 --dark 60s --log-size 500MB --keys 100000 --damage none

## What one node moves before it serves watches

| Seconds | Purpose | MB | Who waits for it |
|---|---|---|---|
| 0 to 0.08 | The metadata, the tail, and a search of blank space | 1.9, now 1.6 | The first write |
| 0.08 to 0.13 | The uncommitted end of its target, and six syncs of the metadata | 0.6 | The first write |
| 0.1 to 0.3 | The index | 1 to 2 | Watches and reads |
| 0.2 to 2 | The log since the index's last section | 1 to 17, by where the outage falls | Watches and reads |
| 0.4 to 1.5 | The newest log | 9 | Its vote |
| 2 to 2.5 | A watch's catching up on what was written meanwhile | Up to 7 | That watch |
| From 0.2 | Values | 40 to 130 | Nobody yet |
| From 2 | Scrubbing | All that is left | Nobody |

New entries take 4.4 MB/s meanwhile. So a node serves watches after 0.5 to 2.5 s, and both builds did.

**The threefold delay was no regression in the code.** We had guessed at a longer replay, or at loading that yields too much. But the drill picks the files that it damages at random, about seventy on a machine, and in most runs one is an index.
Which it hits depends on the files that exist. On a quiet machine, two runs of one build with one seed gave 6.9 and 2.7 s. A node without its index read 60 to 120 MB, and got only 9 MB/s for that.

## The changes

| What the trace showed | The change | By itself |
|---|---|---|
| One flipped bit costs the index ([H2840](bugs/h2840-one-flipped-bit-cost-a-start-its-index.md)) | Each index file has a twin | Such a node is like any other. It costs 0.15 to 0.3 MB/s for each node |
| A replay got 9 MB/s, while scrubbing had 47 and values 35. It ranks higher, but has one call in flight beside their nine | **Precedence:** a class has one place in flight, or its floor, while work that outranks it goes on | With both of its index files deleted, a node served watches after 3.7 s, from 6.2. Its replay got up to 32 MB/s, and scrubbing 17 |
| After a jump, two members filled 34 MB on their own threads and 34 MB in jobs. Their stock lay unused in the skipped stretch | **The stock is carried:** it is renamed for the new end, and keeps its fill | No fill at all in the first 12 s. The full rate came after 9.5 s, from 13.1 |
| Until it was proven, a member filled a whole segment on its own thread for the first old entries that it fetched | A hole below the commit gets no fill | Two members past the retained log wrote none on their own threads, from 34 MB. That had held each for 0.75 s |
| Past the retained log, trims free nothing that the member has, so each new segment is filled | The log that it left behind waits to be recycled, as far as skipped log is yet to be fetched | In the script, the fill fell from 238 kB to none. A segment is still read first once the first scrub has ended |
| Each returning node read 84 MB only to recycle them ([H2841](bugs/h2841-a-restart-forgot-the-maps-of-trimmed-segments.md)) | A start believes the maps of trimmed segments too | None are read |
| A start read 72 kB of each of up to twelve segments in stock | Each further one gets a sixteenth of the last one's search, down to a block | 1.6 MB from 1.9, or 14 ms of a node's share |
| A start frees its old spares at once, which makes a file system's syncs wait | Files are removed once the node acknowledges, or sooner if the disk is short of room | Not measured by itself: memory has no such cost |

## On a full machine

    caulk-lab rack-outage --clusters 9 --busy 9 --log-size 1GB

This had 32 cores, the real disk, and nothing else to run. Each column is one run. The last had all but the fill below the commit, and 15 s without power where the others had 60.
"Waited" is how long the processors waited for their host, so the runs were not alike.

| Seconds, for the slowest | Limit | Before | Before, with no index hit | Now |
|---|---|---|---|---|
| First write | 0.15 | 0.84 | 0.46 | 0.27 |
| Full rate | 1 | 1.5 | 2.5 | 1.0 |
| Watches | 2 | 6.9 | 2.7 | 2.65 |
| Later falls, and their seconds | None | 11, 26 | Not kept | 1, 1 |
| The usual p99, in ms | | 85 | 183 | 194 |
| Waited | | 134 | 139 | 15 |

**What stands in the way.** A node had opened its files after 29 to 115 ms, and was proven after 85 to 257. Its 15 to 25 syncs took 14 to 45 ms of that, and most of the rest is 2.2 MB at its share.
Each node served watches 0.3 s after its replay had ended. The outage falls late between two sections of the index, so that was 12 to 17 MB, beside 8 MB of the newest log.
With a usual p99 of 194 ms the real disk was full before the outage, so this run cannot show that the rate lasts.

## The designs

### Precedence

The queues grant bytes in order of rank, but only bind when the rate that they grant is the limit. A job waits for its own call, and the disk serves all calls in turn. So the order must hold for places in flight too.

| Class | Makes way for |
|---|---|
| A start's reads, and a quorum's repair | Nothing |
| Other repair, and loading | A start, for 100 ms after its last read. Its proof and its first batch take no place |
| Values, a backfill that has lasted, segments for the stock, and checkpoints | Those too |
| Scrubbing | All the others |

Work goes on while it has a call in flight or waits for a place, and for twice as long as its last call took, between 2 and 50 ms. A call that waits for a place now notices that its job has been raised, as a new leader's loading is.
The ledger has a new layout, `share-2`. During an upgrade, each release takes the other's work for another program's, and gives way to it.

### A format that needs no fill

| Option | Verdict |
|---|---|
| No fill, and a record of each write in a second place | The two writes land in any order, so a plain tear would look corrupt. And each sync would cost a second write |
| Fill only the block after each batch | [Rejected before](recycling-segments.md#options): it shows no tear inside a batch |
| Small segments after a jump | The first acknowledgement would come sooner, but no byte is saved |
| A random fill for every segment of version 5 | The same gain as the next row, and a longer name for every file |
| **A name may say which place's fill the file has** | Chosen. Blank space proves exactly what it did |

So the fill stays, and is needed only until a log is first trimmed, or on a wiped disk. Three rules keep the proof as strong as it was. Each has a planted bug.

- **No two files share a fill.** A new segment in the place that a carried one came from gets the fill of a random offset. `crates/model/src/carried_fill.rs` shows what breaks otherwise.
- **Only log that the node never acknowledged may look blank.** So a node with no bound on what it acknowledged carries nothing. For the others, the disk is as if the stock had reached that far.
- **A lone copy of the metadata may be from before the jump** ([L2041](bugs/l2041-a-lone-copy-hid-the-writes-after-a-jump.md)). A new file has zeros before the log's end, through which a quick start searches on. A carried one is blank there, so such a start now searches all of it.

## What is left

- **A short replay waits its turn behind other members' fetches.** With nine members of the machine fetching checkpoints, the others' replays got 9 to 20 MB/s in all, and they served watches after 5.8 s.
  Ranking a short replay above repair would give them about 2 s, and by computation delay the votes by 0.3 s. It needs a full machine to judge, since [urgent loading](loading-urgently.patch) once hurt the clients.
- **A cluster that has never trimmed its log has about two segments in stock,** and a wiped member has none. Both still fill.

## What we did not build

| | Why not |
|---|---|
| The witness begins its check when the survey arrives | The survey comes only 5 to 20 ms before the request |
| The witness reads on four threads | The disk's bandwidth is the limit. Nine readers of 8 MiB took 40 to 47 ms, and 36 readers of 2 MiB took 80 to 340 |
| No syncs of the blank segments at a start | Ten syncs of clean files took 3 ms on ext4 |
| The replay stands in for the reading of the newest log, which it overlaps | It would gain 0.5 s where the replay is longest. But the scrubber also checks padding, and would have to come back for it |
| Parity for the index, in place of a twin | It would cost 2% and not 100%, but needs a new layout, and does not survive the loss of the file |
| Sections of the index twice as often | It would halve the replay. A section has each key that changed, so the index would cost far more than it does |
