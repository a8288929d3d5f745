# A rack outage on a disk that is short of bytes

## Problem

After a rack outage, the figure that matters most is how soon the *slowest* cluster takes a write. Our aim was 3 s. The
nodes that return share one disk, at 22 MB/s each, and [a budget](machine-budget.md) decides who goes first. They must
verify their logs, fetch what they lack and load their state, while the clusters that are already back write at full
rate.

## How we knew

From [the rack drill](rack-drill.md), with four clusters that have logs of 2 GB. Every figure here is from one run.
Changes were made in groups, so few have a figure of their own. The final runs are in [the
results](findings/results-of-0-1-fleet.md).

The worst case is one returning node that lacks three segments. It has a floor: four nodes read 42 MB and fetch 201 MB
through 89 MB/s, which is 2.7 s, or 3.0 s within the budget's 90%.

## Options

Each of these was kept.

| What we saw | The change | Result |
|---|---|---|
| The budget ignored the clients' writes. Of a node's 22 MB/s it gave 13 to the first scrub, and the load wrote another 12 to 15 | The budget counts every byte | With this and the next two, a healthy neighbour took 7,903 writes a second with a p99 of 92 ms, against its usual 56. At [the baseline](baseline.md) it took 5,233, with a p99 at the clients' timeout |
| Half a second of verifying at each start could never finish with 2 GB | A start asks the budget whether the whole log fits, and the scrubber begins where the boot's own check ended | From start to opened: 0.95 s to 0.36 s |
| Three nodes waited 2.1 s to elect, for [permits](four-node-quorums-and-permits.md) that were asked for only after the repair | A node with over 4 MB to fetch asks as soon as it knows which log to fetch. For a short repair that is not worth its syncs | In the run whose log we read, the election followed the repair by 33 ms |
| Loading the state read 34 to 40 MB/s while a repair still fetched. A repair asks for nothing while it writes what it got, so the budget gave that time away | The budget keeps a repair's place for 200 ms | The slowest of four worst cases: 6.33 s to 5.58 s. The rest is that the clusters which finish first bring their load back to the same disk |
| That run ended with two watchers behind. A follower replayed for longer than we watched, and a stream was closed only if the state stood still | It is closed after two election timeouts of loading | None was behind |
| In the first second the nodes wrote 65 MB that they had not fetched (logs of 300 MB, slowest 5.44 s). Each had been preparing a spare segment at the cut, and began again at a client's priority | With no leader the log does not grow, so a node that is not whole waits | See the next row |
| Three clusters finished by 3.9 s, and the fourth at 5.4 s | A repair keeps the priority that it began with | With both, and logs of 2 GB: 3.4, 3.5, 3.5 and 4.0 s |
| With two wiped nodes among twelve (`--seed 177`), each refilled at 12 MB/s, and one missed the drill's limit of about 160 s by a second | Loading the state comes after repair, and the follower that is least behind goes first | Below |

| Seconds to refill 2 GB, under the full load | Before | After |
|---|---|---|
| Two wiped at once | 159 and 161 | 62 and 62 |
| One | about 155 | 39 |

Asking for permits early is safe because a permit promises nothing until a recovered node uses it, and it ages only by
lying on the disk.

One change was not made. Refills still go through the repair journal, which costs about 12 kB and two syncs for each
megabyte. Fetching already ran at 70 of the budget's 80 MB/s.

## What failed

- **"Least damaged first" looked at what a node *still* lacked.** So whichever of four equals got ahead stayed ahead,
  and its clients then took the disk from the last. That is good for the mean, and we care about the slowest.
- **We blamed the repair journal's syncs for the slow refill.** The metrics showed that the node spent 4% of its time in
  syncs, and the rest waiting for the budget. Followers that were loading their state shared its class. Ten of them
  replayed at about 7 MB/s each, behind logs that grew by over 4, so most of the class's bytes went on keeping their
  distance. Now they finish one by one.

## Decision

The disk goes to clients first, then to repairs in a fixed order, and then to loading. The price is that followers
forward their clients' reads for longer while a neighbour refills. The worst case took 4.0 s. The aim of 3 s would need
less to be fetched, and a damaged node may not vote before it is whole.
