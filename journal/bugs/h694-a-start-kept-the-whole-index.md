# H694: a start from the index needed more than the stated memory

**Status: fixed.** A test of the stated sizes found it.

**How it showed.** A member with 2.2 million keys of 249 bytes ran in 1,428 MB, and was to be given 1,774. Its next start took 1,912 MB. Under a limit it would have been killed at every start.

**Cause.** The whole file, 806 MB, stayed in memory until the last key was built.

**Fix.** Each part takes its blocks with it, so the file is freed as the store grows. The start takes 1,422 MB.

**Cost.** None known. A record from an index still takes about 70 bytes more than the quota counts for it, until it is rewritten.

**Test.** `the_file_leaves_memory_as_its_keys_are_built`.
