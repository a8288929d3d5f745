# W72: a checkpoint alone made a member the only voter

**Status: fixed.** A test of the fixes found it. The fix of [H70](h70-only-checkpoints-are-left.md) caused it.

**How it showed.** One of five ran without `--initial-cluster`. It lost its log and its metadata, kept a checkpoint, and rebooted before its peers were back. It said `lost`,
and `caulk recover` on it alone split the cluster, as in [W71](w71-one-replaced-disk-reported-a-loss.md).

**Cause.** The checkpoint named the cluster, but only the flags were left to name the voters, and their default is "this one alone".

**Fix.** A checkpoint names the cluster only to a node whose `--initial-cluster` has other members, or is given along with `--initial-cluster-state existing`.
A founder's list from before the cluster grew is not. Any other node is blank, keeps its checkpoints, and joins when its peers call.

**Cost.** To recover a cluster of one from its checkpoints alone, a person must give both flags. If that list is false, [K8](k08-voters-that-nothing-names.md) applies.

**Test.** [`w72_a_checkpoint_alone_makes_a_lone_voter`](../../bug-tests/fixed/w72_a_checkpoint_alone_makes_a_lone_voter.py).
