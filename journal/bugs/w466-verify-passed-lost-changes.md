# W466: `verify` passed a folder that had lost changes

**Status: fixed.** A test of the backup tools found it.

**How it showed.** The last file before a gap, or the first after the oldest backup, was missing or cut short.

**Cause.** Nothing said where a run began or ended, so a loss looked like pruning.

**Fix.** Each new file says so, after its head.
See [one index of a folder](../one-index-of-a-folder.md).

**Cost.** A few dozen bytes in each file. `list` reads the whole folder.

**Test.** `writes_that_were_given_up_stay_restorable_and_the_loss_of_any_file_of_them_is_told`.
