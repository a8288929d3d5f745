# L36: a restart forgot a commit that was passed on

**Status: fixed.** Who found it was not recorded.

**How it showed.** As in [L10](l10-a-running-machine-knew-of-the-write.md), four disks dropped a write, and the fifth node had told the client
of it. This time that process was restarted first. Its machine kept its power, and yet the cluster went on without the write.

**Cause.** The commit had not reached the memo. With a disk that had failed ever since the machine booted, there was no memo to add it to.
With a disk that was open, but full or behind, it waited for something else to change the memo.

**Fix.** A commit goes into the memo before its answers go to clients, unless the memo names a log that has it. If there is no memo, one is made
that vouches for no directory.

**Cost.** A follower that is behind rewrites its memo once more for each batch of answers that it passes on.

**Test.** Scripts `memos/a_commit_is_kept_where_there_was_no_memo` and `memos/a_commit_that_the_log_lacks_outlives_a_restart`.
