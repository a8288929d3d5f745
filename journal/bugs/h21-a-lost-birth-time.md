# H21: A lost birth time makes a directory pass for a copy

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** After three nodes lost power, one returned with every byte intact, but with `statx` forbidden. It took its own directory
for a copy, and the cluster waited for the other two. Btrfs can zero a birth time in a power cut too, though that was not run.

**Cause.** The metadata names its file by inode and birth time, and a time that was unknown compared as different.

**Fix.** `Origin::may_be` compares the times only if both are known. The memo's comparison uses it too. A `stat` that fails is a failed read, and no longer a copy.

**Cost.** Where a time is unknown, a copy whose file gets the same inode is not noticed, as on file systems that have no birth times.

**Test.** In storage, `a_birth_time_shows_a_copy_only_if_it_is_known_both_times`.
