# H151: `recover` could not read the answers of members at version 1

**Status: fixed.** No release had it. S76's test found it.

**How it showed.** `caulk recover` said that no member answers, and that an answer made no sense.

**Cause.** [Rosters](../rosters.md) read both versions of the records as one enum, which works for postcard. The command gets them as JSON, where version 1 has an object. The simulator hands the command its replies unencoded.

**Fix.** JSON is read in either form.

**Test.** `bug-tests/fixed/s76_checkpoints_alone_let_anybody_recover.py`, whose members have lost the files that name their version.
