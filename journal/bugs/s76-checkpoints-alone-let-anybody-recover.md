# S76: with only checkpoints left, anybody could run `recover`

**Status: fixed.** A test of the fixes found it. The fix of [H70](h70-only-checkpoints-are-left.md) caused it.

**How it showed.** Every member had rebooted, and lost all but its checkpoints. Anybody on loopback could run `caulk recover`. If the checkpoint was from before
`auth enable`, authentication was then off, and there had been no warning.

**Cause.** An empty file's name says that authentication has been on. Its absence counted as "never", even where all the other files had gone too.

**Fix.** A node that has only a checkpoint to name its cluster, and has lost even its reserves, makes that file before it writes any other. So `caulk recover` needs an administrator, and `--accept-auth-off`.
Where more files are left, [S77](s77-the-marker-of-authentication-is-deleted.md) remains.

**Cost.** That holds even if the cluster never had users, and the node's peers learn it from the node. Every later recovery of that cluster needs the certificate or the secret, and that flag.

**Test.** [`s76_checkpoints_alone_let_anybody_recover`](../../bug-tests/fixed/s76_checkpoints_alone_let_anybody_recover.py). A node that has lost just its log and its metadata
is not in doubt: `authentication_is_in_doubt_only_if_nothing_but_checkpoints_is_left`.
