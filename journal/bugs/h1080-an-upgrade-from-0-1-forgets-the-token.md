# H1080: an upgrade from 0.1 can forget the cluster's token

**Status: open.** The fix of [H127](h127-a-restart-without-the-initial-flags.md) leaves it, as its author noted.

**How it shows.** A cluster of 0.1 has its own `--initial-cluster-token`. All members are migrated, and drop that flag. They go on with
the default token, and lose nothing. A member that is later given the true token is refused as being of another cluster.

**For an operator.** Members that all drop `--initial-cluster-token` as they are migrated from 0.1 go on with the default, and refuse one that has the true token.
What helps: Keep the flag until each has run the new release.

**Cause.** Release 0.1 keeps the token nowhere in its directory, and no running member is left to tell it.

**Why no fix is known.** Those disks are the same as those of a cluster that has always had the default token. To refuse the start would stop every such cluster
at its upgrade. To admit a caller with any token would let a copy of a cluster reach its original ([the options](../identity-and-flags.md#options-for-the-token)). Neither was built.

**Test,** expected to fail: [`h1080_an_upgrade_from_0_1_forgets_the_token`](../../bug-tests/open/h1080_an_upgrade_from_0_1_forgets_the_token.py).
