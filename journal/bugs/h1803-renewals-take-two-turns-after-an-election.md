# H1803: renewals took several turns after an election

**Status: fixed.** A test of the fix found it in the new [turns for renewals](../renewals-under-overload.md). No release has it.

**How it showed.** The leader died, and three of five members were left. Renewals then waited longer than in 0.3. The cluster ended no lease, but a client gives up one that is not renewed in time.

**Cause.** Each lease's first renewal then takes W. A member let 4,096 in, and its room grew only as those were answered. So the rest needed a second turn of W, or a third.

**Fix.** A member that is full while commits age takes the most room at once. It does so once for each crowd, so the room still shrinks if answers go stale.

The table has the longest wait of each run, in seconds. The machine was very busy with other work, so the gain is uncertain, and the run of 15.6 s was not explained.

| | 20,000 leases of 10 s | 45,000 leases of 20 s |
|---|---|---|
| Release 0.3 | 4.3, 4.4, 4.4, 4.5, 4.5, 5.5 | 4.4, 6.7 |
| Before the fix | 4.3, 4.3, 4.4, 6.1, 6.9, 8.9 | 7.0, 7.4 |
| After it | 4.4, 4.4, 4.4, 4.5, 4.5, 15.6 | 6.3, 6.6 |

Three later runs on 0.5 killed the leader and a follower under 20,000 leases of 10 s, on a very busy machine. In each the longest wait was 4.4 s, and no lease ended. So the run of 15.6 s has not come again.

**Test.** `a_crowd_gets_all_the_room_at_once_while_commits_age_and_can_lose_it_again`.
