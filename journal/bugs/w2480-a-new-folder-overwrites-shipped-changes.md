# W2480: a new backup machine overwrote the shipped changes

**Status: fixed.** A test of the backup tools found it.

**How it showed.** The backup service started on an empty folder, and its metric said that all was shipped. A restore from the copy exited with 0, and lacked every write since the last full backup.

**Cause.** Every folder numbered its files from 1, and the reader took the highest number for the latest.

**Fix.** Each start of a follower numbers its files in a series of its own, and the latest state is chosen by what the files hold. That also reads a copy which 0.4 has already mixed. See [the decision](../keeping-what-was-shipped.md).

**Cost.** After a rollback, `caulk backup verify` of 0.4 takes the numbers between two series for missing files. The loss of the last file of a series goes untold if it had no change in it.

**Test.** `neither_a_new_backup_machine_nor_a_damaged_file_costs_the_copy_a_write`, `a_restore_that_succeeds_has_every_write_that_was_reported_as_shipped`,
`a_copy_in_which_0_4_let_a_new_folder_replace_the_first_files_is_restored_to_its_newest_changes`, and
[`w2480_a_new_folder_goes_on_in_a_copy_of_0_4`](../../bug-tests/fixed/w2480_a_new_folder_goes_on_in_a_copy_of_0_4.py).
