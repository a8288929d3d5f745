# H647: very slow disks can outlast promise 5

**Status: open.** The simulator found it, after the fix of [H640](h640-a-slow-disk-caused-election-after-election.md).

**How it shows.** If all three members that are left take a second for each sync, the first write takes about 40 s. And when `unruly` gave healthy members syncs of up to 500 ms, 4 of 1,000 seeds took no write
for 30 s. Three of those had a window of 5 s. So that climate stops at 200 ms.

**For an operator.** A failover to three members can take over 30 s if all their syncs take a second, or if they share a rack and two take 250 to 450 ms, as measured on a busy machine. Rarely, it can with quicker but still slow disks, while the other two keep misbehaving.
What helps: Quicker disks. Stop a member that keeps failing.

**Cause.** The candidate's vote, the others' votes, the end of the old roster and the first entry are saved one after another, most with four syncs in a row. A slow follower also allows a leader that commits
nothing 15 s and 2 W, where a quick one allows 3 s and 2 W. In one seed the leader kept changing its trio.

**What was tried.** Two more rounds of H640's rules took those seeds from 12 to 9, and then to 4.

With syncs of 0.4, 0.6, 0.8, 1 and 1.2 s, the test's write takes 13, 15, 23, 24 and 31 s. That is over twenty syncs in a row. Sending a write in doubt ahead
([H1121](h1121-a-write-in-doubt-took-a-window-more.md)) took the first of those from 18 s, and changed no other. Syncing a save's copies together would shorten them all, but one
power cut on an honest disk could then tear every copy that has the newest records.

After the fixes of H1120 to H1124, `unruly` seed 51302140 still failed, with syncs of 200 ms and the default window. A rack's three lost two terms, and elected a slow leader with a
fourth voter's help. That committed nothing for 7 s, and then made way, which cost two terms more. H1123's rule did not apply, since it had no trio. It has no script of its own.

A test of real processes met the same. Three of five voters shared a rack, their syncs took 250, 0 and 450 ms, and the other two fell silent.
These are the seconds until a write, measured on a busy machine, with a load of about 94 on 32 cores.

| Window | Slow disks | Quick disks |
|---|---|---|
| 5 s | 31.9, 28.6, 32.3 | 20.6 |
| 2 s | 30.3 | Not run |
| 2 s, and a fourth wakes after 9 s with a disk that hangs | 25.3, 25.4, 33.7 | 23.6 |

After the rack's 10 s, two members campaigned within 150 ms of each other, and split the vote for two or three terms running. Why was not traced, and no fix was tried.

In `unruly` seed 6103000003 of a1487ebf, a rack's three had two disks with syncs of up to 200 ms, and their leader woke for 30 ms every 9 s. They waited twice for the rack's 10 s in vain,
and the election then took the rest. The same story passes on quick disks.

**In the simulator,** `--climate unruly` counts a seed under this bug if a healthy voter has the slowest disk that it draws, and a write that waits for an election takes 30 to 60 s. It does not if the new leader has by then committed for as long as a call may take. The faults go on meanwhile, so a cluster that hangs still fails.

**Lead.** Fewer syncs in a row for a save, or replies that need not wait for the save that drops an old roster. Both bear on what a power cut can tear.

**Tests,** expected to fail: [`h647_a_rack_whose_leader_wakes_every_9_s_needs_over_30_s`](../../crates/sim/open-bugs/h647_a_rack_whose_leader_wakes_every_9_s_needs_over_30_s) and
[`h647_three_very_slow_disks_need_over_30_s`](../../crates/sim/open-bugs/h647_three_very_slow_disks_need_over_30_s).
