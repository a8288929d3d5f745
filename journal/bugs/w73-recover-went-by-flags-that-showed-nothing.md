# W73: where no disk named the members, `recover` went by old or default flags

**Status: fixed.** Tests of the fixes and of the operator's tools found both cases, which the fixes of [W71](w71-one-replaced-disk-reported-a-loss.md) and [W72](w72-a-checkpoint-alone-made-a-lone-voter.md) had missed.

**How it showed.** In each, `caulk recover --accept-loss` made an empty cluster, which took writes beside a healthy majority that was out of reach.

- Three founders kept their `--initial-cluster`, and the cluster grew to five. The disks of two were replaced. Their memos named all five, and `recover` took them for two of three.
- A member ran without `--initial-cluster`. It ran once on an empty disk and then rebooted, or joined on a new machine during an outage, or lost its metadata and all its entries. Its files still named the cluster, and `recover` took it for the only voter.

**Cause.** The memo's voters were used only if the flags listed one node. And the default list was doubted only if a checkpoint alone named the cluster.

**Fix.** A node whose disk has no configuration, or another one, gives `recover` the voters in its memo as a second list, if they are not those of its flags. At first that was only if the flags lacked one, and a test
of the fix recovered one of three voters together with two removed machines. Another did so with an old copy of that voter's directory. Most of each list must answer.
A list of the node alone counts only if its memo bears that out, or with `--initial-cluster-state existing`. If no list is left, and no disk names the members, `recover` refuses, and asks for those flags.

**Cost.** The command's messages changed. A cluster of one that has lost its memo, its metadata and all its entries needs both flags before it can be recovered. Such a node still says `lost`, since it may
really be the only voter. If a memo is older than the flags, blank nodes must stand in for most of its voters, or its machine must be rebooted.

**Tests.** `crates/sim/scripts/forced_recovery/the_memo_names_voters_that_the_flags_do_not`,
[`w73_recover_counts_removed_machines`](../../bug-tests/fixed/w73_recover_counts_removed_machines.py),
[`w73_recover_goes_by_an_old_copy`](../../bug-tests/fixed/w73_recover_goes_by_an_old_copy.py), and `a_member_that_nothing_tells_who_the_members_are_is_not_recovered_alone`.
