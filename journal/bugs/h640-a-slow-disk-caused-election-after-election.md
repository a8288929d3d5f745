# H640: one slow disk in a bare majority caused election after election

**Status: fixed.** A test of slow disks on real processes found it.

**How it showed.** Two of five voters were killed, and one of the rest took 480 ms for each sync. No write was taken for 46 s to over 75.

**Cause.** A node's patience grew only with its own delays. A quick node won, and gave up on the slow one in the middle of a save, which is four syncs in a row.
Each new election needed new saves.

**Fix.** Patience now also covers the slowest peer that cannot be done without (`PeerLag`), going by how long its vote took and by the delay in its acknowledgements. A campaign
waits for votes that may still be being saved, and counts their ageing from their arrival. That gave the middle column below. The traces then showed more waste, and the last column is without it:

- A slow voter denies other pre-votes while its candidate is still asking.
- A leader that resumes after an outage waits up to 10 s for the first acknowledgements.
- Where a slow peer is needed, the record of an absent voter does not go ahead of waiting writes, a slow leader does not make way, and two trios do not take turns.
- After a save of over 500 ms, the next refresh of a resting copy waits longer. Refreshes had taken most of a slow disk's time.

| Simulated seconds to the first write | Sync, ms | Patience alone | With the rest |
|---|---|---|---|
| One slow among three | 480 | 20 | 17 |
| | 1,000 | 69 | 19 |
| All three slow | 700 | 37 | 20 |
| One slow node returns from a rack's outage | 700 | 38 | 15 |

On real processes the first story took 11 s. One wrong guess: the first version counted any peer that spoke as part of a quick majority. One that only surveyed, or had a full disk, then hid the need for the slow one.

**Cost.** While a slow peer is needed, a silent voter is given up after up to 5 s, and a leader notices the loss of its majority after up to 10 s. An absent voter goes on record up to 17 s later.
On a slow disk each resting copy of the metadata is refreshed up to 10 s later. No message or format changes. [H647](h647-very-slow-disks-outlast-promise-5.md) is what is left.

**Tests.** [`a_slow_disk_that_is_needed_is_waited_for`](../../crates/sim/scripts/leaders/a_slow_disk_that_is_needed_is_waited_for), and the planted bug `needed-slow-peer-is-given-up`. The `unruly` climate and `chaos` now give healthy members disks of different speeds.
