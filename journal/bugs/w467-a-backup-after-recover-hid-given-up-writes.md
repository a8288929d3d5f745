# W467: a backup after `recover` made the given-up writes unrestorable

**Status: fixed.** A test of the backup tools found it.

**How it showed.** `list` offered them and `verify` passed, but `restore --at` failed.

**Cause.** Backups were joined to changes by index, which a recovery uses again.

**Fix.** They are joined by cluster and receipt, and a failed replay falls back on an older backup.
See [one index of a folder](../one-index-of-a-folder.md).

**Cost.** None.

**Test.** `writes_that_were_given_up_stay_restorable_and_the_loss_of_any_file_of_them_is_told`.
