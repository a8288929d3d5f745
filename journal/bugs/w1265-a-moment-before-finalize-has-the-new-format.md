# W1265: a moment before `finalize` can have the new format

**Status: open.** A test of the operator's tools found it.

**How it shows.** `backup follow` is stopped, and runs again only after `caulk finalize`. A moment between the two is extracted at version 4, which 0.3 refuses. This release restores it.

**For an operator.** A moment from before `caulk finalize` is extracted in the new format, if `backup follow` fetched it only afterwards.
What helps: Let `follow` catch up before you finalize.

**Cause.** A page of changes has the version that the cluster had when it was fetched. Its entries do not say which of them raised that.

**Tried.** Taking the version of the full backup that the moment starts from. The test passed. But a moment after `finalize` then came out in the old format too, so its
restore would silently lack the fixes that need the new version.

**Lead.** End a page at the entry that raises the version. A member would have to know the version at any retained entry.
Or mark that entry with a new variant of `Redo`, and take a moment's version from its full backup and the marks since. That was not built: by reading, a `follow` of 0.3 could then not decode the page that tells it to upgrade.

**Test,** expected to fail: [`w1265_a_moment_before_finalize_has_the_new_format`](../../bug-tests/open/w1265_a_moment_before_finalize_has_the_new_format.py).
