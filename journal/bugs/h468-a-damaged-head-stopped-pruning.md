# H468: one damaged head stopped pruning for good

**Status: fixed.** A test of the backup tools found it.

**How it showed.** The folder grew without end, and `follow` said nothing.

**Cause.** Nothing was deleted while any file was unreadable, and nor was that file.

**Fix.** Such a file keeps only what it may need, and goes in its turn. `follow` warns of it at each backup.
See [one index of a folder](../one-index-of-a-folder.md).

**Cost.** Pruning reads the files of changes that backups join.

**Test.** `a_damaged_head_holds_back_no_other_file_and_goes_in_its_turn`.
