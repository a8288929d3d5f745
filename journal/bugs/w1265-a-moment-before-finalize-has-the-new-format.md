# W1265: a moment before `finalize` can have the new format

**Status: fixed.** A test of the operator's tools found it.

**How it shows.** `backup follow` is stopped, and runs again only after `caulk finalize`. A moment between the two is extracted at version 4, which 0.3 refuses. This release restores it.

**Cause.** A page of changes has the version that the cluster had when it was fetched. Its entries do not say which of them raised that.

**Tried.** Taking the version of the full backup that the moment starts from. The test passed. But a moment after `finalize` then came out in the old format too, so its
restore would silently lack the fixes that need the new version.

**Fix.** A page ends before any entry that states a configuration and could raise the version. Beside the page, the member says which version its first entry states. `follow` keeps the version of its last file until
a page states a higher one, or it has caught up. So no member need know the version at an old entry, and the page's own bytes are as they were. A `follow` or a member of an older release behaves as before.

**Cost.** One more request for each election or change of members.

**Test.** [`w1265_a_moment_before_finalize_has_the_new_format`](../../bug-tests/fixed/w1265_a_moment_before_finalize_has_the_new_format.py), which now upgrades from 0.4, and also demands the new format of a later moment.
