# W464: `--at latest` passed over a newest backup that was damaged

**Status: fixed.** A test of the backup tools found it.

**How it showed.** One flipped bit in that file's head gave 1 key of 21, with no warning.

**Cause.** Such a file was left out of the choice.

**Fix.** A damaged backup is placed by its name, and `latest` is refused if it may be the latest.
See [one index of a folder](../one-index-of-a-folder.md).

**Cost.** None.

**Test.** `a_damaged_backup_hinders_latest_only_if_it_may_be_the_latest`.
