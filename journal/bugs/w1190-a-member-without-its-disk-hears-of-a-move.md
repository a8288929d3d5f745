# W1190: a member without its disk counts as having heard of a move

**Status: open.** The fix of [W796](w796-a-member-and-its-image-both-count.md) left it, and a test of that fix found it.

**How it shows.** Of five voters, n2 and n3 are cut off. An image of n3's disk recovers on a second machine from n4, n5 and n1, which has booted without its mount.
Then n1 boots with its mount, beside n2 and the first n3. Both sides take a write at the same revision, and all five halt when they meet.

**Cause.** A moved disk waits until every majority has a member that knows of the move. It counts n1, whose own disk never learns of it.

**Tried.** Only peers on the directories that the configuration names counted as having heard of a move. The test then passed, in 3 runs of 3. But a moved disk beside two
wiped ones waited for good, in a script and in 3 of about 740 seeds. So it was undone. The two stories look the same to the moved disk.

**Lead.** Let a person end that wait, and teach the oracle of it.

**Test,** expected to fail: [`w1190_a_member_without_its_disk_hears_of_a_move`](../../bug-tests/open/w1190_a_member_without_its_disk_hears_of_a_move.py).
