# W1: A disk that is mounted under a running node is overwritten

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Three nodes started before their disks were mounted, and `caulk status` advised mounting them. Each node then wrote
the mount point's metadata and id over its real disk, and the cluster was `lost` for good. With one such node, two directories came to
have one id, and the older rolled back a write. With five, `caulk init` overwrote every disk.

**Cause.** `Directory` locked and synced a handle, but opened files by path. And a blank node never looked at its directory again.

**Fix.** Every file is reached through the handle. Each sync and each listing also checks that the path still leads to it, so nothing
is promised once it does not. That failure keeps the memo, since the disk has forgotten nothing. A thread looks at the path four times a
second, and once another directory can be locked there, the process runs its program afresh. Reopening in place was rejected: the state,
the watches and the jobs under way are all of the old directory, and a start already handles whatever can be found. `init` looks at a
blank node's directory again, and never founds one that holds another cluster's files.

The first version of this exited if `--data-dir` was relative and the working directory had been removed with it. The program now starts
afresh in the directory that has been made at that path.

**Cost.** Two `stat` calls for each sync. When the directory changes, clients' connections are closed as in a crash.

**Test.** `crates/lab/tests/operator/mounts.rs`, with real mounts in a private namespace and with renames. In storage,
`a_directory_that_takes_its_path_is_left_alone_and_no_sync_succeeds_meanwhile`.
