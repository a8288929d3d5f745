# W2481: a file that was cut short replaced its intact copy

**Status: fixed.** A test of the backup tools found it.

**How it showed.** The only full backup was cut short on the backup machine. Within seconds it was shipped over its copy, which then restored nothing. The metric said that all was shipped, and no new backup was taken.

**Cause.** A file went again whenever its length had changed, and nothing verified it.

**Fix.** Only what has just been verified goes, under a name that stands for those contents. The metric counts only changes that a shipped backup leads to, and others wait for the next backup.
A lookout reads the newest backup and the changes since, at the start and whenever a file has done anything but grow. If they are damaged, the backup no longer counts, so its metric is 0 and the next is due at once. See [the decision](../keeping-what-was-shipped.md).

**Cost.** Each file is read once more before it is shipped, and each newest backup at a start of the service. Release 0.4 does not read the files whose shipped names have a length, and may refuse such a copy.
A bit that flips silently in a file that has been read is found only at the next start or rotation.

**Test.** `neither_a_new_backup_machine_nor_a_damaged_file_costs_the_copy_a_write` and `a_restore_that_succeeds_has_every_write_that_was_reported_as_shipped`.
