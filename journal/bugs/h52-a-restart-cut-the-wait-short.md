# H52: a restart ended the wait before a cut

**Status: fixed.** Who found it was not recorded.

**How it showed.** As [H22](h22-a-cut-outlives-its-metadata.md), if the node was restarted while it waited for its lowered `synced_to` to age. In a second
outage its disk kept the cut and forgot the metadata, and the cluster reported the loss of an entry that was never committed.

**Cause.** The new process found a `synced_to` that was low already, and so saw nothing to wait for.

**Fix.** A node that starts unproven on a machine that has kept its power cuts nothing in its first W, unless it knows of a commit that is as high.
After a power loss there is no need: what the disk shows then, it has not forgotten.

A restart that loses the memo too is taken for a power loss, so the report may still come then, as in [K3](k03-a-loss-that-may-be-none.md). That was not staged.
To wait after every power loss would close it, but would put W before any recovery that cuts an unacknowledged tail.

**Cost.** Such a node can recover up to W later, and not at all while it is restarted more often than that and no leader commits.

**Test.** Script `recovery/a_cut_waits_after_a_restart_too`.
