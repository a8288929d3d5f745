# H52: a restart ended the wait before a cut

**Status: fixed.** Who found it was not recorded.

**How it showed.** As [H22](h22-a-cut-outlives-its-metadata.md), if the node was restarted while it waited for its lowered `synced_to` to age. In a second
outage its disk kept the cut and forgot the metadata, and the cluster reported the loss of an entry that was never committed.

**Cause.** The new process found a `synced_to` that was low already, and so saw nothing to wait for.

**Fix.** A node that starts unproven on a machine that has kept its power cuts nothing in its first W, unless it knows of a commit that is as high.
After a power loss there is no need: what the disk shows then, it has not forgotten.

That missed a restart which loses the memo too. The fix of [H77](h77-a-restart-without-the-memo-cuts-at-once.md) has replaced this one.

**Cost.** Such a node can recover up to W later, and not at all while it is restarted more often than that and no leader commits.

**Test.** Script `recovery/a_cut_waits_after_a_restart_too`.
