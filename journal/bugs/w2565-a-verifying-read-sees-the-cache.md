# W2565: a verifying read sees the cache

**Status: fixed.** A review of the assumptions about Linux found it, and a test on a loop device then showed it.

**How it showed.** On ext4 with `data=journal`, a block was ruined on the disk, and caulk still read its old contents. So the scrubber could pass damage, and a checkpoint could be read back without reaching the disk.

**Cause.** A file that had opened with `O_DIRECT` was taken to bypass the cache. Some file systems accept that flag, and use the cache all the same.

**Fix.** Every read first asks the kernel to drop those pages, as reads without direct I/O already did. `STATX_DIOALIGN` would tell only on recent kernels, and not on every file system.

**Cost.** One more system call for each read.

**Test.** `a_read_sees_the_disk_on_ext4_that_journals_its_data`.
