# L43: `caulk init` founded a cluster over intact checkpoints

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** Every member lost its log and its metadata, and rebooted. The nodes said `blank`, `caulk recover` advised `caulk init`, and that
founded an empty cluster, which deleted the checkpoints.

**Cause.** Only segments and metadata name the cluster, and a directory that names none counted as empty.

**Fix.** A blank node whose directory has a checkpoint, or writes that were set aside, is not founded, by `init` or by `--init-if-blank`. It still joins its peers' cluster.
Since the fix of [H70](h70-only-checkpoints-are-left.md), a node with an intact checkpoint is not blank at all, [unless its flags name nobody else](w72-a-checkpoint-alone-made-a-lone-voter.md).

**Cost.** To found a cluster there, a person must move the files out.

**Test.** [`l43_init_founds_a_cluster_over_checkpoints`](../../bug-tests/fixed/l43_init_founds_a_cluster_over_checkpoints.py).
