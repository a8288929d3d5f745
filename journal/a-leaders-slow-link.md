# A leader whose own link is slow

## Problem

A leader compared its disk and processor with its followers', but not its network. It sends each write four times, so its link is the first to fill.

## How we knew

Five real nodes ran in network namespaces, and the leader's link was cut to 10 Mbit/s under 200 writes of 2 kB a second. No write met a deadline of 5 s for 27 to 35 s. `caulk status` named the four followers, and advised nothing.

## Options

[The model](../crates/model/src/racks.rs) tries the first table against every set of followers that are down, or have slow links or disks.

| When to blame the link | |
|---|---|
| All four followers are late, and report no delay of their own | It never fires while one is down |
| All that are up are so | It fires if two have slow links, and two are down |
| **Three are so, and none is prompt, for 4 s** | Only three slow links of followers look the same |

Late means that one append takes half an election timeout to be acknowledged. How far a follower is behind would not do, since one that catches up is far behind over a good link.

| How to hand over | 2 kB values | 15 kB values |
|---|---|---|
| As for any transfer: the successor gets the whole log within a second | Not run. The queues hold more than that | |
| Send to the successor alone, and allow it 20 s | 4.6 s after the decision. 1,011 of 8,000 writes failed | 18.6 s, and 3,933 failed |
| **Tell the successor at once, over the connection for repairs** | 0.4 s, and 557 failed | 0.2 s, and 66 failed |

Those are single runs on a machine with a load of over 200. The last row ran over the lab's faulty disk, and its longest pauses were 4.2 and 3.0 s, against 5.0 and 19.8. The last option needs no rule for the draining. Its successor may lack entries that another follower has, and then loses the vote. But its term has deposed the
leader by then, and the best log wins the next one. Uncommitted writes are sent again, as after any failure of a leader.

## What failed

- **Reporting the link after 1 s.** With four slow disks the leader blamed itself, since followers take a few seconds to report their delay. The report now waits the same 4 s.
- **A fixed bound of 25 ms on the followers' own delay.** As a twentieth of the round trip it is the same at the threshold, and cures the first test of [H1502](bugs/h1502-a-leader-behind-very-slow-links-stays.md) too.
- **A successor stayed for half an hour,** as after a slow disk. The test then slowed the successor's link, and nothing happened. A link that has been sound for 30 s of leading now ends that stay.

## Decision

The bold options, in [R14](../docs/internals/protocol-members.md#a-slow-leader-makes-way). The former leader reports a delay for half an hour, so that it does not get the lead back for being in a small rack.
A network that is too slow as a whole costs a needless election, and one more for each flood that follows 30 quiet seconds. It costs more if the chosen successor loses ([H2160](bugs/h2160-leaders-take-turns-in-a-lasting-flood.md)).
