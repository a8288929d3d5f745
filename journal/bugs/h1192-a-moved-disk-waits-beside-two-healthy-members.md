# H1192: a disk that has moved waits beside two healthy members

**Status: open.** It is the price of the fix of [W796](w796-a-member-and-its-image-both-count.md), and a test of that fix found it. 0.2 does not have it.

**How it shows.** Three of five voters lose power. One returns on its intact disk, with another run directory, as in a new container. It waits, and no write is taken.
The same follows if it stops cleanly and moves while two are down. Without the move, writes resume. `caulk recover` ends the wait.

**For an operator.** While two of five voters are down, writes stop if a third returns on its intact disk with a new machine, container, path or run directory.
What helps: Bring one of the two back, or run `caulk recover`.

**Cause.** Of five voters, one that has moved needs three others to hear of that, so that every majority that its original can be in knows of it.

**Why it stays.** The disk looks like an image whose original still runs with the absent two. If it counted, both sides could take writes. No cure was built.
[H982](h982-moved-honest-disks-wait-for-absent-members.md) is of the same kind.

**Test,** expected to fail: [`h1192_a_moved_disk_waits_beside_two_healthy_members`](../../bug-tests/open/h1192_a_moved_disk_waits_beside_two_healthy_members.py).
