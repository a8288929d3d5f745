# S77: members that have lost every record of authentication let anybody run `recover`

**Status: open.** Two cases are fixed. Found while fixing [S76](s76-checkpoints-alone-let-anybody-recover.md).

**How it shows.** On every member that answers, the empty file `authentication*` is deleted, all four copies of the metadata are lost, and the machine reboots. They have other files left than checkpoints, but
cannot load their state. Anybody who could run `caulk recover` before authentication was on can run it again, and is not warned if that turns authentication off. One member that still knows tells the others. For about 10 s after `auth enable`, not all four copies
say it yet, so fewer need be lost.

**For an operator.** If every member that answers has lost all records that authentication was on, has none in its newest log, and cannot load its state, `caulk recover` is as open as it was before `auth enable`.
What helps: Require client certificates.

**Cause.** Only that file, the metadata and the memo say that authentication has been on. Where none does, that counts as "never".

**The cases that are fixed.** Deleting the one file used to be enough. Now the metadata says it too, and a start makes the file again. That costs a byte in its format, and one write. The metadata does not say
since when, so until the node has loaded its state, `caulk recover` also needs `--accept-auth-off`.

The log is evidence too. Before a member without a leader obeys an unproven caller, it reads its newest 4 MiB for `auth enable` or a sign-in. It does the same with every entry that
a plan previews. That cannot misjudge a cluster that never had users, and needs no new format.

**Why the rest is left.** Those entries may be older than that, or trimmed. A second marker could say "never", so that data with neither marker nor metadata counts as guarded. That was not built. A new disk that drops its syncs can keep a segment, and
lose that marker and its metadata, in one power cut. Its node would then tell its peers that authentication has been on, and a cluster that never had users would need an administrator for good.
So the doubt would have to stay on that node, and end once it has caught up.

**Tried.** Counting a disk with a log, but no metadata, as guarded. The test passed. But a cluster that never had users, with the same damage, then refused `caulk recover`
without a certificate or the node's secret. Today it gets its plan.

**Tests.** Expected to fail: [`s77_the_marker_and_the_metadata_are_deleted`](../../bug-tests/open/s77_the_marker_and_the_metadata_are_deleted.py). Of the fixes:
[`s77_only_the_log_shows_authentication`](../../bug-tests/fixed/s77_only_the_log_shows_authentication.py),
[`s77_the_marker_of_authentication_is_deleted`](../../bug-tests/fixed/s77_the_marker_of_authentication_is_deleted.py), and `the_metadata_says_that_authentication_has_been_on_if_the_marker_is_deleted`.
