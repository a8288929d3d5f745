# W1190: a member without its disk counts as having heard of a move

**Status: fixed.** The fix of [W796](w796-a-member-and-its-image-both-count.md) left it, and a test of that fix found it.

**How it showed.** Of five voters, n2 and n3 are cut off. An image of n3's disk recovers on a second machine from n4, n5 and n1, which has booted without its mount.
Then n1 boots with its mount, beside n2 and the first n3. Both sides take a write at the same revision, and all five halt when they meet.

**Cause.** A moved disk waits until every majority has a member that knows of the move. It counted n1, whose own disk never learnt of it.

**Fix.** A peer knows of a move only once that has aged on the directory that the configuration names. The moved disk notes on which directory it aged, so a peer
that is remounted meanwhile must age it again. If all who are missing answer from other directories, it names their disks, and `caulk recover` accepts that as a reason to run.

**What failed first.** The rule alone was built, and undone: a moved disk beside two wiped ones waited for good, in a script and in 3 of about 740 seeds. No rule can end that wait,
since the two stories look the same to the moved disk. So a person now does.

Usual seed 732 then showed that `recover` refused if one of the missing was absent, and the other wiped: it took the wiped one for a node that would recover by itself.
Such a node now gives no hope while a voter waits for an absent one. The script is `recover_ends_a_move_beside_a_wiped_and_a_dead_voter`.

**Cost.** That wait is [H1242](h1242-a-moved-disk-waits-beside-a-wiped-one.md). The oracle accepts it only if the disk was moved, its metadata is in the middle of a move,
and it would be a majority with the voters whose disks hold other directories.

**Tests.** [`w1190_a_member_without_its_disk_hears_of_a_move`](../../bug-tests/fixed/w1190_a_member_without_its_disk_hears_of_a_move.py). In `scripts/directories`:
`a_move_is_heard_only_on_named_directories`, `a_moved_disk_beside_two_wiped_ones_needs_a_person` and `a_moved_disk_goes_on_once_another_is_mounted`.
`crates/model/src/twins.rs` splits under `AnyDirectoryHears`. Planted bug `any-directory-hears-of-a-move`.
