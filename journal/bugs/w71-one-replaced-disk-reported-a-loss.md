# W71: one replaced disk reported a loss, and the advice split the cluster

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** One of five ran without `--initial-cluster`, as restored members may. Its disk was replaced while its peers were out of reach. It said `lost`, and
`caulk status` advised `caulk recover`. That, given its endpoint alone, made an empty cluster of one, which took writes beside the other four. `caulk status` on all five then
said "healthy", and advised stopping the four as removed.

**Cause.** An empty disk takes its cluster from the memo, but took the voters from the flags, whose default is "this one alone". And `caulk status` took every node
that the leader of the highest term left out for removed, even another leader.

**Fix.** The memo names the voters, and keeps them while the node is unproven. If the disk names no members and the flags nobody else, those voters count as if
the flags listed them. So the node waits for them, and `caulk recover` needs most of them. Two leaders of one cluster are `mixed` if either
leaves the other out, in two looks 2 s apart. At first both had to, and a test of the fixes showed that this missed the very split above: the four still list the one.

**Cost.** The memo's format changed. If all the others are gone for good, such a node now needs blank stand-ins before a recovery, like any other. A machine that
has rebooted has no memo: its node is blank, as before, [even with a checkpoint](w72-a-checkpoint-alone-made-a-lone-voter.md), unless it had run on the empty disk ([W73](w73-recover-went-by-flags-that-showed-nothing.md)). Two sides that have split in some other way, and do not list each other, still do not halt.

**Test.** `a_member_whose_flags_name_nobody_else_waits_for_the_voters_when_its_disk_is_replaced`, and
`a_member_that_was_recovered_alone_is_a_split_although_the_others_still_list_it`.
