# W220: a folder that had lost its last changes was called whole

**Status: fixed.** Who found it was not recorded. No release has it.

**How it showed.** The last file of changes was deleted, or cut short. `caulk backup verify` passed, and `--at latest` restored an older state without a warning.

**Cause.** Each file's end is vouched for by the head of the next. Nothing vouched for that of the last.

**Fix.** After each sync, `caulk backup follow` writes the file's number and length to `archive.extent`. If the changes end earlier, `verify` and `list` fail and `latest` is refused.
A revision or a time that is still there is restored. A follower that starts warns, and fetches the rest again if the cluster still has it.

| Option | |
|---|---|
| A last page that says that the file is complete | The last file is never complete while its follower runs, or after a crash |
| The length in the file's head | It goes with a deleted file, and a torn head would cost all of the file |
| Ask the cluster | It may be gone when the backup is needed |
| **A file of its own, never synced** | It may be behind after a power loss, but is never ahead |

**Cost.** One small write for each page. If that file is missing or torn too, or the whole folder is an older copy, nothing is noticed: only the time that `list` prints shows it.
A copy of a live folder fails `verify` if it took `archive.extent` after the changes, so that name sorts first.

**Tests.** `a_lost_end_is_told_until_it_is_fetched_again_and_what_is_left_can_be_restored` and `an_extent_that_is_behind_or_torn_hinders_nothing`, in `crates/server/src/archive/tests.rs`.
