# H75: a member that was added after a restore never joined

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** Three of five were restored. A fourth was added, and started on its emptied directory. It and the others refused each other
as of another cluster, until its machine rebooted. `caulk status` pointed at `--data-dir`.

**Cause.** An empty directory takes its cluster from the memo, if there is one.

**Fix.** A node that found its directory empty, and still has no log, counts the peers that call it as a member of another cluster, with
its own token and settings. Once most of its peers name the same one, the old cluster has no majority left. The node deletes its memo and the
empty files that it has made, and is blank.

**Cost.** The memo's evidence of the old cluster's writes is gone then. A node that is restarted before those calls come has files, and
must be emptied once more. `caulk status` says so. It keeps its record that authentication has been on, so that callers cannot strip a node of that. The new cluster
learns of it, and its `caulk recover` then needs an administrator.

**Test.** [`h75_a_member_is_added_after_a_restore`](../../bug-tests/fixed/h75_a_member_is_added_after_a_restore.py).
