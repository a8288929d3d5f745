# W796: a member and its image both counted

**Status: fixed.** That needs version 3. The fix of [H131](h131-a-dead-successor-keeps-a-member-out.md) left it, as its author noted.

**How it showed.** A second machine runs as n3, on an image of its disk, and recovers from n1 and n2 while the first is paused. Then the first goes
on. A partition leaves n1 with it, and n2 with the second. Both sides take writes, and each denies the other's.

**Cause.** A copied directory is recognised by its files' inodes and times of birth, and an image of the whole disk keeps both. The first machine
is proven by its memo, and nothing that n1 had saved said that another had run since.

**Fix.** [Incarnations](../../docs/internals/protocol-members.md#incarnations). Each recovery begins one, and the peers remember it. It travels with R4's nonce, which
everybody needs who wants to count a node, so no append or acknowledgement carries it. `crates/model/src/twins.rs` finds no split in 100,000 schedules, and finds one without
each of five parts of the rule.

**What was considered, or failed.**

- A disk that has moved could get a new directory id, as a copy does. But every new container without a machine id looks moved. A majority that is
  recreated together would then need `caulk recover` each time.
- A plain counter would stop honest members. One that begins two recoveries, drops both and begins a third is outranked by itself. So incarnations follow the wall clock where that is higher.
- With one number, the original outranks its image by rebooting among the two of five that it can reach. So the time of the last move comes first.
- At first a peer did not answer a moved disk until the move had aged. A node that knew of no other voter took that silence for absence, and reported a loss. Now the answer says whether it has aged.
- At first a disk with unreadable metadata counted as moved, as it does in R6. It then waited in a rack's outage although its metadata had come back, as four scripts showed. Only metadata that names another machine counts now.

**Cost.** Of five voters, one whose disk has moved needs answers from three others, and not two. It takes its target W after they have heard of it, where it used to repair during that wait.
Each peer saves its metadata once for a move, and with `--fsync-window 0` for any recovery. The metadata, the memo, surveys and their answers grow by up to 32 bytes for each member.
A member whose clock goes back, and which has dropped a recovery that only an absent peer heard of, has to recover once more when that peer returns.

What is left is [K1020](k1020-a-clone-looks-like-a-reboot.md).

**Tests.** [`w796_a_member_and_its_image_both_count`](../../bug-tests/fixed/w796_a_member_and_its_image_both_count.py) and
[`w796_a_member_and_its_clone_both_count`](../../bug-tests/fixed/w796_a_member_and_its_clone_both_count.py). In `scripts/directories`: `an_image_that_has_recovered_outranks_its_original`,
`a_moved_disk_is_heard_in_every_majority` and `a_member_outranks_the_incarnations_that_it_has_dropped`. Planted bugs `an-original-stays-proven`, `a-move-is-unheard`, `a-move-need-not-age` and
`incarnations-only-count-up`.
