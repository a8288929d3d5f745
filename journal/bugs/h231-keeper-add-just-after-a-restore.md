# H231: `caulk keeper add` was refused just after a restore

**Status: fixed.** A review found it, before any release had keepers.

**How it showed.** It said to restart every voter with a `--rack`, although each had one.

**Cause.** A restored cluster takes writes before its voters' racks are on record, which takes a second or two.

**Fix.** After a refusal, the command waits while any of its endpoints has a rack that is not on record, and asks again. It cannot see that of other voters, so the refusal also says to try again.

**Tests.** `keepers_are_added_again_after_a_restore`.
