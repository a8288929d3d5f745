# W465: a lost extent hid a lost end of the changes

**Status: fixed.** A test of the backup tools found it.

**How it showed.** With the last file cut short and `archive.extent` missing or torn, `verify` passed and `latest` gave an older state.

**Cause.** No extent was taken for nothing to check.

**Fix.** Changes without an extent fail `verify`, and `latest` is refused. The extent is synced with each new file.
See [one index of a folder](../one-index-of-a-folder.md).

**Cost.** A copy must include that file. Revisions and times need none.

**Test.** `an_extent_that_is_behind_hinders_nothing_and_one_that_is_torn_only_latest`.
