# H35: a new version put all of the metadata at risk

**Status: fixed.** The review of bbff0a6 listed it as a suspicion. Who reproduced it was not recorded.

**How it showed.** In a test of storage alone, all four copies of the metadata were written within one W. A disk that drops syncs can tear
them all then. The node would have no records, and its recovery could wait for more peers than it needs.

**Cause.** Raising the version wrote three copies. Consensus knew nothing of that, and could refresh the fourth at once.

**Fix.** It writes only the copy that never rests. The others follow in their turn.

**Cost.** For some seconds after `caulk finalize`, the marker and one copy keep an older program out, in place of the marker and three.

**Test.** `a_new_version_and_the_next_refresh_leave_a_copy_of_the_metadata_alone` in `crates/storage/src/tests/versions.rs`.
